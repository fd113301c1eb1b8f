#include "recovery/settings.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <variant>

#include "base/assign_or_return.h"
#include "base/units.h"

namespace catena {
namespace {

constexpr std::uint64_t kMinBandwidth = 32 * kKiB;
constexpr std::uint64_t kMaxBandwidth = kTiB;
constexpr std::uint64_t kMaxCount = 1'000'000;
constexpr Duration kMaxDuration = 3650 * 24h;

struct Rate {
  std::uint64_t RecoverySettings::* member;
};
using Count = std::uint64_t RecoverySettings::*;
using Delay = Duration RecoverySettings::*;
using Switch = bool RecoverySettings::*;

struct Definition {
  std::string_view key;
  std::variant<Rate, Count, Delay, Switch> field;
  std::string_view description;
  bool is_guard = false;  // Any value but the default gives up a promise.
};

constexpr auto kDefinitions = std::to_array<Definition>({
    {"recovery.zone_bandwidth", Rate{&RecoverySettings::zone_bandwidth},
     "Recovery bytes per second in the whole zone"},
    {"recovery.rack_bandwidth", Rate{&RecoverySettings::rack_bandwidth},
     "Recovery bytes per second into, and out of, the servers of one rack"},
    {"recovery.host_bandwidth", Rate{&RecoverySettings::host_bandwidth},
     "The same for the servers of one host, but at least server_bandwidth"},
    {"recovery.server_bandwidth", Rate{&RecoverySettings::server_bandwidth},
     "Recovery bytes per second into, and out of, one server"},
    {"recovery.replace_delay", &RecoverySettings::replace_delay,
     "Time until the replicas of an unreachable server are replaced"},
    {"recovery.correlated_replace_delay", &RecoverySettings::correlated_replace_delay,
     "The same while more than 10% of the servers, or a whole rack, are unreachable"},
    {"recovery.single_copy_delay", &RecoverySettings::single_copy_delay,
     "Time until a volume with one reachable copy gets a second one"},
    {"recovery.skip_delay", &RecoverySettings::skip_delay,
     "Time until restarted volumes no longer wait for an unreachable server; 0 means never"},
    {"recovery.scrub_interval", &RecoverySettings::scrub_interval,
     "Time in which every volume is scrubbed once; 0 disables the periodic scrub"},
    {"recovery.max_chain_changes", &RecoverySettings::max_chain_changes,
     "Most concurrent changes to chains that have no waiting I/O"},
    {"recovery.chain_changes_per_minute", &RecoverySettings::chain_changes_per_minute,
     "Such changes for each server of the zone; more in proportion to a backlog of over 7.5 "
     "for each"},
    {"recovery.max_neighbors", &RecoverySettings::max_neighbors,
     "Number of servers with which one server should share chains"},
    {"recovery.paused", &RecoverySettings::is_paused, "Stops all copies and scrubs"},
    {"recovery.rebalance", &RecoverySettings::is_rebalance_enabled,
     "Balances replicas, racks, heads and tails, and moves busy volumes off slow servers"},
    {"recovery.automatic_drain", &RecoverySettings::is_automatic_drain_enabled,
     "Drains a server that stays too slow for its load, or is evicted again and again"},
    {"recovery.reuse_replicas", &RecoverySettings::is_replica_reuse_enabled,
     "Catches a returning replica up instead of replacing it; turn off only for experiments", true},
    {"recovery.temporary_members", &RecoverySettings::is_temporary_member_enabled,
     "Keeps a volume with one reachable copy writable; turn off only for experiments", true},
    {"recovery.priority", &RecoverySettings::is_priority_enabled,
     "Copies the volumes with the fewest copies first; turn off only for experiments", true},
    {"recovery.reflex", &RecoverySettings::is_reflex_enabled,
     "Replaces unreachable servers at once and without a budget; turn on only for experiments",
     true},
});

Result<const Definition*> find_definition(std::string_view key) {
  const auto* definition = std::ranges::find(kDefinitions, key, &Definition::key);
  if (definition == kDefinitions.end()) {
    return make_error(ErrorCode::kNotFound, "unknown setting '{}'", key);
  }
  return definition;
}

Status parse_field(RecoverySettings& settings, Rate field, std::string_view text) {
  CATENA_ASSIGN_OR_RETURN(const std::uint64_t rate, parse_rate(text));
  if (rate < kMinBandwidth || rate > kMaxBandwidth) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not between {} and {} per second", text,
                      format_exact_size(kMinBandwidth), format_exact_size(kMaxBandwidth));
  }
  settings.*field.member = rate;
  return {};
}

