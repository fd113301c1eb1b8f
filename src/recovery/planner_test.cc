#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/interval_set.h"
#include "recovery/scheduler.h"

namespace catena {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::UnorderedElementsAre;

constexpr VolumeId kVolume = 1;
constexpr Epoch kEpoch = 5;

NodeId get_node(std::uint32_t number) { return make_node_id(Role::kStorage, number); }
PlannedMember make_member(std::uint32_t number, bool is_temporary = false) {
  return {get_node(number), is_temporary};
}

bool has_chain_request(const RecoveryDecisions& decisions) {
  return !decisions.chain_requests.empty();
}

std::vector<NodeId> list_destinations(const RecoveryDecisions& decisions) {
  std::vector<NodeId> destinations;
  destinations.reserve(decisions.grants.size());
  for (const proto::Grant& grant : decisions.grants) {
    destinations.push_back(NodeId{grant.destination()});
  }
  return destinations;
}

// One volume in a zone of five servers.
class PlannerTest : public ::testing::Test {
 protected:
  PlannerTest() {
    record_.mutable_spec()->set_id(kVolume);
    record_.set_epoch(kEpoch);
    for (std::uint32_t number = 1; number <= 5; ++number) {
      set_server(number);
    }
  }

  void set_server(std::uint32_t number, bool is_reachable = true, std::uint64_t used_bytes = 0,
                  bool is_draining = false, bool is_held_down = false) {
    scheduler_.update_server({.id = get_node(number),
                              .rack = std::to_string(number),
                              .capacity_bytes = kGiB,
                              .used_bytes = used_bytes,
                              .is_reachable = is_reachable,
                              .is_draining = is_draining,
                              .is_held_down = is_held_down},
                             now_);
  }

  void start_maintenance(std::uint32_t number) {
    scheduler_.update_server({.id = get_node(number),
                              .rack = std::to_string(number),
                              .capacity_bytes = kGiB,
                              .is_reachable = true,
                              .is_in_maintenance = true},
                             now_);
  }

  proto::ReplicaStatus make_status(Epoch active_epoch, Interval gap = {}) {
    proto::ReplicaStatus status;
    status.set_volume_id(kVolume);
    status.set_prepared_epoch(kEpoch);
    status.set_active_epoch(active_epoch);
    status.set_used_bytes(kMiB);
    if (gap.end != 0) {
      status.add_gaps()->set_begin(gap.begin);
      status.mutable_gaps(0)->set_end(gap.end);
    }
    return status;
  }

  void add_member(std::uint32_t number, Interval gap = {}, bool is_temporary = false) {
    proto::Member& member = *record_.add_members();
    member.set_server(std::to_underlying(get_node(number)));
    member.set_is_temporary(is_temporary);
    scheduler_.update_volume(record_);
    scheduler_.update_replica(get_node(number), make_status(kEpoch, gap));
  }

  void add_retained(std::uint32_t number, bool was_temporary = false) {
    proto::RetainedReplica& retained = *record_.add_retained();
    retained.set_server(std::to_underlying(get_node(number)));
    retained.set_was_full(!was_temporary);
    retained.set_was_temporary(was_temporary);
    scheduler_.update_volume(record_);
    scheduler_.update_replica(get_node(number), make_status(0));
  }

  // Ends each grant with OUT_OF_SPACE after one block, until `is_done` holds for the decisions.
  template <typename Predicate>
  RecoveryDecisions fail_grants_until(Predicate is_done) {
    for (int round = 0; round < 120; ++round) {
      RecoveryDecisions decisions = schedule();
      std::erase_if(decisions.grants,
                    [](const proto::Grant& grant) { return grant.bytes_per_second() == 0; });
      if (is_done(decisions)) {
        return decisions;
      }
      for (const proto::Grant& grant : decisions.grants) {
        proto::GrantReport report;
        report.set_id(grant.id());
        report.set_state(proto::GrantReport::OUT_OF_SPACE);
        report.set_copied_bytes(kBlockSize);
        scheduler_.handle_grant_report(NodeId{grant.destination()}, report, now_);
      }
    }
    return {};
  }

