#include <gmock/gmock.h>

#include "gateway/gateway_fixture.h"

namespace catena {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

class RequestWindowTest : public GatewayFixture {
 protected:
  SentWrite wait_for_write() {
    std::vector<SentWrite> writes;
    for (int step = 0; step < 2000 && writes.empty(); ++step) {
      run_for(1ms);
      writes = take_writes();
    }
    return get_only_request(writes);
  }

  void answer_pings_for(Duration duration, NodeId silent_server = NodeId::kNone) {
    for (; duration > 0ns; duration -= 10ms) {
      run_for(10ms);
      for (const auto& ping : transport_.take_messages(MessageType::kPing)) {
        if (ping.peer != silent_server) {
          transport_.handler->handle_message(ping.peer, Lane::kControl, MessageType::kPong, {});
        }
      }
    }
  }

  void write_large_range() { attachment_->write(0, make_data(128 * kKiB), record_result()); }

  std::unique_ptr<Attachment> attachment_ = attach_as_owner();
};

TEST_F(RequestWindowTest, TailAcknowledgesOnlyWhileItIsConnected) {
  write_blocks(*attachment_, 1);
  const SentWrite write = take_write();
  EXPECT_EQ(std::pair(write.server, write.reply_server), std::pair(kHead, kTail));

  transport_.unconnected_peers = {kTail};
  write_blocks(*attachment_, 1);
  EXPECT_EQ(take_write().reply_server, kHead);
}

TEST_F(RequestWindowTest, WriteThatAwaitsSpaceDoesNotHoldTheWatermark) {
  const auto attachment = attach_as_owner();
  attachment->write(kMiB, make_data(kBlockSize), record_result());
  const SentWrite first = take_write();
  reply_to(first, ReplyStatus::kAwaitsSpace);
  const SentWrite second = wait_for_write();
  EXPECT_EQ(second.offset, kMiB);
  EXPECT_EQ(second.watermark, first.request_number);
  reply_to(second);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kOk));
}

TEST_F(RequestWindowTest, WriteWaitsForAnOverlappingOneOfAnotherConnection) {
  const auto sibling = attach_volume();
  write_blocks(*sibling, 1);
  reply_to(take_write());
  write_blocks(*attachment_, 1);
  const SentWrite original = take_write();

  sibling->write(kBlockSize, make_data(kBlockSize), record_result());
  write_blocks(*sibling, 1);
  EXPECT_EQ(take_write().offset, kBlockSize);
  reply_to(original);
  EXPECT_EQ(take_write().offset, 0);
}

TEST_F(RequestWindowTest, SplitWriteStaysWithinTheWindowAndHoldsLaterWrites) {
  constexpr std::size_t kPieceCount = 32;
  write_large_range();
  write_blocks(*attachment_, kRequestWindow - 1);
  const auto writes = take_writes();
  ASSERT_THAT(writes, SizeIs(kRequestWindow));
  reply_to(writes[0], ReplyStatus::kMustSplit);
  reply_to(writes[0], ReplyStatus::kMustSplit);
  std::vector<SentWrite> pieces{take_write()};
  write_blocks(*attachment_, 1);
  for (const SentWrite& write : std::span(writes).subspan(1)) {
    reply_to(write);
  }
  std::ranges::copy(take_writes(), std::back_inserter(pieces));
  ASSERT_THAT(pieces, SizeIs(kPieceCount));
  for (std::size_t index = 0; index < kPieceCount; ++index) {
    EXPECT_THAT(get_statuses(), SizeIs(kRequestWindow - 1));
    EXPECT_THAT(take_writes(), IsEmpty());
    EXPECT_EQ(pieces[index].offset, index * kBlockSize);
    EXPECT_EQ(pieces[index].length, kBlockSize);
    reply_to(pieces[index], index == 1 ? ReplyStatus::kNoSpace : ReplyStatus::kOk);
  }
  EXPECT_EQ(get_statuses().back(), IoStatus::kNoSpace);
  EXPECT_THAT(take_writes(), SizeIs(1));
}

