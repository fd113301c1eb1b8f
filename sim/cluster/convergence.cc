#include "sim/cluster/convergence.h"

#include <optional>
#include <set>

#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/space_oracle.h"
#include "sim/cluster/workload.h"
#include "store/check.h"
#include "wire/rollback.h"

namespace catena::sim {
namespace {

constexpr Duration kPollInterval = 250ms;
// The store makes a commit index durable within this time even without a sync.
constexpr Duration kLazyCommitDelay = 500ms;

bool is_healthy(const admin::ClusterStatus& status) {
  const auto& volumes = status.volumes();
  return volumes.healthy() == volumes.total() && volumes.pending_deletions() == 0 &&
         status.space().reserved_bytes() == 0 && status.servers().unreachable() == 0 &&
         status.recovery().active_grants() == 0 && status.config().running_chain_changes() == 0 &&
         status.config().queued_chain_changes() == 0;
}

// Fails unless the store is clean apart from lost ranges.
Result<StoreReport> check_disk(World& world, DiskImage snapshot) {
  SimulatedLoop loop(world);
  MemoryDisk disk(loop, snapshot);
  std::optional<Result<StoreReport>> report;
  check_store(loop, disk, [&](Result<StoreReport> result) { report = std::move(result); });
  require(world.run_until([&] { return report.has_value(); }, kLivenessTimeout),
          "liveness: a store check did not finish");
  if (const Result<StoreReport>& result = *report;
      result && result->leaked_blocks + result->misallocated_blocks + result->damaged_blocks +
                        result->damaged_pages !=
                    0) {
    return make_error(ErrorCode::kCorruption,
                      "leaked_blocks={} misallocated_blocks={} damaged_blocks={} damaged_pages={}",
                      result->leaked_blocks, result->misallocated_blocks, result->damaged_blocks,
                      result->damaged_pages);
  }
  return std::move(*report);
}

using ReplicaReports = std::map<std::pair<VolumeId, NodeId>, ReplicaReport>;

ReplicaReports check_disks(Cluster& cluster) {
  std::map<NodeId, DiskImage> snapshots;
  for (const NodeId id : cluster.list_nodes(Role::kStorage)) {
    if (const Node& node = cluster.get_node(id); !node.is_decommissioned) {
      snapshots.emplace(id, node.image);
    }
  }
  ReplicaReports replicas;
  for (auto& [id, snapshot] : snapshots) {
    const Result<StoreReport> report = check_disk(cluster.get_world(), std::move(snapshot));
    require(report.has_value(), "store check: {}: {}", id, report ? "" : report.error().message);
    for (const ReplicaReport& replica : report->replicas) {
      replicas[{replica.volume, id}] = replica;
    }
  }
  return replicas;
}

// Removes the members' reports from `replicas`.
Status check_copies(const proto::Volume& volume, ReplicaReports& replicas) {
  const VolumeId id = volume.spec().id();
  if (std::cmp_not_equal(volume.members_size(), kCopyCount)) {
    return make_error(ErrorCode::kUnavailable, "volume={} has {} members", id,
                      volume.members_size());
  }
  std::set<std::uint64_t> digests;
  for (const proto::Member& member : volume.members()) {
    const auto replica = replicas.extract({id, NodeId{member.server()}});
    if (replica.empty() || replica.mapped().uncommitted_blocks != 0 ||
        (digests.insert(replica.mapped().digest).second && digests.size() > 1)) {
      return make_error(ErrorCode::kCorruption, "the copy of volume={} on {} is missing or differs",
                        id, NodeId{member.server()});
    }
  }
  return {};
}

// Each member stores exactly the blocks that the live volume or a snapshot shows.
Status check_space(Cluster& cluster, const proto::Volume& volume) {
  const VolumeId id = volume.spec().id();
  const LogModel& model = cluster.get_monitor().get_model(id);
  if (!model.is_exact || cluster.allows_lost_ranges) {
    return {};
  }
  const std::uint64_t expected_blocks = model.count_used_blocks();
  for (const proto::Member& member : volume.members()) {
    const Node& node = cluster.get_node(NodeId{member.server()});
    if (node.store && node.store->get_used_blocks(id) != expected_blocks) {
      return make_error(ErrorCode::kCorruption, "{} has used_blocks={} in volume={}, expected {}",
                        node.id, node.store->get_used_blocks(id), id, expected_blocks);
    }
  }
  return {};
}

Status check_slots(Cluster& cluster) {
  for (const NodeId server : cluster.list_nodes(Role::kStorage)) {
    const Node& node = cluster.get_node(server);
    const std::uint64_t slot_count =
        node.store ? cluster.get_options().slot_count - node.store->count_free_slots() : 0;
    if (const std::uint64_t allowed_count = count_allowed_slots(cluster, server);
        slot_count > allowed_count) {
      return make_error(ErrorCode::kCorruption, "{} uses slot_count={}, expected at most {}",
                        server, slot_count, allowed_count);
    }
  }
  return {};
}

// Acts as the operator for writes that were in flight at a power loss. The monitors still require
// that no acknowledged one is lost, and that the replica with those writes was given up.
void release_possible_losses(Cluster& cluster) {
  std::vector<std::string> requests;
  for (const auto& [name, id] : cluster.get_metadata().get_volume_names()) {
    const proto::Volume& volume = cluster.get_metadata().find_volume(id)->volume();
    if (has_unaccepted_possible_loss(volume)) {
      requests.push_back(
          fmt::format("confirm_witness {{ name: '{}' server: '{}' accept_loss: true }}", name,
                      NodeId{volume.members(0).server()}));
    }
  }
  for (const std::string& request : requests) {
    std::ignore = execute_admin_request(cluster, parse_admin_request(request));
  }
}

Status check_replicas(Cluster& cluster) {
  ReplicaReports replicas = check_disks(cluster);
  for (const auto& [key, replica] : replicas) {
    if (replica.lost_ranges != 0 && !cluster.allows_lost_ranges) {
      return make_error(ErrorCode::kCorruption, "{} has lost_ranges={} in volume={}", key.second,
                        replica.lost_ranges, replica.volume);
    }
  }
  for (const auto& [name, volume] : cluster.get_metadata().get_volume_names()) {
    const proto::Volume& record = cluster.get_metadata().find_volume(volume)->volume();
    CATENA_RETURN_IF_ERROR(check_copies(record, replicas));
    CATENA_RETURN_IF_ERROR(check_space(cluster, record));
  }
  for (const auto& [key, replica] : replicas) {
    if (replica.volume != 0) {
      return make_error(ErrorCode::kAlreadyExists, "{} has a leaked replica of volume={}",
                        key.second, replica.volume);
    }
  }
  return check_slots(cluster);
}

}  // namespace

admin::ClusterStatus get_cluster_status(Cluster& cluster) {
  admin::Request request;
  request.mutable_get_status();
  return execute_admin_request(cluster, request).value().status();
}

void decommission_server(Cluster& cluster, NodeId server) {
  cluster.stop_node(server, StopMode::kPowerLoss);
  cluster.get_node(server).is_decommissioned = true;
  admin::Request request;
  request.mutable_remove_server()->set_server(format_node_id(server));
  request.mutable_remove_server()->set_force(true);
  // The config service refuses while it believes that the server holds the only reachable copy.
  const Duration deadline = cluster.get_world().get_time() + kLivenessTimeout;
  while (!execute_admin_request(cluster, request)) {
    require(cluster.get_world().get_time() < deadline, "liveness: {} cannot be removed", server);
    cluster.get_world().run_for(kPollInterval);
  }
}

void wait_until_healthy(Cluster& cluster) {
  World& world = cluster.get_world();
  const Duration deadline = world.get_time() + kLivenessTimeout;
  for (auto status = get_cluster_status(cluster); !is_healthy(status);
       status = get_cluster_status(cluster)) {
    if (world.get_time() > deadline) {
      status.clear_racks();
      require(false, "healing: the cluster is not healthy: {}", status.ShortDebugString());
    }
    release_possible_losses(cluster);
    world.run_for(kPollInterval);
  }
}

void scrub_until(Cluster& cluster, const std::function<Status()>& check) {
  const auto set_scrub_interval = [&](std::string_view value) {
    const std::string text =
        fmt::format("set_setting {{ key: 'recovery.scrub_interval' value: '{}' }}", value);
    execute_admin_request(cluster, parse_admin_request(text)).value();
  };
  World& world = cluster.get_world();
  const Duration deadline = world.get_time() + kLivenessTimeout;
  set_scrub_interval("1s");
  for (Status status = check(); !status; status = check()) {
    require(world.get_time() < deadline, "healing: after the scrub, {}", status.error().message);
    world.run_for(1s);
  }
  set_scrub_interval("");
  wait_until_healthy(cluster);
}

void scrub_until_repaired(Cluster& cluster, NodeId server) {
  const Node& node = cluster.get_node(server);
  scrub_until(cluster, [&]() -> Status {
    if (node.is_decommissioned) {
      return {};
    }
    const Result<StoreReport> report = check_disk(cluster.get_world(), node.image);
    if (report && report->lost_ranges != 0 && !cluster.allows_lost_ranges) {
      return make_error(ErrorCode::kCorruption, "{} has lost_ranges={}", server,
                        report->lost_ranges);
    }
    return report ? Status()
                  : make_error(ErrorCode::kCorruption, "{} has {}", server, report.error().message);
  });
}

void check_healed_stores(Cluster& cluster) {
  World& world = cluster.get_world();
  const Duration deadline = world.get_time() + kLivenessTimeout;
  world.run_for(kLazyCommitDelay);
  // A healthy cluster may still rebalance, or discover the replica of an abandoned proposal.
  for (Status status = check_replicas(cluster); !status; status = check_replicas(cluster)) {
    require(world.get_time() < deadline, "healing: {}", status.error().message);
    world.run_for(3s);
  }
}

}  // namespace catena::sim
