#include "admin/status_summary.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace catena {
namespace {

std::string summarize_heal(double time, double withdrawn_deadline) {
  admin::ClusterStatus status;
  status.set_time(time);
  status.mutable_config()->set_leader("config-1");
  status.mutable_recovery()->set_withdrawn_heal_deadline(withdrawn_deadline);
  summarize_status(status);
  return status.summary().heal();
}

TEST(StatusSummaryTest, WithdrawnDeadlineIsReportedAsMissedOnceItHasPassed) {
  EXPECT_THAT(summarize_heal(1000, 1020), testing::HasSubstr("no deadline"));
  EXPECT_THAT(summarize_heal(1030, 1020), testing::HasSubstr("MISSED by 10s"));
}

}  // namespace
}  // namespace catena
