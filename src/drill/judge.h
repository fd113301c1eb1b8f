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
  // If not, `measured` gives the reason, and the check has neither passed nor failed.
  bool is_applicable = true;

  [[nodiscard]] bool has_failed() const { return is_applicable && !is_passed; }
  [[nodiscard]] const char* get_verdict() const {
    if (!is_applicable) {
      return "not applicable";
    }
    return is_passed ? "pass" : "FAIL";
  }
};

inline Check make_inapplicable_check(std::string key, std::string promise, std::string reason) {
  return {std::move(key), std::move(promise), std::move(reason), false, false};
}

// Reported in the absence of DrillRecord::audit.
inline constexpr const char* kMissingAuditMessage =
    "Leaks: there is no output of `catena fsck --json`";

// Returns a check for each promise that applies to the scenario.
std::vector<Check> judge_drill(const DrillRecord& record);

}  // namespace catena::drill
