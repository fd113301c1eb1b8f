#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chain/snapshot_table.h"
#include "storage/testing/scripted_chain.h"
#include "wire/codec.h"

namespace catena {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint64_t kLiveId = 0;

class SnapshotTest : public testing::Test {
 protected:
  void start_chain() {
    chain_.enable_format_3();
    chain_.change_chain({0, 1, 2});
    chain_.acquire_volume();
  }

  // Fills block i with `content[i]`. A space skips the block, and a dot trims it.
  void write_blocks(std::string_view content) {
    for (std::uint64_t block = 0; block < content.size(); ++block) {
      const Operation operation = content[block] == '.' ? Operation::kZero : Operation::kWrite;
      if (content[block] != ' ') {
        ASSERT_EQ(send_write(operation, block * kBlockSize, kBlockSize, content[block]),
                  ReplyStatus::kOk);
      }
    }
  }

  std::optional<ReplyStatus> send_write(Operation operation, std::uint64_t offset,
                                        std::uint64_t length, char fill) {
    return chain_.send_write(chain_.make_request(operation, offset, length), fill, 0);
  }

  // Returns the last byte of each of the first four blocks: a dot for zero, or '^' if inherited.
  std::string read_blocks(std::uint32_t server, std::uint64_t snapshot_id) {
    auto [status, reply, payload] =
        chain_.read_view(server, {snapshot_id}, ReadKind::kData, {0, 4});
    if (status != ReplyStatus::kOk) {
      return fmt::format("status {}", std::to_underlying(status));
    }
    const auto blocks = BlockData::take_verified(payload, 4 * kBlockSize);
    std::string content;
    for (std::size_t index = 0; index < 4; ++index) {
      const char fill = blocks ? static_cast<char>(blocks->get_block(index).back()) : '\0';
      content += fill != 0 ? fill : ".^"[(reply.unwritten_mask >> index) & 1U];
    }
    return content;
  }

  std::vector<Interval> read_changes(ReadView view) {
    Buffer payload = chain_.read_view(2, view, ReadKind::kChanges, {0, 100}).payload;
    std::vector<Interval> intervals;
    while (const auto interval = payload.take_value<Interval>()) {
      intervals.push_back(*interval);
    }
    return intervals;
  }

  // Returns a request that fits the present table and owner.
  proto::SnapshotRequest make_request() {
    const proto::SnapshotReport report = chain_.send_snapshot_request({}).value();
    proto::SnapshotRequest request;
    request.mutable_change()->set_table_index(report.table().index());
    request.set_owner_version(report.owner_version());
    return request;
  }

  // This and the next three return the error message.
  std::string send_request(const proto::SnapshotRequest& request) {
    return chain_.send_snapshot_request(request).value().error_message();
  }

  std::string create_snapshot(std::uint64_t id) {
    proto::SnapshotRequest request = make_request();
    request.mutable_change()->mutable_create()->set_id(id);
    request.mutable_change()->mutable_create()->set_name(std::to_string(id));
    return send_request(request);
  }

  std::string delete_snapshot(std::uint64_t id) {
    proto::SnapshotRequest request = make_request();
    request.mutable_change()->set_delete_id(id);
    return send_request(request);
  }

  std::string force_revert(std::uint64_t id, bool may_forget_revert = false) {
    proto::SnapshotRequest request = make_request();
    request.mutable_change()->set_revert_id(id);
    request.set_ignores_owner(true);
    request.set_may_forget_revert(may_forget_revert);
    std::string message = send_request(request);
    if (message.empty()) {
      chain_.acquire_volume();
    }
    return message;
  }

  void release_volume(std::uint64_t client_number) {
    proto::OwnershipRequest request;
    request.set_operation(proto::OwnershipRequest::RELEASE);
    request.set_client_number(client_number);
    request.set_table_version(make_request().owner_version());
    ASSERT_EQ(chain_.send_ownership_request(request, 0).value().result(),
              proto::OwnershipReply::OK);
  }

