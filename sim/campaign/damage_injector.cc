#include "sim/campaign/damage_injector.h"

#include <spdlog/spdlog.h>

#include "base/assign_or_return.h"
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
    for (const LogIndex view_index : replica.layout.list_views()) {
      std::optional<RangeMap> map;
      load_range_map(*store->value(), replica.volume, {0, kMaxVolumeBlockCount},
                     [&](const Result<RangeMap>& result) { map = result.value(); }, true,
                     {replica.layout.get_layer_versions(view_index), replica.layout.index});
      require(world.run_until([&] { return map.has_value(); }, kLivenessTimeout),
              "liveness: a scan of {} did not finish", server);
      blocks[replica.volume].push_back(select_blocks(map->extents, ExtentKind::kLost));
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

// Returns null for a volume of the clones.
VolumeChecker* find_checker(Workload& workload, VolumeId volume) {
  const auto guest = std::ranges::find(workload.get_guests(), volume,
                                       [](Guest& other) { return other.get_volume().id; });
  return guest == workload.get_guests().end() ? nullptr : &guest->get_volume().checker;
}

// Returns the blocks that may be lost in some view.
IntervalSet find_allowed_blocks(Cluster& cluster, VolumeId volume, const VolumeChecker* checker) {
  const DamageMonitor& monitor = cluster.get_monitor().damage_monitor.value();
  const LogModel& model = cluster.get_monitor().get_model(volume);
  IntervalSet blocks = checker != nullptr
                           ? checker->get_lost_blocks()
                           : monitor.find_lost_blocks(volume, kLiveView, model.get_live_blocks());
  for (const auto& [id, snapshot] : model.get_snapshots()) {
    if (!snapshot.is_deleted) {
      add_blocks(blocks, monitor.find_lost_blocks(volume, snapshot.index, snapshot.blocks));
    }
  }
  return blocks;
}

// Returns an error unless every member of the volume has, and reports, the same unreadable blocks.
Status check_volume(Cluster& cluster, const std::string& name, const VolumeChecker* checker,
                    const std::map<NodeId, BlocksByVolume>& disks) {
  CATENA_ASSIGN_OR_RETURN(
      const admin::Response response,
      execute_admin_request(
          cluster, parse_admin_request(fmt::format("show_volume {{ name: '{}' }}", name))));
  const admin::VolumeInfo& info = response.volume();
  const IntervalSet allowed_blocks = find_allowed_blocks(cluster, info.id(), checker);
  // A lost page also covers the blocks by which the volume has grown, which no guest uses.
  const IntervalSet all_blocks{
      {0, (checker != nullptr ? checker->get_sector_count() * kSectorSize : info.size_bytes()) /
              kBlockSize}};
  const IntervalSet reported_blocks = decode_ranges(info.lost_ranges()).intersect(all_blocks);
  for (const proto::Member& member :
       cluster.get_metadata().find_volume(info.id())->volume().members()) {
    const BlocksByVolume& disk = disks.at(NodeId{member.server()});
    const IntervalSet blocks = disk.contains(info.id())
                                   ? join_layers(disk.at(info.id())).intersect(all_blocks)
                                   : all_blocks;
    if (blocks != reported_blocks || blocks.intersect(allowed_blocks) != blocks) {
      return make_error(ErrorCode::kCorruption,
                        "{} on {} has {} unreadable blocks; {} are reported and {} allowed", name,
                        NodeId{member.server()}, blocks.count_values(),
                        reported_blocks.count_values(), allowed_blocks.count_values());
    }
  }
  get_probe_counts()["sim.lost_blocks_reported"] += reported_blocks.count_values();
  return {};
}

DamageMonitor::Damage describe_damage(const proto::Volume& record,
                                      const std::map<NodeId, BlocksByVolume>& disks) {
  // A former member may rejoin without a copy of its blocks, and so replace any member.
  const bool has_surplus = std::cmp_greater(
      record.members_size() + record.retained_size() + record.delete_orders_size(), kCopyCount);
  DamageMonitor::Damage damage;
  for (const auto& [server, disk] : disks) {
    if (!disk.contains(record.spec().id())) {
      continue;
    }
    damage.unreadable_blocks[server] = disk.at(record.spec().id());
    if (has_surplus || std::ranges::count(record.members(), std::to_underlying(server),
                                          &proto::Member::server) == 0) {
      damage.surplus_servers.insert(server);
    }
  }
  return damage;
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
  for (const auto& [volume, record] : cluster.get_metadata().get_volumes()) {
    monitor.add_volume(volume, cluster.get_monitor().get_model(volume),
                       find_checker(workload, volume), describe_damage(record.volume(), disks));
    for (const proto::DeleteOrder& order : record.volume().delete_orders()) {
      ordered_servers.insert(NodeId{order.server()});
    }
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
    // The map may change while a request runs.
    const auto& names = cluster.get_metadata().get_volume_names();
    for (const auto& [name, id] : std::map<std::string, VolumeId>(names.begin(), names.end())) {
      CATENA_RETURN_IF_ERROR(check_volume(cluster, name, find_checker(workload, id), disks));
    }
    return {};
  });
  cluster.get_monitor().damage_monitor->forbid_further_losses();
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
