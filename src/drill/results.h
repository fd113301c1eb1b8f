#pragma once

#include "base/error.h"
#include "drill/options.h"
#include "drill/record.h"

namespace catena::drill {

// Prints the latencies and the checks, writes the reports, and fails if a promise was not kept.
Status publish_results(const DrillRecord& record, const ReportFiles& files);

}  // namespace catena::drill
