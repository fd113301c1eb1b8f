#include "recovery/change_window.h"

#include <gtest/gtest.h>

namespace catena::recovery {
namespace {

TEST(ChangeWindowTest, LimitFollowsTheDurationOfChangesBetweenTheServerCountAndTheSetting) {
  Zone zone({.max_chain_changes = 2000}, TimePoint());
  for (std::uint32_t number = 1; number <= 900; ++number) {
    zone.update_server({.id = make_node_id(Role::kStorage, number)});
  }
  ChangeWindow window(zone);
  const auto record_changes = [&](int count, Duration duration) {
    for (int index = 0; index < count; ++index) {
      window.record_change(duration);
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