TEST_F(RequestWindowTest, LateAnswerRestoresThePreferredRoute) {
  write_blocks(*attachment_, 2);
  const auto slow_writes = take_writes();
  run_for(400ms);
  EXPECT_EQ(take_write().reply_server, kHead);

  reply_to(slow_writes[1]);
  write_blocks(*attachment_, 1);
  EXPECT_EQ(take_write().reply_server, kTail);
}

TEST_F(RequestWindowTest, NewEpochResendsEverythingAtOnce) {
  write_blocks(*attachment_, 3);
  const auto old_writes = take_writes();
  set_chain({kMiddle, kTail});
  push_record();

  const auto writes = take_writes();
  ASSERT_THAT(writes, SizeIs(3));
  EXPECT_THAT(writes, Each(Field(&SentWrite::server, kMiddle)));
  reply_to(old_writes[0], ReplyStatus::kNoSpace);
  reply_to(old_writes[1]);
  reply_to(writes[2], ReplyStatus::kFenced);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kOk, IoStatus::kNotOwner));
}

TEST_F(RequestWindowTest, BacklogOfAStallIsPacedUntilItHasDrained) {
  write_blocks(*attachment_, 20);
  run_for(200ms);
  take_writes();
  set_chain({kMiddle, kTail});
  push_record();
  for (int round = 0; round < 5; ++round) {
    run_for(1ms);
    const std::vector<SentWrite> writes = take_writes();
    EXPECT_THAT(writes, SizeIs(4));
    for (const SentWrite& write : writes) {
      reply_to(write);
    }
  }
  write_blocks(*attachment_, 20);
  EXPECT_THAT(take_writes(), SizeIs(20));
}

TEST_F(RequestWindowTest, BacklogIsPacedForAtMostTwiceTheStall) {
  write_blocks(*attachment_, 200);
  run_for(200ms);
  take_writes();
  set_chain({kMiddle, kTail});
  push_record();
  run_for(290ms);
  const std::size_t paced_count = take_writes().size();
  EXPECT_LT(paced_count, 50);
  run_for(115ms);
  EXPECT_GE(paced_count + take_writes().size(), 200);
}

TEST_F(RequestWindowTest, WaitForATurnIsNotReportedAsAStall) {
  write_blocks(*attachment_, 100);
  run_for(280ms);
  take_writes();
  set_chain({kMiddle, kTail});
  push_record();
  run_for(1ms);
  take_stall_reports();
  for (int round = 0; round < 20; ++round) {
    run_for(20ms);
    for (const SentWrite& write : take_writes()) {
      reply_to(write);
    }
  }
  EXPECT_LT(results_.size(), 100);
  EXPECT_THAT(take_stall_reports(), IsEmpty());
  run_for(200ms);
  EXPECT_THAT(take_stall_reports(), SizeIs(1));
}

TEST_F(RequestWindowTest, FailedResentWriteIsBelowTheWatermarkOfLaterWrites) {
  write_blocks(*attachment_, 2);
  take_writes();
  set_chain({kMiddle, kTail});
  push_record();
  const auto writes = take_writes();
  reply_to(writes[1], ReplyStatus::kNoSpace);

  write_blocks(*attachment_, 1);
  EXPECT_THAT(take_writes(), IsEmpty());
  reply_to(writes[0]);
  EXPECT_EQ(take_write().watermark, 2);
}

TEST_F(RequestWindowTest, TimeoutsProbeEachRouteWithOneWriteAndKeepTheOneThatWorks) {
  write_blocks(*attachment_, 10);
  take_writes();
  const SentWrite first_probe = wait_for_write();
  EXPECT_EQ(std::pair(first_probe.server, first_probe.reply_server), std::pair(kHead, kHead));
  const SentWrite second_probe = wait_for_write();
  EXPECT_EQ(std::pair(second_probe.server, second_probe.reply_server), std::pair(kMiddle, kMiddle));

  reply_to(second_probe);
  write_blocks(*attachment_, 1);
  run_for(200ms);
  const auto writes = take_writes();
  EXPECT_GE(writes.size(), 9);
  EXPECT_THAT(writes, Each(Field(&SentWrite::server, kMiddle)));
}