  RecoveryDecisions schedule() { return scheduler_.schedule(now_ += 1s); }

  TimePoint now_{1h};
  RecoveryScheduler scheduler_{{.scrub_interval = 0s}, 1, now_};
  proto::Volume record_;
};

TEST_F(PlannerTest, MergeAtItsMemberLimitAsksAnUnsealedHolderForItsStatus) {
  scheduler_.set_settings({.limits = {.max_merge_member_count = 2}});
  add_member(1, {1, 10});
  add_member(2, {9, 10});
  add_retained(3);
  proto::ReplicaStatus status = make_status(kEpoch - 1);
  status.set_last_index(8);
  scheduler_.update_replica(get_node(3), status);
  ASSERT_THAT(schedule().status_requests, ElementsAre(Field(&StatusRequest::server, get_node(3))));

  status.set_last_index(9);
  scheduler_.update_replica(get_node(3), status);
  EXPECT_TRUE(has_chain_request(schedule()));
}

TEST_F(PlannerTest, MembersThatJoinTheSameDamageDifferentlyStopAskingEachOther) {
  for (const std::uint32_t number : {1, 2}) {
    add_member(number);
    proto::ReplicaStatus status = make_status(kEpoch);
    for (std::uint64_t index = 0; index <= kMaxDamagedIntervalCount; ++index) {
      proto::IndexInterval& interval = *status.mutable_damage()->add_blocks();
      interval.set_begin(2 * index);
      index += index == number ? 1 : 0;
      interval.set_end((2 * index) + 1);
    }
    for (const std::uint32_t other : {3 - number, 3U}) {
      status.mutable_damage()->add_asked_servers(std::to_underlying(get_node(other)));
    }
    scheduler_.update_replica(get_node(number), status);
  }
  add_member(3, {1, 9});
  const std::vector<proto::Grant> grants = schedule().grants;
  ASSERT_EQ(grants.size(), 1);
  EXPECT_TRUE(grants[0].accepts_lost_blocks());
}

// One block and its header need over 4 KiB, and every server may send one in the same second.
TEST_F(PlannerTest, KnownIssueTransfersWithoutAGrantCanExceedTheSmallestZoneBudget) {
  scheduler_.set_settings({.zone_bandwidth = 32 * kKiB});
  EXPECT_GT(5 * scheduler_.get_ungranted_bandwidth(), 32 * kKiB);
}

TEST_F(PlannerTest, UnrecordedReplicaAtTheGapLimitOnTheOnlySpareServerIsBackfilled) {
  scheduler_.set_settings({.limits = {.max_gap_count = 1}});
  add_member(1);
  proto::ReplicaStatus status = make_status(kEpoch);
  status.set_last_index(20);
  scheduler_.update_replica(get_node(1), status);
  scheduler_.update_replica(get_node(2), make_status(0, {1, 9}));
  for (std::uint32_t number = 3; number <= 5; ++number) {
    set_server(number, false);
  }
  const RecoveryDecisions decisions = schedule();
  EXPECT_THAT(decisions.chain_requests, IsEmpty());
  ASSERT_EQ(decisions.grants.size(), 1);
  EXPECT_EQ(NodeId{decisions.grants.front().destination()}, get_node(2));
  EXPECT_THAT(decisions.deletions, IsEmpty());
  EXPECT_FALSE(scheduler_.plan_urgent_chain(kVolume, std::vector{get_node(1)}));
}

TEST_F(PlannerTest, NewCopyAvoidsAnUnrecordedReplicaAtTheGapLimitOnAReplacedDisk) {
  scheduler_.set_settings({.limits = {.max_gap_count = 1}});
  add_member(1);
  add_member(2);
  add_retained(3);
  record_.mutable_retained(0)->set_disk_id(1);
  scheduler_.update_volume(record_);
  scheduler_.update_server(
      {.id = get_node(3), .rack = "3", .disk_id = 2, .capacity_bytes = kGiB, .is_reachable = true},
      now_);
  scheduler_.update_replica(get_node(3), make_status(0, {1, 9}));
  set_server(4, true, kGiB / 2);
  set_server(5, false);
  const auto requests = schedule().chain_requests;
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].members.back(), make_member(4));
}

