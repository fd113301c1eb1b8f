#include "sim/campaign/damage_injector.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "chain/metadata.pb.h"
#include "chain/range_map.h"
#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/convergence.h"
#include "store/superblock.h"

namespace catena::sim {
namespace {

bool is_deleted(Guest& guest) {
  return guest.get_volume().expected_errors.contains(IoStatus::kDeleted);
}

void add_blocks(IntervalSet& blocks, const IntervalSet& other) {
  for (const Interval interval : other.get_intervals()) {
    blocks.add(interval);
  }
}

// Returns the blocks that are among `layer_blocks` in any layer; see read_disks.
IntervalSet join_layers(const IntervalSet& layer_blocks) {
  IntervalSet blocks;
  for (std::uint64_t offset = 0; layer_blocks.overlaps({offset, UINT64_MAX});
       offset += kMaxVolumeBlockCount) {
    const IntervalSet layer = layer_blocks.intersect({{offset, offset + kMaxVolumeBlockCount}});
    for (const Interval interval : layer.get_intervals()) {
      blocks.add({interval.begin - offset, interval.end - offset});
    }
  }
  return blocks;
}

// Returns the unreadable blocks of each full replica on `snapshot`.
BlocksByVolume find_unreadable_blocks(Cluster& cluster, NodeId server, DiskImage snapshot) {
  World& world = cluster.get_world();
  SimulatedLoop loop(world);
  MemoryDisk disk(loop, snapshot);
  const Buffer first_block = Buffer::allocate(kBlockSize);
  snapshot.read(0, first_block.get_bytes());
  const StoreIdentity identity =
      decode_superblock(first_block, snapshot.get_size()).value().get_identity();
  std::optional<Result<std::unique_ptr<Store>>> store;
  open_store(loop, disk, identity, cluster.get_options().store,
             [&](Result<std::unique_ptr<Store>> result) { store = std::move(result); });
  require(
      world.run_until([&] { return store.has_value(); }, kLivenessTimeout) && store->has_value(),
      "damage: {} cannot open a store with damaged blocks and pages", server);
  BlocksByVolume blocks;
  for (const RecoveredReplica& replica : store->value()->take_recovered_replicas()) {
    if (proto::ReplicaMetadata metadata; !metadata.ParseFromString(replica.metadata) ||
                                         !metadata.gaps().empty() ||
                                         metadata.prepared_epoch() == 0) {
      continue;  // A move may have started. Its replica has no gap until it has prepared.
    }
    IntervalSet& lost_blocks = blocks[replica.volume];
    std::uint64_t offset = 0;
    for (const LogIndex view_index : replica.layout.list_views()) {
      std::optional<RangeMap> map;
      load_range_map(*store->value(), replica.volume, {0, kMaxVolumeBlockCount},
                     [&](const Result<RangeMap>& result) { map = result.value(); }, true,
                     {replica.layout.get_layer_versions(view_index), replica.layout.index});
      require(world.run_until([&] { return map.has_value(); }, kLivenessTimeout),
              "liveness: a scan of {} did not finish", server);
      for (const Extent& extent : map->list_lost_extents()) {
        lost_blocks.add({offset + extent.first_block, offset + extent.get_range().end});
      }
      offset += kMaxVolumeBlockCount;
    }
  }
  loop.stop();
  return blocks;
}

IntervalSet decode_ranges(const google::protobuf::RepeatedPtrField<admin::ByteRange>& ranges) {
  IntervalSet blocks;
  for (const admin::ByteRange& range : ranges) {
    blocks.add({range.offset() / kBlockSize, (range.offset() + range.length()) / kBlockSize});
  }
  return blocks;
}

// Returns an error unless every member of the volume has, and reports, the same unreadable blocks.
Status check_volume(Cluster& cluster, const GuestVolume& volume,
                    const std::map<NodeId, BlocksByVolume>& disks) {
  const VolumeChecker& checker = volume.checker;
  IntervalSet allowed_blocks = checker.get_lost_blocks();
  add_blocks(allowed_blocks, volume.frozen_lost_blocks);
  const admin::VolumeInfo info =
      execute_admin_request(
          cluster, parse_admin_request(fmt::format("show_volume {{ name: '{}' }}", volume.name)))
          .value()
          .volume();
  // A lost page also covers the blocks by which the volume has grown, which no guest uses.
  const IntervalSet all_blocks{{0, checker.get_sector_count() * kSectorSize / kBlockSize}};
  const IntervalSet reported_blocks = decode_ranges(info.lost_ranges()).intersect(all_blocks);
  for (const proto::Member& member :
       cluster.get_metadata().find_volume(info.id())->volume().members()) {
    const BlocksByVolume& disk = disks.at(NodeId{member.server()});
    const IntervalSet blocks = disk.contains(info.id())
                                   ? join_layers(disk.at(info.id())).intersect(all_blocks)
                                   : all_blocks;
    if (blocks != reported_blocks || blocks.intersect(allowed_blocks) != blocks) {
      return make_error(ErrorCode::kCorruption,
                        "{} on {} has {} unreadable blocks; {} are reported and {} allowed",
                        checker.get_name(), NodeId{member.server()}, blocks.count_values(),
                        reported_blocks.count_values(), allowed_blocks.count_values());
    }
  }
  get_probe_counts()["sim.lost_blocks_reported"] += reported_blocks.count_values();
  return {};
}

// Returns the blocks that no full replica has, apart from that on `excluded_server`.
IntervalSet find_lost_blocks(VolumeId volume, const std::map<NodeId, BlocksByVolume>& disks,
                             NodeId excluded_server = NodeId::kNone) {
  IntervalSet blocks{{0, (kMaxSnapshotCount + 1) * kMaxVolumeBlockCount}};
  for (const auto& [server, disk] : disks) {
    if (server != excluded_server && disk.contains(volume)) {
      blocks = blocks.intersect(disk.at(volume));
    }
  }
  return blocks;
}

// Returns by server the blocks that are intact only on a replica that a move may delete.
std::map<NodeId, IntervalSet> find_surplus_blocks(const proto::Volume& record,
                                                  const std::map<NodeId, BlocksByVolume>& disks) {
  const VolumeId volume = record.spec().id();
  std::map<NodeId, IntervalSet> surplus_blocks;
  // A former member may rejoin without a copy of its blocks, and so replace any member.
  const bool has_surplus = std::cmp_greater(
      record.members_size() + record.retained_size() + record.delete_orders_size(), kCopyCount);
  for (const auto& [server, disk] : disks) {
    if (has_surplus || std::ranges::count(record.members(), std::to_underlying(server),
                                          &proto::Member::server) == 0) {
      surplus_blocks[server] = find_lost_blocks(volume, disks, server);
      surplus_blocks[server].remove_all(find_lost_blocks(volume, disks));
    }
  }
  return surplus_blocks;
}

}  // namespace

std::map<NodeId, BlocksByVolume> read_disks(Cluster& cluster) {
  std::map<NodeId, BlocksByVolume> disks;
  for (const NodeId id : cluster.list_nodes(Role::kStorage)) {
    const Node& node = cluster.get_node(id);
    const bool is_blank = node.image.list_written_offsets({0, kBlockSize}).empty();
    disks[id] = is_blank ? BlocksByVolume() : find_unreadable_blocks(cluster, id, node.image);
  }
  return disks;
}

void damage_area(Random& random, Node& node, Interval offsets, double share) {
  for (const std::uint64_t offset : node.image.list_written_offsets(offsets)) {
    if (random.draw_chance(share)) {
      node.image.flip_bit(offset + random.draw_below(kBlockSize));
    }
  }
}

void damage_servers(Cluster& cluster, Workload& workload) {
  World& world = cluster.get_world();
  Random& random = world.get_random();
  const std::vector<NodeId> servers = cluster.list_nodes(Role::kStorage);
  DamageMonitor& monitor = cluster.get_monitor().damage_monitor.emplace();
  const double block_share = random.draw_choice({0.0, 0.05, 0.3, 0.7});
  const double page_share = random.draw_choice({0.0, 0.2, 0.6, 1.0});
  cluster.allows_lost_ranges |= page_share > 0;
  spdlog::info("fault: damage with block_share={} page_share={}", block_share, page_share);
  for (const NodeId id : servers) {
    cluster.stop_node(id, StopMode::kPowerLoss);
    Node& node = cluster.get_node(id);
    const std::uint64_t data_offset = node.geometry.get_data_offset();
    damage_area(random, node, {node.geometry.get_page_offset(), data_offset}, page_share);
    damage_area(random, node, {data_offset, node.image.get_size()}, block_share);
  }
  if (random.draw_chance(0.5)) {
    cluster.erase_disk(random.draw_element(servers));
  }
  const std::map<NodeId, BlocksByVolume> disks = read_disks(cluster);
  std::set<NodeId> ordered_servers;
  for (Guest& guest : workload.get_guests()) {
    VolumeChecker& checker = guest.get_volume().checker;
    const VolumeId volume = guest.get_volume().id;
    const IntervalSet all_blocks{{0, checker.get_sector_count() * kSectorSize / kBlockSize}};
    IntervalSet blocks = find_lost_blocks(volume, disks);
    if (const proto::VolumeRecord* record = cluster.get_metadata().find_volume(volume)) {
      const auto surplus_blocks = find_surplus_blocks(record->volume(), disks);
      for (const auto& [server, surplus] : surplus_blocks) {
        add_blocks(blocks, surplus);
      }
      // The servers report damage without its layer, so the monitor could not follow it.
      if (cluster.get_monitor().get_model(volume).has_snapshots()) {
        guest.get_volume().frozen_lost_blocks = join_layers(blocks);
      } else {
        monitor.add_volume(volume, checker, surplus_blocks);
      }
      for (const proto::DeleteOrder& order : record->volume().delete_orders()) {
        ordered_servers.insert(NodeId{order.server()});
      }
    }
    checker.set_lost_blocks(join_layers(blocks).intersect(all_blocks));
  }
  for (const NodeId id : servers) {
    if (!ordered_servers.contains(id) || random.draw_chance(0.3)) {
      cluster.start_node(id);
    }
  }
}

void check_reported_damage(Cluster& cluster, Workload& workload) {
  scrub_until(cluster, [&]() -> Status {
    const std::map<NodeId, BlocksByVolume> disks = read_disks(cluster);
    for (Guest& guest : workload.get_guests()) {
      if (!is_deleted(guest)) {
        CATENA_RETURN_IF_ERROR(check_volume(cluster, guest.get_volume(), disks));
      }
    }
    return {};
  });
  cluster.get_monitor().damage_monitor.reset();
}

void overwrite_lost_blocks(Cluster& cluster, Workload& workload) {
  for (Guest& guest : workload.get_guests()) {
    const IntervalSet blocks = guest.get_volume().checker.get_lost_blocks();
    if (blocks.empty() || is_deleted(guest)) {
      continue;
    }
    Workload::restart_guests(guest.get_volume());
    workload.wait_until_idle("liveness of a restart with lost blocks");
    for (const Interval range : blocks.get_intervals()) {
      const Interval sectors{range.begin * kBlockSize / kSectorSize,
                             range.end * kBlockSize / kSectorSize};
      cluster.get_world().get_random().draw_chance(0.5) ? guest.zero(sectors)
                                                        : guest.write(sectors);
    }
    workload.wait_until_idle("liveness of an overwrite of lost blocks");
  }
}

}  // namespace catena::sim
