#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "bench/report.h"

namespace catena::bench {

// Returns rates and percentiles in total, per group and per window, and the stall of each volume.
nlohmann::ordered_json summarize_report(const Report& report);
// Returns a table of the totals and groups, and with `shows_timeline` one of the windows.
std::string format_report(const Report& report, bool shows_timeline);

}  // namespace catena::bench
