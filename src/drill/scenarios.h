#pragma once

#include <span>
#include <string_view>

#include "drill/drill.h"

namespace catena::drill {

struct Scenario {
  std::string_view name;
  std::string_view alias;
  FaultKind fault_kind;
  std::string_view description;
  Duration fault_duration;
  ExtraVolumes extra_volumes;
  Status (*run)(Drill& drill);   // Called while the load runs.
  double writes_per_server = 0;  // Sets the default rate, unless it is 0.
};

std::span<const Scenario> list_scenarios();
// Accepts a name or an alias.
Result<Scenario> find_scenario(std::string_view name);

}  // namespace catena::drill
