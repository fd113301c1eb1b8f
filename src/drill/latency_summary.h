#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "drill/record.h"

namespace catena::drill {

// Sums the requests that arrived in `period`, for one group or for all.
bench::Statistics sum_period(const DrillRecord& record, const Period& period,
                             std::optional<std::uint32_t> group);
// Covers reads and writes.
double get_untouched_p99_seconds(const DrillRecord& record, const Period& period);

// Both give the rates and percentiles of reads and writes, by period and group.
nlohmann::ordered_json describe_latencies(const DrillRecord& record);
std::string format_latencies(const DrillRecord& record);

}  // namespace catena::drill