TEST_F(RequestWindowTest, LateLargeWriteIsResentWithBackoffAndNotRelayed) {
  write_large_range();
  take_writes();
  answer_pings_for(10s);
  const auto writes = take_writes();
  EXPECT_THAT(writes, SizeIs(4));
  EXPECT_THAT(writes, Each(Field(&SentWrite::server, kHead)));
}

TEST_F(RequestWindowTest, TimeoutOfLargeWritesFollowsTheirLatencyUnlessTheHeadIsSilent) {
  write_large_range();
  const SentWrite first_write = take_write();
  answer_pings_for(3s);
  reply_to(first_write);
  answer_pings_for(7s);
  take_writes();

  write_large_range();
  answer_pings_for(1900ms);
  EXPECT_THAT(take_writes(), SizeIs(1));
  answer_pings_for(2s, kHead);
  EXPECT_THAT(take_writes(), testing::Contains(Field(&SentWrite::server, kMiddle)));
}

TEST_F(RequestWindowTest, RefusedWritesFollowASuccessfulProbe) {
  write_blocks(*attachment_, 10);
  for (const SentWrite& write : take_writes()) {
    reply_to(write, ReplyStatus::kRetryLater);
  }
  run_for(1ms);
  EXPECT_THAT(take_stall_reports(), SizeIs(1));

  reply_to(wait_for_write(), ReplyStatus::kRetryLater);
  reply_to(wait_for_write());
  EXPECT_THAT(take_writes(), SizeIs(9));
}

TEST_F(RequestWindowTest, ClosedConnectionResendsAndReportsAtOnce) {
  write_blocks(*attachment_, 2);
  take_writes();
  transport_.handler->handle_connection_closed(kHead, Lane::kData);
  const auto writes = take_writes();
  EXPECT_THAT(writes, SizeIs(2));
  EXPECT_THAT(writes, Each(Field(&SentWrite::server, kMiddle)));

  run_for(1ms);
  const auto reports = take_stall_reports();
  ASSERT_THAT(reports, SizeIs(1));
  EXPECT_THAT(reports[0].unreachable_servers(), ElementsAre(std::to_underlying(kHead)));
}

TEST_F(RequestWindowTest, ClosedServerOfAnIdleVolumeIsPingedOnceAndReportedWithTheNextWrite) {
  transport_.handler->handle_connection_closed(kHead, Lane::kData);
  run_for(5s);
  EXPECT_THAT(transport_.take_messages(MessageType::kPing), SizeIs(1));
  EXPECT_THAT(take_stall_reports(), IsEmpty());

  write_blocks(*attachment_, 1);
  run_for(1ms);
  const auto reports = take_stall_reports();
  ASSERT_THAT(reports, SizeIs(1));
  EXPECT_THAT(reports[0].unreachable_servers(), ElementsAre(std::to_underlying(kHead)));
}

TEST_F(RequestWindowTest, ReportsOnlyTheMemberThatAnswersNoPing) {
  write_blocks(*attachment_, 1);
  answer_pings_for(100ms, kMiddle);
  EXPECT_THAT(take_stall_reports(), IsEmpty());
  answer_pings_for(900ms, kMiddle);
  const auto reports = take_stall_reports();
  ASSERT_THAT(reports, SizeIs(3));
  EXPECT_THAT(reports.back().unreachable_servers(), IsEmpty());
  answer_pings_for(300ms, kMiddle);
  EXPECT_THAT(take_stall_reports().back().unreachable_servers(),
              ElementsAre(std::to_underlying(kMiddle)));
}

TEST_F(RequestWindowTest, SendsNothingIntoALongTransportQueue) {
  write_blocks(*attachment_, 1);
  take_writes();
  transport_.queued_bytes = 16 * kMiB;
  write_blocks(*attachment_, 1);
  run_for(2s);
  EXPECT_THAT(take_writes(), IsEmpty());

  transport_.queued_bytes = 0;
  run_for(60ms);
  EXPECT_THAT(take_writes(), SizeIs(2));
}

