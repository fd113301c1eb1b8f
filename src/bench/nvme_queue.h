#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "nvme/pdu_stream.h"

namespace catena::bench {

// The host's side of one NVMe/TCP queue. It sends all data in the capsules of its commands.
class NvmeQueue final : private StreamHandler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Must not destroy the queue. The code is kCorruption if the target violated the protocol.
    virtual void handle_failure(const Error& reason) = 0;
  };

  // Must not destroy the queue. After a success, `data` has Request::reply_size bytes.
  using Callback = std::move_only_function<void(const nvme::Completion&, const Buffer& data)>;
  struct Request {
    nvme::Command command;  // The queue sets its id and its data descriptor.
    Buffer payload;
    std::size_t reply_size = 0;
    Callback callback;
  };

  NvmeQueue(UringLoop& loop, FileDescriptor socket, Handler& handler);

  [[nodiscard]] bool is_full() const {
    return slots_.size() - free_ids_.size() >= nvme::kMaxQueueSize - 1U;
  }
  // The first request is the Connect command, and no other may follow before its completion.
  void send_request(Request request);

 private:
  struct Slot {
    Request request;  // Has no callback while the slot is free.
    Buffer data;
    std::size_t received_bytes = 0;
  };

  void handle_input() override;
  void handle_close(const Error& reason) override;
  void send_command(Slot& slot);
  // Returns null, and terminates the connection, unless the command is outstanding.
  Slot* find_slot(std::uint16_t command_id);
  // Returns false if it needs more input.
  bool read_data(const nvme::Pdu& pdu);
  void complete_command(const nvme::Completion& completion);

  Handler& handler_;
  nvme::PduStream stream_;
  bool is_initialized_ = false;
  std::vector<Slot> slots_;  // By command id.
  std::vector<std::uint16_t> free_ids_;
  std::optional<nvme::Pdu> pdu_;  // Until its data has arrived.
};

}  // namespace catena::bench
