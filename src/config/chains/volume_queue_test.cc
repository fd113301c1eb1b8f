#include "config/chains/volume_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/runtime/world.h"

namespace catena::config {
namespace {

using ::testing::ElementsAre;

class VolumeQueueTest : public ::testing::Test {
 protected:
  void push_stalled_volume(VolumeId id, Duration age, std::uint32_t waiting_request_count) {
    const TimePoint now = world_.get_loop().get_time();
    VolumeState& volume =
        volumes_.try_emplace(id, record_, id, VolumePhase::kSettled).first->second;
    volume.stall = {.start_time = now - age,
                    .report_time = now,
                    .waiting_request_count = waiting_request_count};
    queue_.push(volume);
  }

  sim::World world_{1};
  proto::VolumeRecord record_;
  std::map<VolumeId, VolumeState> volumes_;
  std::vector<VolumeId> evaluated_ids_;
  VolumeQueue queue_{world_.get_loop(), [this](VolumeId id) { return &volumes_.at(id); },
                     [](std::span<const VolumeId>) {},
                     [this](VolumeState& volume) { evaluated_ids_.push_back(volume.id); }};
};

TEST_F(VolumeQueueTest, BusierAndOlderStallsGoFirst) {
  push_stalled_volume(1, 200ms, 1);
  push_stalled_volume(2, 900ms, 1);
  push_stalled_volume(3, 800ms, 100);
  push_stalled_volume(4, 10s, 1);
  queue_.start();
  world_.run_for(1ms);
  EXPECT_THAT(evaluated_ids_, ElementsAre(4, 3, 2, 1));
}

TEST_F(VolumeQueueTest, StallsArePostponedOnlyIfOneIterationCannotEvaluateThem) {
  constexpr std::uint64_t kVolumeCount = 10'000;
  queue_.start();
  for (std::uint64_t id = 1; id <= kVolumeCount; ++id) {
    push_stalled_volume(id, 200ms, 1);
  }
  EXPECT_FALSE(queue_.has_postponed_stalls());
  ASSERT_TRUE(world_.run_until([&] { return !evaluated_ids_.empty(); }, 1s));
  EXPECT_LT(evaluated_ids_.size(), kVolumeCount);
  EXPECT_TRUE(queue_.has_postponed_stalls());
  ASSERT_TRUE(world_.run_until([&] { return evaluated_ids_.size() == kVolumeCount; }, 1s));
  EXPECT_FALSE(queue_.has_postponed_stalls());
}

}  // namespace
}  // namespace catena::config
