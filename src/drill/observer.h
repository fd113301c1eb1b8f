#pragma once

#include <filesystem>
#include <string>

#include "base/error.h"
#include "drill/options.h"
#include "settings/cluster_config.h"

namespace catena::drill {

struct ObserveOptions {
  std::string scenario;
  std::filesystem::path output_file;
  NodeNames targets;  // Servers or racks.
  Duration duration = 24h;
  Duration fault_duration{};  // If nonzero, the budgets are scaled to it.
  bool stops_after_heal = false;
};

// Records the state of an existing zone until the duration ends or a signal arrives, and prints a
// line of it every second.
Status observe_zone(const ObserveOptions& options, const ClusterConfig& cluster);

}  // namespace catena::drill