  // Returns the number of copied blocks.
  std::uint64_t run_grant(std::uint32_t destination,
                          proto::Grant::Kind kind = proto::Grant::BACKFILL) {
    chain_.get_world().run_for(1s);
    const proto::GrantReport report = chain_.run_grant(1, destination, kGiB, 30s, kind);
    EXPECT_EQ(report.state(), proto::GrantReport::FINISHED);
    EXPECT_TRUE(report.status().gaps().empty());
    return report.copied_bytes() / kBlockSize;
  }

  std::uint64_t count_used_blocks(std::uint32_t server) {
    chain_.get_world().run_for(3s);
    return chain_.get_store(server).get_used_blocks(ScriptedChain::kVolume);
  }

  ScriptedChain chain_{4, /*max_replica_count=*/512};
};

TEST_F(SnapshotTest, EveryMemberServesEachViewAfterARestart) {
  start_chain();
  write_blocks("aaa");
  ASSERT_EQ(create_snapshot(1), "");
  write_blocks(" b.b");
  ASSERT_EQ(create_snapshot(2), "");
  write_blocks("c");
  for (std::uint32_t server = 0; server < 3; ++server) {
    chain_.restart(server);
  }
  chain_.change_chain({0, 1, 2});

  for (std::uint32_t server = 0; server < 3; ++server) {
    EXPECT_EQ(read_blocks(server, 1), "aaa.");
    EXPECT_EQ(read_blocks(server, 2), "ab.b");
    EXPECT_EQ(read_blocks(server, kLiveId), "cb.b");
  }
  EXPECT_THAT(read_changes({2, 1}), ElementsAre(Interval{1, 4}));
  EXPECT_THAT(read_changes({kLiveId, 2}), ElementsAre(Interval{0, 1}));
  EXPECT_EQ(chain_.read_view(0, {1, 2}, ReadKind::kChanges, {0, 4}).status, ReplyStatus::kInvalid);
  const auto table = parse_protobuf<proto::SnapshotTable>(
      chain_.read_view(1, {}, ReadKind::kSnapshotTable, {0, 1}).payload);
  EXPECT_EQ(table.value().snapshots_size(), 2);
}

TEST_F(SnapshotTest, DeletionFreesOnlyTheBlocksThatNoOtherViewShows) {
  start_chain();
  write_blocks("aaaa");
  create_snapshot(1);
  write_blocks("bb");
  create_snapshot(2);
  write_blocks(" cc");
  ASSERT_EQ(count_used_blocks(2), 8);
  EXPECT_EQ(chain_.get_status(2).snapshots().snapshot_bytes(), 6 * kBlockSize);
  EXPECT_EQ(chain_.get_status(2).snapshots().later_bytes(), 4 * kBlockSize);

  ASSERT_EQ(delete_snapshot(2), "");

  EXPECT_EQ(count_used_blocks(2), 7);
  EXPECT_EQ(chain_.read_view(2, {2}, ReadKind::kData, {0, 1}).status, ReplyStatus::kNoSnapshot);
  EXPECT_EQ(read_blocks(2, 1), "aaaa");
  EXPECT_EQ(read_blocks(2, kLiveId), "bcca");
}

TEST_F(SnapshotTest, HeadIgnoresRequestsWhileTheFormatGateIsClosed) {
  chain_.change_chain({0, 1, 2});

  EXPECT_FALSE(chain_.send_snapshot_request({}).has_value());
}

TEST_F(SnapshotTest, HeadIgnoresARequestThatALaterOneHasOvertaken) {
  start_chain();
  create_snapshot(1);
  proto::SnapshotRequest delayed = make_request();
  delayed.mutable_change()->set_delete_id(1);
  delayed.set_request_id(2);

  EXPECT_FALSE(chain_.send_snapshot_request(delayed).has_value());
  EXPECT_EQ(read_blocks(2, 1), "....");
}

TEST_F(SnapshotTest, RevertNeedsAVolumeWithoutAnOwnerSinceItsQuery) {
  start_chain();
  write_blocks("aa");
  create_snapshot(1);
  write_blocks(" bb");
  create_snapshot(2);
  proto::SnapshotRequest request = make_request();
  request.mutable_change()->set_revert_id(1);

  EXPECT_THAT(send_request(request), HasSubstr("owns the volume"));
  release_volume(1);
  EXPECT_THAT(send_request(request), HasSubstr("the owner changed"));
  request.set_owner_version(make_request().owner_version());
  EXPECT_EQ(send_request(request), "");

  EXPECT_EQ(read_blocks(2, kLiveId), "aa..");
  EXPECT_EQ(chain_.read_view(2, {2}, ReadKind::kData, {0, 1}).status, ReplyStatus::kNoSnapshot);
  EXPECT_EQ(count_used_blocks(2), 2);
}

TEST_F(SnapshotTest, ReturningMemberCopiesOnlyWhatItMissedAndNoRevertDiscarded) {
  start_chain();
  write_blocks("aaaa");
  create_snapshot(1);
  write_blocks("b");
  create_snapshot(2);
  write_blocks("xxx");
  chain_.change_chain({0, 1});
  write_blocks("   x");
  ASSERT_EQ(force_revert(2), "");
  write_blocks(" c");
  create_snapshot(3);
  write_blocks(" d.");
  delete_snapshot(1);
  chain_.change_chain({0, 1, 2});

  EXPECT_EQ(run_grant(2), 2);
  EXPECT_EQ(read_blocks(2, 2), "baaa");
  EXPECT_EQ(read_blocks(2, 3), "bcaa");
  EXPECT_EQ(read_blocks(2, kLiveId), "bd.a");
  EXPECT_EQ(count_used_blocks(2), 6);
}

// A replica with the maximum number of gaps cannot rejoin before that.
TEST_F(SnapshotTest, RetainedReplicaIsBackfilledFromASourceWithANewerTable) {
  start_chain();
  write_blocks("aaaa");
  chain_.change_chain({0, 1});
  write_blocks("bb");
  create_snapshot(1);
  write_blocks("c.");
  create_snapshot(2);
  write_blocks("xxx");
  chain_.change_chain({0, 1, 2});
  chain_.change_chain({0, 1});
  force_revert(2);
  delete_snapshot(1);
  write_blocks("   d");
  create_snapshot(3);

  EXPECT_EQ(run_grant(2), 1);

  chain_.change_chain({0, 1, 2});
  EXPECT_EQ(run_grant(2), 1);
  EXPECT_EQ(read_blocks(2, 2), "c.aa");
  EXPECT_EQ(read_blocks(2, 3), "c.ad");
  EXPECT_EQ(count_used_blocks(2), 4);
}

class BackfillPastDeletionTest : public SnapshotTest {
 protected:
  void copy_blocks(std::uint32_t source, std::uint32_t destination) {
    chain_.get_world().run_for(1s);
    ASSERT_EQ(chain_.run_grant(source, destination, kGiB, 30s).state(),
              proto::GrantReport::FINISHED);
  }

