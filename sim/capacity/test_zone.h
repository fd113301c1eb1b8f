#pragma once

#include <algorithm>

#include "sim/capacity/experiment.h"

namespace catena::sim {

inline const Scenario& get_scenario(std::string_view name) {
  return *std::ranges::find(list_scenarios(), name, &Scenario::name);
}

inline ExperimentResult run_scenario(std::string_view name, const ExperimentOptions& options) {
  return run_experiment(get_scenario(name), options);
}

inline ExperimentOptions make_four_host_options() {
  return {.zone = {.server_count = 12},
          .load = {.volumes_per_server = 20, .requests_per_server = 300},
          .fault_seconds = 4,
          .heal_seconds = 6};
}

}  // namespace catena::sim
