#include "drill/judge.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/units.h"
#include "drill/latency_summary.h"
#include "drill/server_fault_judge.h"
#include "wire/grant.h"

namespace catena::drill {
namespace {

using Checks = std::vector<Check>;

constexpr double kMaxLatencyRatio = 1.2;
constexpr double kMaxBaselineSpread = 1.5;  // Between the p99 of the halves of the baseline.
constexpr double kMaxCopyRatio = 1.2;
constexpr double kMaxHealSeconds = 60;
constexpr double kMaxFastHealSeconds = 20;
constexpr double kMaxRestartSeconds = 5;
constexpr double kMaxSkipSeconds = 2;
constexpr double kMaxMissedFraction = 0.05;  // Above it, only the published deadline applies.
constexpr double kSettleSeconds = 3;         // The leader revises its first deadline.

double get_quantile(std::vector<double> values, double quantile) {
  std::ranges::sort(values);
  return values.empty()
             ? 0
             : values[static_cast<std::size_t>(quantile * static_cast<double>(values.size() - 1))];
}

void check_correctness(const DrillRecord& record, Checks& checks) {
  checks.push_back({"completed", "The scenario runs to its end, and no process crashes",
                    record.error ? record.error->message : "yes", !record.error});
  const bench::Failures& failures = record.failures;
  const auto reached_count = std::ranges::count_if(
      record.load.volumes,
      [](const bench::VolumeReport& volume) { return volume.request_count > 0; });
  checks.push_back(
      {"correctness", "No wrong read, lost write or error",
       fmt::format("{} wrong, {} errors, {} ENOSPC, {} unanswered in {} requests to {} volumes{}{}",
                   failures.wrong_read_count, failures.error_count, failures.no_space_count,
                   failures.unanswered_count,
                   record.load.sum_windows().get_combined_latency().count, reached_count,
                   record.snapshot_round_count == 0 ? ""
                                                    : fmt::format(", and {} snapshots with a clone",
                                                                  record.snapshot_round_count),
                   failures.messages.empty() ? "" : "; " + failures.messages.front()),
       reached_count > 0 && !failures.has_any() &&
           (record.is_filling || failures.no_space_count == 0)});
}

// Returns the untouched volumes' p99 in each half of the baseline, or 0 if it has no request.
std::pair<double, double> get_baseline_halves(const DrillRecord& record) {
  const auto [begin, end] = record.baseline;
  const double middle = std::floor((begin + end) / 2);
  return {get_untouched_p99_seconds(record, {begin, middle}),
          get_untouched_p99_seconds(record, {middle, end})};
}

void check_latency(const DrillRecord& record, Checks& checks) {
  const std::vector<Phase> phases = list_phases(record);
  if (phases.empty() || record.skip_seconds) {
    return;
  }
  Check& check = checks.emplace_back(Check{
      "untouched_latency", "Untouched volumes' p99 is at most 1.2x the baseline in each phase"});
  if (std::ranges::count(record.load.volumes, kUntouched, &bench::VolumeReport::group) == 0) {
    check = make_inapplicable_check(check.key, check.promise, "every volume has a failing member");
    return;
  }
  const double baseline = get_untouched_p99_seconds(record, record.baseline);
  check.is_passed = true;
  double highest_p99 = 0;
  bool has_empty_phase = false;
  for (const Phase& phase : phases) {
    const double p99 = get_untouched_p99_seconds(record, phase.period);
    check.measured += fmt::format("{} {:.2f}x, ", phase.name, divide(p99, baseline));
    check.is_passed = check.is_passed && p99 > 0 && p99 <= kMaxLatencyRatio * baseline;
    highest_p99 = std::max(highest_p99, p99);
    has_empty_phase = has_empty_phase || p99 == 0;
  }
  const auto get_worst_ratio = [&](const Period& period) {
    return divide(find_worst_p99_seconds(record, period, kUntouched), baseline);
  };
  check.measured += fmt::format(
      "of {:.2f} ms; worst second {:.2f}x, and {:.2f}x in the baseline", 1000 * baseline,
      get_worst_ratio({phases.front().period.begin_seconds, phases.back().period.end_seconds}),
      get_worst_ratio(record.baseline));
  // An unsteady baseline proves no pass. It still proves a failure against its slower half.
  const auto [first, second] = get_baseline_halves(record);
  const double slower = std::max(first, second);
  if (slower > kMaxBaselineSpread * std::min(first, second) && !has_empty_phase &&
      highest_p99 <= kMaxLatencyRatio * slower) {
    check = make_inapplicable_check(
        check.key, check.promise,
        fmt::format("the baseline is not steady: its halves have a p99 of {:.2f} and {:.2f} ms; {}",
                    1000 * first, 1000 * second, check.measured));
  }
}

void check_resume(const DrillRecord& record, Checks& checks) {
  if (!record.outage || record.outage->kind == FaultKind::kRestart) {
    return;
  }
  const bool has_election = record.outage->kind == FaultKind::kLeaderPartition;
  std::vector<double> stalls;
  for (const bench::VolumeReport& volume : record.load.volumes) {
    if (volume.group == kTouched && volume.request_count > 0) {
      stalls.push_back(to_seconds(volume.longest_stall));
    }
  }
  const double p99_limit = has_election ? 1.5 : 0.5;
  const double limit = has_election ? 2.5 : 1;
  checks.push_back({"resume",
                    fmt::format("Volumes with a reachable copy resume: p99 in {} s, all in {} s",
                                p99_limit, limit),
                    fmt::format("p99 {:.2f} s, longest {:.2f} s, over {} volumes",
                                get_quantile(stalls, 0.99), get_quantile(stalls, 1), stalls.size()),
                    !stalls.empty() && get_quantile(stalls, 0.99) <= p99_limit &&
                        get_quantile(stalls, 1) <= limit});
}

// A volume resumes with the command or with its next request, whichever is later.
void check_skip(const DrillRecord& record, Checks& checks) {
  if (!record.skip_seconds) {
    return;
  }
  std::vector<double> delays;
  for (const bench::VolumeReport& volume : record.load.volumes) {
    const double begin_seconds = to_seconds(volume.longest_stall_start);
    const double end_seconds = begin_seconds + to_seconds(volume.longest_stall);
    if (volume.group == kTouched && end_seconds > *record.skip_seconds) {
      delays.push_back(end_seconds - std::max(begin_seconds, *record.skip_seconds));
    }
  }
  checks.push_back({"skip", "Volumes with two returned members resume within 2 s of `server skip`",
                    fmt::format("p99 {:.2f} s, longest {:.2f} s, over {} volumes",
                                get_quantile(delays, 0.99), get_quantile(delays, 1), delays.size()),
                    !delays.empty() && get_quantile(delays, 1) <= kMaxSkipSeconds});
}

// Returns the time from the start of `period` until no volume had fewer than two copies.
double get_two_copy_seconds(const DrillRecord& record, const Period& period) {
  double seconds = period.begin_seconds;
  for (const StatusSample& sample : record.observations.statuses) {
    if (sample.status.volumes().by_copy_count(0) + sample.status.volumes().by_copy_count(1) > 0) {
      seconds = std::max(seconds, sample.seconds);
    }
  }
  return seconds - period.begin_seconds;
}

std::uint64_t count_new_members(const DrillRecord& record) {
  std::uint64_t count = 0;
  for (const auto& [id, chain] : record.final_chains) {
    if (const auto initial = record.initial_chains.find(id);
        initial != record.initial_chains.end()) {
      count += std::ranges::count_if(chain, [&](const std::string& server) {
        return std::ranges::count(initial->second, server) == 0;
      });
    }
  }
  return count;
}

// Only the leader that has made a rejoin knows its time, on which the count of missed blocks rests.
bool has_election_since(const DrillRecord& record, double seconds) {
  return std::ranges::any_of(record.observations.statuses, [&](const StatusSample& sample) {
    const std::uint64_t term = sample.status.config().term();
    return sample.seconds >= seconds && term != 0 &&
           term < record.get_final_status().config().term();
  });
}

void check_outage(const DrillRecord& record, Checks& checks) {
  if (!record.outage || record.heals.empty()) {
    return;
  }
  const Outage& outage = *record.outage;
  const std::uint64_t new_copy_count = record.observations.new_copy_count;
  const std::uint64_t new_member_count = count_new_members(record);
  checks.push_back({"new_copies", "No new full copy",
                    fmt::format("{} started, {} new members in the {} chains that were compared",
                                new_copy_count, new_member_count, record.initial_chains.size()),
                    new_copy_count + new_member_count == 0});
  const auto copied_bytes = static_cast<std::uint64_t>(
      record.observations.traffic.sum_bytes(0, record.observations.statuses.back().seconds + 1));
  const double ratio = divide(copied_bytes, outage.missed_bytes);
  Check check{"copied_bytes", "At most 1.2x the blocks that needed a copy are copied",
              fmt::format("{:.2f}x: {} of {}", ratio, format_size(copied_bytes),
                          format_size(outage.missed_bytes)),
              static_cast<double>(copied_bytes) <=
                  kMaxCopyRatio * static_cast<double>(outage.missed_bytes)};
  if (!check.is_passed && has_election_since(record, outage.period.end_seconds)) {
    check.measured = fmt::format(
        "{} copied; the missed blocks are unknown, because the config leader changed after the "
        "fault",
        format_size(copied_bytes));
    check.is_applicable = false;
  }
  checks.push_back(std::move(check));
}

void check_heal_time(const DrillRecord& record, Checks& checks) {
  if (!record.outage || record.heals.empty()) {
    return;
  }
  const Heal& heal = record.heals.back();
  const double seconds = heal.period.get_seconds();
  const double missed_fraction = divide(record.outage->missed_bytes, record.outage->target_bytes);
  const double budget_seconds =
      divide(record.outage->missed_bytes, record.get_final_status().recovery().zone_bandwidth());
  checks.push_back({"heal_time",
                    "Three copies within 60 s, if at most 5% of the cut-off data was missed",
                    fmt::format("{:.1f} s with {:.1f}% missed; two copies after {:.1f} s", seconds,
                                100 * missed_fraction, get_two_copy_seconds(record, heal.period)),
                    heal.is_finished && seconds <= kMaxHealSeconds,
                    !heal.is_finished || missed_fraction <= kMaxMissedFraction});
  checks.push_back({"fast_heal", "Three copies within 20 s, if the zone's budget allows it",
                    fmt::format("{:.1f} s; the budget needs {:.1f} s", seconds, budget_seconds),
                    heal.is_finished && seconds <= kMaxFastHealSeconds,
                    budget_seconds <= kMaxFastHealSeconds});
}

void check_restart(const DrillRecord& record, Checks& checks) {
  if (record.outage && record.outage->kind == FaultKind::kRestart) {
    const double seconds = record.outage->registration_seconds;
    checks.push_back({"registration",
                      "Restarted servers are registered, with their replicas, within 5 s",
                      fmt::format("{:.1f} s; their last chain changed after {:.1f} s", seconds,
                                  record.outage->rejoin_seconds),
                      seconds <= kMaxRestartSeconds});
  }
}

// Returns the deadline that stood shortly after every server was up, or after the start of `period`
// if some never were. A later one counts only if it is earlier.
std::optional<double> find_deadline(const DrillRecord& record, const Period& period) {
  auto samples =
      record.observations.statuses | std::views::filter([&](const StatusSample& sample) {
        return sample.seconds >= period.begin_seconds && sample.seconds <= period.end_seconds;
      });
  const auto stable = std::ranges::find(samples, 0U, &StatusSample::down_count);
  const double settled_seconds =
      (stable == samples.end() ? period.begin_seconds : stable->seconds) + kSettleSeconds;
  std::optional<double> deadline_seconds;
  for (const StatusSample& sample : samples) {
    if (sample.get_deadline_seconds() && (!deadline_seconds || sample.seconds <= settled_seconds ||
                                          sample.get_deadline_seconds() < deadline_seconds)) {
      deadline_seconds = sample.get_deadline_seconds();
    }
  }
  return deadline_seconds;
}

void check_deadlines(const DrillRecord& record, Checks& checks) {
  std::vector<std::string> results;
  bool is_passed = true;
  for (const Heal& heal : record.heals) {
    const std::optional<double> deadline_seconds = find_deadline(record, heal.period);
    const std::string limit =
        deadline_seconds
            ? fmt::format(" of {:.1f} s", *deadline_seconds - heal.period.begin_seconds)
            : " with no deadline";
    const std::string blocked = heal.blocked_volume_count > 0
                                    ? fmt::format(" ({} blocked)", heal.blocked_volume_count)
                                    : "";
    results.push_back(fmt::format("{:.1f} s{}{}", heal.period.get_seconds(), limit, blocked));
    is_passed = is_passed && heal.is_finished &&
                (heal.blocked_volume_count > 0 ||
                 heal.period.end_seconds <=
                     deadline_seconds.value_or(heal.period.begin_seconds + kSettleSeconds));
  }
  if (!results.empty()) {
    checks.push_back({"deadline", "The published heal deadline is met where there is space",
                      fmt::format("{}", fmt::join(results, ", ")), is_passed});
  }
}

void check_budgets(const DrillRecord& record, Checks& checks) {
  const Observations& observed = record.observations;
  const admin::ClusterStatus::Recovery& budgets = record.get_final_status().recovery();
  const double zone = divide(observed.traffic.zone_peak, budgets.zone_bandwidth());
  const double rack = divide(observed.traffic.rack_peak, budgets.rack_bandwidth());
  const double server = divide(observed.traffic.server_peak, budgets.server_bandwidth());
  const std::optional<double> captured_bytes = observed.traffic.captured_bytes;
  const double counted_bytes = observed.traffic.received_bytes;
  const std::string method =
      captured_bytes
          ? fmt::format("captured packets, which hold {:.2f}x the bytes that servers received",
                        divide(*captured_bytes, counted_bytes))
          : "the servers' counters";
  // A capture that lacks received bytes has not seen all of the recovery traffic.
  checks.push_back(
      {"budget", "Recovery stays within its budgets in every 1 s window",
       fmt::format("zone {:.1f}% of {}/s, rack {:.1f}%, server {:.1f}%, by {}", 100 * zone,
                   format_size(budgets.zone_bandwidth()), 100 * rack, 100 * server, method),
       std::max({zone, rack, server}) <= 1 &&
           captured_bytes.value_or(counted_bytes) >= counted_bytes});
}

// Returns the mean rate of recovery during the heals, without the time in which every remaining
// volume was blocked on space.
double get_unblocked_rate(const DrillRecord& record) {
  const std::vector<StatusSample>& samples = record.observations.statuses;
  double bytes = 0;
  double seconds = 0;
  for (const Heal& heal : record.heals) {
    for (std::size_t index = 1; index < samples.size(); ++index) {
      const Period period{std::max(samples[index - 1].seconds, heal.period.begin_seconds),
                          std::min(samples[index].seconds, heal.period.end_seconds)};
      if (period.get_seconds() > 0 && !samples[index].is_healed()) {
        bytes += record.observations.traffic.sum_bytes(period.begin_seconds, period.end_seconds);
        seconds += period.get_seconds();
      }
    }
  }
  return divide(bytes, seconds);
}

void check_budget_use(const DrillRecord& record, Checks& checks) {
  if (!record.is_budget_binding) {
    return;
  }
  const Observations& observed = record.observations;
  double bytes = 0;
  double seconds = 0;
  for (const Heal& heal : record.heals) {
    Period period = heal.period;
    // No work remains after the last copy, while the drill confirms that the rest is blocked.
    while (heal.blocked_volume_count > 0 && period.get_seconds() >= Traffic::kBinSeconds &&
           observed.traffic.sum_bytes(period.end_seconds - Traffic::kBinSeconds,
                                      heal.period.end_seconds) == 0) {
      period.end_seconds -= Traffic::kBinSeconds;
    }
    bytes += observed.traffic.sum_bytes(period.begin_seconds, period.end_seconds);
    seconds += period.get_seconds();
  }
  const std::uint64_t budget = record.get_final_status().recovery().zone_bandwidth();
  const double share = divide(divide(bytes, seconds), budget);
  checks.push_back(
      {"budget_use", "At least 90% of the zone's budget is used while work remains",
       fmt::format("{:.1f}% over {:.1f} s; {:.1f}% while some copy had space", 100 * share, seconds,
                   100 * divide(get_unblocked_rate(record), budget)),
       share >= 0.9});
}

void check_free_space(const DrillRecord& record, Checks& checks) {
  const Observations& observed = record.observations;
  // Tenants that fill their volumes may use the reserve.
  const double free_percent =
      100 * (record.is_filling
                 ? observed.lowest_free_fraction_after_copy
                 : std::min(observed.lowest_free_fraction,
                            record.audit.value_or(StoreAudit()).lowest_free_fraction));
  checks.push_back({"free_space", "Recovery leaves at least 5% free on every server",
                    fmt::format("{:.1f}%", free_percent), free_percent >= kSpaceReservePercent});
}

void check_config(const DrillRecord& record, Checks& checks) {
  std::vector<double> latencies;
  std::size_t unanswered_count = 0;
  std::size_t retry_after_count = 0;
  for (const ProbeSample& probe : record.observations.probes) {
    latencies.push_back(probe.latency_seconds);
    unanswered_count += probe.is_answered ? 0 : 1;
    retry_after_count += probe.has_retry_after ? 1 : 0;
  }
  // Unless the scenario removes the leader, a period without one is a failure of the service.
  const auto stale_count =
      std::ranges::count_if(record.observations.probes, &ProbeSample::is_stale);
  checks.push_back(
      {"config_latency", "The config service answers within 2 s, p99 within 200 ms",
       fmt::format("longest {:.0f} ms, p99 {:.0f} ms, {} of {} unanswered, {} stale",
                   1000 * get_quantile(latencies, 1), 1000 * get_quantile(latencies, 0.99),
                   unanswered_count, latencies.size(), stale_count),
       !latencies.empty() && unanswered_count == 0 &&
           (stale_count == 0 || record.is_leader_removed) && get_quantile(latencies, 1) <= 2 &&
           get_quantile(latencies, 0.99) <= 0.2});
  if (record.outage) {
    const Observations& observed = record.observations;
    checks.push_back({"retry_afters", "Under 1% of config requests get a retry-after",
                      fmt::format("{} of {} requests and {} of {} probes, with {} chain changes",
                                  observed.shed_request_count, observed.request_count,
                                  retry_after_count, latencies.size(), observed.chain_change_count),
                      std::max(divide(observed.shed_request_count, observed.request_count),
                               divide(retry_after_count, latencies.size())) < 0.01});
  }
}

void check_leaks(const DrillRecord& record, Checks& checks) {
  const admin::ClusterStatus& status = record.get_final_status();
  checks.push_back({"settled", "In the end every volume is healthy, and nothing stays reserved",
                    fmt::format("{} volumes unhealthy, {} reserved, {} deletions pending",
                                status.volumes().total() - status.volumes().healthy(),
                                format_size(status.space().reserved_bytes()),
                                status.volumes().pending_deletions()),
                    record.observations.statuses.back().is_settled()});
  if (!record.audit) {
    return;
  }
  const StoreAudit& audit = *record.audit;
  checks.push_back(
      {"leaks", "No block or replica leaks, by fsck",
       fmt::format("{} of {} stores: {} leaked and {} damaged blocks, {} leaked, {} missing and {} "
                   "diverged replicas",
                   audit.store_count, status.servers().total(), audit.leaked_block_count,
                   audit.damaged_block_count, audit.leaked_replica_count,
                   audit.missing_replica_count, audit.diverged_volume_count),
       audit.store_count == status.servers().total() &&
           audit.leaked_block_count + audit.damaged_block_count + audit.leaked_replica_count +
                   audit.missing_replica_count + audit.diverged_volume_count ==
               0});
}

}  // namespace

std::vector<Check> judge_drill(const DrillRecord& record) {
  Checks checks;
  for (const auto add_checks :
       {check_correctness, check_latency, check_resume, check_skip, check_server_faults,
        check_outage, check_heal_time, check_restart, check_deadlines, check_budgets,
        check_budget_use, check_free_space, check_config, check_leaks}) {
    add_checks(record, checks);
  }
  return checks;
}

}  // namespace catena::drill
