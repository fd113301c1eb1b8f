#include "io/uring_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <array>
#include <csignal>
#include <thread>

#include "io/test_loop.h"

namespace catena {
namespace {

TEST(UringLoopTest, RunsTimersByDeadlineAndSkipsCancelledOnes) {
  const auto loop = create_test_loop();
  std::vector<int> order;
  const TimerId first = loop->start_timer(0ns, [&] { order.push_back(1); });
  loop->start_timer(Duration::max(), [&] { order.push_back(-1); });
  loop->cancel_timer(loop->start_timer(1ms, [&] { order.push_back(-2); }));
  ASSERT_TRUE(run_until(*loop, [&] { return !order.empty(); }));

  loop->start_timer(1ms, [&] { order.push_back(2); });
  loop->start_timer(2ms, [&] { order.push_back(3); });
  loop->cancel_timer(first);  // Its slot now holds another timer.
  ASSERT_TRUE(run_until(*loop, [&] { return order.size() == 3; }));
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2, 3));
}

TEST(UringLoopTest, RunsADeferrableTimerAtAnotherWakeUpOrAtItsDeadline) {
  const auto loop = create_test_loop();
  std::vector<int> order;
  loop->start_deferrable_timer(1h, 2h, [&] { order.push_back(-1); });
  loop->start_deferrable_timer(1ms, 1h, [&] { order.push_back(1); });
  loop->start_deferrable_timer(2ms, 3ms, [&] {
    order.push_back(2);
    loop->stop();
  });
  loop->run();
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2));
}

TEST(TimerQueueTest, WaitsUntilTheEarliestDeadline) {
  TimerQueue timers;
  EXPECT_EQ(timers.get_next_deadline(), TimePoint::max());
  timers.add(TimePoint(10ms), TimePoint(50ms), [] {});
  const TimerId exact = timers.add(TimePoint(30ms), TimePoint(30ms), [] {});
  timers.add(TimePoint(20ms), TimePoint(40ms), [] {});
  EXPECT_EQ(timers.get_next_deadline(), TimePoint(30ms));
  timers.remove(exact);
  EXPECT_EQ(timers.get_next_deadline(), TimePoint(40ms));
}

TEST(PollerTest, SkipsTheEventOfADescriptorThatACallbackRemoved) {
  Poller poller;
  std::array<FileDescriptor, 2> events;
  std::array<Poller::EventCallback, 2> callbacks;
  int run_count = 0;
  for (const std::size_t index : {0, 1}) {
    events[index] = FileDescriptor(eventfd(1, EFD_CLOEXEC));
    callbacks[index] = [&, other = 1 - index](std::uint32_t) {
      ++run_count;
      poller.remove(events[other].get(), callbacks[other]);
    };
    poller.add(events[index].get(), EPOLLIN, callbacks[index]);
  }
  poller.dispatch_events();
  EXPECT_EQ(run_count, 1);
}

TEST(UringLoopTest, RunsNestedDeferredCallbacksBeforeOutput) {
  const auto loop = create_test_loop();
  std::vector<int> order;
  loop->defer_output([&] { order.push_back(2); });
  loop->defer([&] { loop->defer([&] { order.push_back(1); }); });
  run_for(*loop, 0ns);
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2));
}

TEST(UringLoopTest, EndlessDeferralDoesNotStarveTimers) {
  const auto loop = create_test_loop();
  int run_count = 0;
  std::function<void()> repeat = [&] {
    ++run_count;
    loop->defer(repeat);
  };
  repeat();
  run_for(*loop, 1ms);
  EXPECT_GT(run_count, 1);
}

TEST(UringLoopTest, RunsEveryPostedCallbackOnTheThreadThatRunsTheLoop) {
  const auto loop = create_test_loop();
  int run_count = 0;
  std::thread thread([&] { loop->run(); });
  for (int index = 0; index < 10000; ++index) {
    loop->post([&] { ++run_count; });
  }
  loop->post([&] { loop->stop(); });
  thread.join();
  EXPECT_EQ(run_count, 10000);
}

TEST(UringLoopTest, HandlesASignal) {
  const auto loop = create_test_loop();
  bool is_handled = false;
  loop->handle_signal(SIGUSR1, [&] { is_handled = true; });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  EXPECT_TRUE(run_until(*loop, [&] { return is_handled; }));
}

}  // namespace
}  // namespace catena