TEST_F(PlannerTest, DamagedReplicaThatFillsTheOnlySpareServerIsReplaced) {
  set_server(3, true, kGiB);
  set_server(4, false);
  set_server(5, false);
  add_member(1);
  add_member(2);
  add_retained(3);
  proto::ReplicaStatus status = make_status(0);
  status.set_used_bytes(0);
  status.mutable_damage()->add_blocks()->set_end(kMaxVolumeBlockCount);
  scheduler_.update_replica(get_node(3), status);
  now_ += 1min;
  EXPECT_EQ(schedule().deletions.size(), 1);
}

TEST_F(PlannerTest, DamagedMemberThatAwaitsItsActivationNeedsTheFormerCopy) {
  for (const std::uint32_t number : {1, 2, 3}) {
    add_member(number);
  }
  add_retained(4);
  EXPECT_FALSE(scheduler_.is_needed_for_repair(kVolume, get_node(4)));
  proto::ReplicaStatus status = make_status(0);
  status.mutable_damage()->add_blocks()->set_end(1);
  scheduler_.update_replica(get_node(3), status);
  EXPECT_TRUE(scheduler_.is_needed_for_repair(kVolume, get_node(4)));
}

TEST_F(PlannerTest, DamagedPartialMemberNeedsTheFormerCopy) {
  for (const std::uint32_t number : {1, 2, 3}) {
    add_member(number);
  }
  add_retained(4);
  proto::ReplicaStatus status = make_status(0);
  status.add_gaps()->set_end(2);
  status.mutable_damage()->add_blocks()->set_end(1);
  scheduler_.update_replica(get_node(3), status);
  EXPECT_TRUE(scheduler_.is_needed_for_repair(kVolume, get_node(4)));
  status.mutable_damage()->add_asked_servers(std::to_underlying(get_node(4)));
  scheduler_.update_replica(get_node(3), status);
  EXPECT_FALSE(scheduler_.is_needed_for_repair(kVolume, get_node(4)));
}

TEST_F(PlannerTest, ScrubsShareATenthOfTheZoneBudget) {
  scheduler_.set_settings(
      {.zone_bandwidth = 18 * kMiB, .server_bandwidth = 10 * kMiB, .scrub_interval = 1s});
  add_member(1);
  add_member(2);
  add_member(3);
  schedule();
  for (int round = 0; round < 3; ++round) {
    std::uint64_t total_rate = 0;
    for (const RecoveryDecisions decisions = schedule();
         const proto::Grant& grant : decisions.grants) {
      total_rate += grant.bytes_per_second();
    }
    EXPECT_EQ(total_rate, 18 * kMiB / 10);
  }
}

TEST_F(PlannerTest, DeletesAnUnrecordedReplicaOnlyOnceTwoMembersAreFull) {
  add_member(1);
  add_member(2, {1, 9});
  add_member(3, {1, 9});
  scheduler_.update_replica(get_node(4), make_status(0));
  EXPECT_THAT(schedule().deletions, IsEmpty());

  scheduler_.update_replica(get_node(2), make_status(kEpoch));
  EXPECT_THAT(schedule().deletions, ElementsAre(Field(&ReplicaDeletion::server, get_node(4))));
}

TEST_F(PlannerTest, RejoinsARetainedReplicaInPreferenceToATemporaryMember) {
  add_member(1);
  add_member(2);
  add_retained(3);
  const std::array survivors{get_node(1)};
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, survivors).value(),
              ElementsAre(make_member(1), make_member(3)));

  set_server(3, false);
  const std::array excluded{get_node(4)};
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, survivors, excluded).value(),
              ElementsAre(make_member(1), make_member(5, true)));

  set_server(5, true, kGiB / 100 * 96);
  EXPECT_FALSE(scheduler_.plan_urgent_chain(kVolume, survivors, excluded).has_value());
}

