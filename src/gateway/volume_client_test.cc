#include <gmock/gmock.h>

#include "gateway/gateway_fixture.h"

namespace catena {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using testing::SizeIs;

using VolumeClientTest = GatewayFixture;

template <typename Write>
auto get_operations(const std::vector<Write>& writes) {
  std::vector<std::tuple<Operation, std::uint64_t, std::uint64_t>> operations;
  operations.reserve(writes.size());
  for (const Write& write : writes) {
    operations.emplace_back(write.operation, write.offset, write.length);
  }
  return operations;
}

TEST_F(VolumeClientTest, SplitsAWriteIntoPartialAndWholeBlocks) {
  const auto attachment = attach_as_owner();
  attachment->write(3584, make_data(512 + (65 * kBlockSize) + 1024), record_result());

  auto writes = take_writes();
  EXPECT_THAT(get_operations(writes),
              ElementsAre(FieldsAre(Operation::kWrite, 3584, 512),
                          FieldsAre(Operation::kWrite, kBlockSize, 64 * kBlockSize),
                          FieldsAre(Operation::kWrite, 65 * kBlockSize, kBlockSize),
                          FieldsAre(Operation::kWrite, 66 * kBlockSize, 1024)));
  for (SentWrite& write : writes) {
    EXPECT_THAT(results_, IsEmpty());
    EXPECT_TRUE(BlockData::take_verified(write.payload, write.length));
    reply_to(write);
  }
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kOk));
}

TEST_F(VolumeClientTest, ZeroesPartialBlocksWithWrites) {
  const auto attachment = attach_as_owner();
  attachment->zero(512, 1000 * kBlockSize, record_result());

  const auto writes = take_writes();
  EXPECT_THAT(get_operations(writes),
              ElementsAre(FieldsAre(Operation::kWrite, 512, 3584),
                          FieldsAre(Operation::kZero, kBlockSize, 999 * kBlockSize),
                          FieldsAre(Operation::kWrite, 1000 * kBlockSize, 512)));
  EXPECT_EQ(to_string_view(writes.back().payload.get_bytes()).substr(kChecksumSize),
            std::string(512, '\0'));
}

TEST_F(VolumeClientTest, RefusesInvalidRangesWithoutSendingThem) {
  const auto attachment = attach_as_owner();
  attachment->read(100, 512, record_result());
  attachment->read(0, 0, record_result());
  attachment->zero(kGiB - 512, 1024, record_result());
  attachment->zero(~std::uint64_t{511}, 1024, record_result());
  EXPECT_THAT(results_, IsEmpty());

  run_for(1ms);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kInvalid, IoStatus::kInvalid,
                                          IoStatus::kOutOfRange, IoStatus::kOutOfRange));
  EXPECT_THAT(take_reads(), IsEmpty());
  EXPECT_THAT(take_writes(), IsEmpty());
}

TEST_F(VolumeClientTest, ReadOnlyVolumeRefusesWrites) {
  const auto attachment = attach_as_owner();
  record_.mutable_spec()->set_is_read_only(true);
  push_record();
  write_blocks(*attachment, 1);
  reply_to(take_read(), ReplyStatus::kOk);  // The chain has no newer record.
  run_for(1ms);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kReadOnly));
  EXPECT_THAT(take_writes(), IsEmpty());
}

TEST_F(VolumeClientTest, ReleasesTheVolumeAfterTheLastAttachmentHasDrained) {
  const auto first = attach_as_owner();
  const auto second = attach_volume();
  int closed_count = 0;
  write_blocks(*second, 1);
  const SentWrite write = take_write();
  first->close([&] { ++closed_count; });
  second->close([&] { ++closed_count; });
  run_for(1ms);
  EXPECT_EQ(closed_count, 1);
  EXPECT_THAT(take_ownership_requests(), IsEmpty());

  reply_to(write);
  run_for(1ms);
  EXPECT_EQ(closed_count, 2);
  reply_to(take_ownership_request(OwnershipRequest::RELEASE));

  const auto third = start_attachment();
  take_ownership_request(OwnershipRequest::OPEN);
}

TEST_F(VolumeClientTest, AbruptCloseKeepsTheSessionAndDrainsItsWritesFirst) {
  auto attachment = attach_as_owner();
  write_blocks(*attachment, kRequestWindow + 10);
  const auto abandoned = take_writes();
  EXPECT_THAT(abandoned, SizeIs(kRequestWindow));
  attachment.reset();

  attachment = attach_volume();
  write_blocks(*attachment, 1);
  for (const SentWrite& write : abandoned) {
    EXPECT_THAT(take_writes(), IsEmpty());
    reply_to(write);
  }
  EXPECT_THAT(results_, IsEmpty());
  const SentWrite write = take_write();
  EXPECT_EQ(write.session_token, abandoned.front().session_token);
  EXPECT_EQ(write.watermark, kRequestWindow);
}

