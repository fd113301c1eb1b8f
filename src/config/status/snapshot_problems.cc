#include "config/status/snapshot_problems.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/units.h"
#include "config/catalog/volume_names.h"
#include "config/common/admin_operation.h"

namespace catena::config {
namespace {

constexpr double kMinUsedShare = 0.8;
constexpr double kMinSnapshotShare = 0.05;
// Each costs a pass over its replicas, and a whole zone may be above kMinUsedShare.
constexpr std::size_t kMaxExaminedServerCount = 32;

double get_capacity_share(const ServerState& server, std::uint64_t byte_count) {
  return static_cast<double>(byte_count) /
         static_cast<double>(std::max<std::uint64_t>(server.heartbeat.space().capacity_bytes(), 1));
}

double get_used_share(const ServerState* server) {
  return get_capacity_share(*server, server->heartbeat.space().used_bytes());
}

}  // namespace

std::optional<Problem> find_snapshot_space_problem(const ZoneView& zone) {
  std::vector<const ServerState*> servers;
  for (const auto& [id, record] : zone.committed.get_servers()) {
    if (const ServerState* server = &zone.get_server(id);
        is_reachable(*server) && get_used_share(server) >= kMinUsedShare) {
      servers.push_back(server);
    }
  }
  std::ranges::stable_sort(servers, std::greater(), get_used_share);
  Problem problem{.kind = "snapshot_space"};
  std::set<std::pair<std::uint64_t, VolumeId>, std::greater<>> volumes;  // By their bytes.
  for (const ServerState* server : servers | std::views::take(kMaxExaminedServerCount)) {
    std::vector<std::pair<std::uint64_t, VolumeId>> holders;
    std::uint64_t total_bytes = 0;
    for (const VolumeId id : zone.chains.get_inventory(server->id).volumes) {
      if (const ReplicaState* replica = find_replica(zone.get_volume(id), server->id);
          replica != nullptr && replica->snapshot_only_bytes != 0 &&
          !zone.get_volume(id).record.volume().is_deleted()) {
        holders.emplace_back(replica->snapshot_only_bytes, id);
        total_bytes += replica->snapshot_only_bytes;
      }
    }
    if (get_capacity_share(*server, total_bytes) >= kMinSnapshotShare) {
      problem.nodes.push_back(server->id);
      volumes.insert(holders.begin(), holders.end());
    }
  }
  if (volumes.empty()) {
    return std::nullopt;
  }
  std::set<VolumeId> listed_ids;  // The replicas of a volume may differ.
  std::ranges::copy_if(volumes | std::views::values, std::back_inserter(problem.volumes),
                       [&](VolumeId id) { return listed_ids.insert(id).second; });
  const std::string& name = zone.get_volume(problem.volumes.front()).record.volume().spec().name();
  problem.reason = fmt::format(
      "snapshots are filling {}, up to {:.0f}% so far; those of volume {} hold about {} on each "
      "copy",
      format_nodes(problem.nodes), 100 * get_used_share(&zone.get_server(problem.nodes.front())),
      quote_text(name), format_size(volumes.begin()->first));
  problem.action =
      "Delete snapshots or add servers. On a full server, even an overwrite fails if a snapshot "
      "has the block";
  if (is_hidden_name(name)) {
    problem.action +=
        ". Those of a deleted volume stay until their clones are deleted or flattened";
  } else {
    problem.command = fmt::format("catena snapshot list {}", name);
  }
  return problem;
}

}  // namespace catena::config
