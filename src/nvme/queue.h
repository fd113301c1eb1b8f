#pragma once

#include <string>

#include "nvme/pdu_stream.h"
#include "nvme/server_context.h"

namespace catena::nvme {

// The Connect command that creates a queue.
struct ConnectRequest {
  std::uint16_t command_id = 0;
  std::uint16_t queue_id = 0;  // 0 is the admin queue.
  std::uint16_t queue_size = 1;
  Duration keep_alive_timeout{};
  std::uint16_t controller_id = kAnyControllerId;
  std::string subsystem_nqn;
  std::string host_nqn;
};

// The target's side of one submission queue and its completion queue.
class Queue : public PduStream {
 public:
  // A queue does not read while this much of its output has no reserved memory.
  static constexpr std::size_t kMaxUnreservedOutputBytes = 64 * kKiB;

  Queue(ServerContext& context, DetachedStream connection, StreamHandler& handler,
        const ConnectRequest& request)
      : PduStream(context.loop, std::move(connection), handler, Side::kController),
        context_(context),
        id_(request.queue_id),
        size_(request.queue_size) {}
  Queue(const Queue&) = delete;
  Queue& operator=(const Queue&) = delete;
  ~Queue();

  [[nodiscard]] std::uint16_t get_size() const { return size_; }
  // Returns the command of `pdu`, and advances the head of the queue.
  Command take_command(const Pdu& pdu);
  void reject_pdu(const Pdu& pdu);

  // `offset` counts from the start of the command's data.
  void send_data(std::uint16_t command_id, std::uint32_t offset, std::span<const Buffer> data,
                 bool is_last);
  // The host may retry only after kControllerBusy.
  void send_completion(std::uint16_t command_id, StatusCode code, std::uint64_t result = 0);

 private:
  ServerContext& context_;
  std::uint16_t id_;
  std::uint16_t size_;
  std::uint16_t head_ = 1 % size_;  // After the Connect command.
};

// Checks how `command` describes the `length` bytes that it transfers. `capsule_length` is that of
// its PDU's data.
StatusCode check_data_descriptor(const Command& command, std::uint32_t capsule_length,
                                 std::uint64_t length);

}  // namespace catena::nvme
