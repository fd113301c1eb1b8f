#include <gmock/gmock.h>

#include "gateway/gateway_fixture.h"
#include "wire/nvme_export.h"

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

// As for a gateway that may not read the stack addresses of other users' processes.
class PresumedForkTest : public ClientTableTest {
 protected:
  PresumedForkTest() {
    identity_ = make_identity("1 1 boot");
    attachment_ = attach_as_owner();
    parent_record_ = get_saved_record();
    client_store_.exited_processes.insert(identity_.process());
    identity_ = make_identity("2 2 boot");
    identity_.set_is_orphan(true);
    client_store_.forks = {identity_};
  }

  void close_socket() {
    attachment_->mark_socket_closed();
    attachment_.reset();
    grant_requests();
  }

  std::unique_ptr<Attachment> attachment_;
  proto::ClientRecord parent_record_;
};

TEST_F(PresumedForkTest, ReturnsAsItsParentBeforeTheExitIsDetected) {
  close_socket();
  EXPECT_EQ(request_acquisition().client_number(), parent_record_.client_number());
}

TEST_F(PresumedForkTest, KeepsTheRecordOnlyUntilItsOwnExit) {
  close_socket();
  run_for(1s);
  EXPECT_EQ(get_saved_record().identity().process(), identity_.process());
  client_store_.exited_processes.insert(identity_.process());
  client_store_.forks = {make_identity("3 3 boot")};
  run_for(1s);
  EXPECT_THAT(client_store_.records, IsEmpty());
}

TEST_F(PresumedForkTest, KeepsItsPastBesideAnOlderUnrelatedDaemon) {
  client_store_.forks = {make_identity("3 1 boot"), identity_};
  close_socket();
  run_for(1s);
  EXPECT_EQ(request_acquisition().client_number(), parent_record_.client_number());

  identity_ = client_store_.forks.front();  // Only one of them continues the client.
  const OwnershipRequest request = request_acquisition();
  EXPECT_NE(request.client_number(), parent_record_.client_number());
  EXPECT_EQ(request.first_access_index(), parent_record_.first_access_index());
}

TEST_F(PresumedForkTest, KeepsItsPastAfterAnOlderUnrelatedDaemonHasExited) {
  client_store_.forks = {make_identity("3 1 boot"), identity_};
  close_socket();
  run_for(1s);
  client_store_.exited_processes.insert("3 1 boot");
  run_for(1s);
  EXPECT_EQ(request_acquisition().client_number(), parent_record_.client_number());
}

TEST_F(PresumedForkTest, InheritsOnlyTheFirstAccessOfAnOpenConnection) {
  const OwnershipRequest request = request_acquisition();
  EXPECT_NE(request.client_number(), parent_record_.client_number());
  EXPECT_EQ(request.first_access_index(), parent_record_.first_access_index());
}

TEST_F(ClientTableTest, EachWorkerThatHasConnectedStaysTheClientOfItsExitedProgram) {
  identity_.set_process("first worker");
  auto first = attach_as_owner();
  identity_.set_process("second worker");
  attach_volume().reset();
  first.reset();
  const std::uint64_t number = get_saved_record().client_number();
  client_store_.exited_processes = {"vm", "first worker"};
  restart_gateway();
  run_for(1s);
  identity_ = make_identity("second worker");
  EXPECT_EQ(request_acquisition().client_number(), number);
}

TEST_F(ClientTableTest, RefusedWriteOfAKilledOwnerDoesNotDelayItsRelease) {
  auto attachment = attach_as_owner();
  write_blocks(*attachment, 1);
  attachment->mark_socket_closed();
  attachment.reset();
  reply_to(take_write(), ReplyStatus::kRetryLater);
  take_ownership_request(OwnershipRequest::RELEASE);
}

