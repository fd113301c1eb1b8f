#include "config/status/leader_survey.h"

#include <algorithm>

namespace catena::config {
namespace {

// The followers confirm the store with their next status.
constexpr Duration kMaxStoreCheckDuration = 3s;

Duration get_leader_age(const ZoneView& zone) { return zone.get_time() - zone.catalog.start_time; }

bool is_awaited(const ZoneView& zone, const ServerState& server) {
  return is_unknown(server) && server.failure_time == kDistantPast &&
         server.previous_incarnation == 0;
}

std::vector<NodeId> list_awaited_servers(const ZoneView& zone) {
  std::vector<NodeId> servers;
  for (const auto& [id, server] : zone.health.get_servers()) {
    if (is_awaited(zone, server)) {
      servers.push_back(id);
    }
  }
  return servers;
}

}  // namespace

std::optional<Problem> find_survey_problem(const ZoneView& zone) {
  const std::vector<NodeId> servers = list_awaited_servers(zone);
  if (servers.empty() && (zone.catalog.get_phase() != LeaderPhase::kVerifying ||
                          get_leader_age(zone) >= kMaxStoreCheckDuration)) {
    return std::nullopt;
  }
  return Problem{.kind = "leader_starting",
                 .severity = Severity::kNotice,
                 .reason = fmt::format("the new config leader has no report yet from {}",
                                       servers.empty() ? "its followers" : format_nodes(servers)),
                 .nodes = servers};
}

bool awaits_member_report(const ZoneView& zone, const VolumeState& volume) {
  return std::ranges::any_of(volume.record.volume().members(), [&](const proto::Member& member) {
    return is_awaited(zone, zone.get_server(NodeId{member.server()}));
  });
}

bool awaits_server_majority(const ZoneView& zone) {
  return zone.catalog.get_phase() == LeaderPhase::kVerifying &&
         get_leader_age(zone) >= kMaxStoreCheckDuration;
}

void mark_unknown_health(const ZoneView& zone, admin::ClusterStatus& status) {
  const std::uint64_t count = list_awaited_servers(zone).size();
  if (count == 0) {
    return;
  }
  admin::ClusterStatus::Servers& servers = *status.mutable_servers();
  servers.set_unknown(std::min(count, servers.unreachable()));
  servers.set_unreachable(servers.unreachable() - servers.unknown());
  admin::ClusterStatus::Volumes& volumes = *status.mutable_volumes();
  volumes.set_unknown(volumes.degraded() + volumes.unavailable());
  volumes.clear_degraded();
  volumes.clear_unavailable();
}

}  // namespace catena::config
