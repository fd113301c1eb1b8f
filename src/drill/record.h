#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/report.h"
#include "drill/monitor.h"
#include "drill/zone.h"

// What a drill measured. Times are in seconds since the start of the load.
namespace catena::drill {

enum VolumeGroup : std::uint32_t {
  kUntouched,
  kTouched,   // It lost a member, and keeps a reachable copy and its gateway.
  kIsolated,  // It lost all of its members or its gateway.
};

// Selects the targets that apply.
enum class FaultKind : std::uint8_t {
  kNone,
  kPartition,
  kLeaderPartition,
  kRestart,
  kReturn,  // Servers fail, and some or all return during their replacement.
  kLoss,
  kFlapping,
  kServerFaults,  // A series of faults of one server or host each.
};

// Returns whether every server returns before it is replaced.
inline bool is_outage(FaultKind kind) {
  return kind == FaultKind::kPartition || kind == FaultKind::kLeaderPartition ||
         kind == FaultKind::kRestart;
}

// Returns whether one set of servers fails, which is known before the run.
inline bool has_targets(FaultKind kind) {
  return kind != FaultKind::kNone && kind != FaultKind::kServerFaults;
}

inline bool removes_leader(FaultKind kind) {
  return kind == FaultKind::kLeaderPartition || kind == FaultKind::kFlapping ||
         kind == FaultKind::kServerFaults;
}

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

// See is_outage.
struct Outage {
  FaultKind kind = FaultKind::kPartition;
  Period period;
  std::uint64_t target_bytes = 0;
  std::uint64_t missed_bytes = 0;
  // From the end of `period` until every target had registered, and until no chain was changing.
  double registration_seconds = 0;
  double rejoin_seconds = 0;
  NodeNames targets;  // Only in a local drill.
};

// The load runs for this long without a fault before each ServerFault.
inline constexpr double kFaultFreeSeconds = 5;

struct ServerFault {
  std::string name;  // That of a ServerFaultType.
  NodeNames servers;
  Period period;
};

struct StoreAudit {
  std::uint64_t store_count = 0;
  std::uint64_t leaked_block_count = 0;  // Includes misallocated ones.
  std::uint64_t damaged_block_count = 0;
  std::uint64_t leaked_replica_count = 0;
  std::uint64_t missing_replica_count = 0;
  std::uint64_t diverged_volume_count = 0;
  double lowest_free_fraction = 1;
};

struct DrillRecord {
  std::string scenario;
  std::string description;     // Of the cluster and the load.
  std::optional<Error> error;  // Why the scenario ended early.
  std::vector<Event> events;

  Period baseline;
  std::optional<Period> storm;  // From the fault to the end of the load.
  std::vector<Heal> heals;
  bool is_leader_removed = false;
  bool is_budget_binding = false;  // Every heal is limited by the zone's budget.

  std::optional<Outage> outage;
  std::vector<ServerFault> server_faults;  // In time order.
  std::vector<Rejoin> rejoins;             // Only with `server_faults`.
  std::optional<double>
      skip_seconds;  // When `server skip` was sent, after a restart of all servers.
  bool has_separate_machines = false;
  bool is_filling = false;  // Tenants allocate space, and may get ENOSPC.

  bench::Report load;
  bench::Failures failures;                // Of all loads, prefills and read-backs.
  std::uint64_t snapshot_round_count = 0;  // See SnapshotLoad.
  Observations observations;               // It has at least one status.
  ChainMap initial_chains;                 // Only for an outage.
  ChainMap final_chains;
  std::optional<StoreAudit> audit;

  [[nodiscard]] const admin::ClusterStatus& get_final_status() const {
    return observations.statuses.back().status;
  }
};

}  // namespace catena::drill
