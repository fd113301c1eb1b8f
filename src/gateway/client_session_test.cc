#include <gmock/gmock.h>

#include "gateway/gateway_fixture.h"

namespace catena {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class ClientSessionTest : public GatewayFixture {
 protected:
  // Returns a reply that names pid 4711 on gateway-2 as the owner.
  static OwnershipReply make_owned_reply() {
    OwnershipReply reply;
    reply.set_retry_after_ms(100);
    reply.mutable_owner()->set_gateway(std::to_underlying(make_node_id(Role::kGateway, 2)));
    reply.mutable_owner()->set_process_id(4711);
    *reply.mutable_last_writer() = reply.owner();
    return reply;
  }

  // Returns a connection whose first write waits for the reply to ACQUIRE.
  std::unique_ptr<Attachment> attach_with_waiting_write() {
    auto attachment = attach_volume();
    write_blocks(*attachment, 1);
    reply_to(take_ownership_request(OwnershipRequest::ACCESS));
    run_for(1ms);
    return attachment;
  }

  void hold_writes_for(Duration duration) {
    for (; duration > 0ns; duration -= 10ms) {
      for (const OwnershipRequest& request : take_ownership_requests()) {
        reply_to(request, OwnershipReply::HELD, make_owned_reply());
      }
      run_for(10ms);
    }
  }

  void roll_back(std::uint64_t last_index) {
    proto::Rollback& rollback = *record_.add_rollbacks();
    rollback.set_previous_epoch(record_.epoch());
    rollback.set_last_index(last_index);
    set_chain({kHead, kMiddle});
    rollback.set_epoch(record_.epoch());
    push_record();
  }

  IoStatus read_block(Attachment& attachment) {
    attachment.read(0, kBlockSize, record_result());
    grant_requests();
    for (const SentRead& read : take_reads()) {
      reply_to(read, ReplyStatus::kOk);
    }
    return get_only_request(std::exchange(results_, {})).status;
  }

  void request_handover() {
    proto::Handover request;
    request.set_volume_id(kVolume);
    deliver_protobuf(kFirstReplica, MessageType::kHandover, request);
  }
  std::vector<proto::Handover> take_handover_replies() {
    return take_protobufs<proto::Handover>(MessageType::kHandoverReply);
  }

  RecordingTransport::Message take_version_2_message() {
    return get_only_request(transport_.take_messages(MessageType::kVersion2Request));
  }
  SentWrite take_version_2_write() {
    auto message = take_version_2_message();
    return {take_write_request(message.type, message.body).value(), message.peer};
  }
  SessionRequest grant_session(std::uint32_t generation) {
    const auto message = take_version_2_message();
    const SessionRequest request = parse_session_request(message.type, message.body).value();
    RecordingTransport server;
    send_session_reply(server, kGateway,
                       {.volume = request.volume,
                        .epoch = request.epoch,
                        .session_token = request.session_token,
                        .operation = request.operation,
                        .generation = generation});
    transport_.handler->handle_message(kHead, Lane::kData, server.messages[0].type,
                                       server.messages[0].body);
    run_for(1ms);
    return request;
  }
};

TEST_F(ClientSessionTest, HandshakeEndsOnceTheOpenRecordIsCommittedAndSaved) {
  client_store_.latency = 10ms;
  const auto attachment = start_attachment();
  bool is_open = false;
  attachment->wait_until_open([&] { is_open = true; });
  attachment->read(0, kSectorSize, record_result());
  run_for(20ms);
  reply_to(take_ownership_request(OwnershipRequest::OPEN));
  run_for(9ms);
  EXPECT_FALSE(is_open);
  EXPECT_THAT(take_reads(), IsEmpty());
  run_for(2ms);
  EXPECT_TRUE(is_open);
  EXPECT_EQ(client_store_.records.begin()->second.client_number(), commit_index_);
}

TEST_F(ClientSessionTest, FirstReadExceptTheGeometryProbeWaitsForItsSavedAccess) {
  const auto attachment = attach_volume();
  attachment->read(0, kSectorSize, record_result());
  EXPECT_THAT(take_reads(), SizeIs(1));
  EXPECT_THAT(take_ownership_requests(), IsEmpty());

  client_store_.latency = 10ms;
  attachment->read(0, 2 * kSectorSize, record_result());
  reply_to(take_ownership_request(OwnershipRequest::ACCESS));
  run_for(9ms);
  EXPECT_THAT(take_reads(), IsEmpty());
  run_for(2ms);
  EXPECT_THAT(take_reads(), SizeIs(1));
  EXPECT_EQ(client_store_.records.begin()->second.first_access_index(), commit_index_);
}

TEST_F(ClientSessionTest, HeldWriteIsNoStallAndRunsOnceTheOwnerIsReleased) {
  const auto attachment = attach_with_waiting_write();
  hold_writes_for(5s);
  EXPECT_EQ(gateway_->get_statistics().held_client_count, 1);
  EXPECT_THAT(take_stall_reports(), IsEmpty());
  EXPECT_THAT(take_writes(), IsEmpty());

  run_for(100ms);
  reply_to(take_ownership_request(OwnershipRequest::ACQUIRE));
  EXPECT_EQ(take_write().acquire_index, commit_index_);
  EXPECT_EQ(gateway_->get_statistics().held_client_count, 0);
}

TEST_F(ClientSessionTest, HeldWriteFailsAfterSixtySecondsInWhichTheChainHasServed) {
  const auto attachment = attach_with_waiting_write();
  hold_writes_for(30s);
  run_for(2min);
  hold_writes_for(28s);
  EXPECT_THAT(results_, IsEmpty());
  hold_writes_for(2s);
  ASSERT_THAT(get_statuses(), ElementsAre(IoStatus::kNotOwner));
  EXPECT_THAT(results_[0].cause, AllOf(HasSubstr("owned by pid 4711 on gateway-2"),
                                       HasSubstr("catena volume attach disk gateway-1")));

  write_blocks(*attachment, 1);
  hold_writes_for(59s);
  EXPECT_THAT(results_, SizeIs(1));
}

TEST_F(ClientSessionTest, HeldFlushFailsAfterSixtySecondsAndTheNextOneAtOnce) {
  const auto attachment = attach_volume();
  attachment->confirm_flush(record_result());
  hold_writes_for(59s);
  EXPECT_THAT(results_, IsEmpty());
  hold_writes_for(2s);
  ASSERT_THAT(get_statuses(), ElementsAre(IoStatus::kNotOwner));
  EXPECT_THAT(results_[0].cause, HasSubstr("owned by pid 4711 on gateway-2"));

  attachment->confirm_flush(record_result());
  hold_writes_for(50ms);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kNotOwner, IoStatus::kNotOwner));
}