TEST_F(RequestWindowTest, TransferNeedsAProbeOnlyWithoutARecentAnswer) {
  write_blocks(*attachment_, 1);
  reply_to(take_write());
  EXPECT_TRUE(attachment_->prepare_transfer(Access::kRead, 8 * kMiB, [] {}));
  EXPECT_THAT(take_reads(), IsEmpty());

  run_for(1s);
  EXPECT_FALSE(attachment_->prepare_transfer(Access::kRead, 8 * kMiB, [] {}));
  EXPECT_EQ(take_read().kind, ReadKind::kAllocation);
}

TEST_F(RequestWindowTest, ReportedWaitOutlastsAChainChange) {
  write_blocks(*attachment_, 1);
  run_for(10s);
  set_chain({kHead, kMiddle});
  push_record();
  config_requests_.clear();
  run_for(5s);
  int report_count = 0;
  for (const auto& [replica, request] : config_requests_) {
    for (const proto::VolumeActivity& activity : request.guest_report().volumes()) {
      EXPECT_GE(Duration(activity.waiting_ns()), 10s);
      ++report_count;
    }
  }
  EXPECT_GE(report_count, 3);
}

TEST_F(RequestWindowTest, DiscardsAReadReplyFromAnOlderEpoch) {
  attachment_->read(512, 512, record_result());
  const SentRead old_read = take_read();
  set_chain({kHead, kMiddle});
  push_record();
  reply_to(old_read, ReplyStatus::kOk, BlockData::compute_checksums(make_data(kBlockSize, 'o')));
  EXPECT_THAT(results_, IsEmpty());

  reply_to(take_read(), ReplyStatus::kOk, BlockData::compute_checksums(make_data(kBlockSize, 'n')));
  ASSERT_THAT(results_, SizeIs(1));
  EXPECT_EQ(to_string_view(results_[0].data.at(0).get_bytes()), std::string(512, 'n'));
}

TEST_F(RequestWindowTest, ReadFailsOnlyWhenEveryFullMemberIsDamaged) {
  record_.mutable_members(2)->set_is_full(false);
  push_record();
  attachment_->read(0, kBlockSize, record_result());

  const SentRead first = take_read();
  BlockData corrupt = BlockData::compute_checksums(make_data(kBlockSize));
  corrupt.data = make_data(kBlockSize, 'y');
  reply_to(first, ReplyStatus::kOk, corrupt);
  EXPECT_THAT(results_, IsEmpty());
  const SentRead second = take_read();
  EXPECT_EQ(std::set({first.server, second.server}), std::set({kHead, kMiddle}));
  reply_to(second, ReplyStatus::kDamaged);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kDamaged));
}

TEST_F(RequestWindowTest, DamagedMemberIsAskedAgainWhenTheOthersBecomePartial) {
  attachment_->read(0, kBlockSize, record_result());
  reply_to(take_read(), ReplyStatus::kDamaged);
  const SentRead second = take_read();
  record_.mutable_members(0)->set_is_full(false);
  record_.mutable_members(1)->set_is_full(false);
  push_record();
  reply_to(second, ReplyStatus::kRetryLater);
  run_for(100ms);
  EXPECT_EQ(take_read().server, kTail);
}

TEST_F(RequestWindowTest, SendsOneLargeWriteAtATimeWhileTheyAreSlow) {
  const auto attachment = attach_as_owner();
  attachment->write(0, make_data(256 * kKiB), record_result());
  run_for(260ms);
  reply_to(take_write());

  attachment->write(0, make_data(kMiB), record_result());
  const SentWrite only_write = take_write();
  attachment->write(2 * kMiB, make_data(kBlockSize), record_result());
  EXPECT_EQ(take_write().length, kBlockSize);
  run_for(1ms);
  reply_to(only_write);
  EXPECT_THAT(take_writes(), SizeIs(3));
}

TEST_F(RequestWindowTest, SlowLargeWritesDelayARequestForABoundedTime) {
  const auto attachment = attach_as_owner();
  attachment->write(0, make_data(256 * kKiB), record_result());
  run_for(260ms);
  reply_to(take_write());

  attachment->write(0, make_data(4 * kMiB), record_result());
  for (int round = 0; round < 12; ++round) {
    const SentWrite only_write = take_write();
    run_for(260ms);
    reply_to(only_write);
  }
  EXPECT_THAT(take_writes(), SizeIs(4));
}

}  // namespace
}  // namespace catena