  // Server 2 is retained with snapshots 1 and 2, and lacks a write of the second.
  void start_with_partial_replica() {
    start_chain();
    write_blocks("aa");
    create_snapshot(1);
    chain_.change_chain({0, 1});
    write_blocks("bb");
    create_snapshot(2);
    chain_.change_chain({0, 1, 2});
    chain_.get_world().run_for(3s);
    chain_.change_chain({0, 1});
  }

  // Requires that servers 2 and 3 are the chain, whose log ends before the deletion.
  void expect_second_snapshot_deleted() {
    for (const std::uint32_t server : {2, 3}) {
      EXPECT_EQ(read_blocks(server, 1), "aa..");
      EXPECT_EQ(read_blocks(server, 2),
                fmt::format("status {}", std::to_underlying(ReplyStatus::kNoSnapshot)));
      EXPECT_THAT(chain_.get_status(server).snapshots().hidden_ids(), ElementsAre(2));
    }
  }

  void continue_from_retained_replica() {
    copy_blocks(1, 2);
    chain_.get_world().run_for(3s);
    chain_.restart(2);
    chain_.change_chain({2, 3});
    copy_blocks(2, 3);
  }
};

TEST_F(BackfillPastDeletionTest, RollbackBringsBackNoDeletedSnapshot) {
  start_with_partial_replica();
  write_blocks("c");
  ASSERT_EQ(delete_snapshot(2), "");

  continue_from_retained_replica();

  expect_second_snapshot_deleted();
  // It reuses an index from before the deletion.
  ASSERT_EQ(create_snapshot(3), "");
  EXPECT_EQ(read_blocks(3, 3), read_blocks(3, kLiveId));
}

TEST_F(BackfillPastDeletionTest, RollbackBringsBackNoSnapshotThatARevertHasDeleted) {
  start_with_partial_replica();
  ASSERT_EQ(force_revert(1), "");

  continue_from_retained_replica();

  expect_second_snapshot_deleted();
}

// Server 2 has never had the snapshot, but server 3 takes its word for the version that it lacks.
TEST_F(BackfillPastDeletionTest, MergeOfPartialReplicasBringsBackNoDeletedSnapshot) {
  start_chain();
  write_blocks("aa");
  create_snapshot(1);
  chain_.change_chain({0, 1});
  write_blocks("bb");
  chain_.change_chain({0, 1, 2, 3});
  chain_.change_chain({0, 1, 3});
  create_snapshot(2);
  chain_.get_world().run_for(3s);
  chain_.change_chain({0, 1});
  write_blocks("c");
  ASSERT_EQ(delete_snapshot(2), "");
  copy_blocks(1, 2);

  chain_.change_chain({3, 2});
  copy_blocks(2, 3);
  copy_blocks(3, 2);

  expect_second_snapshot_deleted();
}

// The known issue in README.md about a damaged former copy.
TEST_F(SnapshotTest, ExpectedFailureRetainedReplicaIsRepairedOnlyOnceItRejoins) {
  start_chain();
  write_blocks("ab");
  create_snapshot(1);
  chain_.get_world().run_for(3s);
  chain_.corrupt_block(2, 'a');
  chain_.corrupt_block(1, 'a');
  run_grant(2, proto::Grant::SCRUB);
  ASSERT_EQ(read_blocks(1, 1), "ab..");  // Repairs the source of the grants.
  chain_.change_chain({0, 1});
  create_snapshot(2);

  EXPECT_EQ(chain_.run_grant(1, 2, kGiB, 30s, proto::Grant::REPAIR).state(),
            proto::GrantReport::FAILED);
  EXPECT_TRUE(chain_.get_status(2).has_damage());

  chain_.change_chain({0, 1, 2});
  run_grant(2);
  EXPECT_EQ(run_grant(2, proto::Grant::REPAIR), 1);
  EXPECT_EQ(read_blocks(2, 2), "ab..");
}

TEST_F(SnapshotTest, ReadWaitsForARevertThatTheTailMayHaveCommitted) {
  start_chain();
  create_snapshot(1);
  write_blocks("x");
  proto::SnapshotRequest request = make_request();
  request.mutable_change()->set_revert_id(1);
  request.set_ignores_owner(true);
  chain_.get_world().run_for(3s);
  chain_.get_disk(2).get_faults() = {.min_latency = 3s, .max_latency = 3s};
  ASSERT_FALSE(chain_.send_snapshot_request(request).has_value());

  chain_.send_read(0, 0);
  chain_.get_world().run_for(500ms);

  EXPECT_FALSE(chain_.has_read_reply(0));
  EXPECT_TRUE(chain_.get_world().run_until([this] { return chain_.has_read_reply(0); }, 30s));
}

TEST_F(SnapshotTest, RevertClosesTheGapsOfAPartialMember) {
  start_chain();
  write_blocks("aa");
  create_snapshot(1);
  chain_.change_chain({0, 1});
  write_blocks("bb");
  chain_.change_chain({0, 1, 2});
  ASSERT_FALSE(chain_.get_status(2).gaps().empty());

  force_revert(1);

  EXPECT_EQ(read_blocks(2, kLiveId), "aa..");
}

TEST_F(SnapshotTest, NewMemberCopiesTheMaximumNumberOfSnapshots) {
  start_chain();
  for (std::uint64_t id = 1; id <= kMaxSnapshotCount; ++id) {
    write_blocks(std::string(id % 4, ' ') + static_cast<char>('a' + (id % 26)));
    ASSERT_EQ(create_snapshot(id), "");
  }
  EXPECT_THAT(create_snapshot(1000), HasSubstr("maximum of 128 snapshots"));
  chain_.change_chain({0, 1, 3});

  EXPECT_EQ(run_grant(3), kMaxSnapshotCount);
  for (std::uint64_t id = 0; id <= kMaxSnapshotCount; ++id) {
    ASSERT_EQ(read_blocks(3, id), read_blocks(0, id)) << "id=" << id;
  }
  EXPECT_EQ(read_blocks(3, 4), "ebcd");
}

TEST_F(SnapshotTest, ReplicaThatMissedAForgottenRevertIsCopiedAnew) {
  start_chain();
  write_blocks("aa");
  create_snapshot(1);
  write_blocks("xxx");
  chain_.change_chain({0, 1});
  for (std::uint64_t id = 1; id <= kMaxKnownRevertCount; ++id) {
    ASSERT_EQ(force_revert(id), "");
    create_snapshot(id + 1);
  }
  EXPECT_THAT(force_revert(kMaxKnownRevertCount + 1), HasSubstr("maximum of 16 reverts"));
  ASSERT_EQ(force_revert(kMaxKnownRevertCount + 1, true), "");
  chain_.change_chain({0, 1, 2});

  EXPECT_EQ(run_grant(2), 2);
  EXPECT_EQ(read_blocks(2, kLiveId), "aa..");
}

TEST_F(SnapshotTest, ReplicaMayMiss16RevertsAfterAnyNumberThatItKnows) {
  chain_.enable_format_4();
  chain_.change_chain({0, 1, 2});
  chain_.acquire_volume();
  write_blocks("aa");
  std::uint64_t id = 1;
  const auto revert_write = [&](bool may_forget_revert) {
    create_snapshot(++id);
    write_blocks("xxx");
    return force_revert(id, may_forget_revert);
  };
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(revert_write(true), "");
  }

