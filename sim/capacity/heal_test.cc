// The heal that follows a mass fault.

#include <gtest/gtest.h>

#include "sim/capacity/storm.h"

namespace catena::sim {
namespace {

StormOptions make_light_load_options(Duration fault_duration) {
  return {.zone = {.server_count = 30},
          .load = {.requests_per_server = 28},
          .fault_duration = fault_duration};
}

// Idle chains keep their members in so short a cut, and their connections back off.
TEST(HealTest, ShortCutHealsWithin15SecondsAndNoRequestWaitsForABackoff) {
  const StormResult result = run_storm(make_light_load_options(4500ms));
  EXPECT_LT(result.longest_heal_request, 1s);
  EXPECT_LT(result.heal_time.value_or(1h), 15s);
  EXPECT_LT(result.heal_ratio, 1.2);
  EXPECT_EQ(result.new_copy_count, 0);
}

// The scheduler takes seconds to reactivate the idle chains, so requests reach many of them first.
TEST(HealTest, RequestToAnIdleChainWithARestartedMemberDoesNotWaitForTheStallThreshold) {
  StormOptions options = make_light_load_options(2s);
  options.is_restart = true;
  const StormResult result = run_storm(options);
  EXPECT_LT(result.heal_p99, 50ms);
  EXPECT_LT(result.heal_time.value_or(1h), 15s);
}

}  // namespace
}  // namespace catena::sim
