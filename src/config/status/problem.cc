#include "config/status/problem.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

namespace catena::config {
namespace {

constexpr auto kSeverityNames = std::to_array<const char*>({"critical", "warning", "notice"});

// The commands that can lose data, wherever a problem mentions them.
constexpr auto kLossWarnings = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"catena volume confirm",
     "`catena volume confirm` loses the later writes if that server's disk is an old copy"},
    {"--accept-loss",
     "`--accept-loss` can make blocks read as older data, and stops running guests"},
    {"catena volume salvage", "`catena volume salvage` gives up the writes that it cannot reach"},
    {"catena volume delete", "`catena volume delete` destroys the volume's data"},
    {"catena config rebuild",
     "`catena config rebuild` cannot restore what only the lost metadata or an absent server "
     "holds"},
});

// Returns an empty string for a node whose host is unknown.
std::string describe_location(const ZoneView& zone, NodeId node) {
  if (get_role(node) == Role::kGateway) {
    const std::string host = zone.gateways.find_host(node);
    return host.empty() ? "" : fmt::format("{}: on {}", node, host);
  }
  const auto server = zone.committed.get_servers().find(node);
  if (server == zone.committed.get_servers().end()) {
    return {};
  }
  const proto::ServerRecord& record = server->second;
  return fmt::format("{}: {}{}on {} in rack {}", node, record.device(),
                     record.device().empty() ? "" : " ",
                     record.host().empty() ? record.address() : record.host(), record.rack());
}

}  // namespace

admin::Problem describe_problem(const ZoneView& zone, const Problem& problem) {
  admin::Problem entry;
  entry.set_kind(problem.kind);
  entry.set_severity(kSeverityNames[std::to_underlying(problem.severity)]);
  entry.set_reason(problem.reason);
  entry.set_action(problem.action);
  if (problem.command == "catena server add" && problem.action.empty()) {
    entry.set_action(
        "Unless the cluster is local, add servers to the inventory, and append `--inventory FILE`");
  }
  entry.set_command(problem.command);
  for (const auto& [command, warning] : kLossWarnings) {
    if (problem.command.contains(command) || problem.action.contains(command) ||
        problem.reason.contains(command)) {
      *entry.mutable_warning() += fmt::format("{}{}", entry.warning().empty() ? "" : "; ", warning);
    }
  }
  for (const NodeId node : problem.nodes) {
    // `catena status --wait` compares the gateways with those that it ignores.
    if (std::cmp_less(entry.nodes_size(), kMaxNamedCount) || problem.kind.starts_with("gateway")) {
      entry.add_nodes(format_node_id(node));
    }
    if (std::string location = describe_location(zone, node);
        !location.empty() && std::cmp_less(entry.locations_size(), kMaxNamedCount)) {
      entry.add_locations(std::move(location));
    }
  }
  for (const VolumeId id :
       std::span(problem.volumes).first(std::min(problem.volumes.size(), kMaxNamedCount))) {
    if (const VolumeState* volume = zone.find_volume(id)) {
      entry.add_volumes(volume->record.volume().spec().name());
    }
  }
  entry.set_volume_count(std::max<std::uint64_t>(problem.volume_count, problem.volumes.size()));
  if (entry.volume_count() == 1 && !entry.volumes().empty() &&
      !problem.kind.starts_with("server") && !problem.kind.starts_with("gateway")) {
    entry.set_volume(entry.volumes(0));
  }
  return entry;
}

std::string make_start_command(NodeId node) {
  return fmt::format("systemctl start catena-{}@{}",
                     get_role(node) == Role::kGateway ? "gateway" : "storage", get_number(node));
}

}  // namespace catena::config
