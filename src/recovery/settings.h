#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/block.h"
#include "base/clock.h"
#include "base/error.h"
#include "wire/replica_limits.h"

namespace catena {

// The settings whose keys start with "recovery.". All may change while the cluster runs.
struct RecoverySettings {
  // Bytes per second. The rack, host and server budgets apply to each direction.
  std::uint64_t zone_bandwidth = 20 * kGiB;
  std::uint64_t rack_bandwidth = 2 * kGiB;
  std::uint64_t host_bandwidth = 600 * kMiB;  // Half of a link of 10 Gbit/s.
  std::uint64_t server_bandwidth = 200 * kMiB;

  Duration replace_delay = 10min;
  Duration correlated_replace_delay = 60min;
  Duration single_copy_delay = 3min;
  // Skips a server that is unreachable for this long, as `catena server skip` does, so that a site
  // resumes after a power loss without an operator. It is off (0) because two very recent copies of
  // disks pass for fresh. Turn it on where disks are never restored from copies
  // (journal/design/server-skip.md).
  Duration skip_delay = 0s;
  Duration scrub_interval = 14 * 24h;  // 0 disables the periodic scrub.

  std::uint64_t max_chain_changes = 4096;  // In flight, to chains without waiting I/O.
  // Such changes for each server of the zone. More start while guests' latency stays normal.
  std::uint64_t chain_changes_per_minute = 75;
  std::uint64_t max_neighbors = 64;
  bool is_paused = false;
  bool is_rebalance_enabled = true;
  bool is_automatic_drain_enabled = true;

  // Guards that are turned off only to measure what they gain (journal/design/recovery-guards.md).
  bool is_replica_reuse_enabled = true;
  bool is_temporary_member_enabled = true;
  bool is_priority_enabled = true;
  // Replaces an unreachable server at once, with no budget, priority or reuse. It restores three
  // copies sooner after the permanent loss of one server, and is off because a correlated fault
  // then fills the zone. Turn it on only to show that a drill can fail
  // (journal/design/recovery-guards.md).
  bool is_reflex_enabled = false;

  ReplicaLimits limits;  // Has no key.

  bool operator==(const RecoverySettings&) const = default;
};

struct RecoverySettingEntry {
  std::string_view key;
  std::string value;  // Accepted by set_recovery_setting.
  std::string_view description;
};

// Returns kNotFound for an unknown `key` and kInvalidArgument for a bad `value`, and then leaves
// `settings` unchanged.
Status set_recovery_setting(RecoverySettings& settings, std::string_view key,
                            std::string_view value);
Result<std::string> get_recovery_setting(const RecoverySettings& settings, std::string_view key);
std::vector<RecoverySettingEntry> list_recovery_settings(const RecoverySettings& settings);

// Returns the keys of the settings that are meant for experiments and differ from their defaults.
std::vector<std::string> list_disabled_guards(const RecoverySettings& settings);

// Returns `settings` with the overrides that is_reflex_enabled implies.
RecoverySettings resolve_recovery_settings(RecoverySettings settings);

}  // namespace catena
