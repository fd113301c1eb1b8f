#include "sim/campaign/clone_check.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "config/catalog/snapshot_index.h"
#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/convergence.h"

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
    const LogModel& model = cluster.get_monitor().get_model(id);
    LogIndex last_snapshot_index = 0;
    for (const auto& [snapshot_id, snapshot] : model.get_snapshots()) {
      if (!snapshot.is_deleted && !cloned_snapshot_ids.contains(snapshot_id)) {
        return fmt::format("hidden volume={} keeps snapshot={} without a clone", id, snapshot_id);
      }
      last_snapshot_index = snapshot.is_deleted ? last_snapshot_index : snapshot.index;
    }
    for (const auto& [number, block] : model.get_live_blocks()) {
      if (block.version > last_snapshot_index) {
        return fmt::format("hidden volume={} keeps block={} of its live layer", id, number);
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

std::vector<std::string> start_guests_on_clones(Cluster& cluster, Workload& workload) {
  Random& random = cluster.get_world().get_random();
  Guest& model = workload.get_guests().front();
  const GuestVolume& source = model.get_volume();
  const auto snapshot = execute_admin_request(
      cluster,
      parse_admin_request(fmt::format(
          "create_snapshot {{ name: '{}' snapshot: 'image' request_id: 1 }}", source.name)));
  if (!snapshot) {
    require(snapshot.error().code == ErrorCode::kNoSpace, "clones: {}", snapshot.error().message);
    return {};
  }
  count_probe("sim.guests_on_clones");
  const std::vector<NodeId> gateways = cluster.list_nodes(Role::kGateway);
  OperationMix mix = model.get_mix();
  mix.sub_block_share = random.draw_choice({0.1, 0.6});
  std::vector<std::string> names;
  for (auto count = random.draw_between(2, 3); count > 0; --count) {
    std::vector<NodeId> guest_gateways(random.draw_between(1, 2));
    std::ranges::generate(guest_gateways, [&] { return random.draw_element(gateways); });
    names.push_back(workload.clone_volume(source, "image", std::move(guest_gateways), mix));
  }
  workload.wait_until_idle("liveness of cloning");
  return names;
}

void start_flattening(Cluster& cluster, const std::string& name, Duration delay) {
  cluster.get_world().get_loop().start_timer(delay, [&cluster, name] {
    submit_admin_request(cluster,
                         parse_admin_request(fmt::format("flatten_volume {{ name: '{}' }}", name)),
                         [](const auto&) {});
  });
}

void check_settled_clones(Cluster& cluster) {
  World& world = cluster.get_world();
  const Duration deadline = world.get_time() + kLivenessTimeout;
  for (std::string work; !(work = find_pending_work(cluster)).empty();) {
    require(world.get_time() < deadline, "clones: {}", work);
    world.run_for(kPollInterval);
  }
}

}  // namespace catena::sim
