#include "drill/merge.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/assign_or_return.h"
#include "drill/scenarios.h"
#include "drill/server_fault_types.h"
#include "drill/store_audit.h"
#include "drill/timeline.h"

namespace catena::drill {
namespace {

// The first seconds of a load open connections and fill caches.
constexpr double kWarmupSeconds = 3;

Status check_files(const RunFiles& files) {
  if (files.zones.size() != 1 || files.loads.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "found {} files of observers and {} of recorders: expected 1 and at least 1",
                      files.zones.size(), files.loads.size());
  }
  const ZoneRecord& zone = files.zones.front();
  if (zone.observations.statuses.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the observer's file has no status: it has not ended, or was killed");
  }
  std::set<std::uint32_t> shards;
  for (const LoadRecord& load : files.loads) {
    if (!shards.insert(load.shard).second) {
      return make_error(ErrorCode::kInvalidArgument, "found two files of shard {}", load.shard);
    }
    if (!std::ranges::is_permutation(load.targets, zone.targets)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "shard {} and the observer had different --targets", load.shard);
    }
  }
  return {};
}

std::optional<Error> check_completeness(const std::vector<LoadRecord>& loads) {
  const std::size_t shard_count = loads.front().shard_count;
  const std::size_t read_back_count = std::ranges::count_if(loads, &LoadRecord::is_read_back);
  const std::size_t history_count = std::ranges::count_if(loads, &LoadRecord::has_history);
  if (read_back_count == shard_count && history_count == shard_count) {
    return std::nullopt;
  }
  return make_error(
             ErrorCode::kFailedPrecondition,
             "of {} recorders, {} read their volumes back, and {} knew the writes of earlier runs",
             shard_count, read_back_count, history_count)
      .error();
}

// Makes the times of `report` count from an origin that is `offset` earlier, and drops the windows
// before it.
void shift_report(bench::Report& report, Duration offset) {
  const std::ptrdiff_t count = offset / report.window;
  for (std::vector<bench::Statistics>& windows : report.timelines) {
    if (count >= 0) {
      windows.insert(windows.begin(), count, {});
    } else {
      windows.erase(windows.begin(), windows.begin() + std::min(-count, std::ssize(windows)));
    }
  }
  for (bench::VolumeReport& volume : report.volumes) {
    volume.longest_stall_start += offset;
  }
  report.duration += offset;
}

// Returns the whole seconds in which every recorder ran.
Result<Period> find_load_period(const RunFiles& files) {
  const ZoneRecord& zone = files.zones.front();
  Period period{0, std::numeric_limits<double>::infinity()};
  for (const LoadRecord& load : files.loads) {
    const auto offset = static_cast<double>(load.origin - zone.origin);
    period.begin_seconds = std::max(period.begin_seconds, offset + kWarmupSeconds);
    period.end_seconds =
        std::min(period.end_seconds, std::floor(offset + to_seconds(load.report.duration)));
  }
  if (period.begin_seconds >=
      std::min(period.end_seconds, zone.observations.statuses.back().seconds)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the recorders and the observer did not run together for more than {} s",
                      kWarmupSeconds);
  }
  return period;
}

std::string describe_run(const RunFiles& files) {
  std::size_t gateway_count = 0;
  std::uint64_t volume_count = 0;
  bench::Workload workload{.read_fraction = files.loads.front().read_fraction};
  for (const LoadRecord& load : files.loads) {
    gateway_count += load.volumes.nbd_uris.size();
    volume_count += load.volumes.count;
    workload.rate += load.rate;
  }
  return fmt::format("{}, from {} recorders",
                     describe_zone(files.zones.front().initial_status, gateway_count, volume_count,
                                   files.loads.front().volumes.working_set_size, workload),
                     files.loads.size());
}

Result<StoreAudit> audit_zone(std::vector<nlohmann::json>& stores, const ZoneRecord& zone) {
  try {
    std::erase_if(stores, [&](const nlohmann::json& store) {
      return std::ranges::count(zone.removed_servers, store.at("server").get<std::string>()) > 0;
    });
    return audit_stores(stores, zone.chains);
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a JSON file is not output of `catena fsck --json`: {}", error.what());
  }
}

