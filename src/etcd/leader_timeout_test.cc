#include "etcd/leader_timeout.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

class LeaderTimeoutTest : public testing::Test {
 protected:
  LeaderTimeoutTest() { timeout_.record_new_leader(now_); }

  void run_silence(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ = std::min(now_ + LeaderTimeout::kCheckInterval, end_time);
      timeout_.record_check(now_);
    }
  }

  void run_contacts(Duration interval, int count) {
    for (; count > 0; --count) {
      run_silence(interval);
      timeout_.record_contact(now_);
    }
  }

  [[nodiscard]] Duration get_remaining_time() const { return timeout_.get_deadline() - now_; }

  TimePoint now_{1h};
  LeaderTimeout timeout_;
};

TEST_F(LeaderTimeoutTest, OwnPauseIsNoSilenceOfTheLeader) {
  run_contacts(250ms, 4);
  run_silence(200ms);
  now_ += 3s;
  timeout_.record_check(now_);
  EXPECT_EQ(get_remaining_time(), 600ms);
  now_ += 3s;
  timeout_.record_contact(now_);
  EXPECT_EQ(get_remaining_time(), 800ms);
}

TEST_F(LeaderTimeoutTest, RecentSilencesLengthenTheTimeoutUpToALimit) {
  run_contacts(600ms, 1);
  EXPECT_EQ(get_remaining_time(), 1200ms);
  run_contacts(10s, 1);
  EXPECT_EQ(get_remaining_time(), 2s);
  run_contacts(250ms, 240);
  EXPECT_EQ(get_remaining_time(), 800ms);
}

TEST_F(LeaderTimeoutTest, ClosedConnectionAndNewLeaderGetNoAllowance) {
  run_contacts(700ms, 1);
  timeout_.record_closed_connection();
  EXPECT_EQ(get_remaining_time(), 400ms);
  timeout_.record_new_leader(now_);
  EXPECT_EQ(get_remaining_time(), 800ms);
}

}  // namespace
}  // namespace catena
