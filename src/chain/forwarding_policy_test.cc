#include "chain/forwarding_policy.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

void record_round_trips(ForwardingPolicy& policy, int count, Duration duration) {
  for (int index = 0; index < count; ++index) {
    policy.record_round_trip(duration);
  }
}

TEST(ForwardingPolicyTest, ForwardsAfterTheSyncWhileTheNetworkIsSlowerThanTheDisk) {
  ForwardingPolicy policy(false);
  policy.record_sync(1ms);
  EXPECT_FALSE(policy.forwards_after_sync(1));

  record_round_trips(policy, 100, 3ms);
  EXPECT_TRUE(policy.forwards_after_sync(1));
  EXPECT_FALSE(policy.forwards_after_sync(16));

  record_round_trips(policy, 4, 100us);
  EXPECT_FALSE(policy.forwards_after_sync(1));
}

TEST(ForwardingPolicyTest, OneStalledRoundTripChangesNothing) {
  ForwardingPolicy policy(false);
  policy.record_sync(1ms);
  policy.record_round_trip(10s);
  EXPECT_FALSE(policy.forwards_after_sync(1));
}

}  // namespace
}  // namespace catena
