#include "sim/capacity/redundancy_monitor.h"

#include <algorithm>

namespace catena::sim {

RedundancyMonitor::RedundancyMonitor(CapacityZone& zone) : world_(zone.get_world()) {
  zone.get_metadata_cluster().set_commit_observer([this](const MetadataBatch& changes) {
    get_report();
    for (const VolumeId volume : metadata_.apply_changes(changes)) {
      update_chain(volume);
    }
  });
}

std::vector<NodeId> RedundancyMonitor::list_members(VolumeId volume) const {
  return chains_.at(volume).members;
}

const RedundancyReport& RedundancyMonitor::get_report() {
  const Duration duration = world_.get_time() - std::exchange(update_time_, world_.get_time());
  report_.degraded_volume_seconds += static_cast<double>(degraded_count_) * to_seconds(duration);
  return report_;
}

void RedundancyMonitor::reset_report() {
  get_report();
  report_ = {};
}

void RedundancyMonitor::update_chain(VolumeId volume) {
  const proto::Volume& record = metadata_.find_volume(volume)->volume();
  Chain chain{.epoch = record.epoch(), .copy_count = 0};
  for (const proto::Member& member : record.members()) {
    chain.members.push_back(NodeId{member.server()});
    chain.copy_count += member.is_full() ? 1 : 0;
  }
  const Chain previous = std::exchange(chains_[volume], chain);
  degraded_count_ += (chain.copy_count < 3 ? 1 : 0) - (previous.copy_count < 3 ? 1 : 0);
  report_.single_copy_count += chain.copy_count < 2 && previous.copy_count >= 2 ? 1 : 0;
  report_.change_count += chain.epoch != previous.epoch ? 1 : 0;
  for (const NodeId server : previous.members) {
    if (chain.copy_count < 3 && std::ranges::count(chain.members, server) == 0) {
      report_.dropped_servers.insert(server);
    }
  }
}

}  // namespace catena::sim