TEST_F(ClientSessionTest, OutdatedWriteNamesTheWriterAndItsHost) {
  const auto attachment = attach_volume();
  write_blocks(*attachment, 2);
  gateway_hosts_[std::to_underlying(make_node_id(Role::kGateway, 2))] = "host-b";
  reply_to(take_ownership_request(OwnershipRequest::ACCESS));
  run_for(2ms);
  reply_to(take_ownership_request(OwnershipRequest::ACQUIRE), OwnershipReply::OUTDATED,
           make_owned_reply());
  run_for(101ms);
  reply_to(take_ownership_request(OwnershipRequest::ACQUIRE), OwnershipReply::OUTDATED,
           make_owned_reply());
  run_for(1ms);
  ASSERT_EQ(get_statuses(), std::vector(2, IoStatus::kNotOwner));
  EXPECT_THAT(results_[1].cause, AllOf(HasSubstr("pid 4711 on host-b (gateway-2) has written"),
                                       HasSubstr("catena volume handover disk gateway-1")));
  EXPECT_THAT(take_ownership_requests(), IsEmpty());
}

TEST_F(ClientSessionTest, HeldWriteOfADisconnectedClientIsNeverSent) {
  const auto attachment = attach_with_waiting_write();
  hold_writes_for(10ms);
  run_for(100ms);
  attachment->close([] {});
  reply_to(take_ownership_request(OwnershipRequest::ACQUIRE));
  run_for(1ms);
  EXPECT_THAT(take_writes(), IsEmpty());
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kNotOwner));
  take_ownership_request(OwnershipRequest::RELEASE);
}

TEST_F(ClientSessionTest, WriteBeforeADisconnectFailsOnlyIfAReaderMayHaveFollowedTheConnect) {
  for (const bool is_reader_older : {false, true}) {
    identity_ = make_identity(is_reader_older ? "second" : "first");
    const auto attachment = attach_with_waiting_write();
    attachment->close([] {});
    run_for(50ms);
    OwnershipReply reply;
    reply.set_has_later_reader(true);
    reply.set_access_age_ms(is_reader_older ? 1000 : 50);
    reply_to(take_ownership_request(OwnershipRequest::ACQUIRE), OwnershipReply::OK, reply);
    run_for(1ms);
    EXPECT_THAT(take_writes(), SizeIs(is_reader_older ? 1 : 0));
    grant_requests();
  }
}

