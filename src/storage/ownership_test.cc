#include <gtest/gtest.h>

#include "chain/owner_monitor.h"
#include "storage/testing/scripted_chain.h"

namespace catena {
namespace {

using proto::OwnerQuery;
using proto::OwnershipReply;
using proto::OwnershipRequest;

constexpr std::uint32_t kHead = 0;
constexpr std::uint32_t kTail = 2;

class OwnershipTest : public testing::Test, protected ScriptedChain {
 protected:
  OwnershipTest() : ScriptedChain(3) { change_chain({0, 1, 2}); }

  // Sends the client's request with `operation`, and keeps what a gateway would of the reply.
  OwnershipReply::Result send(OwnershipRequest& client, OwnershipRequest::Operation operation,
                              std::uint32_t server = kHead) {
    client.set_operation(operation);
    reply_ = send_ownership_request(client, server).value();
    client.set_table_version(reply_.table_version());
    client.set_owner_silence_ms(reply_.owner_silence_ms());
    if (operation == OwnershipRequest::OPEN || operation == OwnershipRequest::IMPORT) {
      client.set_client_number(reply_.client_number());
    } else if (operation == OwnershipRequest::ACCESS && reply_.result() == OwnershipReply::OK) {
      client.set_first_access_index(reply_.commit_index());
    }
    return reply_.result();
  }

  OwnershipRequest open_client() {
    OwnershipRequest client;
    EXPECT_EQ(send(client, OwnershipRequest::OPEN), OwnershipReply::OK);
    client.set_session_token(1000 + client.client_number());
    client.set_first_access_index(reply_.commit_index());
    return client;
  }

  // Returns the first write of the client, which has just acquired the volume.
  WriteRequest make_write(const OwnershipRequest& client) {
    WriteRequest request = make_request(Operation::kWrite, 0, kBlockSize);
    request.session_token = client.session_token();
    request.acquire_index = reply_.acquire_index();
    return request;
  }

  WriteRequest acquire_and_write(OwnershipRequest& client) {
    EXPECT_EQ(send(client, OwnershipRequest::ACQUIRE), OwnershipReply::OK);
    const WriteRequest request = make_write(client);
    EXPECT_EQ(send_write(request, 'a', kHead), ReplyStatus::kOk);
    return request;
  }

  void answer_query(OwnerQuery::State state, std::uint32_t server = kHead) {
    OwnerQuery query = receive_owner_query(server).value();
    query.set_state(state);
    send_owner_answer(query, server);
    get_world().run_for(10ms);
  }

  // Repeats the request while it is held, for at most `timeout`. Returns how long that took.
  Duration wait_while_held(OwnershipRequest& client, OwnershipRequest::Operation operation,
                           Duration timeout) {
    const Duration start_time = get_world().get_time();
    while (send(client, operation) == OwnershipReply::HELD &&
           get_world().get_time() - start_time < timeout) {
      get_world().run_for(std::chrono::milliseconds(reply_.retry_after_ms()));
    }
    return get_world().get_time() - start_time;
  }

  OwnershipReply reply_;
};

TEST_F(OwnershipTest, SecondWriterIsHeldUntilTheOwnerIsReleased) {
  OwnershipRequest owner = open_client();
  owner.set_process_id(4711);
  acquire_and_write(owner);
  OwnershipRequest target = open_client();
  EXPECT_EQ(send(target, OwnershipRequest::ACQUIRE, kTail), OwnershipReply::HELD);
  EXPECT_EQ(reply_.owner().process_id(), 4711);
  EXPECT_EQ(get_status(kTail).owner().client_number(), owner.client_number());

  EXPECT_EQ(send(owner, OwnershipRequest::RELEASE), OwnershipReply::OK);
  EXPECT_FALSE(get_status(kTail).has_owner());
  EXPECT_EQ(send(target, OwnershipRequest::ACQUIRE), OwnershipReply::STALE_VERSION);
  acquire_and_write(target);
  EXPECT_EQ(send(owner, OwnershipRequest::ACQUIRE), OwnershipReply::OUTDATED);
}

class ReaderFlushTest : public OwnershipTest {
 protected:
  ReaderFlushTest()
      : owner_(open_client()), write_(acquire_and_write(owner_)), reader_(open_client()) {
    reader_.set_is_flush(true);
  }

