#include <gmock/gmock.h>

#include "gateway/gateway_fixture.h"
#include "wire/claim_details.h"

namespace catena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class ClientTableTest : public GatewayFixture {
 protected:
  std::unique_ptr<Attachment> attach_with_generation(std::uint32_t generation) {
    auto attachment = attach_volume();
    reply_to(take_write(), ReplyStatus::kOk, generation);
    run_for(1ms);
    return attachment;
  }

  void complete_write(Attachment& attachment) {
    write_blocks(attachment, 1);
    run_for(2ms);  // The first write of an anonymous client is saved.
    reply_to(take_write());
  }

  static ClaimDetails get_details(SentWrite open) {
    return open.payload.take_value<ClaimDetails>().value();
  }

  void use_anonymous_identity() {
    identity_.clear_process();
    identity_.set_pinned_volume_id(kVolume);
  }
};

TEST_F(ClientTableTest, NoRequestIsSentBeforeItsClientIsSaved) {
  client_store_.latency = 10ms;
  const auto attachment = attach_volume();
  write_blocks(*attachment, 1);
  attachment->read(0, 512, record_result());
  EXPECT_THAT(take_writes(), IsEmpty());
  EXPECT_THAT(take_reads(), IsEmpty());

  run_for(10ms);
  EXPECT_THAT(take_reads(), SizeIs(1));
  reply_to(take_write(), ReplyStatus::kOk, 5);
  EXPECT_THAT(take_writes(), IsEmpty());
  run_for(11ms);
  EXPECT_EQ(client_store_.records.begin()->second.generation(), 5);
  EXPECT_THAT(take_writes(), SizeIs(1));
}

TEST_F(ClientTableTest, EvictedSessionIsOpenedAgainWithItsGeneration) {
  const auto attachment = attach_with_generation(5);
  write_blocks(*attachment, 2);
  reply_to(take_writes().front(), ReplyStatus::kSessionMismatch);
  run_for(100ms);
  const SentWrite open = take_write();
  EXPECT_EQ(get_session_claim(open).generation, 5);

  reply_to(open, ReplyStatus::kOk, 5);
  run_for(200ms);
  for (const SentWrite& write : take_writes()) {
    EXPECT_EQ(write.session_token, open.session_token);
    reply_to(write);
  }
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kOk, IoStatus::kOk));
}

TEST_F(ClientTableTest, InterruptedClientKeepsItsVolumeWhenTheNameIsReused) {
  attach_with_generation(1).reset();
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

TEST_F(ClientTableTest, SecondAnonymousConnectionIsAnotherClientUnlessTheFirstIsFenced) {
  use_anonymous_identity();
  const auto first = attach_with_generation(5);
  complete_write(*first);
  const auto second = attach_volume();
  const SessionClaim claim = get_session_claim(take_write());
  EXPECT_THAT(client_store_.records, SizeIs(2));
  EXPECT_EQ(claim.generation, 5);
  EXPECT_EQ(claim.renewal, Renewal::kIfUnfenced);
}

TEST_F(ClientTableTest, SessionsAreOpenedInTheOrderOfTheirClientsAndStateTheirAge) {
  const auto first = attach_volume();
  const SentWrite first_open = take_write();
  identity_ = make_identity("second");
  const auto second = attach_volume();
  run_for(100ms);
  EXPECT_THAT(take_writes(), IsEmpty());
  reply_to(first_open, ReplyStatus::kOk, 5);
  EXPECT_GE(Duration(get_details(take_write()).connection_age_ns), 100ms);
}

TEST_F(ClientTableTest, ClientThatLeavesBeforeItsSessionIsRequestedSendsNothing) {
  const auto first = attach_volume();
  const SentWrite first_open = take_write();
  identity_ = make_identity("second");
  attach_volume()->close([] {});
  run_for(1ms);
  reply_to(first_open, ReplyStatus::kOk, 5);
  run_for(10ms);
  EXPECT_THAT(take_writes(), IsEmpty());
  EXPECT_THAT(client_store_.records, SizeIs(1));
}

TEST_F(ClientTableTest, AnonymousClientIsFencedWhileAWriterHasTheSessionThatMayBeItsOwn) {
  use_anonymous_identity();
  attach_with_generation(5).reset();
  const auto successor = attach_volume();
  complete_write(*successor);
  const auto returned = attach_volume();
  const SentWrite open = take_write();
  EXPECT_EQ(get_session_claim(open).renewal, Renewal::kNever);
  EXPECT_EQ(get_details(open).is_fenced, 1);
}

TEST_F(ClientTableTest, AnonymousWriterKeepsItsFenceAfterItsSocketIsClosed) {
  use_anonymous_identity();
  identity_.set_implementation(proto::ClientIdentity::OTHER);
  auto attachment = attach_with_generation(5);
  complete_write(*attachment);
  attachment->mark_socket_closed();
  attachment.reset();
  run_for(2ms);
  reply_to(take_write(), ReplyStatus::kOk, 5 | kWasFencedFlag);
  run_for(2ms);

  attachment = attach_volume();
  const ClaimDetails details = get_details(take_write());
  EXPECT_EQ(details.is_fenced, 1);
  EXPECT_EQ(details.keeps_fence, 1);
}

TEST_F(ClientTableTest, AnonymousQemuKeepsItsGenerationAfterItsSocketIsClosed) {
  use_anonymous_identity();
  identity_.set_implementation(proto::ClientIdentity::QEMU);
  auto reader = attach_with_generation(5);
  reader->read(0, 512, record_result());
  reader->mark_socket_closed();
  reader.reset();
  run_for(2ms);
  reply_to(take_write(), ReplyStatus::kOk, 5);
  run_for(2ms);

  const auto attachment = attach_volume();
  attachment->read(0, 512, record_result());
  run_for(2ms);
  const SessionClaim claim = get_session_claim(take_write());
  EXPECT_EQ(claim.generation, 5);
  EXPECT_EQ(claim.renewal, Renewal::kNever);
}

TEST_F(ClientTableTest, AmbiguousAnonymousClientGetsTheLowerGeneration) {
  use_anonymous_identity();
  auto first = attach_with_generation(5);
  attach_with_generation(6).reset();
  first.reset();

  const auto returned = attach_volume();
  const SentWrite close = take_write();
  EXPECT_EQ(close.operation, Operation::kCloseSession);
  reply_to(close);
  run_for(1ms);
  ASSERT_THAT(client_store_.records, SizeIs(1));
  EXPECT_EQ(client_store_.records.begin()->second.generation(), 5);
}

TEST_F(ClientTableTest, AnonymousReaderDoesNotEndAnInterruptedSession) {
  use_anonymous_identity();
  attach_with_generation(5).reset();
  const auto reader = attach_volume();
  reader->close([] {});
  run_for(1ms);
  EXPECT_THAT(take_writes(), IsEmpty());

  const auto writer = attach_volume();
  complete_write(*writer);
  writer->close([] {});
  run_for(1ms);
  EXPECT_EQ(take_write().operation, Operation::kCloseSession);
}

}  // namespace
}  // namespace catena
