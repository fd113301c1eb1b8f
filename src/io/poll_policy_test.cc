#include "io/poll_policy.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

TEST(PollPolicyTest, DoesNotPollWhenOneWaitInFourIsLong) {
  PollPolicy policy(1ms);
  for (int index = 0; index < 1000; ++index) {
    policy.record_wait(index % 4 == 0 ? 15ms : 100us);
    EXPECT_EQ(policy.get_poll_duration(TimePoint(index * 1s)), 0ns);
  }
}

TEST(PollPolicyTest, DoesNotPollWithADurationOfZero) {
  PollPolicy policy(0ns);
  for (int index = 0; index < 1000; ++index) {
    policy.record_wait(0ns);
  }
  EXPECT_EQ(policy.get_poll_duration(TimePoint(1s)), 0ns);
}

}  // namespace
}  // namespace catena