  chain_.change_chain({0, 1});
  for (int count = 0; count < 16; ++count) {
    ASSERT_EQ(revert_write(false), "");
  }
  EXPECT_THAT(revert_write(false), HasSubstr("maximum of 32 reverts"));
  chain_.change_chain({0, 1, 2});

  EXPECT_EQ(run_grant(2), 3);  // The write that was not reverted.
  EXPECT_EQ(read_blocks(2, id), "aa..");
  EXPECT_EQ(force_revert(id, true), "");
}

// The second grant has the bandwidth for the rest of the scrub, but not for all of it.
TEST_F(SnapshotTest, ScrubKeepsItsProgressAndVerifiesTheLayerThatMergesIntoItsOwn) {
  start_chain();
  write_blocks(std::string(400, 'a'));
  create_snapshot(1);
  write_blocks("b");
  create_snapshot(2);
  chain_.get_world().run_for(1s);
  const auto run_scrub = [this] {
    return chain_.run_grant(1, 2, 256 * kKiB, 5s, proto::Grant::SCRUB);
  };
  ASSERT_NE(run_scrub().state(), proto::GrantReport::FINISHED);
  chain_.corrupt_block(2, 'b');

  ASSERT_EQ(delete_snapshot(1), "");
  chain_.get_world().run_for(1s);

  const proto::GrantReport report = run_scrub();
  EXPECT_EQ(report.state(), proto::GrantReport::FINISHED);
  EXPECT_EQ(report.copied_bytes(), kBlockSize);
}

