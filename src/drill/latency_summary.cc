#include "drill/latency_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

namespace catena::drill {
namespace {

using nlohmann::ordered_json;

// Indexed by VolumeGroup.
constexpr std::array kGroupNames = {"untouched", "touched", "isolated"};

ordered_json describe_statistics(const bench::Statistics& statistics, const Period& period) {
  const auto describe = [&](const bench::Histogram& latency) {
    const auto get_ms = [&](double quantile) {
      return 1000 * to_seconds(latency.get_quantile(quantile));
    };
    return ordered_json{
        {"per_second", static_cast<double>(latency.count) / std::max(period.get_seconds(), 1.0)},
        {"p50_ms", get_ms(0.5)},
        {"p99_ms", get_ms(0.99)},
        {"p999_ms", get_ms(0.999)},
        {"max_ms", get_ms(1)}};
  };
  return {{"writes", describe(statistics.write_latency)},
          {"reads", describe(statistics.read_latency)}};
}

}  // namespace

bench::Statistics sum_period(const DrillRecord& record, const Period& period,
                             std::optional<std::uint32_t> group) {
  return record.load.sum_windows(group, from_seconds(period.begin_seconds),
                                 from_seconds(period.end_seconds));
}

std::vector<Phase> list_phases(const DrillRecord& record) {
  constexpr double kOnsetSeconds = 5;
  std::vector<Phase> phases;
  if (!record.storm || !record.server_faults.empty()) {
    return phases;
  }
  double begin_seconds = record.storm->begin_seconds;
  const auto add_phase = [&](const char* name, double end_seconds) {
    end_seconds = std::min(end_seconds, std::floor(record.storm->end_seconds));
    if (end_seconds > begin_seconds) {
      phases.push_back({name, {std::exchange(begin_seconds, end_seconds), end_seconds}});
    }
  };
  add_phase("onset", std::floor(record.outage ? record.outage->period.begin_seconds
                                              : record.storm->begin_seconds) +
                         kOnsetSeconds);
  if (!record.heals.empty()) {
    add_phase("outage", std::floor(record.heals.front().period.begin_seconds));
    add_phase("heal", std::ceil(record.heals.back().period.end_seconds));
  }
  add_phase("rest", record.storm->end_seconds);
  return phases;
}

double get_latency_seconds(const DrillRecord& record, const Period& period,
                           std::optional<std::uint32_t> group, double quantile) {
  return to_seconds(
      sum_period(record, period, group).get_combined_latency().get_quantile(quantile));
}

double find_worst_p99_seconds(const DrillRecord& record, const Period& period,
                              std::optional<std::uint32_t> group) {
  double worst_seconds = 0;
  for (int index = 0; index < period.get_seconds(); ++index) {
    const double second = period.begin_seconds + index;
    worst_seconds =
        std::max(worst_seconds, get_latency_seconds(record, {second, second + 1}, group, 0.99));
  }
  return worst_seconds;
}

double get_untouched_p99_seconds(const DrillRecord& record, const Period& period) {
  return get_latency_seconds(record, period, kUntouched, 0.99);
}

double get_isolated_write_fraction(const DrillRecord& record) {
  const Period period = record.outage.value_or(Outage()).period;
  return divide(sum_period(record, period, kIsolated).write_latency.count,
                sum_period(record, period, std::nullopt).write_latency.count);
}

ordered_json describe_latencies(const DrillRecord& record) {
  ordered_json result;
  const auto add_period = [&](const char* name, const Period& period) {
    result[name]["all"] = describe_statistics(sum_period(record, period, std::nullopt), period);
    const std::size_t group_count = record.load.timelines.size();
    for (std::uint32_t group = 0; group_count > 1 && group < group_count; ++group) {
      result[name][kGroupNames.at(group)] =
          describe_statistics(sum_period(record, period, group), period);
    }
    if (group_count > kIsolated) {
      bench::Statistics reachable = sum_period(record, period, kUntouched);
      reachable.merge(sum_period(record, period, kTouched));
      result[name]["reachable"] = describe_statistics(reachable, period);
    }
  };
  add_period("baseline", record.baseline);
  if (record.storm) {
    add_period("storm", *record.storm);
  }
  for (const Phase& phase : list_phases(record)) {
    add_period(phase.name, phase.period);
  }
  return result;
}

std::string format_latencies(const DrillRecord& record) {
  std::string text = fmt::format("{:<26}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "", "per s", "p50 ms",
                                 "p99 ms", "p99.9 ms", "max ms");
  const ordered_json periods = describe_latencies(record);
  for (const auto& [period, groups] : periods.items()) {
    for (const auto& [group, kinds] : groups.items()) {
      for (const auto& [kind, values] : kinds.items()) {
        text += fmt::format("{:<10}{:<10}{:<6}", period, group, kind);
        for (const auto& [key, value] : values.items()) {
          text += fmt::format("{:>10.{}f}", value.get<double>(), key == "per_second" ? 0 : 2);
        }
        text += '\n';
      }
    }
  }
  if (record.outage) {
    text += fmt::format("{:.2f}% of the outage's writes went to volumes with no reachable copy\n",
                        100 * get_isolated_write_fraction(record));
  }
  return text;
}

}  // namespace catena::drill
