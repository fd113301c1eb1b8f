#include "storage/storage_server.h"

#include <gtest/gtest.h>

#include <list>

#include "storage/testing/scripted_chain.h"
#include "wire/codec.h"
#include "wire/grant.h"

namespace catena {
namespace {

constexpr std::uint64_t kFastRate = 100 * kMiB;
constexpr std::uint64_t kAcquireIndex = 3;  // Of the last record of acquire_volume.

std::string make_block(char fill) {
  std::string block(kBlockSize, fill);
  return block;
}

class StorageServerTest : public testing::Test, protected ScriptedChain {
 protected:
  StorageServerTest() : ScriptedChain(4) {
    change_chain({0, 1, 2});
    acquire_volume();
  }

  void write_blocks(std::uint64_t first_block, std::uint64_t block_count, char fill) {
    for (std::uint64_t block = first_block; block < first_block + block_count; ++block) {
      ASSERT_EQ(write_block(block, fill), ReplyStatus::kOk) << "block=" << block;
    }
  }

  void expect_block(std::uint32_t server, std::uint64_t block, const std::string& expected) {
    const auto content = read_block(server, block);
    ASSERT_TRUE(content && *content) << "server=" << server << " block=" << block;
    EXPECT_TRUE(**content == expected) << "server=" << server << " block=" << block;
  }

