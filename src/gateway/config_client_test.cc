#include <gmock/gmock.h>

#include "gateway/gateway_fixture.h"

namespace catena {
namespace {

class ConfigClientTest : public GatewayFixture {
 protected:
  // Returns the replicas that were told of the attachment since the last call.
  std::vector<NodeId> take_subscribed_replicas() {
    std::vector<NodeId> replicas;
    for (const auto& [replica, request] : std::exchange(config_requests_, {})) {
      if (!request.subscriptions().empty() && !request.attached_volume_ids().empty()) {
        replicas.push_back(replica);
      }
    }
    return replicas;
  }
};

TEST_F(ConfigClientTest, UnknownNameIsNotFound) {
  EXPECT_EQ(find_volume("other").error().code, ErrorCode::kNotFound);
}

TEST_F(ConfigClientTest, FollowerDoesNotDecideThatANameIsUnknown) {
  leader_ = NodeId::kNone;
  EXPECT_EQ(find_volume("other").error().code, ErrorCode::kUnavailable);
}

TEST_F(ConfigClientTest, ListingWaitsForTheLeader) {
  leader_ = NodeId::kNone;
  std::optional<bool> is_listed;
  gateway_->list_volumes("", [&](const auto& volumes) { is_listed = volumes.has_value(); });
  run_for(2s);
  EXPECT_EQ(is_listed, std::nullopt);
  EXPECT_LT(config_requests_.size(), 100);
  leader_ = kFirstReplica;
  run_for(2s);
  EXPECT_EQ(is_listed, true);
}

TEST_F(ConfigClientTest, FollowerThatLacksANewVolumeIsAskedAgain) {
  leader_ = NodeId::kNone;
  Timer creation_timer(world_.get_loop());
  creation_timer.start(300ms, [this] { record_.mutable_spec()->set_name("new"); });
  answers_lookup_probes_ = false;
  Timer reply_timer(world_.get_loop());
  reply_timer.start(500ms, [this] { reply_to(take_read(), ReplyStatus::kOk); });
  EXPECT_TRUE(find_volume("new"));
}

TEST_F(ConfigClientTest, UnknownNameWaitsUntilTheLeadershipIsConfirmed) {
  is_leadership_unconfirmed_ = true;
  EXPECT_EQ(find_volume("other").error().code, ErrorCode::kUnavailable);

  Timer confirmation_timer(world_.get_loop());
  confirmation_timer.start(300ms, [this] { is_leadership_unconfirmed_ = false; });
  EXPECT_EQ(find_volume("other").error().code, ErrorCode::kNotFound);
}

TEST_F(ConfigClientTest, OnlyCachedVolumesAreFoundDuringAnOutage) {
  ASSERT_TRUE(find_volume("disk"));
  silent_replicas_ = {kFirstReplica, kSecondReplica};
  run_for(5min);
  EXPECT_EQ(find_volume("other").error().code, ErrorCode::kUnavailable);

  answers_lookup_probes_ = false;
  Timer reply_timer(world_.get_loop());
  reply_timer.start(250ms, [this] { reply_to(take_read(), ReplyStatus::kOk); });
  EXPECT_TRUE(find_volume("disk"));
}

TEST_F(ConfigClientTest, CachedNameIsRefusedUnlessItsChainAnswers) {
  ASSERT_TRUE(find_volume("disk"));
  silent_replicas_ = {kFirstReplica, kSecondReplica};
  answers_lookup_probes_ = false;
  EXPECT_EQ(find_volume("disk").error().code, ErrorCode::kUnavailable);

  identity_.set_pinned_volume_id(kVolume);
  const Result<proto::VolumeSpec> spec = find_volume("disk");
  ASSERT_FALSE(spec);
  EXPECT_EQ(spec.error().code, ErrorCode::kUnavailable);
}

TEST_F(ConfigClientTest, NewClientOfAPinnedNameWaitsForTheChain) {
  ASSERT_TRUE(find_volume("disk"));
  silent_replicas_ = {kFirstReplica, kSecondReplica};
  identity_.set_pinned_volume_id(kVolume);
  answers_lookup_probes_ = false;
  Timer reply_timer(world_.get_loop());
  reply_timer.start(420ms, [this] { reply_to(take_read(), ReplyStatus::kOk); });
  EXPECT_TRUE(find_volume("disk"));
  EXPECT_FALSE(reply_timer.is_running());
}

TEST_F(ConfigClientTest, NoClientGetsASizeThatTheChainHasNotConfirmed) {
  attach_as_owner().reset();
  answers_lookup_probes_ = false;
  EXPECT_EQ(find_volume("disk").error().code, ErrorCode::kUnavailable);
  identity_ = make_identity("new");
  EXPECT_EQ(find_volume("disk").error().code, ErrorCode::kUnavailable);
}

TEST_F(ConfigClientTest, SubscribesAgainAfterAFailoverAndOnReturningToTheLeader) {
  const auto attachment = attach_as_owner();
  run_for(2s);
  take_subscribed_replicas();

  silent_replicas_ = {kFirstReplica};
  transport_.unconnected_peers = {kFirstReplica};
  run_for(4s);
  EXPECT_THAT(take_subscribed_replicas(), testing::ElementsAre(kSecondReplica));

  silent_replicas_.clear();
  transport_.unconnected_peers.clear();
  run_for(2s);
  EXPECT_THAT(take_subscribed_replicas(), testing::ElementsAre(kFirstReplica));
}

TEST_F(ConfigClientTest, MovesToANewLeaderAsSoonAsItIsConnected) {
  const auto attachment = attach_as_owner();
  run_for(2100ms);
  take_subscribed_replicas();
  leader_ = kSecondReplica;
  transport_.unconnected_peers = {kSecondReplica};
  proto::GatewayUpdate update;
  update.set_leader(std::to_underlying(leader_));
  send_update(kFirstReplica, update);
  run_for(5ms);

  transport_.unconnected_peers.clear();
  run_for(20ms);
  EXPECT_THAT(take_subscribed_replicas(), testing::ElementsAre(kSecondReplica));
}

TEST_F(ConfigClientTest, LeavesAReplicaWithoutALeaderOnlyForOneThatHasALeader) {
  const auto attachment = attach_as_owner();
  run_for(2s);
  take_subscribed_replicas();
  isolated_replica_ = kFirstReplica;
  leader_ = NodeId::kNone;
  write_blocks(*attachment, 1);
  run_for(20s);
  EXPECT_THAT(take_subscribed_replicas(), testing::IsEmpty());

  leader_ = kSecondReplica;
  run_for(500ms);
  EXPECT_THAT(take_subscribed_replicas(), testing::ElementsAre(kSecondReplica));
}

TEST_F(ConfigClientTest, LeavesASilentReplicaAsSoonAsAnotherLeads) {
  const auto attachment = attach_as_owner();
  run_for(2s);
  take_subscribed_replicas();
  silent_replicas_ = {kFirstReplica};
  leader_ = kSecondReplica;
  write_blocks(*attachment, 1);
  run_for(800ms);
  EXPECT_THAT(take_subscribed_replicas(), testing::ElementsAre(kSecondReplica));
}

TEST_F(ConfigClientTest, SlowLeaderKeepsItsSubscriptionsAndStallsAreStillReported) {
  const auto attachment = attach_as_owner();
  run_for(2s);
  take_subscribed_replicas();
  silent_replicas_ = {kFirstReplica};
  write_blocks(*attachment, 1);
  for (int second = 0; second < 30; ++second) {
    push_record();
    run_for(1s);
  }
  const auto requests = config_requests_;
  EXPECT_GE(take_stall_reports().size(), 60);
  EXPECT_LE(
      std::ranges::count(requests, kFirstReplica, [](const auto& sent) { return sent.first; }), 4);
  config_requests_ = requests;
  EXPECT_THAT(take_subscribed_replicas(), testing::IsEmpty());
}

TEST_F(ConfigClientTest, LeaderThatNeverAnswersIsLeftEverMoreRarely) {
  const auto attachment = attach_as_owner();
  run_for(2s);
  take_subscribed_replicas();
  silent_replicas_ = {kFirstReplica};
  run_for(1min);
  EXPECT_LE(std::ranges::count(take_subscribed_replicas(), kFirstReplica), 5);
}

TEST_F(ConfigClientTest, SubscribesAgainWhenTheReplicaHasLostItsState) {
  const auto attachment = attach_as_owner();
  run_for(2s);
  take_subscribed_replicas();
  ++subscription_id_;
  run_for(3s);
  EXPECT_THAT(take_subscribed_replicas(), testing::ElementsAre(kFirstReplica));
}

TEST_F(ConfigClientTest, EvictsAVolumeOnlyAfterItsLastClientHasExited) {
  attach_as_owner().reset();
  world_.run_for(2h);
  EXPECT_NE(gateway_->attach_volume(kVolume, identity_), nullptr);
  client_store_.exited_processes.insert(identity_.process());
  world_.run_for(260ms);
  reply_to(take_ownership_request(OwnershipRequest::RELEASE));
  world_.run_for(2h);
  EXPECT_EQ(gateway_->attach_volume(kVolume, identity_), nullptr);
  EXPECT_TRUE(client_store_.records.empty());
}

}  // namespace
}  // namespace catena
