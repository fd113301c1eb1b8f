#include "etcd/raft_watchdog.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

TEST(RaftWatchdogTest, SlowDisksGetNoProposalBeforeTheLongTimeout) {
  int proposal_count = 0;
  const auto try_read = [] { return false; };
  const auto try_append = [&] {
    ++proposal_count;
    return false;
  };
  EXPECT_FALSE(is_log_stalled(5s, try_read, try_append));
  EXPECT_EQ(proposal_count, 0);
  EXPECT_TRUE(is_log_stalled(6s, try_read, try_append));
}

TEST(RaftWatchdogTest, ProposalThatDelaysReadsIsNoStall) {
  bool is_syncing = false;
  const auto try_read = [&] { return !is_syncing; };
  const auto try_append = [&] {
    is_syncing = true;
    return false;
  };
  EXPECT_FALSE(is_log_stalled(1s, try_read, try_append));
}

TEST(RaftWatchdogTest, OnlyAFailedProposalShowsAStall) {
  const auto return_success = [] { return true; };
  const auto return_timeout = [] { return false; };
  EXPECT_FALSE(is_log_stalled(900ms, return_success, return_timeout));
  EXPECT_TRUE(is_log_stalled(1s, return_success, return_timeout));
  EXPECT_FALSE(is_log_stalled(1s, return_success, return_success));
  EXPECT_FALSE(is_log_stalled(6s, return_success, return_success));
}

}  // namespace
}  // namespace catena