  OwnershipRequest open_local_client() {
    OwnershipRequest client;
    client.set_process_id(4711);
    EXPECT_EQ(send(client, OwnershipRequest::OPEN), OwnershipReply::OK);
    return client;
  }
  OwnershipReply::Result send_flush() { return send(reader_, OwnershipRequest::QUERY); }

  OwnershipRequest owner_;
  WriteRequest write_;
  OwnershipRequest reader_;
};

TEST_F(ReaderFlushTest, IsHeldOnlyWhileALaterLocalClientHasMadeNoAccess) {
  open_client();
  EXPECT_EQ(send_flush(), OwnershipReply::OK);
  OwnershipRequest target = open_local_client();
  EXPECT_EQ(send_flush(), OwnershipReply::HELD);
  EXPECT_EQ(send(target, OwnershipRequest::ACCESS), OwnershipReply::HELD);
  answer_query(OwnerQuery::ALIVE);
  answer_query(OwnerQuery::ALIVE);
  EXPECT_EQ(send(target, OwnershipRequest::ACCESS), OwnershipReply::OK);
  EXPECT_EQ(send_flush(), OwnershipReply::OK);
}

TEST_F(ReaderFlushTest, IsHeldAcrossAChainChangeUntilTheOwnerWrites) {
  open_local_client();
  change_chain({1, 0, 2});
  EXPECT_EQ(send_flush(), OwnershipReply::HELD);
  change_chain({0, 1, 2});
  WriteRequest write = make_request(Operation::kWrite, 0, kBlockSize);
  write.session_token = write_.session_token;
  write.acquire_index = write_.acquire_index;
  EXPECT_EQ(send_write(write, 'b', kHead), ReplyStatus::kOk);
  EXPECT_EQ(send_flush(), OwnershipReply::OK);
  EXPECT_TRUE(reply_.is_outdated());
}

TEST_F(ReaderFlushTest, IsHeldForTwoSecondsByASilentOwnerAndDoesNotReleaseIt) {
  open_local_client();
  EXPECT_GE(wait_while_held(reader_, OwnershipRequest::QUERY, 3s), OwnerMonitor::kAccessTimeout);
  EXPECT_EQ(reply_.result(), OwnershipReply::OK);
  EXPECT_FALSE(reply_.is_outdated());
  EXPECT_EQ(reply_.owner().client_number(), owner_.client_number());
}

TEST_F(ReaderFlushTest, IsHeldByAVoidOwnerOnlyWhileThatAnswers) {
  wait_while_held(reader_, OwnershipRequest::ACCESS, 3s);
  open_local_client();
  get_world().run_for(1min);
  EXPECT_LT(wait_while_held(reader_, OwnershipRequest::QUERY, 3s), 500ms);

  while (receive_owner_query(kHead)) {
  }
  get_world().run_for(1min);
  EXPECT_EQ(send_flush(), OwnershipReply::HELD);
  answer_query(OwnerQuery::ALIVE);
  EXPECT_GE(wait_while_held(reader_, OwnershipRequest::QUERY, 3s), 1s);
}

TEST_F(ReaderFlushTest, KeepsAskingAnOwnerThatItHasPassed) {
  open_local_client();
  wait_while_held(reader_, OwnershipRequest::QUERY, 1min);
  while (receive_owner_query(kHead)) {
  }
  constexpr int kFlushCount = 200;
  wait_while_held(reader_, OwnershipRequest::QUERY, 1min);
  for (int index = 0; index < kFlushCount; ++index) {
    get_world().run_for(500ms);
    ASSERT_EQ(send_flush(), OwnershipReply::OK);
  }
  int query_count = 0;
  while (receive_owner_query(kHead)) {
    ++query_count;
  }
  EXPECT_GE(query_count, kFlushCount);
}

TEST_F(ReaderFlushTest, LeavesNoSilenceThatReleasesTheOwnerWithoutANewQuery) {
  open_local_client();
  for (Duration time{}; time < 2 * OwnerMonitor::kExpiryTimeout; time += 500ms) {
    get_world().run_for(500ms);
    send_flush();
  }
  get_world().run_for(1s);
  const Duration duration = wait_while_held(reader_, OwnershipRequest::ACQUIRE, 1min);
  EXPECT_GE(duration, OwnerMonitor::kAccessTimeout);
  EXPECT_LT(duration, 2 * OwnerMonitor::kAccessTimeout);
}

TEST_F(ReaderFlushTest, IsNotHeldBeforeTheFirstAccessOrWithAHandover) {
  open_local_client();
  const LogIndex first_access_index = reader_.first_access_index();
  reader_.set_first_access_index(UINT64_MAX);
  EXPECT_EQ(send_flush(), OwnershipReply::OK);
  reader_.set_first_access_index(first_access_index);
  reader_.set_handover_index(reply_.commit_index());
  EXPECT_EQ(send_flush(), OwnershipReply::OK);
}

TEST_F(OwnershipTest, HeldWriterIsRefusedOnceTheOwnerWrites) {
  OwnershipRequest owner = open_client();
  WriteRequest write = acquire_and_write(owner);
  OwnershipRequest second = open_client();
  EXPECT_EQ(send(second, OwnershipRequest::ACQUIRE), OwnershipReply::HELD);
  ++write.request_number;
  EXPECT_EQ(send_write(write, 'b', kHead), ReplyStatus::kOk);
  EXPECT_EQ(send(second, OwnershipRequest::ACQUIRE), OwnershipReply::OUTDATED);
  EXPECT_EQ(reply_.last_writer().client_number(), owner.client_number());
}

TEST_F(OwnershipTest, ResentWriteTakesEffectOnceAcrossAReleaseAndARestartOfTheChain) {
  OwnershipRequest owner = open_client();
  WriteRequest write = acquire_and_write(owner);
  EXPECT_EQ(send(owner, OwnershipRequest::RELEASE), OwnershipReply::OK);
  for (const std::uint32_t server : {0, 1, 2}) {
    restart(server);
  }
  change_chain({0, 1, 2});

  EXPECT_EQ(send(owner, OwnershipRequest::ACQUIRE), OwnershipReply::OK);
  write.acquire_index = reply_.acquire_index();
  EXPECT_EQ(send_write(write, 'a', kHead), ReplyStatus::kOk);
  EXPECT_EQ(get_status(kHead).last_index(), reply_.acquire_index());
}

TEST_F(OwnershipTest, DelayedRequestsOfAnEarlierGatewayProcessHaveNoEffect) {
  OwnershipRequest client = open_client();
  OwnershipRequest delayed_acquire = client;
  WriteRequest delayed_write = acquire_and_write(client);
  ++delayed_write.request_number;

  client.set_session_token(1);
  acquire_and_write(client);
  EXPECT_EQ(send(delayed_acquire, OwnershipRequest::ACQUIRE), OwnershipReply::STALE_VERSION);
  EXPECT_EQ(send_write(delayed_write, 'b', kHead), ReplyStatus::kNotOwner);
}

TEST_F(OwnershipTest, ReleaseVoidsADelayedAcquisition) {
  OwnershipRequest client = open_client();
  OwnershipRequest delayed_acquire = client;
  EXPECT_EQ(send(client, OwnershipRequest::RELEASE), OwnershipReply::OK);
  EXPECT_EQ(send(delayed_acquire, OwnershipRequest::ACQUIRE), OwnershipReply::STALE_VERSION);
}

TEST_F(OwnershipTest, ReplyRevealsOnlyCommittedState) {
  OwnershipRequest owner = open_client();
  OwnershipRequest stale = owner;
  stale.set_operation(OwnershipRequest::RELEASE);
  owner.set_operation(OwnershipRequest::ACQUIRE);
  get_disk(kTail).get_faults() = {.min_latency = 10s, .max_latency = 11s};
  EXPECT_FALSE(send_ownership_request(owner, kHead));
  EXPECT_FALSE(send_ownership_request(stale, kHead));
  get_disk(kTail).get_faults() = {};
  get_world().run_for(30s);
  EXPECT_EQ(send(stale, OwnershipRequest::RELEASE), OwnershipReply::STALE_VERSION);
}

TEST_F(OwnershipTest, AccessWaitsForAnEndingOwnerButNotForALiveOne) {
  OwnershipRequest owner = open_client();
  WriteRequest write = acquire_and_write(owner);
  OwnershipRequest reader = open_client();
  EXPECT_EQ(send(reader, OwnershipRequest::ACCESS), OwnershipReply::HELD);
  answer_query(OwnerQuery::ALIVE);
  EXPECT_EQ(send(reader, OwnershipRequest::ACCESS), OwnershipReply::OK);

  OwnershipRequest successor = open_client();
  EXPECT_EQ(send(successor, OwnershipRequest::ACCESS), OwnershipReply::HELD);
  answer_query(OwnerQuery::ENDING);
  EXPECT_EQ(send(successor, OwnershipRequest::ACCESS), OwnershipReply::HELD);
  ++write.request_number;
  EXPECT_EQ(send_write(write, 'b', kHead), ReplyStatus::kOk);
  EXPECT_EQ(send(owner, OwnershipRequest::RELEASE), OwnershipReply::OK);
  EXPECT_EQ(send(successor, OwnershipRequest::ACCESS), OwnershipReply::OK);
  acquire_and_write(successor);
}

TEST_F(OwnershipTest, AccessVoidsTheWritesOfASilentOwnerWhichMayAcquireAgain) {
  OwnershipRequest owner = open_client();
  WriteRequest write = acquire_and_write(owner);
  OwnershipRequest reader = open_client();
  EXPECT_GE(wait_while_held(reader, OwnershipRequest::ACCESS, 3s), OwnerMonitor::kAccessTimeout);
  EXPECT_EQ(reply_.result(), OwnershipReply::OK);
  EXPECT_EQ(reply_.owner().client_number(), owner.client_number());

  ++write.request_number;
  EXPECT_EQ(send_write(write, 'b', kHead), ReplyStatus::kNotOwner);
  EXPECT_EQ(send(owner, OwnershipRequest::ACQUIRE), OwnershipReply::STALE_VERSION);
  EXPECT_EQ(send(owner, OwnershipRequest::ACQUIRE), OwnershipReply::OK);
}

TEST_F(OwnershipTest, LastWriterLearnsTheTimeSinceTheLastAccessOrChainChange) {
  OwnershipRequest owner = open_client();
  acquire_and_write(owner);
  OwnershipRequest reader = open_client();
  wait_while_held(reader, OwnershipRequest::ACCESS, 3s);
  get_world().run_for(1s);
  send(owner, OwnershipRequest::ACQUIRE);
  EXPECT_GE(reply_.access_age_ms(), 1000);
  EXPECT_LT(reply_.access_age_ms(), 2000);
  send(reader, OwnershipRequest::ACQUIRE);
  EXPECT_EQ(reply_.access_age_ms(), 0);

  change_chain({1, 0, 2});
  send(owner, OwnershipRequest::ACQUIRE);
  EXPECT_LT(reply_.access_age_ms(), 1000);
}

TEST_F(OwnershipTest, EndedOwnerIsReleasedThroughAnyMember) {
  OwnershipRequest owner = open_client();
  send(owner, OwnershipRequest::QUERY, kTail);  // Connects the gateway to it.
  acquire_and_write(owner);
  OwnershipRequest successor = open_client();
  EXPECT_EQ(send(successor, OwnershipRequest::ACQUIRE), OwnershipReply::HELD);
  answer_query(OwnerQuery::ENDED, kTail);
  EXPECT_EQ(send(successor, OwnershipRequest::ACQUIRE), OwnershipReply::STALE_VERSION);
  EXPECT_FALSE(reply_.has_owner());
}

TEST_F(OwnershipTest, SilentOwnerExpiresAfterThirtySecondsAcrossAChainChange) {
  OwnershipRequest owner = open_client();
  acquire_and_write(owner);
  OwnershipRequest successor = open_client();
  Duration held_time = wait_while_held(successor, OwnershipRequest::ACQUIRE, 20s);
  change_chain({0, 1});
  held_time += wait_while_held(successor, OwnershipRequest::ACQUIRE, 20s);
  EXPECT_NEAR(held_time / 1ms, OwnerMonitor::kExpiryTimeout / 1ms, 500);
  acquire_and_write(successor);
}

TEST_F(OwnershipTest, NewHeadAsksTheOwnerItselfWhateverSilenceItInherits) {
  OwnershipRequest owner = open_client();
  acquire_and_write(owner);
  OwnershipRequest second = open_client();
  second.set_owner_silence_ms(UINT32_MAX);
  EXPECT_EQ(send(second, OwnershipRequest::ACQUIRE), OwnershipReply::HELD);
  answer_query(OwnerQuery::ALIVE);
  wait_while_held(second, OwnershipRequest::ACQUIRE, 20s);
  EXPECT_EQ(reply_.result(), OwnershipReply::HELD);
}

TEST_F(OwnershipTest, EndingOwnerThatDoesNotWriteHoldsAnAccessOnlyForItsTimeout) {
  OwnershipRequest owner = open_client();
  acquire_and_write(owner);
  OwnershipRequest reader = open_client();
  const Duration start_time = get_world().get_time();
  while (send(reader, OwnershipRequest::ACCESS) == OwnershipReply::HELD) {
    ASSERT_LT(get_world().get_time() - start_time, OwnerMonitor::kEndingTimeout + 2s);
    answer_query(OwnerQuery::ENDING);
    get_world().run_for(500ms);
  }
  EXPECT_GE(get_world().get_time() - start_time, OwnerMonitor::kEndingTimeout);
}

TEST_F(OwnershipTest, HeadCountsTheOwnersSilenceOnlyWhileItsChainCommits) {
  OwnershipRequest owner = open_client();
  acquire_and_write(owner);
  OwnershipRequest second = open_client();
  wait_while_held(second, OwnershipRequest::ACQUIRE, 2s);
  destroy_server(kTail);
  get_world().run_for(1s);
  EXPECT_FALSE(send_ownership_request(second, kHead));
}

TEST_F(OwnershipTest, OwnerIsAskedAgainAfterAPauseOfTheWait) {
  OwnershipRequest owner = open_client();
  acquire_and_write(owner);
  OwnershipRequest second = open_client();
  wait_while_held(second, OwnershipRequest::ACQUIRE, OwnerMonitor::kExpiryTimeout - 500ms);
  get_world().run_for(10s);
  second.clear_owner_silence_ms();
  EXPECT_EQ(send(second, OwnershipRequest::ACQUIRE), OwnershipReply::HELD);
}

TEST_F(OwnershipTest, LiveOwnerNeverExpires) {
  OwnershipRequest owner = open_client();
  acquire_and_write(owner);
  OwnershipRequest second = open_client();
  for (int round = 0; round < 5; ++round) {
    wait_while_held(second, OwnershipRequest::ACQUIRE, 20s);
    ASSERT_EQ(reply_.result(), OwnershipReply::HELD);
    answer_query(OwnerQuery::ALIVE);
  }
}

TEST_F(OwnershipTest, OwnerThatNeverExpiresOutlastsItsGatewaysSilence) {
  OwnershipRequest owner = open_client();
  owner.set_never_expires(true);
  acquire_and_write(owner);
  OwnershipRequest second = open_client();
  wait_while_held(second, OwnershipRequest::ACQUIRE, 3 * OwnerMonitor::kExpiryTimeout);
  EXPECT_EQ(reply_.result(), OwnershipReply::HELD);
}

TEST_F(OwnershipTest, HandoverPassesALiveOwnerAndEndsWithAnotherClientsWrite) {
  OwnershipRequest source = open_client();
  OwnershipRequest target = open_client();
  OwnershipRequest other_target = open_client();
  WriteRequest write = acquire_and_write(source);
  send(target, OwnershipRequest::QUERY);
  target.set_handover_index(reply_.commit_index());
  other_target.set_handover_index(reply_.commit_index());
  ++write.request_number;
  EXPECT_EQ(send_write(write, 'b', kHead), ReplyStatus::kOk);

  acquire_and_write(target);
  ++write.request_number;
  EXPECT_EQ(send_write(write, 'c', kHead), ReplyStatus::kNotOwner);
  EXPECT_EQ(send(other_target, OwnershipRequest::ACQUIRE), OwnershipReply::OUTDATED);
}

TEST_F(OwnershipTest, UnknownClientNumberIsInvalid) {
  OwnershipRequest client = open_client();
  client.set_client_number(client.client_number() + 1);
  EXPECT_EQ(send(client, OwnershipRequest::ACQUIRE), OwnershipReply::INVALID);
}

TEST_F(OwnershipTest, RefusedSessionRevealsTheVersionOnlyOnceItIsCommitted) {
  get_world().run_for(1s);
  get_disk(kTail).get_faults() = {.min_latency = 10s, .max_latency = 11s};
  ASSERT_FALSE(send_session_request({.session_token = 1, .client = 1}, kHead));
  ASSERT_EQ(get_status(kHead).last_index(), 1);
  EXPECT_FALSE(send_session_request({.session_token = 2, .client = 1}, kHead));
  get_disk(kTail).get_faults() = {};
  get_world().run_for(30s);
  EXPECT_EQ(send_session_request({.session_token = 2, .client = 1}, kHead).value().status,
            ReplyStatus::kNotOwner);
}

TEST_F(OwnershipTest, WriteOfASessionIsResentOnceAfterTheSessionsHaveEnded) {
  const SessionReply opened =
      send_session_request({.session_token = kSessionToken, .client = 5}, kTail).value();
  WriteRequest write = make_request(Operation::kWrite, 0, kBlockSize);
  write.is_version_2 = 1;
  ASSERT_EQ(send_write(write, 'a', kTail), ReplyStatus::kOk);

  OwnershipRequest second = open_client();
  EXPECT_EQ(send(second, OwnershipRequest::ACQUIRE), OwnershipReply::HELD);
  WriteRequest next_write = write;
  ++next_write.request_number;
  EXPECT_EQ(send_write(next_write, 'b', kHead), ReplyStatus::kFormatChanged);
  EXPECT_EQ(send_session_request({.session_token = 2, .client = 6}, kHead).value().status,
            ReplyStatus::kFormatChanged);

  OwnershipRequest owner;
  owner.set_session_client(5);
  owner.set_session_generation(opened.generation);
  owner.set_session_token(kSessionToken);
  owner.set_process_id(4711);
  ASSERT_EQ(send(owner, OwnershipRequest::IMPORT), OwnershipReply::OK);
  EXPECT_EQ(reply_.owner().process_id(), 4711);
  ASSERT_EQ(send(owner, OwnershipRequest::ACQUIRE), OwnershipReply::OK);
  write.is_version_2 = 0;
  write.acquire_index = reply_.acquire_index();
  EXPECT_EQ(send_write(write, 'a', kHead), ReplyStatus::kOk);
  EXPECT_EQ(get_status(kHead).last_index(), reply_.acquire_index());
}

}  // namespace
}  // namespace catena