TEST_F(ClientTableTest, ProcessIsLookedForOnceForAllOfItsVolumes) {
  for (VolumeId id = kVolume; id < kVolume + 100; ++id) {
    record_.mutable_spec()->set_id(id);
    identity_.set_pinned_volume_id(id);
    const auto attachment = attach_volume();
    attachment->mark_socket_closed();
  }
  client_store_.process_check_count = 0;
  run_for(1s);
  EXPECT_EQ(client_store_.process_check_count, 4);
  client_store_.exited_processes.insert(identity_.process());
  run_for(1s);
  EXPECT_THAT(client_store_.records, IsEmpty());
}

TEST_F(ClientTableTest, FormerNameOpensARenamedVolumeOnlyForAPinnedReconnect) {
  auto attachment = attach_volume();
  attachment->mark_socket_closed();
  attachment.reset();
  record_.mutable_spec()->set_name("renamed");
  push_record();
  for (int start_count = 0; start_count < 2; ++start_count) {
    identity_ = make_identity("vm");
    EXPECT_EQ(find_volume("disk").error().code, ErrorCode::kFailedPrecondition);
    identity_ = make_identity("vm", kVolume);
    EXPECT_TRUE(find_volume("disk"));
    identity_ = make_identity("new", kVolume);
    EXPECT_EQ(find_volume("disk").error().code, ErrorCode::kNotFound);
    restart_gateway();
  }
}

TEST_F(ClientTableTest, ReleaseDoesNotWaitForTheSaveOfARecord) {
  auto attachment = attach_as_owner();
  attachment->mark_socket_closed();
  attachment.reset();
  const OwnershipRequest release = take_ownership_request(OwnershipRequest::RELEASE);
  client_store_.latency = 1h;
  attachment = start_attachment();
  attachment->mark_socket_closed();
  attachment.reset();
  reply_to(release, OwnershipReply::STALE_VERSION);
  take_ownership_request(OwnershipRequest::RELEASE);
}

TEST_F(ClientTableTest, SilenceOfTheOwnerCountsOnlyWithinOneHold) {
  const auto attachment = attach_volume();
  write_blocks(*attachment, 1);
  reply_to(take_ownership_request(OwnershipRequest::ACCESS));
  OwnershipReply held;
  held.mutable_owner()->set_process_id(1);
  held.set_owner_silence_ms(27'000);
  held.set_retry_after_ms(100);
  for (Duration time{}; time < 61s; time += 10ms) {
    for (const OwnershipRequest& request : take_ownership_requests()) {
      EXPECT_THAT(request.owner_silence_ms(), testing::AnyOf(0, 27'000));
      reply_to(request, OwnershipReply::HELD, held);
    }
    run_for(10ms);
  }
  ASSERT_THAT(get_statuses(), ElementsAre(IoStatus::kNotOwner));
  write_blocks(*attachment, 1);
  EXPECT_EQ(take_ownership_request(OwnershipRequest::ACQUIRE).owner_silence_ms(), 0);
}

TEST_F(ClientTableTest, HoldOfAnNvmeExportOutlastsTheResetsOfItsController) {
  identity_.set_process_id(kExportProcessBit | 1);
  OwnershipReply held;
  held.mutable_owner()->set_process_id(1);
  held.set_retry_after_ms(100);
  for (int controller_count = 0; controller_count < 2; ++controller_count) {
    auto attachment = attach_volume();
    write_blocks(*attachment, 1);
    for (Duration time{}; time < 30s; time += 10ms) {
      for (const OwnershipRequest& request : take_ownership_requests()) {
        const bool is_held = request.operation() == OwnershipRequest::ACQUIRE;
        reply_to(request, is_held ? OwnershipReply::HELD : OwnershipReply::OK, held);
      }
      run_for(10ms);
    }
    EXPECT_THAT(results_, SizeIs(controller_count));
    attachment.reset();
    for (const OwnershipRequest& request : take_ownership_requests()) {
      reply_to(request, OwnershipReply::HELD, held);
    }
    run_for(10s);
  }
  ASSERT_THAT(get_statuses(), ElementsAre(IoStatus::kNotOwner));
  EXPECT_THAT(results_[0].cause, HasSubstr("is owned by"));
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
