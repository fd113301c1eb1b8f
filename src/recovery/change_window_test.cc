#include "recovery/change_window.h"

#include <gtest/gtest.h>

namespace catena::recovery {
namespace {

void add_servers(Zone& zone, std::uint32_t count) {
  for (std::uint32_t number = 1; number <= count; ++number) {
    zone.update_server({.id = make_node_id(Role::kStorage, number)});
  }
}

TEST(ChangeWindowTest, StartsTwelveChangesPerServerAndSecond) {
  Zone zone({}, TimePoint());
  add_servers(zone, 100);
  ChangeWindow window(zone);
  int start_count = 0;
  for (; zone.now <= TimePoint(1s); zone.now += 20ms) {
    for (window.begin_round(false); window.has_capacity(0); window.record_start()) {
      ++start_count;
    }
  }
  EXPECT_NEAR(start_count, 1200 + 50, 1);  // With the initial burst.
}

TEST(ChangeWindowTest, LimitFollowsTheDurationOfChangesBetweenTwoPerServerAndTheSetting) {
  Zone zone({.max_chain_changes = 2000}, TimePoint());
  add_servers(zone, 450);
  ChangeWindow window(zone);
  const auto record_changes = [&](int count, Duration duration) {
    for (int index = 0; index < count; ++index) {
      window.record_end(duration);
    }
    return window.get_limit();
  };

  EXPECT_EQ(window.get_limit(), 900);
  EXPECT_EQ(record_changes(900, 100ms), 1800);
  EXPECT_EQ(record_changes(9000, 100ms), 2000);
  EXPECT_EQ(record_changes(500, 1s), 1500);
  EXPECT_EQ(record_changes(9000, 1s), 900);
  zone.settings.max_chain_changes = 8;
  EXPECT_EQ(window.get_limit(), 8);
}

}  // namespace
}  // namespace catena::recovery
