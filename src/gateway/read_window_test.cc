#include <gmock/gmock.h>

#include "gateway/gateway_fixture.h"

namespace catena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReadWindowTest : public GatewayFixture {
 protected:
  // Returns whether the gateway has confirmed the revocation.
  bool revoke_leases(Epoch epoch, std::uint64_t client_id) {
    const LeaseRevocation revocation{kVolume, epoch, client_id};
    transport_.handler->handle_message(kFirstReplica, Lane::kBulk, MessageType::kLeaseRevocation,
                                       Buffer::copy_from(get_object_bytes(revocation)));
    return !transport_.take_messages(MessageType::kLeaseRevocationReply).empty();
  }
};

TEST_F(ReadWindowTest, DiscardsTheRepliesOfARevokedEpoch) {
  const auto attachment = attach_as_owner();
  attachment->read(0, kBlockSize, record_result());
  const SentRead read = take_read();

  EXPECT_TRUE(revoke_leases(read.epoch, read.client_id));
  reply_to(read, ReplyStatus::kOk);
  EXPECT_THAT(results_, IsEmpty());

  set_chain({kHead, kMiddle});
  push_record();
  reply_to(take_read(), ReplyStatus::kOk);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kOk));
}

TEST_F(ReadWindowTest, DoesNotConfirmTheRevocationOfAnotherClient) {
  const auto attachment = attach_as_owner();
  attachment->read(0, kBlockSize, record_result());
  const SentRead read = take_read();

  EXPECT_FALSE(revoke_leases(read.epoch, read.client_id + 1));
  reply_to(read, ReplyStatus::kOk);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kOk));
}

TEST_F(ReadWindowTest, ReportsAReadAtOnceIfAMemberFailedJustAfterTheLastRequest) {
  const auto attachment = attach_as_owner();
  transport_.handler->handle_connection_closed(kMiddle, Lane::kData);
  attachment->read(0, kBlockSize, record_result());
  run_for(2ms);

  const std::vector<proto::StalledVolume> reports = take_stall_reports();
  ASSERT_EQ(reports.size(), 1);
  EXPECT_THAT(reports[0].unreachable_servers(), ElementsAre(std::to_underlying(kMiddle)));
}

TEST_F(ReadWindowTest, OnlyTheLostBlocksOfACloneAreReportedAsAllocated) {
  ASSERT_TRUE(find_volume("disk"));
  record_.mutable_spec()->mutable_parent()->set_volume_id(kVolume + 1);
  push_record();
  const auto clone = gateway_->attach_volume(kVolume, identity_);
  clone->query_allocation(0, kMiB, 0, record_result());
  grant_requests();
  for (int index = 0; index < record_.members_size(); ++index) {
    const SentRead query = take_read();
    EXPECT_EQ(query.kind, ReadKind::kChanges);
    reply_to(query, ReplyStatus::kDamaged);
  }
  const SentRead query = take_read();
  EXPECT_EQ(query.kind, ReadKind::kAllocation);
  reply_to(query, ReplyStatus::kOk,
           {Buffer::copy_from(get_object_bytes(ViewReply{.parent_version = 1})),
            Buffer::copy_from(get_object_bytes(Interval{0, 2}))});
  run_for(1ms);
  ASSERT_THAT(get_statuses(), ElementsAre(IoStatus::kOk));
  EXPECT_THAT(results_.front().allocated, ElementsAre(Interval{0, 2 * kBlockSize}));
  EXPECT_EQ(results_.front().examined_length, 2 * kBlockSize);
}

}  // namespace
}  // namespace catena