TEST_F(PlannerTest, MergesAReturningReplicaWithTheTemporaryMemberAfterTheSurvivorIsLost) {
  add_member(1);
  add_member(2, {1, 9}, true);
  add_retained(3);
  set_server(1, false);
  const RecoveryDecisions decisions = schedule();
  ASSERT_EQ(decisions.chain_requests.size(), 1);
  EXPECT_THAT(decisions.chain_requests[0].members,
              UnorderedElementsAre(make_member(2, true), make_member(3)));
  EXPECT_THAT(decisions.deletions, IsEmpty());
}

TEST_F(PlannerTest, MergesOnAnotherServerWhenTheHoldersHaveNoSpace) {
  add_member(3, {9, 20});
  add_member(2, {1, 9}, true);
  set_server(2, true, kGiB);
  set_server(3, true, kGiB);
  const std::vector<ChainRequest> requests = fail_grants_until(has_chain_request).chain_requests;
  ASSERT_EQ(requests.size(), 1);
  EXPECT_THAT(requests[0].members,
              ElementsAre(make_member(3), make_member(2, true), make_member(1)));
}

TEST_F(PlannerTest, MergesOnADrainingHolderToo) {
  add_member(1, {9, 20});
  add_member(2, {1, 9});
  set_server(2, true, 0, true);
  EXPECT_THAT(list_destinations(schedule()), UnorderedElementsAre(get_node(1), get_node(2)));
}

TEST_F(PlannerTest, MergesOnTheTemporaryMemberWithTheMostSpaceWhenTheTargetHasNone) {
  add_member(1, {9, 20});
  add_member(2, {1, 9}, true);
  add_member(3, {1, 20}, true);
  for (const std::uint32_t number : {1, 2, 4, 5}) {
    set_server(number, true, kGiB);
  }
  const RecoveryDecisions decisions = fail_grants_until([](const RecoveryDecisions& candidate) {
    return std::ranges::count(list_destinations(candidate), get_node(3)) > 0;
  });
  EXPECT_THAT(list_destinations(decisions), ElementsAre(get_node(3)));
}

// The holder with the most data may have missed a trim.
TEST_F(PlannerTest, MergeStartsAlthoughTheLastKnownSizeDoesNotFit) {
  add_member(1, {9, 20});
  add_member(2, {1, 9}, true);
  proto::ReplicaStatus status = make_status(kEpoch, {1, 9});
  status.set_used_bytes(kGiB);
  scheduler_.update_replica(get_node(2), status);
  status = make_status(kEpoch, {9, 20});
  status.set_missing_bytes(kGiB);
  scheduler_.update_replica(get_node(1), status);
  const std::vector<proto::Grant> grants = schedule().grants;
  ASSERT_FALSE(grants.empty());
  EXPECT_LE(grants[0].reserve_bytes() + grants[0].reserve_floor_bytes(), kGiB);
}

TEST_F(PlannerTest, SecondCopyReplacesTheOutdatedBlocksThatFillAServer) {
  add_member(1);
  add_member(2, {1, 9}, true);
  add_retained(3, true);
  proto::ReplicaStatus status = make_status(0, {1, 9});
  status.set_used_bytes(kGiB / 100 * 95);
  scheduler_.update_replica(get_node(3), status);
  set_server(3, true, status.used_bytes());
  for (const std::uint32_t number : {2, 4, 5}) {
    set_server(number, true, 0, true);
  }
  const std::vector<ChainRequest> requests = fail_grants_until(has_chain_request).chain_requests;
  ASSERT_EQ(requests.size(), 1);
  EXPECT_THAT(requests[0].members, ElementsAre(make_member(1), make_member(3)));
}

TEST_F(PlannerTest, ReplicaWhoseCopyKeptFailingTakesTheWritesIfNoOtherServerCan) {
  add_member(1);
  add_member(2);
  add_member(3, {1, 9});
  ASSERT_TRUE(has_chain_request(fail_grants_until(has_chain_request)));
  record_.mutable_members()->RemoveLast();
  add_retained(3);
  set_server(2, false);
  const std::array survivors{get_node(1)};
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, survivors, std::array{get_node(4)}).value(),
              ElementsAre(make_member(1), make_member(5, true)));
  const std::array excluded{get_node(4), get_node(5)};
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, survivors, excluded).value_or(PlannedChain()),
              ElementsAre(make_member(1), make_member(3, true)));
}

