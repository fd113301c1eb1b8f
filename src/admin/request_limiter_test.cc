#include "admin/request_limiter.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

TEST(RequestLimiterTest, FloodGetsItsRateAndTakesNothingFromAnotherAccount) {
  RequestLimiter limiter;
  const auto try_request = [&](const std::string& account, TimePoint now) {
    const bool is_admitted = limiter.admit_request(account, 1, now).has_value();
    if (is_admitted) {
      limiter.finish_request(account);
    }
    return is_admitted;
  };
  int admitted_count = 0;
  for (TimePoint now; now < TimePoint() + 10s; now += 100us) {
    admitted_count += try_request("flood", now) ? 1 : 0;
    if (now.time_since_epoch() % 100ms == 0ns) {
      ASSERT_TRUE(try_request("quiet", now));
    }
  }
  EXPECT_NEAR(admitted_count, RequestLimiter::kMaxBurstCost + (10 * RequestLimiter::kCostPerSecond),
              2);
}

TEST(RequestLimiterTest, AccountsWithSlowRequestsLeaveCapacityForOthers) {
  RequestLimiter limiter;
  std::size_t admitted_count = 0;
  for (int account = 0; account < 1000; ++account) {
    std::size_t count = 0;
    while (limiter.admit_request(std::to_string(account), 1, TimePoint())) {
      ++count;
    }
    EXPECT_LE(count, RequestLimiter::kMaxPendingCountPerAccount);
    EXPECT_TRUE(count > 0 || account >= 72) << account;
    admitted_count += count;
  }
  EXPECT_EQ(admitted_count, RequestLimiter::kMaxPendingCount);
}

TEST(RequestLimiterTest, RequestsThatWaitForAChainLeaveCapacityForQueries) {
  RequestLimiter limiter;
  for (int account = 0; account < 1000; ++account) {
    std::ignore = limiter.admit_request(std::to_string(account), 1, TimePoint(), /*may_wait=*/true);
  }
  EXPECT_FALSE(limiter.admit_request("other", 1, TimePoint(), /*may_wait=*/true));
  EXPECT_TRUE(limiter.admit_request("other", 1, TimePoint(), /*may_wait=*/false));
}

}  // namespace
}  // namespace catena
