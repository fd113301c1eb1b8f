#pragma once

#include <optional>
#include <vector>

#include "nvme/io_queue_set.h"

namespace catena::nvme {

// One I/O queue. It starts its commands in their order, and stops reading its socket while the next
// one waits for memory.
//
// A command runs in one or more parts. Data that the host sends after a transfer request gets its
// memory only when it arrives, and each of its PDUs is a part. So no command holds memory while its
// data is behind another command that waits for memory.
class IoQueue final : private StreamHandler {
 public:
  // Answers `request`.
  IoQueue(ServerContext& context, IoQueueSet& set, DetachedStream connection,
          const ConnectRequest& request);

  // Starts every command that has its input and its memory.
  void process_input();
  [[nodiscard]] std::uint64_t get_transferred_bytes() const;
  // Returns whether memory is held for data that the host has not sent or not read.
  [[nodiscard]] bool is_waiting_for_host() const { return memory_ || !reply_memory_.is_empty(); }

 private:
  struct Request {
    std::uint16_t command_id = 0;
    IoOpcode opcode{};
    Interval range;                 // In bytes. Of a deallocation, only its length counts.
    std::uint32_t data_length = 0;  // Of the transfer in either direction.
    std::uint32_t range_count = 0;  // Of a deallocation; those that have not started.
    bool has_transfer_request = false;
    std::uint32_t started_bytes = 0;  // Of the transfer.
    Buffer partial_unit;              // The end of those, if it is no whole sector or range.
    std::uint32_t running_count = 0;  // Requests of the attachment.
    StatusCode code = StatusCode::kSuccess;
    TimePoint start_time;
  };
  // The request that precedes the next PDU.
  struct Transfer {
    std::uint16_t tag = 0;
    std::uint32_t end = 0;  // A value of started_bytes.
  };
  enum class Progress : std::uint8_t { kMade, kNeedsInput, kBlocked };

  void handle_input() override { process_input(); }
  void handle_output_sent() override;
  void handle_close(const Error& reason) override;

  Progress read_pdu();
  void accept_command(const Pdu& pdu);
  // Fills in the range and the lengths.
  static StatusCode decode_command(const Command& command, std::uint32_t capsule_length,
                                   Request& request);
  void accept_data(const Pdu& pdu);
  Progress continue_transfer();
  Progress start_part(Request& request, Transfer transfer);
  // Returns the whole units of the request's data so far, which ends with `data`.
  static Buffer take_whole_units(Request& request, Buffer data, std::size_t unit_size);
  void start_deallocation(std::uint16_t tag, Buffer ranges, MemoryBudget::Reservation memory);
  // `data_offset` is the position of a read's part in its transfer.
  void finish_part(std::uint16_t tag, const IoResult& result, std::uint32_t data_offset,
                   std::optional<MemoryBudget::Reservation> memory);
  void record_result(Request& request, const IoResult& result);
  void complete_if_finished(std::uint16_t tag);

  ServerContext& context_;
  IoQueueSet& set_;
  Queue queue_;
  std::vector<Request> requests_;  // Indexed by the transfer tag.
  std::vector<std::uint16_t> free_tags_;
  std::optional<Transfer> transfer_;
  std::optional<PartMemory> memory_;  // Of the next part of `transfer_`.
  bool awaits_memory_ = false;
  std::uint64_t last_payload_end_ = 0;  // A position in the input.
  std::uint64_t consumed_bytes_ = 0;
  ReplyMemory reply_memory_;
  Timer resume_timer_;
};

}  // namespace catena::nvme