TEST_F(PlannerTest, FormsAChainForReadsWhenEveryOtherServerIsFull) {
  add_member(1);
  add_member(2);
  set_server(2, false);
  for (const std::uint32_t number : {3, 4, 5}) {
    set_server(number, true, kGiB);
  }
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, std::array{get_node(1)}).value(),
              ElementsAre(make_member(1), make_member(3, true)));
}

TEST_F(PlannerTest, HeldDownServerIsTheLastResortForASecondMember) {
  add_member(1);
  set_server(2, false);
  set_server(3, true, 0, false, /*is_held_down=*/true);
  set_server(4, false);
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, std::array{get_node(1)}).value(),
              ElementsAre(make_member(1), make_member(5, true)));
  set_server(5, false);
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, std::array{get_node(1)}).value(),
              ElementsAre(make_member(1), make_member(3, true)));
}

TEST_F(PlannerTest, ServerInMaintenanceOrDrainingIsTheLastResortForASecondMember) {
  add_member(1);
  set_server(2, false);
  start_maintenance(3);
  set_server(4, true, 0, /*is_draining=*/true);
  set_server(5, true, kGiB / 2);
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, std::array{get_node(1)}).value(),
              ElementsAre(make_member(1), make_member(5, true)));
  set_server(5, false);
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, std::array{get_node(1)}).value(),
              ElementsAre(make_member(1), make_member(3, true)));
  set_server(3, false);
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, std::array{get_node(1)}).value(),
              ElementsAre(make_member(1), make_member(4, true)));
}

TEST_F(PlannerTest, MissingCopyAvoidsAServerInMaintenance) {
  start_maintenance(3);
  start_maintenance(4);
  set_server(5, true, kGiB / 2);
  add_member(1);
  add_member(2);
  const RecoveryDecisions decisions = fail_grants_until(has_chain_request);
  ASSERT_EQ(decisions.chain_requests.size(), 1);
  EXPECT_THAT(decisions.chain_requests.front().members,
              ElementsAre(make_member(1), make_member(2), make_member(5)));
}

TEST_F(PlannerTest, BlockedCopyStartsWhenAServerInMaintenanceReturns) {
  for (const std::uint32_t number : {3, 4, 5}) {
    set_server(number, false);
  }
  add_member(1);
  add_member(2);
  ASSERT_FALSE(has_chain_request(fail_grants_until(has_chain_request)));
  start_maintenance(3);
  const RecoveryDecisions decisions = fail_grants_until(has_chain_request);
  ASSERT_EQ(decisions.chain_requests.size(), 1);
  EXPECT_THAT(decisions.chain_requests.front().members,
              ElementsAre(make_member(1), make_member(2), make_member(3)));
}

TEST_F(PlannerTest, WaitingWritesGoBeforeTheSpaceThatACopyIsExpectedToNeed) {
  add_member(1);
  add_member(2);
  proto::Volume other = record_;
  other.mutable_spec()->set_id(kVolume + 1);
  other.mutable_members(1)->set_server(std::to_underlying(get_node(3)));
  scheduler_.update_volume(other);
  proto::ReplicaStatus status = make_status(kEpoch);
  status.set_volume_id(kVolume + 1);
  status.set_used_bytes(kGiB);
  scheduler_.update_replica(get_node(1), status);
  const std::array excluded{get_node(2), get_node(4), get_node(5)};
  EXPECT_THAT(scheduler_.plan_urgent_chain(kVolume, std::array{get_node(1)}, excluded).value(),
              ElementsAre(make_member(1), make_member(3, true)));
}

