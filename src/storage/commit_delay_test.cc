#include <gtest/gtest.h>

#include "base/probe.h"
#include "storage/testing/scripted_chain.h"

namespace catena {
namespace {

constexpr std::uint32_t kHead = 0;
constexpr std::uint32_t kMiddle = 1;
constexpr std::uint32_t kTail = 2;

class CommitDelayTest : public testing::Test, protected ScriptedChain {
 protected:
  CommitDelayTest() : ScriptedChain(3) {
    change_chain({kHead, kMiddle, kTail});
    acquire_volume();
    // The store is so small that only a large write obtains credit for more than one block.
    EXPECT_EQ(send_write(make_request(Operation::kWrite, 0, 8 * kBlockSize), 'a', kHead),
              ReplyStatus::kOk);
  }

  void write_through_tail(char fill) {
    ASSERT_EQ(send_write(make_request(Operation::kWrite, 0, kBlockSize), fill, kTail),
              ReplyStatus::kOk);
  }

  std::uint64_t count_uncommitted_blocks(std::uint32_t server) {
    return get_store(server).get_space_usage().uncommitted_blocks;
  }
};

TEST_F(CommitDelayTest, CommitReachesTheHeadWithinTheMaximumDelay) {
  write_through_tail('b');
  write_through_tail('c');
  get_world().run_for(kMaxCommitDelay / 4);
  EXPECT_EQ(count_uncommitted_blocks(kTail), 0);
  EXPECT_NE(count_uncommitted_blocks(kHead), 0);

  get_world().run_for(kMaxCommitDelay * 3 / 4);
  EXPECT_EQ(count_uncommitted_blocks(kHead), 0);
}

TEST_F(CommitDelayTest, ReadOfAnUncommittedBlockDoesNotWaitForTheDelay) {
  for (const std::uint32_t server : {kHead, kMiddle}) {
    const char fill = static_cast<char>('b' + server);
    write_through_tail(fill);
    const Duration start_time = get_world().get_time();

    EXPECT_EQ(read_block(server, 0), std::string(kBlockSize, fill));
    EXPECT_LT(get_world().get_time() - start_time, kMaxCommitDelay / 4) << "server=" << server;
  }
}

TEST_F(CommitDelayTest, SteadyWriterDoesNotWaitForDelayedCredit) {
  for (int count = 0; count < 200; ++count) {
    const Duration start_time = get_world().get_time();
    write_through_tail('b');
    ASSERT_LT(get_world().get_time() - start_time, kMaxCommitDelay / 4) << "count=" << count;
  }
}

TEST_F(CommitDelayTest, SteadyWriterOutgrowsTheStandingCredit) {
  get_world().run_for(3s);  // Releases the credit of the large write.
  for (int count = 0; count < 20; ++count) {
    write_through_tail('b');
    get_world().run_for(kMaxCommitDelay / 10);
  }
  get_world().run_for(kMaxCommitDelay);
  for (int count = 0; count < 3; ++count) {
    write_through_tail('c');
  }
  get_world().run_for(kMaxCommitDelay / 4);
  EXPECT_EQ(count_uncommitted_blocks(kHead), 3);
}

TEST_F(CommitDelayTest, SlowWriterKeepsTheStandingCredit) {
  get_world().run_for(3s);  // Releases the credit of the large write.
  const std::uint64_t release_count = get_probe_counts()["chain.credit_released"];
  for (const Duration pause : {500ms, 2000ms, 500ms, 2000ms}) {
    write_through_tail('b');
    get_world().run_for(pause);
  }
  EXPECT_EQ(get_probe_counts()["chain.credit_released"], release_count);
}

TEST_F(CommitDelayTest, TimelyRequestsStartNoTicks) {
  const std::uint64_t overdue_count = get_probe_counts()["chain.wait_overdue"];
  for (int count = 0; count < 20; ++count) {
    write_through_tail('b');
    ASSERT_EQ(read_block(kTail, 0), std::string(kBlockSize, 'b'));
    get_world().run_for(kMaxCommitDelay * count / 10);
  }
  EXPECT_EQ(get_probe_counts()["chain.wait_overdue"], overdue_count);
}

TEST_F(CommitDelayTest, AcknowledgedWriteSurvivesTheLossOfTheOnlyMemberThatCommittedIt) {
  write_through_tail('b');
  ASSERT_NE(count_uncommitted_blocks(kMiddle), 0);
  restart(kTail);
  change_chain({kHead, kMiddle});

  EXPECT_EQ(read_block(kHead, 0), std::string(kBlockSize, 'b'));
  EXPECT_EQ(read_block(kMiddle, 0), std::string(kBlockSize, 'b'));
}

}  // namespace
}  // namespace catena