TEST_F(ClientSessionTest, LargeWriteIsHeldBeforeItTakesMemoryAndThenFailsAtOnce) {
  const auto attachment = attach_volume();
  bool is_prepared = false;
  EXPECT_FALSE(attachment->prepare_transfer(Access::kWrite, kMiB, [&] { is_prepared = true; }));
  reply_to(take_ownership_request(OwnershipRequest::ACCESS));
  hold_writes_for(61s);
  EXPECT_TRUE(is_prepared);
  attachment->write(0, make_data(kMiB), record_result());
  run_for(1ms);
  ASSERT_THAT(get_statuses(), ElementsAre(IoStatus::kNotOwner));
  EXPECT_THAT(results_[0].cause, HasSubstr("owned by"));
}

TEST_F(ClientSessionTest, VoidedWritesAreResentWithTheirNumbersUnderTheNextAcquisition) {
  const auto attachment = attach_as_owner();
  write_blocks(*attachment, 2);
  const auto voided = take_writes();
  reply_to(voided[0], ReplyStatus::kNotOwner);
  const OwnershipRequest request = take_ownership_request(OwnershipRequest::ACQUIRE);
  EXPECT_EQ(request.session_token(), voided[0].session_token);
  reply_to(request);
  reply_to(voided[1], ReplyStatus::kNotOwner);
  EXPECT_THAT(take_ownership_requests(), IsEmpty());

  const auto resent = take_writes();
  ASSERT_THAT(resent, SizeIs(2));
  EXPECT_EQ(resent[1].request_number, voided[1].request_number);
  EXPECT_GT(resent[1].acquire_index, voided[1].acquire_index);
}

TEST_F(ClientSessionTest, VoidedWritesOfAKilledClientAreDropped) {
  auto attachment = attach_as_owner();
  write_blocks(*attachment, 1);
  reply_to(take_write(), ReplyStatus::kNotOwner);
  attachment->set_hangup_check([] { return true; });
  reply_to(take_ownership_request(OwnershipRequest::ACQUIRE));
  EXPECT_THAT(take_writes(), IsEmpty());
}

TEST_F(ClientSessionTest, NewClientFindsARestoredVolumeWhoseEpochTheLeaderLacks) {
  auto attachment = attach_as_owner();
  const proto::Volume committed = record_;
  set_chain({kHead, kMiddle});
  deliver_protobuf(kHead, MessageType::kChainUpdate, record_);
  const Epoch saved_epoch = std::exchange(record_, committed).epoch();
  attachment.reset();
  restart_gateway();

  identity_ = make_identity("other");
  ASSERT_TRUE(find_volume("disk"));
  attachment = start_attachment();
  EXPECT_EQ(take_ownership_request(OwnershipRequest::OPEN).epoch(), saved_epoch);
}

TEST_F(ClientSessionTest, HandoverGoesToTheNewestClientAndIsSavedBeforeItsReply) {
  const auto older = attach_volume();
  identity_ = make_identity("target");
  identity_.set_description("qemu (pid 5)");
  const auto target = attach_volume();
  request_handover();
  reply_to(take_ownership_request(OwnershipRequest::QUERY));
  const std::uint64_t handover_index = commit_index_;
  EXPECT_THAT(take_handover_replies(), IsEmpty());
  run_for(1ms);
  EXPECT_EQ(get_only_request(take_handover_replies()).client(), "qemu (pid 5)");

  write_blocks(*target, 1);
  reply_to(take_ownership_request(OwnershipRequest::ACCESS));
  run_for(1ms);
  EXPECT_EQ(take_ownership_request(OwnershipRequest::ACQUIRE).handover_index(), handover_index);
}

TEST_F(ClientSessionTest, HandoverIsRefusedIfTheOwnerHasChangedSinceTheCommand) {
  const auto target = attach_volume();
  proto::Handover request;
  request.set_volume_id(kVolume);
  request.set_owner_version(commit_index_ + 100);
  deliver_protobuf(kFirstReplica, MessageType::kHandover, request);
  reply_to(take_ownership_request(OwnershipRequest::QUERY));
  run_for(1ms);
  EXPECT_TRUE(get_only_request(take_handover_replies()).has_owner_changed());

  write_blocks(*target, 1);
  reply_to(take_ownership_request(OwnershipRequest::ACCESS));
  run_for(1ms);
  EXPECT_EQ(take_ownership_request(OwnershipRequest::ACQUIRE).handover_index(), 0);
}

TEST_F(ClientSessionTest, HandoverWaitsForUnansweredWrites) {
  const auto attachment = attach_as_owner();
  write_blocks(*attachment, 1);
  const SentWrite write = take_write();
  request_handover();
  write_blocks(*attachment, 1);
  EXPECT_THAT(take_ownership_requests(), IsEmpty());
  reply_to(write);
  EXPECT_THAT(take_writes(), IsEmpty());
  reply_to(take_ownership_request(OwnershipRequest::QUERY));
  run_for(1ms);
  EXPECT_THAT(take_writes(), SizeIs(1));
}

