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

// Returns a check for each promise that applies to the scenario.
std::vector<Check> judge_drill(const DrillRecord& record);

}  // namespace catena::drill
