#include "drill/timeline.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <span>

namespace catena::drill {
namespace {

using Samples = std::span<const StatusSample>;

// The leader notices a failure up to this long after it began.
constexpr double kDetectionSeconds = 2;

void set_error(DrillRecord& record, std::string_view message) {
  if (!record.error) {
    record.error = make_error(ErrorCode::kFailedPrecondition, "{}", message).error();
  }
}

Samples drop_before(Samples samples, double seconds) {
  return {std::ranges::lower_bound(samples, seconds, {}, &StatusSample::seconds), samples.end()};
}

void add_elections(DrillRecord& record) {
  const Samples samples = record.observations.statuses;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    if (samples[index].status.config().term() > samples[index - 1].status.config().term()) {
      record.events.push_back({samples[index].seconds, "new leader"});
    }
  }
}

// Returns the last time at which the targets were still at their peak number.
double find_first_return(Samples samples) {
  const auto peak = std::ranges::max_element(samples.rbegin(), samples.rend(), {},
                                             &StatusSample::unreachable_target_count);
  return peak->seconds;
}

// Returns the last time at which a target failed or returned, or a server was added or removed.
double find_last_change(Samples samples) {
  const auto change = std::adjacent_find(
      samples.rbegin(), samples.rend(), [](const StatusSample& later, const StatusSample& earlier) {
        return later.unreachable_target_count != earlier.unreachable_target_count ||
               later.status.servers().total() != earlier.status.servers().total();
      });
  return change == samples.rend() ? samples.front().seconds : change->seconds;
}

void add_heal(DrillRecord& record, double begin_seconds) {
  const Samples samples = drop_before(record.observations.statuses, begin_seconds);
  // A returning server may count as a copy for a moment before it is dropped from its chains.
  const auto healed =
      std::find_if_not(samples.rbegin(), samples.rend(), std::mem_fn(&StatusSample::is_healed))
          .base();
  Heal& heal = record.heals.emplace_back(
      Heal{.period = {begin_seconds, record.observations.statuses.back().seconds}});
  if (healed == samples.end()) {
    set_error(record, "the observer ended before the zone had healed");
    return;
  }
  heal.is_finished = true;
  heal.period.end_seconds = healed->seconds;
  heal.blocked_volume_count = healed->status.recovery().volumes_blocked_on_space();
  record.events.push_back(
      {healed->seconds, heal.blocked_volume_count == 0 ? "three copies" : "blocked on space"});
}

void add_fault(DrillRecord& record, FaultKind kind, const Period& load_period,
               std::optional<double> begin_seconds, std::optional<double> end_seconds) {
  const Samples all_samples = record.observations.statuses;
  const auto first = std::ranges::find_if(all_samples, [&](const StatusSample& sample) {
    return sample.unreachable_target_count > all_samples.front().unreachable_target_count;
  });
  if (first == all_samples.end()) {
    set_error(record, "no target became unreachable while the observer ran");
    return;
  }
  const Samples samples(first, all_samples.end());
  const double last_normal_seconds = std::prev(first)->seconds;
  const double begin = begin_seconds.value_or(last_normal_seconds);
  record.events.push_back(
      {begin, fmt::format("{} targets fail",
                          std::ranges::max(samples, {}, &StatusSample::unreachable_target_count)
                              .unreachable_target_count)});
  record.baseline.end_seconds = std::floor(begin - (begin_seconds ? 0 : kDetectionSeconds));
  record.storm = Period{record.baseline.end_seconds, load_period.end_seconds};
  if (record.baseline.get_seconds() < 1) {
    set_error(record, "the fault began before the load had a baseline");
  }

  const double end = end_seconds.value_or(is_outage(kind) ? find_first_return(samples)
                                                          : find_last_change(samples));
  record.events.push_back(
      {end, is_outage(kind) ? "end of the fault" : "last change of the servers"});
  add_heal(record, end);
  if (record.heals.back().period.end_seconds > load_period.end_seconds + 1) {
    set_error(record, "the load ended before the zone had healed");
  }
  record.is_budget_binding = kind == FaultKind::kLoss;
  if (is_outage(kind)) {
    record.outage = Outage{kind, {begin, end}};
    add_rejoin(record);
  }
}

}  // namespace

void derive_timeline(DrillRecord& record, FaultKind kind, const Period& load_period,
                     std::optional<double> begin_seconds, std::optional<double> end_seconds) {
  record.baseline = load_period;
  record.events.push_back({load_period.begin_seconds, "baseline"});
  record.events.push_back({load_period.end_seconds, "end of load"});
  record.is_leader_removed = removes_leader(kind);
  add_elections(record);
  if (has_targets(kind)) {
    add_fault(record, kind, load_period, begin_seconds, end_seconds);
  }
  std::ranges::stable_sort(record.events, {}, &Event::seconds);
}

void add_rejoin(DrillRecord& record) {
  if (!record.outage) {
    return;
  }
  const double end_seconds = record.outage->period.end_seconds;
  const Samples samples = drop_before(record.observations.statuses, end_seconds);
  const auto add_event = [&](Samples::iterator sample, const char* description) {
    if (sample == samples.end()) {
      set_error(record, "the observation ended before every server had rejoined");
      return record.observations.statuses.back().seconds - end_seconds;
    }
    record.events.push_back({sample->seconds, description});
    return sample->seconds - end_seconds;
  };
  const auto registered = std::ranges::find(samples, 0U, &StatusSample::unreachable_target_count);
  const auto rejoined = std::ranges::search_n(registered, samples.end(), kIdleSampleCount, true, {},
                                              &StatusSample::is_idle);
  record.outage->registration_seconds = add_event(registered, "registered");
  record.outage->rejoin_seconds = add_event(rejoined.begin(), "rejoined");
}

void add_missed_bytes(DrillRecord& record, const WrittenBlocks& blocks, Duration offset) {
  if (record.outage) {
    Outage& outage = *record.outage;
    outage.missed_bytes +=
        kBlockSize * blocks.count_since(from_seconds(outage.period.begin_seconds) - offset);
  }
}

}  // namespace catena::drill