TEST_F(VolumeClientTest, FirstWriteOfAnAttachmentFollowsTheWritesOfOpenOnes) {
  const auto first = attach_as_owner();
  write_blocks(*first, 1);
  const SentWrite earlier_write = take_write();
  const auto second = attach_volume();
  write_blocks(*second, 2);
  EXPECT_THAT(take_writes(), IsEmpty());
  reply_to(earlier_write);
  EXPECT_THAT(take_writes(), SizeIs(2));
}

TEST_F(VolumeClientTest, RejectedWriteIsNotTheFirstOfItsAttachment) {
  const auto first = attach_as_owner();
  write_blocks(*first, 1);
  take_write();
  const auto second = attach_volume();
  second->zero(1, 1, record_result());
  second->zero(8 * kBlockSize, kBlockSize, record_result());
  EXPECT_THAT(take_writes(), IsEmpty());
}

TEST_F(VolumeClientTest, OneUnansweredWriteHoldsTheWindow) {
  const auto attachment = attach_as_owner();
  write_blocks(*attachment, kRequestWindow + 1);
  const auto writes = take_writes();
  for (const SentWrite& write : std::span(writes).subspan(1)) {
    reply_to(write);
  }
  EXPECT_THAT(take_writes(), IsEmpty());
  reply_to(writes.front());
  EXPECT_EQ(take_write().request_number, kRequestWindow + 1);
}

TEST_F(VolumeClientTest, SmallRequestsOvertakeWaitingLargeOnes) {
  const auto attachment = attach_as_owner();
  attachment->write(kMiB, make_data(8 * kMiB), record_result());
  attachment->read(kMiB, 8 * kMiB, record_result());
  EXPECT_THAT(take_writes(), SizeIs(16));
  EXPECT_THAT(take_reads(), SizeIs(16));

  write_blocks(*attachment, 1);
  attachment->read(8 * kMiB, kBlockSize, record_result());
  EXPECT_EQ(take_write().offset, 0);
  EXPECT_EQ(take_read().block_count, 1);
}

TEST_F(VolumeClientTest, SmallWriteFollowsTheWaitingLargeOneThatItOverlaps) {
  const auto attachment = attach_as_owner();
  attachment->write(0, make_data(5 * kMiB), record_result());
  const std::vector<SentWrite> first_writes = take_writes();
  attachment->write((5 * kMiB) - 512, make_data(512), record_result());
  EXPECT_THAT(take_writes(), IsEmpty());

  for (const SentWrite& write : first_writes) {
    reply_to(write);
  }
  const std::vector<SentWrite> writes = take_writes();
  ASSERT_THAT(writes, SizeIs(5));
  EXPECT_EQ(writes.back().length, 512);
}

TEST_F(VolumeClientTest, NoWriteOfANewAttachmentOvertakesEarlierWrites) {
  const auto first = attach_as_owner();
  first->write(kMiB, make_data(8 * kMiB), record_result());
  take_writes();
  const auto second = attach_volume();
  write_blocks(*second, 2);
  EXPECT_THAT(take_writes(), IsEmpty());
}

TEST_F(VolumeClientTest, HeavyVolumeYieldsAndReportsItsWait) {
  has_light_volume_ = true;
  const auto attachment = attach_as_owner();
  attachment->write(0, make_data(32 * kMiB), record_result());
  std::vector<SentWrite> writes;
  for (int round = 0; round < 100; ++round) {
    writes = take_writes();
    run_for(writes.at(0).length == kBlockSize ? 1ms : 15ms);
    for (const SentWrite& write : writes) {
      reply_to(write);
    }
  }
  EXPECT_THAT(writes, ElementsAre(testing::Field(&SentWrite::length, 64 * kKiB)));
  std::uint64_t share_wait_ns = 0;
  for (const auto& [replica, request] : config_requests_) {
    EXPECT_FALSE(request.has_light_volume());
    for (const proto::VolumeActivity& activity : request.guest_report().volumes()) {
      share_wait_ns += activity.share_wait_ns();
    }
  }
  EXPECT_GT(Duration(share_wait_ns), 500ms);
}

TEST_F(VolumeClientTest, ReportsNoWaitForItsShareWhileItsWritesFitTheWindow) {
  const auto attachment = attach_as_owner();
  for (int round = 0; round < 120; ++round) {
    attachment->write(0, make_data(kMiB), record_result());
    run_for(1ms);
    for (const SentWrite& write : take_writes()) {
      reply_to(write);
    }
    run_for(9ms);
  }
  int activity_count = 0;
  for (const auto& [replica, request] : config_requests_) {
    for (const proto::VolumeActivity& activity : request.guest_report().volumes()) {
      ++activity_count;
      EXPECT_EQ(activity.share_wait_ns(), 0);
    }
  }
  EXPECT_GT(activity_count, 0);
}

TEST_F(VolumeClientTest, AllocationQueryPassesItsRangeLimitToTheServer) {
  const auto attachment = attach_as_owner();
  attachment->query_allocation(0, kMiB, 1, record_result());
  EXPECT_EQ(take_read().max_interval_count, 1);
}

