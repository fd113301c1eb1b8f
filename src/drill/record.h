#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/report.h"
#include "drill/monitor.h"

// What a drill measured. Times are in seconds since the start of the load.
namespace catena::drill {

enum VolumeGroup : std::uint32_t {
  kUntouched,
  kTouched,   // It lost a member, and keeps a reachable copy and its gateway.
  kIsolated,  // It lost all of its members or its gateway.
};

struct Event {
  [[nodiscard]] std::string to_string() const {
    return fmt::format("{:7.1f} s  {}", seconds, description);
  }

  double seconds = 0;
  std::string description;
};

struct Period {
  double begin_seconds = 0;
  double end_seconds = 0;

  [[nodiscard]] double get_seconds() const { return end_seconds - begin_seconds; }
};

// From the end of a fault until no recovery work remained.
struct Heal {
  Period period;

  bool is_finished = false;
  std::uint64_t blocked_volume_count = 0;
};

struct StoreAudit {
  std::uint64_t store_count = 0;
  std::uint64_t leaked_block_count = 0;  // Includes misallocated ones.
  std::uint64_t damaged_block_count = 0;
  std::uint64_t leaked_replica_count = 0;
  std::uint64_t missing_replica_count = 0;
  std::uint64_t diverged_volume_count = 0;
};

struct DrillRecord {
  std::string scenario;
  std::string description;     // Of the cluster and the load.
  std::optional<Error> error;  // Why the scenario ended early.
  std::vector<Event> events;

  Period baseline;
  std::optional<Period> storm;  // From the fault to the end of the load.
  std::vector<Heal> heals;
  std::vector<Period> elections;   // The config service had no leader.
  bool is_budget_binding = false;  // Every heal is limited by the zone's budget.

  // Set by the scenarios in which every server returns before it is replaced.
  std::optional<std::uint64_t> missed_bytes;
  std::uint64_t victim_bytes = 0;
  std::optional<Duration> resume_allowance;  // Added to the targets for resuming I/O.
  // After the last restarted server started: all have registered, and all chains have changed.
  std::optional<double> registration_seconds;
  double rejoin_seconds = 0;
  bool is_filling = false;  // Tenants allocate space, and may get ENOSPC.

  bench::Report load;
  bench::Failures failures;   // Of all loads, prefills and read-backs.
  Observations observations;  // It has at least one status.
  std::optional<StoreAudit> audit;

  [[nodiscard]] const admin::ClusterStatus& get_final_status() const {
    return observations.statuses.back().status;
  }
};

}  // namespace catena::drill
