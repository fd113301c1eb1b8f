#include "sim/campaign/clone_check.h"

#include <set>

#include "base/probe.h"
#include "config/catalog/snapshot_index.h"
#include "sim/checks/violation.h"
#include "sim/cluster/convergence.h"
#include "sim/cluster/workload.h"

namespace catena::sim {
namespace {

constexpr Duration kPollInterval = 500ms;

// Returns an empty string if nothing is left to do.
std::string find_pending_work(Cluster& cluster) {
  std::set<std::uint64_t> cloned_snapshot_ids;
  std::vector<VolumeId> hidden_ids;
  bool has_clones = false;
  for (const auto& [id, record] : cluster.get_metadata().get_volumes()) {
    const proto::VolumeSpec& spec = record.volume().spec();
    if (record.volume().is_deleted()) {
      continue;
    }
    has_clones |= spec.has_parent();
    if (spec.parent().is_flattening()) {
      count_probe("sim.flattening_awaited");
      return fmt::format("the flattening of volume={} does not end", id);
    }
    if (config::reads_parent(spec)) {
      cloned_snapshot_ids.insert(spec.parent().snapshot_id());
    }
    if (spec.is_hidden()) {
      hidden_ids.push_back(id);
    }
  }
  for (const VolumeId id : hidden_ids) {
    for (const auto& [snapshot_id, snapshot] :
         cluster.get_monitor().get_model(id).get_snapshots()) {
      if (!snapshot.is_deleted && !cloned_snapshot_ids.contains(snapshot_id)) {
        return fmt::format("hidden volume={} keeps snapshot={} without a clone", id, snapshot_id);
      }
    }
  }
  if (!has_clones) {
    return "";
  }
  const admin::ClusterStatus::Recovery recovery = get_cluster_status(cluster).recovery();
  return recovery.active_grants() == 0 && recovery.granted_bandwidth() != 0
             ? fmt::format("granted_bandwidth={} belongs to no copy", recovery.granted_bandwidth())
             : "";
}

}  // namespace

void check_settled_clones(Cluster& cluster) {
  World& world = cluster.get_world();
  const Duration deadline = world.get_time() + kLivenessTimeout;
  for (std::string work; !(work = find_pending_work(cluster)).empty();) {
    require(world.get_time() < deadline, "clones: {}", work);
    world.run_for(kPollInterval);
  }
}

}  // namespace catena::sim
