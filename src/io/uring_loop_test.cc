#include "io/uring_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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