TEST_F(SnapshotTest, OverwriteLeavesTheDamageOfASnapshotToItsRepair) {
  start_chain();
  write_blocks("ab");
  create_snapshot(1);
  chain_.get_world().run_for(3s);
  chain_.corrupt_block(2, 'a');
  chain_.corrupt_block(1, 'a');
  run_grant(2, proto::Grant::SCRUB);
  write_blocks("c");
  ASSERT_EQ(decode_intervals(chain_.get_status(2).damage().blocks()), IntervalSet({{0, 1}}));
  EXPECT_EQ(read_blocks(2, kLiveId), "cb..");

  EXPECT_EQ(read_blocks(1, 1), "ab..");  // Repairs the source of the grant.
  EXPECT_EQ(run_grant(2, proto::Grant::REPAIR), 1);

  EXPECT_FALSE(chain_.get_status(2).has_damage());
  EXPECT_EQ(read_blocks(2, 1), "ab..");
}

TEST_F(SnapshotTest, FullStoreOverwritesOnlyTheOpenLayerUntilADeletion) {
  start_chain();
  write_blocks("aaaa");
  create_snapshot(1);
  write_blocks("b..");
  for (std::uint64_t block = 4; chain_.write_block(block, 'z') == ReplyStatus::kOk; ++block) {
    ASSERT_LT(block, 2 * ScriptedChain::kCapacityBlocks);
  }

  EXPECT_EQ(chain_.write_block(0, 'c'), ReplyStatus::kOk);
  EXPECT_EQ(chain_.write_block(3, 'c'), ReplyStatus::kNoSpace);
  EXPECT_THAT(create_snapshot(2), HasSubstr("less than 8% free space"));
  const std::uint64_t used_blocks = count_used_blocks(0);
  EXPECT_EQ(delete_snapshot(1), "");
  EXPECT_EQ(count_used_blocks(0), used_blocks - 3);
  EXPECT_EQ(chain_.write_block(3, 'c'), ReplyStatus::kOk);
}

