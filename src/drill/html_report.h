#pragma once

#include <string>
#include <vector>

#include "drill/judge.h"
#include "drill/record.h"

namespace catena::drill {

// Returns a self-contained page with the checks and the timelines.
std::string format_html_report(const DrillRecord& record, const std::vector<Check>& checks);
// Returns the timelines as one SVG image.
std::string format_picture(const DrillRecord& record);

}  // namespace catena::drill
