#include "sim/checks/request_monitor.h"

#include "sim/checks/message_body.h"
#include "sim/checks/violation.h"
#include "wire/client_messages.h"

namespace catena::sim {
namespace {

// One waits in a queue. The log and the store may still hold those of earlier epochs.
constexpr std::size_t kMaxWriteCopyCount = 4;
constexpr std::uint64_t kCleanupInterval = 1024;

void remove_released_payloads(std::vector<Buffer>& payloads) {
  std::erase_if(payloads, [](const Buffer& payload) { return payload.is_unique(); });
}

}  // namespace

void RequestMonitor::handle_sent_message(const Message& message) {
  if (message.type != MessageType::kReadReply) {
    return;
  }
  if (const auto reply = get_header<ReadReply>(message); reply.status == ReplyStatus::kOk) {
    require(unanswered_reads_.erase({message.sender, reply.epoch, reply.request_id}) == 1,
            "I8: {} kept several copies of the read request_id={} of volume={}", message.sender,
            reply.request_id, reply.volume);
  }
}

void RequestMonitor::handle_delivered_message(const Message& message) {
  if (message.type == MessageType::kReadRequest || message.type == MessageType::kChainRead) {
    const auto request = get_header<ReadRequest>(message);
    unanswered_reads_.emplace(message.receiver, request.epoch, request.request_id);
  } else if (message.type == MessageType::kWriteRequest) {
    check_write_copies(message);
  }
}

void RequestMonitor::check_write_copies(const Message& message) {
  if (++delivered_write_count_ % kCleanupInterval == 0) {
    absl::erase_if(write_payloads_, [](auto& entry) {
      remove_released_payloads(entry.second);
      return entry.second.empty();
    });
  }
  const auto request = get_header<WriteRequest>(message);
  std::vector<Buffer>& payloads =
      write_payloads_[{message.receiver, request.session_token, request.request_number}];
  remove_released_payloads(payloads);
  require(payloads.size() <= kMaxWriteCopyCount,
          "I8: {} keeps copy_count={} of the write request_number={} of volume={}",
          message.receiver, payloads.size(), request.request_number, request.volume);
  payloads.push_back(message.body);
}

}  // namespace catena::sim