Result<ServerFault> parse_server_fault(const std::string& text, std::int64_t origin) {
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  Period period;
  if (parts.size() < 4 || !absl::SimpleAtod(parts[1], &period.begin_seconds) ||
      !absl::SimpleAtod(parts[2], &period.end_seconds) || !(period.get_seconds() > 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --server-fault '{}': expected NAME,BEGIN,END,SERVER... with BEGIN "
                      "before END",
                      text);
  }
  CATENA_RETURN_IF_ERROR(find_server_fault_type(parts[0]));
  const auto offset = static_cast<double>(origin);
  return ServerFault{parts[0],
                     {parts.begin() + 3, parts.end()},
                     {period.begin_seconds - offset, period.end_seconds - offset}};
}

Status add_server_faults(DrillRecord& record, FaultKind kind, const ZoneRecord& zone,
                         const std::vector<std::string>& texts) {
  if ((kind == FaultKind::kServerFaults) == texts.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "scenario '{}' has {} values of --server-fault: `slow-server` needs at least "
                      "one, and the others none",
                      zone.scenario, texts.size());
  }
  double free_seconds = record.baseline.begin_seconds;
  for (const std::string& text : texts) {
    CATENA_ASSIGN_OR_RETURN(const ServerFault fault, parse_server_fault(text, zone.origin));
    if (fault.period.begin_seconds < free_seconds + kFaultFreeSeconds ||
        fault.period.end_seconds > record.baseline.end_seconds) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--server-fault '{}' must follow {} s of load without a fault, and end "
                        "before the load",
                        text, kFaultFreeSeconds);
    }
    free_seconds = fault.period.end_seconds;
    record.server_faults.push_back(fault);
    record.events.push_back({fault.period.begin_seconds, fault.name});
    record.events.push_back({fault.period.end_seconds, "end of " + fault.name});
  }
  if (!texts.empty()) {
    record.storm = Period{std::floor(record.server_faults.front().period.begin_seconds),
                          record.baseline.end_seconds};
    record.baseline.end_seconds = record.storm->begin_seconds;
    record.rejoins = zone.rejoins;
    std::ranges::stable_sort(record.events, {}, &Event::seconds);
  }
  return {};
}

}  // namespace

Result<DrillRecord> merge_run_files(RunFiles files, const FaultTimes& times) {
  // A recorder that was killed under load has left only the file that it wrote at its start.
  std::erase_if(files.loads, [](const LoadRecord& load) { return load.origin == 0; });
  CATENA_RETURN_IF_ERROR(check_files(files));
  ZoneRecord& zone = files.zones.front();
  CATENA_ASSIGN_OR_RETURN(const Scenario scenario, find_scenario(zone.scenario));
  CATENA_ASSIGN_OR_RETURN(const Period load_period, find_load_period(files));
  DrillRecord record{.scenario = zone.scenario,
                     .description = describe_run(files),
                     .error = check_completeness(files.loads),
                     .has_separate_machines = true,
                     .observations = std::move(zone.observations),
                     .initial_chains = std::move(zone.initial_chains),
                     .final_chains = zone.chains};
  const auto to_relative = [&](std::optional<double> time) {
    return time.transform(
        [&](double seconds) { return seconds - static_cast<double>(zone.origin); });
  };
  derive_timeline(record, scenario.fault_kind, load_period, to_relative(times.begin),
                  to_relative(times.end));
  CATENA_RETURN_IF_ERROR(add_server_faults(record, scenario.fault_kind, zone, times.server_faults));
  if (record.outage) {
    record.outage->target_bytes = zone.target_bytes;
  }
  for (LoadRecord& load : files.loads) {
    const Duration offset = std::chrono::seconds(load.origin - zone.origin);
    add_missed_bytes(record, load.missed_blocks, offset);
    shift_report(load.report, offset);
    record.load.merge(load.report);
  }
  record.failures = record.load.failures;
  if (!files.stores.empty()) {
    CATENA_ASSIGN_OR_RETURN(record.audit, audit_zone(files.stores, zone));
  }
  return record;
}

}  // namespace catena::drill
