#include <gmock/gmock.h>

#include "gateway/gateway_fixture.h"

namespace catena {
namespace {

using proto::OwnerQuery;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class ClientTableTest : public GatewayFixture {
 protected:
  [[nodiscard]] const proto::ClientRecord& get_saved_record() const {
    EXPECT_THAT(client_store_.records, SizeIs(1));
    return client_store_.records.begin()->second;
  }

  OwnerQuery::State query_owner(std::uint64_t client_number) {
    OwnerQuery query;
    query.set_volume_id(kVolume);
    query.set_gateway(std::to_underlying(kGateway));
    query.set_client_number(client_number);
    deliver_protobuf(kHead, MessageType::kOwnerQuery, query);
    const auto replies = take_protobufs<OwnerQuery>(MessageType::kOwnerQueryReply);
    return replies.empty() ? OwnerQuery::UNKNOWN : replies.front().state();
  }

  void disconnect_cleanly(std::unique_ptr<Attachment> attachment) {
    attachment->close([] {});
    attachment.reset();
    grant_requests();
  }

  // Returns the request with which a new connection acquires the volume.
  OwnershipRequest request_acquisition() {
    const auto attachment = attach_volume();
    write_blocks(*attachment, 1);
    return take_ownership_request(OwnershipRequest::ACQUIRE);
  }
};

TEST_F(ClientTableTest, InterruptedClientKeepsItsVolumeWhenTheNameIsReused) {
  attach_as_owner().reset();
  record_.set_is_deleted(true);
  push_record();
  record_.set_is_deleted(false);
  record_.mutable_spec()->set_id(kVolume + 1);

  const auto attachment = attach_volume();
  attachment->read(0, 512, record_result());
  run_for(1ms);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kDeleted));
  identity_ = make_identity("new");
  EXPECT_EQ(find_volume("disk").value().id(), kVolume + 1);
  identity_ = make_identity("new", kVolume);
  EXPECT_EQ(find_volume("disk").error().code, ErrorCode::kNotFound);
}

TEST_F(ClientTableTest, OlderVolumeTakesTheNameOfADeletedOne) {
  record_.mutable_spec()->set_id(kVolume + 1);
  ASSERT_TRUE(find_volume("disk"));
  record_.set_is_deleted(true);
  push_record();
  record_.set_is_deleted(false);
  record_.mutable_spec()->set_id(kVolume);  // As by the renaming that ends an import.
  EXPECT_EQ(find_volume("disk").value_or(proto::VolumeSpec()).id(), kVolume);
}

TEST_F(ClientTableTest, OwnerIsAliveWithoutAConnectionUntilItsProcessExits) {
  attach_as_owner().reset();
  const std::uint64_t number = get_saved_record().client_number();
  restart_gateway();
  run_for(1s);
  EXPECT_EQ(query_owner(number), OwnerQuery::ALIVE);
  EXPECT_EQ(query_owner(number + 1), OwnerQuery::ENDED);
  EXPECT_THAT(take_ownership_requests(), IsEmpty());

  client_store_.exited_processes.insert(identity_.process());
  EXPECT_EQ(query_owner(number), OwnerQuery::ENDING);
  const OwnershipRequest release = take_ownership_request(OwnershipRequest::RELEASE);
  EXPECT_EQ(release.client_number(), number);
  reply_to(release);
  run_for(1ms);
  EXPECT_EQ(query_owner(number), OwnerQuery::ENDED);
  EXPECT_THAT(client_store_.records, IsEmpty());
}

TEST_F(ClientTableTest, ShardThatKnowsTheVolumeUnderAnEarlierNameSaysNothingAboutItsOwner) {
  ASSERT_TRUE(find_volume("disk"));
  proto::ClientRecord& record_of_other_shard = client_store_.records[{kVolume, 1}];
  record_of_other_shard.mutable_volume()->set_id(kVolume);
  record_of_other_shard.set_client_number(5);
  EXPECT_EQ(query_owner(5), OwnerQuery::UNKNOWN);
  EXPECT_EQ(query_owner(6), OwnerQuery::ENDED);
}

