#pragma once

#include <string>
#include <vector>

#include "drill/record.h"

namespace catena::drill {

struct Check {
  std::string key;
  std::string promise;
  std::string measured;
  bool is_passed = false;
};

// Reported in the absence of DrillRecord::audit.
inline constexpr const char* kMissingAuditMessage =
    "Leaks: there is no output of `catena fsck --json`";

// Returns a check for each promise that applies to the scenario.
std::vector<Check> judge_drill(const DrillRecord& record);

}  // namespace catena::drill