TEST_F(SnapshotTest, TrimsThatFillTheMapAreRefusedUntilADeletion) {
  start_chain();
  write_blocks("a");
  create_snapshot(1);
  const auto trim_block = [this](std::uint64_t block) {
    return send_write(Operation::kZero, block * kBlockSize, kBlockSize, 0);
  };
  std::uint64_t block = 2;
  for (; trim_block(block) == ReplyStatus::kOk; block += 2) {
    ASSERT_LT(block, 1'000'000);
  }
  EXPECT_EQ(trim_block(block), ReplyStatus::kNoSpace);
  EXPECT_EQ(chain_.write_block(0, 'b'), ReplyStatus::kOk);

  ASSERT_EQ(delete_snapshot(1), "");

  EXPECT_EQ(count_used_blocks(2), 1);
  EXPECT_EQ(trim_block(block), ReplyStatus::kOk);
}

TEST_F(SnapshotTest, TrimWithinAHoleAddsNoTombstone) {
  start_chain();
  write_blocks("a.");
  create_snapshot(1);

  for (const std::uint64_t block : {1, 2}) {
    EXPECT_EQ(send_write(Operation::kWrite, block * kBlockSize, kSectorSize, 0), ReplyStatus::kOk);
  }

  EXPECT_THAT(read_changes({kLiveId, 1}), testing::IsEmpty());
  EXPECT_EQ(read_blocks(2, kLiveId), "a...");
}

TEST_F(SnapshotTest, OnlyATrimThatReplacesTombstonesIsAdmittedAtTheShare) {
  start_chain();
  write_blocks("ab");
  create_snapshot(1);
  const auto trim_blocks = [this](std::uint64_t block, std::uint64_t count) {
    return send_write(Operation::kZero, block * kBlockSize, count * kBlockSize, 0);
  };
  std::uint64_t end = 2;
  for (; trim_blocks(end, 1) == ReplyStatus::kOk; end += 2) {
    ASSERT_LT(end, 1'000'000);
  }

  EXPECT_EQ(trim_blocks(end + 100, 1000), ReplyStatus::kNoSpace);
  EXPECT_EQ(trim_blocks(0, 4), ReplyStatus::kNoSpace);
  EXPECT_EQ(trim_blocks(1, end), ReplyStatus::kOk);
  chain_.get_world().run_for(1s);
  EXPECT_EQ(trim_blocks(end + 100, 1), ReplyStatus::kOk);
  EXPECT_EQ(read_blocks(2, kLiveId), "a...");
  EXPECT_EQ(read_blocks(2, 1), "ab..");
}