TEST_F(PlannerTest, FailedGrantKeepsItsBudgetUntilTheSourceHasStopped) {
  add_member(1);
  add_member(2);
  add_member(3, {1, 9});
  const proto::Grant grant = schedule().grants.at(0);
  proto::GrantReport report;
  report.set_id(grant.id());
  report.set_state(proto::GrantReport::FAILED);
  scheduler_.handle_grant_report(get_node(3), report, now_);
  EXPECT_EQ(scheduler_.get_status().granted_bytes_per_second, grant.bytes_per_second());

  scheduler_.confirm_grant_cancellation(NodeId{grant.source()}, grant.id(), now_);
  EXPECT_EQ(scheduler_.get_status().granted_bytes_per_second, 0);
}

TEST_F(PlannerTest, GrantsNothingWhileNoHolderCoversAGap) {
  add_member(1, {1, 9});
  add_member(2, {1, 9});
  EXPECT_THAT(schedule().grants, IsEmpty());
  EXPECT_THAT(scheduler_.explain_volume(kVolume, now_), ::testing::HasSubstr("start the servers"));
}

TEST_F(PlannerTest, FailedScrubIsRepeated) {
  for (std::uint32_t number = 1; number <= kCopyCount; ++number) {
    add_member(number);
  }
  scheduler_.set_settings({});
  scheduler_.restore_progress({.scrub_credit = 1});
  std::size_t grant_count = 0;
  fail_grants_until([&](const RecoveryDecisions& decisions) {
    grant_count += decisions.grants.size();
    return false;
  });
  EXPECT_EQ(grant_count, 4 * kCopyCount);
}

TEST_F(PlannerTest, ScrubThatBeganBeforeTheReplacementDoesNotVerifyIt) {
  for (std::uint32_t number = 1; number <= kCopyCount; ++number) {
    add_member(number);
  }
  scheduler_.set_settings({});
  scheduler_.restore_progress({.scrub_credit = 1});
  const auto finish_grant = [this](const proto::Grant& grant) {
    proto::GrantReport report;
    report.set_id(grant.id());
    report.set_state(proto::GrantReport::FINISHED);
    scheduler_.handle_grant_report(NodeId{grant.destination()}, report, now_);
  };
  const std::vector<proto::Grant> periodic_grants =
      fail_grants_until([](const auto& decisions) { return !decisions.grants.empty(); }).grants;
  ASSERT_THAT(periodic_grants, Not(IsEmpty()));
  add_retained(4);
  std::ranges::for_each(periodic_grants, finish_grant);

  const RecoveryDecisions decisions = schedule();
  EXPECT_THAT(decisions.deletions, IsEmpty());
  const auto verification =
      std::ranges::find_if(decisions.grants, &proto::Grant::min_scrub_grant_id);
  ASSERT_NE(verification, decisions.grants.end());
  EXPECT_GT(verification->min_scrub_grant_id(), periodic_grants.back().id());
  finish_grant(*verification);
  EXPECT_THAT(schedule().deletions, ElementsAre(Field(&ReplicaDeletion::server, get_node(4))));
}

// The new copy may find blocks that are damaged on both members.
TEST_F(PlannerTest, FormerCopyInACrashLoopIsReplacedButNotYetDeleted) {
  add_member(1);
  add_member(2);
  add_retained(3);
  set_server(3, false);
  now_ += RecoverySettings().replace_delay;
  set_server(3, true, 0, false, true);
  const RecoveryDecisions decisions = scheduler_.schedule(now_);
  EXPECT_THAT(decisions.chain_requests,
              ElementsAre(Field(&ChainRequest::reason, ChangeReason::kNewCopy)));
  EXPECT_THAT(decisions.deletions, IsEmpty());
}

TEST_F(PlannerTest, PartialReplicaInACrashLoopIsNotDeletedBeforeItsReplacement) {
  add_member(1);
  add_member(2);
  add_retained(3);
  record_.mutable_retained(0)->set_was_full(false);
  scheduler_.update_volume(record_);
  set_server(3, false);
  now_ += RecoverySettings().replace_delay;
  set_server(3, true, 0, false, true);
  EXPECT_THAT(scheduler_.schedule(now_).deletions, IsEmpty());
}

}  // namespace
}  // namespace catena