  bool is_read_refused(std::uint32_t server) {
    const auto content = read_block(server, 0);
    return content && !*content && content->error() == ReplyStatus::kRetryLater;
  }
};

TEST_F(StorageServerTest, AcknowledgedWriteSurvivesPowerLossOfEveryMember) {
  write_blocks(5, 1, 'a');
  for (const std::uint32_t server : {2, 1, 0}) {
    restart(server);
  }
  change_chain({0, 1, 2});

  for (const std::uint32_t server : {0, 1, 2}) {
    expect_block(server, 5, make_block('a'));
  }
}

TEST_F(StorageServerTest, WriteIsNotAcknowledgedBeforeTheHeadHasPersistedIt) {
  get_disk(0).get_faults() = {.min_latency = 10s, .max_latency = 11s};

  EXPECT_EQ(send_write(make_request(Operation::kWrite, 0, kBlockSize), 'a', 2), std::nullopt);
  EXPECT_EQ(get_status(2).last_index(), kAcquireIndex + 1);
  EXPECT_EQ(get_status(2).commit_index(), kAcquireIndex);
  EXPECT_FALSE(read_block(2, 0).has_value());
  expect_block(2, 1, make_block(0));
}

TEST_F(StorageServerTest, RestartedServerDoesNotResumeItsEpoch) {
  restart(2);

  EXPECT_TRUE(is_read_refused(2));
  EXPECT_EQ(seal(2, get_epoch()).status().sealed_epoch(), 0);
  EXPECT_EQ(seal(2, get_epoch() + 1).first_prepared_epoch(), 0);
  EXPECT_EQ(seal(1, get_epoch() + 1).first_prepared_epoch(), get_epoch());
}

TEST_F(StorageServerTest, OnlyTheCreditOfTemporaryMembersCountsAgainstTheReserve) {
  const sim::SimulatedLoop loop(get_world());
  SpaceLedger ledger(loop, get_store(3));
  const std::uint64_t available_blocks = ledger.get_available_blocks(SpaceLimit::kRecovery);
  SpaceCredit tenant_credit(ledger.get_account(1));
  ASSERT_TRUE(tenant_credit.refill(10, 0, 0, SpaceLimit::kAllocation));
  EXPECT_EQ(ledger.get_available_blocks(SpaceLimit::kRecovery), available_blocks);

  ledger.get_account(2).set_missing_blocks(RecoveryAccount::kUnlimited);
  SpaceCredit temporary_credit(ledger.get_account(2));
  ASSERT_TRUE(temporary_credit.refill(10, 0, 0, SpaceLimit::kRecovery));
  EXPECT_EQ(ledger.get_available_blocks(SpaceLimit::kRecovery), available_blocks - 10);
  temporary_credit.start_round();
  EXPECT_EQ(ledger.get_available_blocks(SpaceLimit::kRecovery), available_blocks);
}

TEST_F(StorageServerTest, TemporaryMemberLeavesTheSpaceThatACopyHasReserved) {
  const sim::SimulatedLoop loop(get_world());
  SpaceLedger ledger(loop, get_store(3));
  const std::uint64_t reserved_blocks = ledger.get_available_blocks(SpaceLimit::kRecovery) - 10;
  RecoveryAccount& copy = ledger.get_account(1);
  ASSERT_TRUE(copy.try_reserve(reserved_blocks, 0));
  ledger.get_account(2).set_missing_blocks(RecoveryAccount::kUnlimited);
  SpaceCredit temporary_credit(ledger.get_account(2));
  EXPECT_FALSE(temporary_credit.refill(20, 11, 0, SpaceLimit::kRecovery));
  EXPECT_TRUE(temporary_credit.refill(20, 10, 0, SpaceLimit::kRecovery));
  EXPECT_EQ(temporary_credit.get_unused(), 10);

  // The copy's own credit is for the blocks that it has reserved.
  EXPECT_FALSE(copy.is_limited());
  SpaceCredit copy_credit(copy);
  ASSERT_TRUE(copy_credit.refill(20, 0, 0, SpaceLimit::kAllocation));
  EXPECT_EQ(copy.get_available_blocks(), reserved_blocks);
  copy.release_reservation();
  EXPECT_EQ(ledger.get_available_blocks(SpaceLimit::kRecovery), reserved_blocks - 20);
}

TEST_F(StorageServerTest, KnownIssueEnoughStalledVolumesTakeEveryFirstBlock) {
  const sim::SimulatedLoop loop(get_world());
  SpaceLedger ledger(loop, get_store(3));
  std::list<SpaceCredit> credits;
  while (ledger.get_available_blocks(SpaceLimit::kOverwrite) != 0) {
    credits.emplace_back(ledger.get_account(credits.size()))
        .refill(kMaxTransferBlockCount, 0, 0, SpaceLimit::kOverwrite);
  }
  const auto request_block = [&](std::uint64_t uncommitted_blocks) {
    SpaceCredit& credit = credits.emplace_back(ledger.get_account(credits.size()));
    credit.refill(kMaxTransferBlockCount, 1, uncommitted_blocks, SpaceLimit::kOverwrite);
    return credit.get_limit();
  };
  EXPECT_EQ(request_block(1), 0);
  const std::uint64_t volume_count = get_store(3).get_space_usage().withheld_blocks / 8;
  for (std::uint64_t index = 0; index < volume_count; ++index) {
    ASSERT_EQ(request_block(0), 1);
  }
  EXPECT_EQ(request_block(0), 0);
}

TEST_F(StorageServerTest, RemovedServerAnswersNoRead) {
  write_blocks(0, 1, 'a');
  expect_block(2, 0, make_block('a'));
  const Epoch old_epoch = get_epoch();
  EXPECT_EQ(seal(0, old_epoch + 1).leases_size(), 1);

  change_chain({0, 1});
  write_blocks(0, 1, 'b');

  EXPECT_FALSE(read_block(2, 0, old_epoch).has_value());
  EXPECT_EQ(read_block(1, 0, old_epoch)->error(), ReplyStatus::kStaleEpoch);
}

TEST_F(StorageServerTest, LeaseRequestBeforeTheActivationIsGrantedWithIt) {
  prepare_chain({0, 1});
  activate(1);
  send_read(1, 0);
  get_world().run_for(10ms);
  EXPECT_FALSE(has_read_reply(1));

  activate(0);
  get_world().run_for(10ms);
  EXPECT_TRUE(has_read_reply(1));
}

TEST_F(StorageServerTest, ResentWriteIsAppliedOnceAcrossAChainChange) {
  const WriteRequest request = make_request(Operation::kWrite, 0, kBlockSize);
  get_network().isolate(get_node(2));
  ASSERT_EQ(send_write(request, 'a', 0), std::nullopt);
  change_chain({1, 0});
  write_blocks(0, 1, 'b');

  EXPECT_EQ(send_write(request, 'a', 0), ReplyStatus::kOk);
  expect_block(0, 0, make_block('b'));
}

TEST_F(StorageServerTest, RecordsThatALostConnectionDroppedAreResent) {
  get_network().partition(get_node(1), get_node(2));
  ASSERT_EQ(write_block(0, 'a'), std::nullopt);
  get_world().run_for(5s);
  get_network().heal();

  write_blocks(1, 1, 'b');
  expect_block(2, 0, make_block('a'));
}

TEST_F(StorageServerTest, SubBlockWriteKeepsTheRestOfTheBlock) {
  write_blocks(0, 1, 'a');
  ASSERT_EQ(send_write(make_request(Operation::kWrite, kSectorSize, kSectorSize), 'b', 0),
            ReplyStatus::kOk);

  expect_block(2, 0, make_block('a').replace(kSectorSize, kSectorSize, kSectorSize, 'b'));
}

TEST_F(StorageServerTest, MalformedWriteIsRefused) {
  EXPECT_EQ(send_write(make_request(Operation::kWrite, kSectorSize, kBlockSize), 'a', 0),
            ReplyStatus::kInvalid);
  EXPECT_EQ(send_write(make_request(Operation::kZero, kMaxVolumeSize, kBlockSize), 0, 0),
            ReplyStatus::kInvalid);
  EXPECT_EQ(get_status(0).last_index(), kAcquireIndex);
}

TEST_F(StorageServerTest, ReturningServerCopiesOnlyWhatItMissed) {
  write_blocks(0, 100, 'a');
  change_chain({0, 1});
  write_blocks(0, 10, 'b');
  write_blocks(0, 10, 'c');
  ASSERT_EQ(send_write(make_request(Operation::kZero, 50 * kBlockSize, kTiB), 0, 0),
            ReplyStatus::kOk);
  change_chain({0, 1, 2});
  EXPECT_TRUE(is_read_refused(2));
  EXPECT_EQ(get_status(2).missing_bytes(), 20 * kBlockSize);

  const proto::GrantReport report = run_grant(0, 2, kFastRate, 5s);

  EXPECT_EQ(report.state(), proto::GrantReport::FINISHED);
  EXPECT_EQ(report.copied_bytes(), 10 * kBlockSize);
  expect_block(2, 9, make_block('c'));
  expect_block(2, 10, make_block('a'));
  expect_block(2, 50, make_block(0));
}

TEST_F(StorageServerTest, CopyObeysItsGrantAndResumesFromAnotherSource) {
  constexpr std::uint64_t kRate = 100 * kBlockSize;
  write_blocks(0, 300, 'a');
  change_chain({0, 1, 3});

  const proto::GrantReport expired = run_grant(0, 3, kRate, 1s);
  EXPECT_EQ(expired.state(), proto::GrantReport::FAILED);
  EXPECT_LE(expired.copied_bytes(), kRate);
  EXPECT_GE(expired.copied_bytes(), kRate * 9 / 10);
  restart(3);
  change_chain({0, 1, 3});
  const proto::GrantReport resumed = run_grant(1, 3, kFastRate, 5s);

  EXPECT_EQ(expired.copied_bytes() + resumed.copied_bytes(), 300 * kBlockSize);
  expect_block(3, 299, make_block('a'));
}

TEST_F(StorageServerTest, PartialHoldersMergeAfterTheSurvivorIsLost) {
  write_blocks(0, 10, 'a');
  change_chain({0, 3});
  write_blocks(5, 10, 'b');
  get_network().isolate(get_node(0));
  change_chain({3, 1});

  EXPECT_EQ(run_grant(3, 1, kFastRate, 5s).status().gaps_size(), 0);
  EXPECT_EQ(run_grant(1, 3, kFastRate, 5s).status().gaps_size(), 0);
  for (const std::uint32_t server : {1, 3}) {
    expect_block(server, 4, make_block('a'));
    expect_block(server, 5, make_block('b'));
  }
}

TEST_F(StorageServerTest, FullDiskRefusesOnlyNewBlocks) {
  std::uint64_t block_count = 0;
  while (write_block(block_count, 'a') == ReplyStatus::kOk) {
    ++block_count;
  }
  EXPECT_NEAR(block_count, kCapacityBlocks, 2);
  EXPECT_EQ(write_block(block_count, 'a'), ReplyStatus::kNoSpace);

  write_blocks(0, block_count, 'b');
  ASSERT_EQ(send_write(make_request(Operation::kZero, 0, 20 * kBlockSize), 0, 0), ReplyStatus::kOk);
  get_world().run_for(2s);
  write_blocks(block_count, 10, 'c');
}

TEST_F(StorageServerTest, CopyStopsAtTheSpaceReserve) {
  write_blocks(0, kCapacityBlocks * 98 / 100, 'a');
  change_chain({0, 1, 3});

  EXPECT_EQ(run_grant(0, 3, kFastRate, 5s).state(), proto::GrantReport::OUT_OF_SPACE);
  EXPECT_LE(get_store(3).get_space_usage().used_blocks,
            kCapacityBlocks * (100 - kSpaceReservePercent) / 100);
}

TEST_F(StorageServerTest, CopyAtTheSpaceReserveAppliesTheTrimsThatFreeSpaceForIt) {
  constexpr std::uint64_t kBlockCount = kCapacityBlocks * 90 / 100;
  write_blocks(kBlockCount, kBlockCount, 'a');
  change_chain({0, 1});
  ASSERT_EQ(send_write(make_request(Operation::kZero, 0, kTiB), 0, 0), ReplyStatus::kOk);
  get_world().run_for(2s);
  write_blocks(0, kBlockCount, 'b');
  change_chain({0, 1, 2});

  EXPECT_EQ(run_grant(0, 2, kFastRate, 5s).state(), proto::GrantReport::OUT_OF_SPACE);
  get_world().run_for(2s);
  EXPECT_EQ(run_grant(0, 2, kFastRate, 5s).state(), proto::GrantReport::FINISHED);
  expect_block(2, kBlockCount - 1, make_block('b'));
}

TEST_F(StorageServerTest, NoReplyExceedsTheBurstAndTheRateLeavesAMarginForClockDrift) {
  constexpr std::uint64_t kRate = 10 * kBlockSize;
  write_blocks(0, 900, 'a');
  change_chain({0, 1});
  for (std::uint64_t block = 0; block < 800; block += 2) {
    ASSERT_EQ(send_write(make_request(Operation::kZero, block * kBlockSize, kBlockSize), 0, 0),
              ReplyStatus::kOk);
  }
  write_blocks(800, 100, 'b');
  change_chain({0, 1, 2});
  std::uint64_t sent_bytes = 0;
  get_network().set_send_observer([&](const sim::Message& message) {
    if (message.type == MessageType::kBlockReply) {
      EXPECT_LE(message.body.size(), get_grant_burst_bytes(kRate, 0));
      sent_bytes += message.body.size();
    }
  });

  EXPECT_GT(run_grant(0, 2, kRate, 4s).copied_bytes(), 30 * kBlockSize);
  get_network().set_send_observer(nullptr);
  EXPECT_LE(sent_bytes * (1 + kMaxClockDrift), 4 * kRate);
}

TEST_F(StorageServerTest, DamagedBlockIsRepairedByAReadOrAScrub) {
  write_blocks(0, 1, 'a');
  write_blocks(1, 1, 'b');
  corrupt_block(2, 'a');
  corrupt_block(2, 'b');

  expect_block(2, 0, make_block('a'));
  EXPECT_EQ(run_grant(0, 2, kFastRate, 5s, proto::Grant::SCRUB).copied_bytes(), kBlockSize);

  for (const std::uint32_t server : {0, 1, 2}) {
    corrupt_block(server, 'a');
  }
  EXPECT_EQ(read_block(2, 0)->error(), ReplyStatus::kDamaged);
}

TEST_F(StorageServerTest, VerificationRepeatsTheBlocksOfAnInterruptedScrub) {
  write_blocks(0, 1, 'a');
  for (std::uint64_t block = 2; block < 200; block += 2) {
    write_blocks(block, 1, 'b');
  }
  get_world().run_for(1s);
  ASSERT_NE(run_grant(0, 2, 64 * kKiB, 2s, proto::Grant::SCRUB).state(),
            proto::GrantReport::FINISHED);
  corrupt_block(2, 'a');
  require_new_scrub_pass();
  EXPECT_EQ(run_grant(0, 2, kFastRate, 5s, proto::Grant::SCRUB).copied_bytes(), kBlockSize);
}

// The scripted leader assigns no bandwidth to such repairs.
TEST_F(StorageServerTest, RepairsWithoutAnAssignedBandwidthTakeASecondEach) {
  const std::string fills = "abcde";
  for (std::size_t block = 0; block < fills.size(); ++block) {
    write_blocks(block, 1, fills[block]);
  }
  for (const char fill : fills) {
    corrupt_block(2, fill);
  }
  const Duration start_time = get_world().get_time();
  for (std::size_t block = 0; block < fills.size(); ++block) {
    expect_block(2, block, make_block(fills[block]));
  }
  EXPECT_GT(get_world().get_time() - start_time, 3s);
}

TEST_F(StorageServerTest, BackfillCopiesLostBlocksOnlyIfItsGrantAcceptsThem) {
  write_blocks(0, 1, 'a');
  write_blocks(1, 1, 'b');
  write_blocks(2, 1, 'c');
  get_world().run_for(1s);
  corrupt_block(0, 'a');
  corrupt_block(0, 'b');
  corrupt_block(1, 'b');
  delete_replica(2, get_epoch());
  change_chain({0, 1, 3});

  EXPECT_EQ(run_grant(0, 3, kFastRate, 5s).state(), proto::GrantReport::FAILED);
  EXPECT_EQ(run_grant(1, 3, kFastRate, 5s).state(), proto::GrantReport::FAILED);
  declare_unrepairable({{0, 2}});
  const proto::ReplicaStatus status = run_grant(0, 3, kFastRate, 5s).status();
  EXPECT_TRUE(status.gaps().empty());
  EXPECT_EQ(decode_intervals(status.damage().blocks()), (IntervalSet{{0, 2}}));

  const proto::ReplicaDamage damage =
      run_grant(1, 3, kFastRate, 5s, proto::Grant::REPAIR).status().damage();
  EXPECT_EQ(decode_intervals(damage.blocks()), (IntervalSet{{1, 2}}));
  EXPECT_EQ(damage.asked_servers_size(), 1);
  expect_block(3, 0, make_block('a'));
  expect_block(3, 2, make_block('c'));
  EXPECT_FALSE(read_block(3, 1)->has_value());

  write_blocks(1, 1, 'd');
  expect_block(3, 1, make_block('d'));
  EXPECT_FALSE(get_status(3).has_damage());
}

TEST_F(StorageServerTest, DamageInsideAJoinedRangeIsAskedForAgain) {
  constexpr int kIntervalCount = 33;
  write_blocks(1, 1, 'z');
  for (int index = 0; index < kIntervalCount; ++index) {
    write_blocks(2ULL * index, 1, static_cast<char>('A' + index));
  }
  get_world().run_for(1s);
  for (int index = 0; index < kIntervalCount; ++index) {
    corrupt_block(0, static_cast<char>('A' + index));
    corrupt_block(2, static_cast<char>('A' + index));
  }
  run_grant(0, 2, kFastRate, 5s, proto::Grant::SCRUB);
  const proto::ReplicaDamage damage =
      run_grant(0, 2, kFastRate, 5s, proto::Grant::REPAIR).status().damage();
  ASSERT_TRUE(decode_intervals(damage.blocks()).contains(1));
  ASSERT_EQ(damage.asked_servers_size(), 1);

  corrupt_block(1, 'z');
  corrupt_block(2, 'z');
  run_grant(2, 1, kFastRate, 5s, proto::Grant::SCRUB);  // Its source finds the new damage.
  EXPECT_EQ(get_status(2).damage().asked_servers_size(), 0);
}

// The parameter tells whether the retained replica has prepared an epoch that was abandoned.
class RetainedRecordTest : public StorageServerTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RetainedRecordTest, testing::Bool());

TEST_P(RetainedRecordTest, RetainedReplicaRepairsABlockFromItsUncommittedRecord) {
  write_blocks(1, 1, 'b');
  get_network().block_link(get_node(1), get_node(2));
  ASSERT_FALSE(write_block(0, 'a'));
  get_network().heal();
  prepare_chain({0, 1, 2});
  activate(2);  // Commits the write, of which server 0 never learns.
  if (GetParam()) {
    prepare_abandoned_epoch(0);
  }
  const proto::ReplicaStatus status = get_status(0);
  ASSERT_LT(status.commit_index(), status.last_index());
  change_chain({2, 3});
  get_world().run_for(1s);
  corrupt_block(2, 'a');
  run_grant(3, 2, kFastRate, 5s, proto::Grant::SCRUB);
  ASSERT_TRUE(get_status(2).has_damage());

  EXPECT_FALSE(run_grant(0, 2, kFastRate, 5s, proto::Grant::REPAIR).status().has_damage());
  expect_block(2, 0, make_block('a'));
}

TEST_F(StorageServerTest, DivergentReplicaThatIsEmptiedDuringItsScanRepairsNothing) {
  write_blocks(0, 1, 'a');
  get_world().run_for(1s);
  const Epoch first_epoch = get_epoch();
  change_chain({1, 2});
  write_blocks(0, 1, 'x');
  delete_replica(1, get_epoch());
  prepare_chain({0, 3});
  const Epoch epoch = get_epoch();
  add_rollback(first_epoch, get_status(0).last_index());
  activate(0);
  activate(3);
  write_blocks(1, 2, 'b');
  get_world().run_for(1s);
  corrupt_block(0, 'a');

  get_disk(2).get_faults() = {.min_latency = 300ms, .max_latency = 300ms};
  send_read(0, 0);
  get_world().run_for(20ms);
  get_disk(2).get_faults() = {};
  delete_replica(2, epoch);
  prepare_chain({1, 2});

  EXPECT_FALSE(read_block(0, 0, epoch) == make_block('x'));
}

TEST(RetainedLimitTest, ReadWaitsForARetainedReplicaThatTheMemberCannotList) {
  constexpr std::uint32_t kHolder = ReplicaLog::kMaxStoredRetainedCount + 1;
  ScriptedChain chain(kHolder + 2);
  for (std::uint32_t server = 1; server <= kHolder; ++server) {
    chain.change_chain({0, server});
  }
  chain.acquire_volume();
  ASSERT_EQ(chain.write_block(0, 'a'), ReplyStatus::kOk);
  chain.change_chain({0, kHolder + 1});
  chain.get_world().run_for(1s);
  chain.corrupt_block(0, 'a');
  ASSERT_EQ(chain.read_block(0, 0), std::unexpected(ReplyStatus::kRetryLater));
  for (std::uint32_t server = 1; server < kHolder; ++server) {
    chain.run_grant(server, 0, kFastRate, 5s, proto::Grant::REPAIR);
  }

  EXPECT_EQ(chain.read_block(0, 0), std::unexpected(ReplyStatus::kRetryLater));
  chain.run_grant(kHolder, 0, kFastRate, 5s, proto::Grant::REPAIR);
  EXPECT_EQ(chain.read_block(0, 0), make_block('a'));
}

TEST_F(StorageServerTest, MemberThatCoversNothingReportsNoSourceAsAsked) {
  write_blocks(0, 200, 'a');
  get_world().run_for(1s);
  corrupt_block(0, 'a');
  change_chain({0, 3});
  declare_unrepairable({{0, 200}});
  run_grant(0, 3, 16 * kKiB, 20ms);
  const proto::ReplicaStatus status = get_status(3);
  ASSERT_TRUE(status.has_damage() && !status.gaps().empty());

  const proto::ReplicaDamage damage =
      run_grant(1, 3, kFastRate, 5s, proto::Grant::REPAIR).status().damage();
  EXPECT_FALSE(damage.blocks().empty());
  EXPECT_EQ(damage.asked_servers_size(), 0);
}

TEST_F(StorageServerTest, UnreadableDiskDoesNotReportABlockAsLostWhileAPeerHasIt) {
  write_blocks(0, 1, 'a');
  get_world().run_for(1s);
  get_disk(2).get_faults().read_error_probability = 1;
  const auto result = read_block(2, 0);
  ASSERT_TRUE(result.has_value());
  EXPECT_TRUE(result->has_value() || result->error() == ReplyStatus::kRetryLater);
}

// The epoch of a new leader's order exceeds that of a change which its predecessor has delegated.
TEST_F(StorageServerTest, DeleteOrderOfALeaderThatHasMissedAnActivationIsVoid) {
  write_blocks(0, 10, 'a');
  const Epoch committed_epoch = get_epoch();
  change_chain({0, 1, 3});

  delete_replica(3, get_epoch() + 1, committed_epoch);

  EXPECT_EQ(get_status(3).active_epoch(), get_epoch());
  EXPECT_EQ(write_block(0, 'b'), ReplyStatus::kOk);
}

TEST_F(StorageServerTest, DeleteOrderForAnOlderEpochIsVoid) {
  write_blocks(0, 10, 'a');

  delete_replica(2, get_epoch() - 1);
  expect_block(2, 0, make_block('a'));

  delete_replica(2, get_epoch());
  get_world().run_for(2s);
  EXPECT_EQ(get_store(2).get_space_usage().used_blocks, 0);
  EXPECT_EQ(seal(2, get_epoch()).status().sealed_epoch(), 0);
}

}  // namespace
}  // namespace catena
