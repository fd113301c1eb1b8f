// The leader's decisions about one volume, from states that a cluster reaches only in rare races.

#include "config/chains/volume_controller.h"

#include <gtest/gtest.h>

#include "config/chains/chain_change.h"
#include "config/chains/delegated_change.h"
#include "config/testing/leader_fixture.h"

namespace catena::config {
namespace {

constexpr std::uint32_t kMemberCount = 3;
constexpr Epoch kOldEpoch = 5;
constexpr Epoch kNewEpoch = 6;

// A leader whose only volume is active in kOldEpoch. It commits and sends nothing.
class VolumeControllerTest : public LeaderFixture {
 protected:
  VolumeControllerTest() {
    for (const proto::Member& member : volume_.record.volume().members()) {
      volume_.replicas.push_back({.server = NodeId{member.server()},
                                  .is_full = true,
                                  .prepared_epoch = kOldEpoch,
                                  .sealed_epoch = kOldEpoch,
                                  .active_epoch = kOldEpoch});
    }
    confirm_commit();
  }

  proto::Volume make_record() {
    proto::Volume record;
    record.mutable_spec()->set_id(1);
    record.set_epoch(kOldEpoch);
    for (std::uint32_t number = 0; number < kMemberCount; ++number) {
      record.add_members()->set_server(std::to_underlying(register_server(number)));
    }
    return record;
  }

  void confirm_commit() {
    volume_.committed_revision = volume_.record.volume().revision();
    chains_.set_phase(volume_, VolumePhase::kActivating);
  }

  // The statuses of all members still describe kOldEpoch afterwards.
  void report_decision() {
    proto::ChainDecision decision;
    decision.set_previous_epoch(kOldEpoch);
    decision.set_epoch(kNewEpoch);
    *decision.mutable_members() = volume_.record.volume().members();
    handle_decision(chains_, volume_, decision);
  }

  NodeId get_member(int index) { return NodeId{volume_.record.volume().members(index).server()}; }

  // A member reports that it is out of space. kNone stands for a gateway.
  void report_stall(NodeId reporter) {
    proto::StalledVolume stall;
    stall.set_volume_id(volume_.id);
    stall.set_epoch(volume_.record.volume().epoch());
    stall.set_stalled_ns(options_.failure_timeout.count());
    stall.set_is_out_of_space(reporter != NodeId::kNone);
    stall_reports_.handle_report(reporter, volume_, stall);
  }

  void fill_partial_member(int index, std::uint64_t used_blocks) {
    volume_.replicas.at(index).is_full = false;
    proto::SpaceStatus space;
    space.set_capacity_bytes(100 * kBlockSize);
    space.set_used_bytes(used_blocks * kBlockSize);
    send_heartbeat(get_member(index), space);
    report_stall(get_member(index));
  }

  void expect_proposed_members(int first_index, int second_index) {
    evaluate_volume(chains_, volume_);
    ASSERT_TRUE(volume_.change);
    ASSERT_EQ(volume_.change->members.size(), 2);
    EXPECT_EQ(volume_.change->members[0].server, get_member(first_index));
    EXPECT_EQ(volume_.change->members[1].server, get_member(second_index));
  }

  StallReports stall_reports_{chains_};
  VolumeState& volume_ = write_new_volume(make_record());
};

TEST_F(VolumeControllerTest, NoChangeStartsBetweenTheReportOfADecisionAndItsAdoption) {
  ASSERT_TRUE(can_start_change(chains_, volume_));
  report_decision();
  EXPECT_FALSE(can_start_change(chains_, volume_));
  evaluate_volume(chains_, volume_);
  confirm_commit();
  EXPECT_EQ(volume_.record.volume().epoch(), kNewEpoch);
  EXPECT_TRUE(can_start_change(chains_, volume_));
}

TEST_F(VolumeControllerTest, StallAfterAnAdoptionSealsNothingUntilTheStatusesAreOverdue) {
  report_decision();
  evaluate_volume(chains_, volume_);
  confirm_commit();
  report_stall(NodeId::kNone);
  evaluate_volume(chains_, volume_);
  EXPECT_FALSE(volume_.is_sealed);

  world_.run_for(3 * options_.failure_timeout);
  report_stall(NodeId::kNone);
  evaluate_volume(chains_, volume_);
  EXPECT_TRUE(volume_.is_sealed);
}

TEST_F(VolumeControllerTest, MemberWhoseStatusIsLateStaysFullUnlessItHasRestarted) {
  evaluate_volume(chains_, volume_);
  confirm_commit();
  report_decision();
  evaluate_volume(chains_, volume_);
  confirm_commit();
  volume_.replicas.at(1).sealed_epoch = 0;
  volume_.replicas.at(1).active_epoch = 0;
  evaluate_volume(chains_, volume_);
  ASSERT_EQ(volume_.record.volume().epoch(), kNewEpoch);
  EXPECT_TRUE(volume_.record.volume().members(0).is_full());
  EXPECT_FALSE(volume_.record.volume().members(1).is_full());
}

TEST_F(VolumeControllerTest, TwoBriefStallsDoNotConfirmTheFailureOfALink) {
  // A heartbeat would count only with a connection, which the fixture lacks.
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  auto& peer = const_cast<ServerState&>(leader_.health.get_server(get_member(1)));
  const auto report_silent_peer = [&](Duration stall_duration) {
    peer.heartbeat_time = chains_.get_time();
    proto::StalledVolume stall;
    stall.set_epoch(kOldEpoch);
    stall.set_stalled_ns(stall_duration.count());
    stall.add_unreachable_servers(std::to_underlying(get_member(1)));
    stall_reports_.handle_report(get_member(0), volume_, stall);
  };
  report_silent_peer(1s);
  world_.run_for(3s);
  report_silent_peer(1s);
  EXPECT_TRUE(leader_.health.list_unlinked_servers(get_member(0)).empty());
  world_.run_for(3s);
  report_silent_peer(4s);
  EXPECT_EQ(leader_.health.list_unlinked_servers(get_member(0)), ServerList{get_member(1)});
}

TEST_F(VolumeControllerTest, EmptiestPartialMemberStaysWhenAllAreShortOfSpace) {
  fill_partial_member(1, 95);
  fill_partial_member(2, 90);
  expect_proposed_members(0, 2);
}

TEST_F(VolumeControllerTest, IdleSealedChainResumesWithoutAPartialMemberThatHasRefused) {
  volume_.replicas.at(1).is_full = false;
  volume_.is_sealed = true;
  avoid_server(chains_, volume_, get_member(1));
  expect_proposed_members(0, 2);
}

TEST_F(VolumeControllerTest, ServerThatRunsOutOfSpaceAgainIsAvoidedForLonger) {
  for (const Duration expected_duration : {3s, 6s, 12s, 24s, 24s}) {
    report_stall(get_member(1));
    report_stall(get_member(1));  // A repeated report is no further failure.
    TimePoint& end_time = volume_.avoided_servers.at(0).end_time;
    EXPECT_EQ(end_time - chains_.get_time(), expected_duration);
    end_time = chains_.get_time();
  }
  volume_.avoided_servers.at(0).end_time -= 25s;
  report_stall(get_member(1));
  EXPECT_EQ(volume_.avoided_servers.at(0).end_time - chains_.get_time(), 3s);
}

TEST_F(VolumeControllerTest, MemberShortOfSpaceStaysWhenTheOtherIsUnreachable) {
  fill_partial_member(1, 90);
  leader_.health.handle_connection_closed(get_member(2));
  expect_proposed_members(0, 1);
}

}  // namespace
}  // namespace catena::config
