#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "drill/record.h"

namespace catena::drill {

// Returns 0 if `denominator` is 0.
double divide(auto numerator, auto denominator) {
  return denominator == 0 ? 0 : static_cast<double>(numerator) / static_cast<double>(denominator);
}

struct Phase {
  const char* name;
  Period period;  // In whole seconds.
};

// Divides `record.storm` into its first 5 s, the outage, the heal and the rest of the load. Omits
// the phases that the scenario lacks.
std::vector<Phase> list_phases(const DrillRecord& record);

// Sums the requests that arrived in `period`, for one group or for all.
bench::Statistics sum_period(const DrillRecord& record, const Period& period,
                             std::optional<std::uint32_t> group);
// These three cover reads and writes, and return 0 if there were none.
double get_latency_seconds(const DrillRecord& record, const Period& period,
                           std::optional<std::uint32_t> group, double quantile);
// Returns the highest p99 of one second.
double find_worst_p99_seconds(const DrillRecord& record, const Period& period,
                              std::optional<std::uint32_t> group);
double get_untouched_p99_seconds(const DrillRecord& record, const Period& period);

// Returns the share of an outage's writes that went to isolated volumes.
double get_isolated_write_fraction(const DrillRecord& record);

// Both give the rates and percentiles of reads and writes, by period and group.
nlohmann::ordered_json describe_latencies(const DrillRecord& record);
std::string format_latencies(const DrillRecord& record);

}  // namespace catena::drill
