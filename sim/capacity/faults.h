#pragma once

#include <functional>
#include <set>
#include <span>
#include <string_view>

#include "sim/capacity/open_loop.h"
#include "sim/capacity/redundancy_monitor.h"

namespace catena::sim {

// What a scenario must achieve. Ratios are to the p99 of the run's fault-free seconds.
enum class Target : std::uint8_t {
  kCrash,    // No request takes over 50 ms, and no second of the return exceeds 1.5x.
  kSilence,  // The same with 100 ms.
  // No second from 2 s after the onset exceeds 1.5x, no request takes over 0.5 s, no healthy server
  // leaves a chain, and no volume has only one copy.
  kGrayFault,
  kConfigFault,  // No request takes over 3 s.
  kNoVerdict,    // Under 0.1% of the volume-seconds are below three copies.
  kHeal,         // Every request completes, and every volume has three copies at the end.
};

// The zone under load, and the fault that a scenario has started in it.
struct FaultContext {
  CapacityZone& zone;
  OpenLoop& load;
  const RedundancyMonitor& redundancy;
  // A member of the busiest volume. It has every position in its other chains.
  NodeId victim;
  double share;  // Of the hosts, in a mass fault.
  Duration end_time;
  std::set<NodeId> faulty_servers;
};

struct Scenario {
  std::string_view name;
  std::string_view description;
  Target target;
  // Starts the fault, and schedules its end for FaultContext::end_time.
  std::function<void(FaultContext&)> start_fault;
};

std::span<const Scenario> list_scenarios();

}  // namespace catena::sim