TEST_F(SnapshotTest, MemberCatchesUpAfterTrimsHaveUsedTheirShare) {
  start_chain();
  write_blocks("a");
  create_snapshot(1);
  const auto trim_block = [this](std::uint64_t block) {
    return send_write(Operation::kZero, block * kBlockSize, kBlockSize, 0);
  };
  for (std::uint64_t block = 2; trim_block(block) == ReplyStatus::kOk; block += 2) {
    ASSERT_LT(block, 1'000'000);
  }

  chain_.change_chain({0, 1, 3});
  write_blocks(" b");

  EXPECT_EQ(run_grant(3), 1);
}

TEST_F(SnapshotTest, CloneFillsOnlyUnwrittenBlocks) {
  chain_.make_clone();
  start_chain();
  write_blocks(" a.");
  ASSERT_EQ(read_blocks(2, kLiveId), "^a.^");
  EXPECT_EQ(chain_.read_block(2, 0), std::unexpected(ReplyStatus::kInvalid));
  const std::uint64_t last_sector = kBlockSize - kSectorSize;
  EXPECT_EQ(send_write(Operation::kWrite, last_sector, kSectorSize, 'b'),
            ReplyStatus::kNeedsParent);
  release_volume(1);

  EXPECT_EQ(send_write(Operation::kFill, 0, 4 * kBlockSize, 'p'), ReplyStatus::kOk);

  EXPECT_EQ(read_blocks(2, kLiveId), "pa.p");
  chain_.acquire_volume();
  EXPECT_EQ(send_write(Operation::kWrite, last_sector, kSectorSize, 'b'), ReplyStatus::kOk);
  EXPECT_EQ(chain_.read_view(2, {}, ReadKind::kData, {0, 1}).payload.get_bytes()[kChecksumSize],
            std::byte{'p'});
}

// The parameter is the member that has less space than the others.
class ReserveTest : public SnapshotTest, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(ReserveTest, MemberRefusesTheFillsOfAFlatteningButNotThoseOfAGuest) {
  chain_.make_clone();
  start_chain();
  Store& store = chain_.get_store(GetParam());
  store.set_metadata(0, "");
  Buffer data = Buffer::copy_from(to_bytes(std::string(50 * kBlockSize, 'x')));
  for (LogIndex index = 1; index <= 16; ++index) {
    store.append(0, {.index = index,
                     .first_block = 50 * index,
                     .block_count = 50,
                     .blocks = BlockData::compute_checksums(data)});
    store.commit(0, index, {});
  }
  const auto send_fill = [this](std::uint64_t block, bool must_leave_reserve) {
    WriteRequest request = chain_.make_request(Operation::kFill, block * kBlockSize, kBlockSize);
    request.must_leave_reserve = must_leave_reserve ? 1 : 0;
    return chain_.send_write(request, 'p', 0);
  };
  std::uint64_t block = 0;
  while (send_fill(block, true) == ReplyStatus::kOk) {
    ++block;
  }

  EXPECT_THAT(store.get_space_usage().used_blocks,
              testing::AllOf(testing::Ge(920), testing::Le(950)));
  EXPECT_EQ(send_fill(block, true), ReplyStatus::kNoSpace);
  EXPECT_EQ(send_fill(block, false), ReplyStatus::kOk);
}

INSTANTIATE_TEST_SUITE_P(EachMember, ReserveTest, testing::Values(0, 1, 2));

TEST_F(SnapshotTest, SnapshotOfACloneKeepsItsParentAfterTheDetachment) {
  chain_.make_clone();
  start_chain();
  write_blocks(" a.");
  create_snapshot(1);
  proto::SnapshotRequest request = make_request();
  request.mutable_change()->set_detach_parent(true);
  ASSERT_EQ(send_request(request), "");
  EXPECT_EQ(send_write(Operation::kFill, 0, kBlockSize, 'p'), ReplyStatus::kOk);
  chain_.change_chain({0, 1, 3});
  run_grant(3);

  EXPECT_EQ(read_blocks(3, 1), "^a.^");
  EXPECT_EQ(read_blocks(3, kLiveId), ".a..");
  force_revert(1);
  EXPECT_EQ(read_blocks(3, kLiveId), "^a.^");
}

}  // namespace
}  // namespace catena
