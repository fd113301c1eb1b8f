#include <gtest/gtest.h>

#include <algorithm>

#include "recovery/scheduler.h"

namespace catena {
namespace {

class PlacementTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void add_server(std::uint32_t number, std::uint64_t used_bytes) {
    scheduler_.update_server({.id = make_node_id(Role::kStorage, number),
                              .rack = std::to_string(number % 3),
                              .capacity_bytes = 100 * kGiB,
                              .used_bytes = used_bytes,
                              .is_reachable = true},
                             TimePoint());
  }

  // Returns how many of `count` new chains include the server `number`.
  int create_volumes(int count, std::uint32_t number) {
    int member_count = 0;
    for (int index = 0; index < count; ++index) {
      proto::Volume record;
      record.mutable_spec()->set_id(++volume_count_);
      record.set_epoch(2);
      const PlannedChain chain = scheduler_.place_volume().value();
      for (const PlannedMember& member : chain) {
        record.add_members()->set_server(std::to_underlying(member.server));
        member_count += get_number(member.server) == number ? 1 : 0;
      }
      scheduler_.update_volume(record);
    }
    return member_count;
  }

  std::uint64_t volume_count_ = 0;
  RecoveryScheduler scheduler_{RecoverySettings(), 1, TimePoint()};
};

TEST_P(PlacementTest, AddedServerGetsMoreThanItsShareOfNewChainsButAtMostTwice) {
  for (std::uint32_t number = 1; number <= 9; ++number) {
    add_server(number, GetParam() * kGiB);
  }
  create_volumes(300, 0);
  add_server(10, 0);
  constexpr int kChainCount = 24;
  constexpr double kShare = kChainCount * 3.0 / 10;
  const int member_count = create_volumes(kChainCount, 10);
  EXPECT_GT(member_count, kShare);
  EXPECT_LE(member_count, 2 * kShare);
}

INSTANTIATE_TEST_SUITE_P(UsedPercent, PlacementTest, testing::Values(0, 50, 80));

}  // namespace
}  // namespace catena
