#include "io/poll_policy.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace catena {
namespace {

TEST(PollPolicyTest, DoesNotPollWhenOneWaitInFourIsLong) {
  PollPolicy policy(1ms);
  for (int index = 0; index < 1000; ++index) {
    policy.record_wait(index % 4 == 0 ? 15ms : 100us);
    EXPECT_EQ(policy.get_poll_duration(TimePoint(index * 1s)), 0ns);
  }
}

TEST(PollPolicyTest, DoesNotPollWithADurationOfZero) {
  PollPolicy policy(0ns);
  for (int index = 0; index < 1000; ++index) {
    policy.record_wait(0ns);
  }
  EXPECT_EQ(policy.get_poll_duration(TimePoint(1s)), 0ns);
}

TEST(PollPolicyTest, PinnedThreadDoesNotPollBesideABusyOne) {
  std::jthread([] {
    cpu_set_t core{};
    CPU_SET(sched_getcpu(), &core);
    ASSERT_EQ(sched_setaffinity(0, sizeof(core), &core), 0);
    PollPolicy policy(1ms);
    for (int index = 0; index < 1000; ++index) {
      policy.record_wait(0ns);
    }
    policy.get_poll_duration(TimePoint(1s));
    // It inherits the affinity, so this thread waits for the core while it runs.
    const std::jthread busy_thread([](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
      }
    });
    for (const auto end_time = BootClock::now() + 100ms; BootClock::now() < end_time;) {
      std::this_thread::yield();
    }
    EXPECT_EQ(policy.get_poll_duration(TimePoint(1s + 10ms)), 0ns);
    EXPECT_EQ(policy.get_poll_duration(TimePoint(1s + 20ms)), 0ns);
  }).join();
}

}  // namespace
}  // namespace catena
