#include "sim/checks/damage_monitor.h"

#include <algorithm>
#include <utility>

#include "sim/checks/message_body.h"

namespace catena::sim {

void DamageMonitor::VolumeState::update_checker() const {
  IntervalSet recoverable_blocks;
  for (const auto& [server, blocks] : surplus_blocks) {
    for (const Interval interval : blocks.get_intervals()) {
      recoverable_blocks.add(interval);
    }
  }
  checker->set_recoverable_blocks(std::move(recoverable_blocks));
}

void DamageMonitor::add_volume(VolumeId volume, VolumeChecker& checker,
                               std::map<NodeId, IntervalSet> surplus_blocks) {
  volumes_[volume] = {.checker = &checker, .surplus_blocks = std::move(surplus_blocks)};
  volumes_[volume].update_checker();
}

void DamageMonitor::handle_sent_message(const Message& message, const MetadataState& metadata) {
  if (message.type == MessageType::kRegistration) {
    incarnations_[message.sender] = parse_body<proto::Registration>(message).incarnation();
  }
  if (message.type != MessageType::kServerCommands) {
    return;
  }
  const auto commands = parse_body<proto::ServerCommands>(message);
  if (commands.incarnation() != incarnations_[message.receiver]) {
    return;  // No process obeys them.
  }
  for (const proto::DeleteOrder& order : commands.delete_orders()) {
    const proto::VolumeRecord* record = metadata.find_volume(order.volume_id());
    if (record == nullptr || !volumes_.contains(order.volume_id()) ||
        std::cmp_less(std::ranges::count_if(record->volume().members(), &proto::Member::is_full),
                      order.copy_count())) {
      continue;
    }
    VolumeState& volume = volumes_.at(order.volume_id());
    IntervalSet lost_blocks = volume.surplus_blocks[message.receiver];
    for (const proto::Member& member : record->volume().members()) {
      lost_blocks.remove_all(volume.reported_blocks[NodeId{member.server()}]);
    }
    volume.surplus_blocks[message.receiver].remove_all(lost_blocks);
    volume.update_checker();
  }
}

void DamageMonitor::handle_delivered_message(const Message& message) {
  if (get_role(message.receiver) != Role::kConfig) {
    return;
  }
  visit_replica_statuses(message, [&](const proto::ReplicaStatus& status) {
    if (const auto entry = volumes_.find(status.volume_id()); entry != volumes_.end()) {
      entry->second.reported_blocks[message.sender] = decode_intervals(status.damage().blocks());
    }
  });
}

}  // namespace catena::sim
