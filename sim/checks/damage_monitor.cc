#include "sim/checks/damage_monitor.h"

#include "sim/checks/message_body.h"

namespace catena::sim {

void DamageMonitor::handle_sent_message(const Message& message, const MetadataState& metadata) {
  if (message.type == MessageType::kRegistration) {
    incarnations_[message.sender] = parse_body<proto::Registration>(message).incarnation();
  }
  if (message.type == MessageType::kHeartbeatReply) {
    // Each term starts without the statuses of the earlier ones.
    const std::uint64_t term = parse_body<proto::HeartbeatReply>(message).term();
    if (std::exchange(terms_[message.sender], term) != term) {
      std::erase_if(reported_blocks_,
                    [&](const auto& entry) { return entry.first.second == message.sender; });
    }
  }
  if (message.type != MessageType::kServerCommands) {
    return;
  }
  const auto commands = parse_body<proto::ServerCommands>(message);
  if (commands.incarnation() != incarnations_[message.receiver]) {
    return;  // No process obeys them.
  }
  for (const proto::DeleteOrder& order : commands.delete_orders()) {
    IntervalSet blocks;
    if (const proto::VolumeRecord* record = metadata.find_volume(order.volume_id())) {
      auto& reports = reported_blocks_[{order.volume_id(), message.sender}];
      for (const proto::Member& member : record->volume().members()) {
        for (const Interval interval : reports[NodeId{member.server()}].get_intervals()) {
          blocks.add(interval);
        }
      }
    }
    protected_blocks_[{order.volume_id(), message.receiver}] =
        select_protected_blocks(order.volume_id(), message.receiver, blocks);
  }
}

void DamageMonitor::handle_delivered_message(const Message& message) {
  visit_replica_statuses(message, [&](const proto::ReplicaStatus& status) {
    reported_blocks_[{status.volume_id(), message.receiver}][message.sender] =
        decode_intervals(status.damage().blocks());
  });
}

IntervalSet DamageMonitor::select_protected_blocks(VolumeId volume, NodeId server,
                                                   const IntervalSet& blocks) const {
  const auto entry = protected_blocks_.find({volume, server});
  return entry == protected_blocks_.end() ? blocks : blocks.intersect(entry->second);
}

}  // namespace catena::sim