TEST_F(ClientSessionTest, HandoverWithoutAClientFails) {
  ASSERT_TRUE(find_volume("disk"));
  request_handover();
  EXPECT_THAT(get_only_request(take_handover_replies()).error(), HasSubstr("no client"));
}

TEST_F(ClientSessionTest, OnlyARollbackBeforeAnAcknowledgedWriteStopsTheClient) {
  auto attachment = attach_as_owner();
  roll_back(commit_index_);
  EXPECT_EQ(read_block(*attachment), IoStatus::kOk);

  write_blocks(*attachment, 1);
  reply_to(take_write());
  results_.clear();
  roll_back(commit_index_ - 1);
  EXPECT_EQ(read_block(*attachment), IoStatus::kRolledBack);

  attachment.reset();
  restart_gateway();
  EXPECT_EQ(read_block(*attach_volume()), IoStatus::kRolledBack);
  identity_ = make_identity("new");
  EXPECT_EQ(read_block(*attach_volume()), IoStatus::kOk);
}

TEST_F(ClientSessionTest, RollbackBeforeTheFirstAccessStopsTheClientOfARestartedGateway) {
  EXPECT_EQ(read_block(*attach_volume()), IoStatus::kOk);
  restart_gateway();
  roll_back(commit_index_ - 1);
  EXPECT_EQ(read_block(*attach_volume()), IoStatus::kRolledBack);
}

TEST_F(ClientSessionTest, RolledBackClientDoesNotReleaseTheSuccessorThatHasItsNumber) {
  attach_as_owner().reset();
  roll_back(0);
  run_for(1ms);
  reply_to(take_ownership_request(OwnershipRequest::RELEASE));
  commit_index_ = 0;
  identity_ = make_identity("successor");
  attach_as_owner().reset();
  ASSERT_THAT(client_store_.records, SizeIs(2));
  ASSERT_EQ(client_store_.records.begin()->second.client_number(),
            client_store_.records.rbegin()->second.client_number());

  restart_gateway();
  run_for(1s);
  EXPECT_THAT(take_ownership_requests(), IsEmpty());
}

TEST_F(ClientSessionTest, RecordedLossStopsTheClientsOfEarlierEpochs) {
  const auto attachment = attach_as_owner();
  roll_back(commit_index_);
  identity_ = make_identity("new");
  const auto later = attach_volume();
  write_blocks(*attachment, 1);
  record_.mutable_data_loss()->set_epoch(record_.epoch());
  push_record();
  EXPECT_EQ(get_only_request(std::exchange(results_, {})).status, IoStatus::kRolledBack);
  EXPECT_EQ(read_block(*later), IoStatus::kOk);
}

TEST_F(ClientSessionTest, SessionOfVersion2KeepsItsTokenAndUnansweredWriteAtTheGate) {
  zone_format_ = Format::k2;
  const auto attachment = attach_volume();
  const SessionRequest open = grant_session(5);
  write_blocks(*attachment, 1);
  const SentWrite write = take_version_2_write();
  EXPECT_EQ(write.session_token, open.session_token);

  reply_to(write, ReplyStatus::kFormatChanged);
  const OwnershipRequest request = take_ownership_request(OwnershipRequest::IMPORT);
  EXPECT_EQ(request.session_client(), open.client);
  EXPECT_EQ(request.session_generation(), 5);
  reply_to(request);
  grant_requests();
  const SentWrite resent = take_write();
  EXPECT_EQ(resent.session_token, write.session_token);
  EXPECT_EQ(resent.request_number, write.request_number);
}

TEST_F(ClientSessionTest, SessionOfVersion2IsOpenedAgainWithItsGeneration) {
  zone_format_ = Format::k2;
  auto attachment = attach_volume();
  grant_session(5);
  attachment.reset();
  restart_gateway();
  attachment = attach_volume();
  write_blocks(*attachment, 1);
  EXPECT_EQ(grant_session(5).generation, 5);
  reply_to(take_version_2_write(), ReplyStatus::kFenced);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kNotOwner));
}

TEST_F(ClientSessionTest, UnidentifiedClientOnlyReadsBeforeTheGate) {
  zone_format_ = Format::k2;
  identity_ = make_identity("", kVolume);
  const auto attachment = attach_volume();
  EXPECT_EQ(read_block(*attachment), IoStatus::kOk);
  write_blocks(*attachment, 1);
  run_for(1ms);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kNotOwner));
  EXPECT_THAT(transport_.take_messages(MessageType::kVersion2Request), IsEmpty());
}

}  // namespace
}  // namespace catena
