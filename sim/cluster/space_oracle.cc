#include "sim/cluster/space_oracle.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "config/catalog/volume_records.h"
#include "recovery/types.h"
#include "wire/grant.h"

namespace catena::sim {
namespace {

bool has_recorded_replica(const Node& node, const proto::Volume& volume) {
  const auto is_on_node = [&](const auto& replica) {
    return NodeId{replica.server()} == node.id && replica.disk_id() == node.store->get_disk_id();
  };
  return std::ranges::any_of(volume.members(), is_on_node) ||
         std::ranges::any_of(volume.retained(), is_on_node);
}

// The servers that may receive blocks of `volume`: a draining one only if it has a replica.
std::vector<const Node*> list_usable_servers(Cluster& cluster, const proto::Volume& volume) {
  std::vector<const Node*> nodes;
  for (const auto& [id, record] : cluster.get_metadata().get_servers()) {
    const Node& node = cluster.get_node(id);
    if (node.store && !node.is_decommissioned &&
        (record.mode() != proto::ServerRecord::DRAINING || has_recorded_replica(node, volume))) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

// An idle member holds one block of credit for its next write. That counts against the reserve if
// the member is temporary, or the write may store a block that it has yet to copy.
bool has_reserved_block(Cluster& cluster, const Node& node, const proto::Volume& volume) {
  const proto::Member* member = config::find_member(volume, node.id);
  if (member == nullptr || member->is_full()) {
    return false;
  }
  const VolumeId id = volume.spec().id();
  return member->is_temporary() ||
         node.store->get_used_blocks(id) < cluster.get_monitor().get_model(id).count_used_blocks();
}

// Returns the blocks that `node` can allocate for `volume` above the reserve, which may be
// negative.
std::int64_t count_free_blocks(Cluster& cluster, const Node& node, VolumeId volume) {
  const SpaceUsage usage = node.store->get_space_usage();
  std::uint64_t taken_blocks = usage.used_blocks + usage.uncommitted_blocks;
  for (const auto& [id, record] : cluster.get_metadata().get_volumes()) {
    taken_blocks += id != volume && has_reserved_block(cluster, node, record.volume()) ? 1 : 0;
  }
  return static_cast<std::int64_t>((usage.capacity_blocks * (100 - kSpaceReservePercent) / 100) -
                                   taken_blocks);
}

}  // namespace

bool is_volume_blocked(Cluster& cluster, const proto::Volume& volume) {
  const VolumeId id = volume.spec().id();
  std::vector<const Node*> candidates = list_usable_servers(cluster, volume);
  if (volume.epoch() == 0) {
    return std::ranges::count_if(candidates, [&](const Node* node) {
             return count_free_blocks(cluster, *node, id) > 0;
           }) < std::ptrdiff_t{kCopyCount};
  }
  const Node* full_member = nullptr;
  for (const proto::Member& member : volume.members()) {
    const Node& node = cluster.get_node(NodeId{member.server()});
    if (member.is_full() && std::erase(candidates, &node) > 0) {
      if (std::exchange(full_member, &node) != nullptr) {
        return false;
      }
    }
  }
  // Without a full member, one server must take all live data. Otherwise one must take the write.
  const std::uint64_t block_count = full_member == nullptr
                                        ? cluster.get_monitor().get_model(id).count_used_blocks()
                                        : cluster.get_monitor().find_largest_waiting_write(id);
  spdlog::info("volume={} has_full_member={} needs block_count={}", id, full_member != nullptr,
               block_count);
  return std::ranges::none_of(candidates, [&](const Node* node) {
    const std::uint64_t replaced_blocks =
        full_member == nullptr ? node->store->get_used_blocks(id) : 0;
    // The only copy cannot tell whether its uncommitted records were acknowledged, so a new replica
    // must store them before even a read is served.
    const std::uint64_t reconciled_blocks =
        full_member == nullptr || has_recorded_replica(*node, volume)
            ? 0
            : full_member->store->count_uncommitted_blocks(id);
    const std::uint64_t needed_blocks = std::max(block_count, reconciled_blocks);
    return needed_blocks == 0 || static_cast<std::int64_t>(needed_blocks - replaced_blocks) <=
                                     count_free_blocks(cluster, *node, id);
  });
}

bool is_blocked_by_space_reserve(Cluster& cluster, Workload& workload) {
  const MetadataState& metadata = cluster.get_metadata();
  bool is_blocked = false;
  for (Guest& guest : workload.get_guests()) {
    if (guest.is_idle()) {
      continue;
    }
    const auto name = metadata.get_volume_names().find(guest.get_volume().name);
    if (name == metadata.get_volume_names().end() ||
        !is_volume_blocked(cluster, metadata.find_volume(name->second)->volume())) {
      return false;
    }
    is_blocked = true;
  }
  return is_blocked;
}

std::uint64_t count_allowed_slots(Cluster& cluster, NodeId server) {
  const auto is_on_server = [&](const auto& replica) { return NodeId{replica.server()} == server; };
  std::uint64_t slot_count = 1;  // For the server's own metadata.
  for (const auto& [id, record] : cluster.get_metadata().get_volumes()) {
    const proto::Volume& volume = record.volume();
    const bool is_former = std::ranges::any_of(volume.retained(), is_on_server) ||
                           std::ranges::any_of(volume.delete_orders(), is_on_server);
    if (is_former || std::ranges::any_of(volume.members(), is_on_server)) {
      const auto snapshot_count = std::ranges::count_if(
          cluster.get_monitor().get_model(id).get_snapshots(),
          [&](const auto& entry) { return is_former || !entry.second.is_deleted; });
      slot_count += 1 + snapshot_count;
    }
  }
  return slot_count;
}

}  // namespace catena::sim
