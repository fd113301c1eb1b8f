#include "gateway/backlog_pacer.h"

#include <gtest/gtest.h>

#include "base/block.h"
#include "sim/runtime/world.h"

namespace catena {
namespace {

class BacklogPacerTest : public testing::Test {
 protected:
  // Each millisecond has `unpaced_count` and `paced_count` new requests. The former take
  // `latency`.
  void run_load(Duration duration, int unpaced_count, int paced_count, Duration latency) {
    for (; duration > 0ns; duration -= 1ms) {
      world_.run_for(1ms);
      for (int index = 0; index < unpaced_count + paced_count; ++index) {
        pacer_.record_request(kBlockSize, index >= unpaced_count, world_.get_loop().get_time());
      }
      for (int index = 0; index < unpaced_count; ++index) {
        pacer_.record_latency(latency);
      }
    }
  }

  void request_turns(int count, std::uint64_t byte_count) {
    for (int index = 0; index < count; ++index) {
      pacer_.request_turn([this, byte_count] {
        ++turn_count_;
        pacer_.record_message(byte_count, world_.get_loop().get_time());
      });
    }
  }

  sim::World world_{1};
  BacklogPacer pacer_{world_.get_loop()};
  int turn_count_ = 0;
};

TEST_F(BacklogPacerTest, AllVolumesShareThreeTimesTheUsualRateWhileLatencyIsUsual) {
  run_load(30s, 10, 0, 2ms);
  run_load(200ms, 4, 6, 2ms);
  request_turns(40'000, kBlockSize);
  EXPECT_EQ(turn_count_, 0);
  run_load(1s, 4, 6, 2ms);
  EXPECT_NEAR(turn_count_, 30'000 - 4000, 500);
}

TEST_F(BacklogPacerTest, RateFallsWithTheLatencyOfOtherVolumesButNotBelowItsMinimum) {
  run_load(30s, 10, 0, 2ms);
  run_load(200ms, 4, 6, 2ms);
  request_turns(40'000, kBlockSize);
  run_load(100ms, 4, 6, 4ms);
  EXPECT_NEAR(turn_count_, 1500 - 400, 150);
  turn_count_ = 0;
  run_load(500ms, 4, 6, 100ms);
  EXPECT_NEAR(turn_count_, 6250 - 2000, 100);
}

TEST_F(BacklogPacerTest, LongStallOfAllVolumesKeepsTheUsualRate) {
  run_load(30s, 10, 0, 2ms);
  world_.run_for(90s);
  request_turns(40'000, kBlockSize);
  run_load(1s, 0, 10, 2ms);
  EXPECT_GT(turn_count_, 28'000);
}

TEST_F(BacklogPacerTest, LargeBacklogOnAnIdleGatewayDelaysTheNextTurnBriefly) {
  request_turns(2, 4 * kMiB);
  world_.run_for(10ms);
  EXPECT_EQ(turn_count_, 1);
  world_.run_for(60ms);
  EXPECT_EQ(turn_count_, 2);
}

}  // namespace
}  // namespace catena
