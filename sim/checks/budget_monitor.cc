#include "sim/checks/budget_monitor.h"

#include <algorithm>

#include "sim/checks/message_body.h"
#include "sim/checks/violation.h"
#include "wire/chain.pb.h"

namespace catena::sim {

std::uint64_t BudgetMonitor::Window::add_bytes(Duration now, std::uint64_t byte_count) {
  for (; !transfers_.empty() && transfers_.front().first <= now - 1s; transfers_.pop_front()) {
    total_bytes_ -= transfers_.front().second;
  }
  transfers_.emplace_back(now, byte_count);
  return total_bytes_ += byte_count;
}

void BudgetMonitor::handle_process_start(NodeId server, const EventLoop& loop) {
  sources_[server] = {.loop = &loop};
}

void BudgetMonitor::handle_delivered_message(const Message& message) {
  if (message.type == MessageType::kBlockRequest) {
    const auto request = parse_body<proto::BlockRequest>(message);
    sources_[message.receiver].grants_by_request[{message.sender, request.request_id()}] =
        request.grant_id();
  } else if (message.type == MessageType::kServerCommands) {
    const auto commands = parse_body<proto::ServerCommands>(message);
    for (const proto::Grant& grant : commands.grants()) {
      TimePoint& expiry = sources_[message.receiver].grant_expiries[grant.id()];
      expiry = std::max(expiry, TimePoint(Duration(grant.expiry_clock_ns())));
    }
  }
}

void BudgetMonitor::handle_sent_message(const Message& message) {
  if (message.type != MessageType::kBlockReply) {
    return;
  }
  Buffer payload = message.body;
  const std::uint32_t header_size = payload.take_value<std::uint32_t>().value();
  const auto reply = parse_protobuf<proto::BlockReply>(payload.take_prefix(header_size)).value();
  Source& source = sources_[message.sender];
  const std::uint64_t grant_id =
      source.grants_by_request.at({message.receiver, reply.request_id()});
  if (grant_id == 0) {
    require(payload.size() < 2 * kBlockSize, "I6: {} sent {} bytes as the repair of one block",
            message.sender, payload.size());
  }
  require(grant_id == 0 || source.loop->get_time() <= source.grant_expiries[grant_id],
          "I6: {} sent blocks under grant={}, which is unknown or expired", message.sender,
          grant_id);
  const Duration now = world_.get_time();
  const std::uint64_t zone_bytes = zone_window_.add_bytes(now, message.body.size());
  const std::uint64_t server_bytes =
      std::max(sender_windows_[message.sender].add_bytes(now, message.body.size()),
               receiver_windows_[message.receiver].add_bytes(now, message.body.size()));
  require(zone_bytes <= zone_budget_ && server_bytes <= server_budget_,
          "I6: one second had zone_bytes={} server_bytes={}, expected at most {} and {}",
          zone_bytes, server_bytes, zone_budget_, server_budget_);
}

}  // namespace catena::sim
