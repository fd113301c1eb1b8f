#pragma once

#include <string>

#include "sim/capacity/faults.h"
#include "sim/capacity/starvation.h"

namespace catena::sim {

struct ExperimentOptions {
  std::uint64_t seed = 1;
  ZoneOptions zone;
  LoadOptions load;
  std::uint32_t baseline_seconds = 3;  // The first one is not measured.
  std::uint32_t fault_seconds = 8;
  std::uint32_t heal_seconds = 8;
  double share = 0.3;  // Of the hosts, in a mass fault.
  // Every process pauses at random, about once per `noise_interval`. One pause in n lasts over
  // n times `noise`, up to n = 100. 0 turns that off.
  Duration noise{0};
  Duration noise_interval = 100ms;
  double starved_share = 0;  // Of the hosts; see starvation.h.
  PathDelays path_delays;
  bool prints_seconds = false;
  bool prints_log = false;
};

struct ExperimentResult {
  Duration baseline_p99{0};
  Duration longest_request{0};
  double fault_ratio = 0;  // The worst second's p99, from 2 s after the onset.
  double heal_ratio = 0;   // The worst second's p99 after the end of the fault.
  RedundancyReport redundancy;
  double degraded_share = 0;              // Of the volume-seconds from the onset on.
  std::size_t healthy_dropped_count = 0;  // Servers that left a chain and had no fault.
  std::uint64_t final_degraded_count = 0;
  std::uint64_t unfinished_request_count = 0;
  double gateway_probe_rate = 0;  // Per second and gateway, over the whole run.
  double server_probe_rate = 0;
  bool is_target_met = false;
};

// Runs fault-free seconds, the scenario's fault and the seconds after it in a new zone.
ExperimentResult run_experiment(const Scenario& scenario, const ExperimentOptions& options);

std::string format_result_header();
std::string format_result(const Scenario& scenario, const ExperimentResult& result);

}  // namespace catena::sim
