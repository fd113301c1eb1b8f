#include "health/observer_limit.h"

#include <gtest/gtest.h>

#include "health/report_timing.h"

namespace catena {
namespace {

TEST(ObserverLimitTest, ObserverIsReplacedOnlyAfterItHasStoppedProbing) {
  constexpr std::uint32_t kCount = ObserverLimit::kMaxObserverCount;
  ObserverLimit limit;
  const auto count_admitted = [&](std::uint32_t begin, std::uint32_t end, Duration time) {
    int count = 0;
    for (std::uint32_t number = begin; number < end; ++number) {
      count += static_cast<int>(
          limit.admit_observer(make_node_id(Role::kStorage, number), TimePoint(time)));
    }
    return count;
  };
  EXPECT_EQ(count_admitted(0, 100, 0s), kCount);
  EXPECT_EQ(count_admitted(kCount, 100, kEvidenceLifetime / 2), 0);
  EXPECT_EQ(count_admitted(0, 3, kEvidenceLifetime / 2), 3);
  EXPECT_EQ(count_admitted(kCount, 100, kEvidenceLifetime), kCount - 3);
  EXPECT_EQ(count_admitted(0, kCount, kEvidenceLifetime), 3);
}

}  // namespace
}  // namespace catena
