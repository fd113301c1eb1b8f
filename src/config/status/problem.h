#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "config/admin.pb.h"
#include "config/common/node_list.h"
#include "config/status/zone_view.h"

namespace catena::config {

enum class Severity : std::uint8_t {
  kCritical,  // Guests wait or get errors, or data is lost.
  kWarning,   // Guests are slowed, or one more fault may be critical.
  kNotice,
};

// What status and `volume explain` tell the operator.
struct Problem {
  std::string kind;  // Stable, for programs. docs/monitoring.md lists the values.
  Severity severity = Severity::kWarning;
  std::string reason;
  std::string action;   // A sentence; empty if `command` says it all, or nothing needs to be done.
  std::string command;  // Empty if no command helps.
  std::vector<NodeId> nodes;
  std::vector<VolumeId> volumes;   // The first ones suffice if `volume_count` is set.
  std::uint64_t volume_count = 0;  // 0 means the size of `volumes`.
};

// Names the volumes, and adds a warning if the action or the command can lose data.
admin::Problem describe_problem(const ZoneView& zone, const Problem& problem);

// Returns the command that starts `node` on its host.
std::string make_start_command(NodeId node);

}  // namespace catena::config
