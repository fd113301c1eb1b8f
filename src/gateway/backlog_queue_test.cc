#include "gateway/backlog_queue.h"

#include <gtest/gtest.h>

#include "sim/runtime/world.h"

namespace catena {
namespace {

class BacklogQueueTest : public testing::Test {
 protected:
  // The usual load is 2,000 requests a second that take 1 ms.
  BacklogQueueTest() {
    for (int index = 0; index < 4000; ++index) {
      world_.run_for(500us);
      queue_.record_answer(kBlockSize, {}, 1ms, world_.get_loop().get_time());
    }
  }

  // Sends one block in each turn, without end. `get_latency` receives the number in flight.
  void send_backlog(const std::function<Duration(int)>& get_latency) {
    queue_.request_turn([this, get_latency] {
      const Duration latency = get_latency(++depth_);
      ++sent_count_;
      world_.get_loop().start_timer(
          latency, [this, latency, charge = queue_.add_message(kBlockSize)]() mutable {
            --depth_;
            queue_.record_answer(kBlockSize, charge, latency, world_.get_loop().get_time());
            queue_.release_charge(charge);
          });
      send_backlog(get_latency);
    });
  }

  sim::World world_{1};
  BacklogQueue queue_{world_.get_loop()};
  int depth_ = 0;
  int sent_count_ = 0;
};

TEST_F(BacklogQueueTest, UsesSpareCapacityUntilTheLatencyRises) {
  send_backlog([](int depth) { return std::max<Duration>(1ms, depth * 100us); });
  world_.run_for(200ms);
  EXPECT_GT(sent_count_, 1800);  // Of a capacity of 2,000.
  EXPECT_LT(depth_, 15);
  EXPECT_FALSE(queue_.is_open());
}

TEST_F(BacklogQueueTest, KeepsAQuarterOfTheUsualRateWhateverTheLatency) {
  send_backlog([](int /*depth*/) { return 10ms; });
  world_.run_for(1s);
  sent_count_ = 0;
  world_.run_for(1s);
  EXPECT_NEAR(sent_count_, 500, 100);
}

TEST_F(BacklogQueueTest, UnansweredMessagesLoseTheirCharge) {
  send_backlog([](int depth) -> Duration { return depth <= 4 ? 1h : 1ms; });
  world_.run_for(20ms);
  EXPECT_EQ(sent_count_, 4);
  world_.run_for(80ms);
  EXPECT_GT(sent_count_, 100);
}

}  // namespace
}  // namespace catena