Status parse_field(RecoverySettings& settings, Count field, std::string_view text) {
  std::uint64_t count = 0;
  if (!absl::SimpleAtoi(std::string(text), &count) || count == 0 || count > kMaxCount) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not an integer from 1 to {}", text,
                      kMaxCount);
  }
  settings.*field = count;
  return {};
}

Status parse_field(RecoverySettings& settings, Delay field, std::string_view text) {
  CATENA_ASSIGN_OR_RETURN(const Duration duration, parse_duration(text));
  if (duration > kMaxDuration) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is longer than {}", text,
                      format_duration(kMaxDuration));
  }
  settings.*field = duration;
  return {};
}

Status parse_field(RecoverySettings& settings, Switch field, std::string_view text) {
  bool value = false;
  if (!absl::SimpleAtob(std::string(text), &value)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is neither true nor false", text);
  }
  settings.*field = value;
  return {};
}

std::string format_field(const RecoverySettings& settings, Rate field) {
  return format_exact_size(settings.*field.member);
}
std::string format_field(const RecoverySettings& settings, Count field) {
  return std::to_string(settings.*field);
}
std::string format_field(const RecoverySettings& settings, Delay field) {
  return format_duration(settings.*field);
}
std::string format_field(const RecoverySettings& settings, Switch field) {
  return settings.*field ? "true" : "false";
}

std::string format_value(const RecoverySettings& settings, const Definition& definition) {
  return std::visit([&](auto field) { return format_field(settings, field); }, definition.field);
}

}  // namespace

Status set_recovery_setting(RecoverySettings& settings, std::string_view key,
                            std::string_view value) {
  CATENA_ASSIGN_OR_RETURN(const Definition* definition, find_definition(key));
  const Status status = std::visit([&](auto field) { return parse_field(settings, field, value); },
                                   definition->field);
  if (!status) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", key, status.error().message);
  }
  return {};
}

Result<std::string> get_recovery_setting(const RecoverySettings& settings, std::string_view key) {
  CATENA_ASSIGN_OR_RETURN(const Definition* definition, find_definition(key));
  return format_value(settings, *definition);
}

std::vector<RecoverySettingEntry> list_recovery_settings(const RecoverySettings& settings) {
  std::vector<RecoverySettingEntry> entries;
  entries.reserve(kDefinitions.size());
  for (const Definition& definition : kDefinitions) {
    entries.push_back({definition.key, format_value(settings, definition), definition.description});
  }
  return entries;
}

std::vector<std::string> list_disabled_guards(const RecoverySettings& settings) {
  std::vector<std::string> keys;
  for (const Definition& definition : kDefinitions) {
    if (definition.is_guard && format_value(settings, definition) != format_value({}, definition)) {
      keys.emplace_back(definition.key);
    }
  }
  return keys;
}

RecoverySettings resolve_recovery_settings(RecoverySettings settings) {
  if (settings.is_reflex_enabled) {
    settings.zone_bandwidth = settings.rack_bandwidth = settings.server_bandwidth = kMaxBandwidth;
    settings.replace_delay = settings.correlated_replace_delay = settings.single_copy_delay = 0s;
    settings.max_chain_changes = settings.chain_changes_per_minute = kMaxCount;
    settings.is_priority_enabled = false;
    settings.is_replica_reuse_enabled = false;
  }
  settings.host_bandwidth = std::max(settings.host_bandwidth, settings.server_bandwidth);
  return settings;
}

}  // namespace catena
