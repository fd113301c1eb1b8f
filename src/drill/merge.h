#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "drill/record.h"
#include "drill/record_files.h"

namespace catena::drill {

// Unix times in seconds. Those that are absent are derived from the observations.
struct FaultTimes {
  std::optional<double> begin;  // The fault reached the first machine.
  std::optional<double> end;    // It ended on the last one, or the last server was started.
  std::vector<std::string> server_faults;  // Each is "NAME,BEGIN,END,SERVER...".
};

// Combines the files of one run on an existing zone. Times count from the observer's origin.
Result<DrillRecord> merge_run_files(RunFiles files, const FaultTimes& times);

}  // namespace catena::drill
