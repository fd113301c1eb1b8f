// One mass fault in a zone with capacity, with the load kept on until the zone has recovered.
#pragma once

#include <optional>

#include "sim/capacity/open_loop.h"

namespace catena::sim {

struct StormOptions {
  std::uint64_t seed = 1;
  ZoneOptions zone;
  LoadOptions load;
  std::uint32_t snapshots_per_volume = 0;
  double share = 0.3;  // Of the hosts.
  Duration fault_duration = 10s;
  bool is_restart = false;       // The servers crash and restart, instead of being cut off.
  bool includes_leader = false;  // The config leader is cut off too.
  Duration flap_interval{0};     // If not 0, the fault ends and begins again this often.
  bool has_slow_server = false;  // A survivor pauses for 20 of every 50 ms while the fault lasts.
  Duration heal_timeout = 60s;
  bool prints_seconds = false;
  bool prints_log = false;
};

struct StormResult {
  Duration baseline_p99{0};
  // Of the longest request of each volume that lost a member, kept one, and had a request.
  std::size_t resumed_volume_count = 0;
  Duration resume_p99{0};
  Duration longest_resume{0};
  // Of the requests that end after the fault, to the volumes that kept a member.
  Duration heal_p99{0};
  Duration longest_heal_request{0};
  // Of the requests in the first 5 s of the fault whose volume kept a member: how many took 20 ms,
  // and when the last of those finished.
  std::uint64_t late_request_count = 0;
  Duration drain_time{0};
  // The p99 of the volumes that lost no member, against their own before the fault. 0 if the period
  // has no such request.
  double onset_ratio = 0;  // The first 5 s of the fault.
  double outage_ratio = 0;
  double heal_ratio = 0;
  // Both count from the end of the fault, and are empty if heal_timeout passed first.
  std::optional<Duration> heal_time;     // Until every volume is healthy.
  std::optional<Duration> latency_time;  // Until the p99 of all requests stays normal.
  std::uint64_t new_copy_count = 0;
  std::uint64_t change_count = 0;
};

StormResult run_storm(const StormOptions& options);

}  // namespace catena::sim