TEST_F(VolumeClientTest, CompletionMayDestroyTheAttachment) {
  auto attachment = attach_as_owner();
  attachment->zero(0, kBlockSize, [&](const IoResult&) { attachment.reset(); });
  write_blocks(*attachment, 1);
  for (const SentWrite& write : take_writes()) {
    reply_to(write);
  }
  EXPECT_EQ(attachment, nullptr);
  EXPECT_THAT(results_, IsEmpty());
}

TEST_F(VolumeClientTest, DeletionFailsSentAndWaitingRequests) {
  const auto attachment = attach_as_owner();
  attachment->write(0, make_data(16 * kMiB), record_result());
  write_blocks(*attachment, 1);
  attachment->read(0, 512, record_result());

  record_.set_is_deleted(true);
  push_record();
  run_for(1ms);
  EXPECT_EQ(get_statuses(), std::vector(3, IoStatus::kDeleted));
  EXPECT_EQ(gateway_->attach_volume(kVolume, make_identity("other")), nullptr);
}

TEST_F(VolumeClientTest, NewEpochWithAnOutdatedSpecDoesNotShrinkTheVolume) {
  const auto attachment = attach_as_owner();
  record_.mutable_spec()->set_size_bytes(2 * kGiB);
  push_record();
  record_.mutable_spec()->set_size_bytes(kGiB);
  record_.set_revision(record_.revision() - 1);
  set_chain({kHead, kMiddle});
  transport_.handler->handle_message(kHead, Lane::kData, MessageType::kChainUpdate,
                                     Buffer::copy_from(to_bytes(record_.SerializeAsString())));

  attachment->read(kGiB, kBlockSize, record_result());
  EXPECT_EQ(take_read().epoch, record_.epoch());
}

TEST_F(VolumeClientTest, IopsLimitAllowsABurstAndThenItsRate) {
  record_.mutable_spec()->set_iops_limit(10);
  record_.mutable_spec()->set_burst_seconds(2);
  const auto attachment = attach_as_owner();
  write_blocks(*attachment, 100);
  std::size_t write_count = 0;
  for (int step = 0; step < 300; ++step) {
    for (const SentWrite& write : take_writes()) {
      reply_to(write);
      ++write_count;
    }
    EXPECT_NEAR(write_count, 20.5 + (step * 0.1), 1);
    run_for(10ms);
  }
  EXPECT_THAT(take_stall_reports(), IsEmpty());
}

TEST_F(VolumeClientTest, LookupInAnOutageDoesNotWaitForTheRateLimits) {
  record_.mutable_spec()->set_iops_limit(1);
  const auto attachment = attach_as_owner();
  for (int index = 0; index < 100; ++index) {
    attachment->read(0, kBlockSize, record_result());
  }
  for (const auto& read : take_reads()) {
    reply_to(read, ReplyStatus::kOk);
  }
  silent_replicas_ = {kFirstReplica, kSecondReplica};
  answers_lookup_probes_ = false;
  identity_ = make_identity("backup");
  Timer reply_timer(world_.get_loop());
  reply_timer.start(300ms, [this] {
    for (const auto& read : take_reads()) {
      reply_to(read, ReplyStatus::kOk);
    }
  });
  EXPECT_TRUE(find_volume("disk"));
}

TEST_F(VolumeClientTest, RefusedWritesAskTheChainWithinTheRateLimits) {
  record_.mutable_spec()->set_iops_limit(1);
  record_.mutable_spec()->set_is_read_only(true);
  const auto attachment = attach_volume();
  std::size_t probe_count = 0;
  for (int index = 0; index < 100; ++index) {
    write_blocks(*attachment, 1);
    run_for(1ms);
    for (const auto& read : take_reads()) {
      reply_to(read, ReplyStatus::kOk);
      ++probe_count;
    }
  }
  EXPECT_THAT(probe_count, testing::AllOf(testing::Ge(1), testing::Le(2)));
}

TEST_F(VolumeClientTest, RefusedWritesLeaveTheRateLimitToReads) {
  record_.mutable_spec()->set_iops_limit(10);
  record_.mutable_spec()->set_is_read_only(true);
  const auto attachment = attach_volume();
  int read_count = 0;
  for (int index = 0; index < 100; ++index) {
    attachment->read(0, kBlockSize, [&](const IoResult&) { ++read_count; });
  }
  grant_requests();
  for (int step = 0; step < 500; ++step) {
    write_blocks(*attachment, 1);
    run_for(10ms);
    for (const auto& read : take_reads()) {
      reply_to(read, ReplyStatus::kOk);
    }
  }
  EXPECT_GE(read_count, 50);
}

TEST_F(VolumeClientTest, ReadsAndWritesShareTheBandwidthLimit) {
  record_.mutable_spec()->set_bandwidth_limit(100 * kBlockSize);
  const auto attachment = attach_as_owner();
  write_blocks(*attachment, 100);
  for (int index = 0; index < 100; ++index) {
    attachment->read(0, kBlockSize, record_result());
  }
  take_writes();
  run_for(200ms);
  EXPECT_NEAR(take_writes().size(), 10, 1);
  EXPECT_NEAR(take_reads().size(), 10, 1);
}

}  // namespace
}  // namespace catena