TEST_F(ClientTableTest, ForkOfAnExitedProcessReturnsAsItsClientWithoutItsOwnership) {
  attach_as_owner().reset();
  const std::uint64_t number = get_saved_record().client_number();
  client_store_.exited_processes.insert(identity_.process());
  identity_ = make_identity("daemon");
  client_store_.forks = {identity_};
  restart_gateway();
  run_for(1ms);
  reply_to(take_ownership_request(OwnershipRequest::RELEASE));
  run_for(1s);
  EXPECT_EQ(request_acquisition().client_number(), number);
}

TEST_F(ClientTableTest, OwnerWithAnOpenSocketIsAliveAfterItsProcessHasExited) {
  const auto attachment = attach_as_owner();
  client_store_.exited_processes.insert(identity_.process());
  EXPECT_EQ(query_owner(get_saved_record().client_number()), OwnerQuery::ALIVE);
  attachment->set_hangup_check([] { return true; });
  EXPECT_EQ(query_owner(get_saved_record().client_number()), OwnerQuery::ENDING);
}

TEST_F(ClientTableTest, KilledOwnerIsReleasedAfterItsSentWrites) {
  auto attachment = attach_as_owner();
  write_blocks(*attachment, 1);
  attachment->mark_socket_closed();
  attachment.reset();
  run_for(1ms);
  EXPECT_EQ(query_owner(get_saved_record().client_number()), OwnerQuery::ENDING);
  EXPECT_THAT(take_ownership_requests(), IsEmpty());
  reply_to(take_write());
  take_ownership_request(OwnershipRequest::RELEASE);
}

TEST_F(ClientTableTest, ClientThatClosesItsSocketReturnsWithItsFirstAccess) {
  auto attachment = attach_as_owner();
  const proto::ClientRecord record = get_saved_record();
  attachment->mark_socket_closed();
  attachment.reset();
  reply_to(take_ownership_request(OwnershipRequest::RELEASE));

  const OwnershipRequest request = request_acquisition();
  EXPECT_EQ(request.client_number(), record.client_number());
  EXPECT_EQ(request.first_access_index(), record.first_access_index());
}

TEST_F(ClientTableTest, DisconnectAfterALostConnectionEndsOnlyAClientThatHasWrittenSince) {
  attach_as_owner().reset();
  const std::uint64_t number = get_saved_record().client_number();
  disconnect_cleanly(attach_volume());
  EXPECT_EQ(get_saved_record().state(), proto::ClientRecord::RELEASED);

  auto attachment = attach_as_owner();
  EXPECT_EQ(get_saved_record().client_number(), number);
  write_blocks(*attachment, 1);
  reply_to(take_write());
  disconnect_cleanly(std::move(attachment));
  EXPECT_THAT(client_store_.records, IsEmpty());
}

TEST_F(ClientTableTest, ReconnectAfterARestartNeedsNoSave) {
  attach_as_owner().reset();
  restart_gateway();
  client_store_.latency = 1h;
  EXPECT_NE(request_acquisition().first_access_index(), 0);
}

TEST_F(ClientTableTest, ProcessThatIsOlderThanTheStoreHasAnUnknownPast) {
  client_store_.start_time = 100;
  identity_.set_start_time(100);
  EXPECT_TRUE(find_volume("disk"));
  identity_.set_start_time(99);
  EXPECT_THAT(find_volume("disk").error().message, HasSubstr("pinned name 'disk:7'"));
  identity_.set_pinned_volume_id(kVolume);
  EXPECT_EQ(request_acquisition().first_access_index(), 0);
}

TEST_F(ClientTableTest, EachUnidentifiedConnectionIsAClientWithAnUnknownPast) {
  identity_ = make_identity("");
  EXPECT_EQ(find_volume("disk").error().code, ErrorCode::kFailedPrecondition);
  identity_.set_pinned_volume_id(kVolume);
  auto first = attach_as_owner();
  const auto second = attach_volume();
  EXPECT_THAT(client_store_.records, SizeIs(2));
  write_blocks(*second, 1);
  EXPECT_EQ(take_ownership_request(OwnershipRequest::ACQUIRE).first_access_index(), 0);

  first.reset();
  take_ownership_request(OwnershipRequest::RELEASE);
}

}  // namespace
}  // namespace catena
