#include "change/reconcile.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

constexpr Epoch kLastEpoch = 7;
constexpr TimePoint kReportTime(10s);

NodeId make_server(std::uint32_t number) { return make_node_id(Role::kStorage, number); }

struct Log {
  LogIndex commit_index = 0;
  LogIndex last_index = 0;
  Epoch prepared_epoch = kLastEpoch;
};

Participant make_silent_member(std::uint32_t number) {
  return {.server = make_server(number), .was_member = true};
}

Participant make_restarted_member(std::uint32_t number, Log log = {}) {
  Participant participant = make_silent_member(number);
  proto::ReplicaStatus& status = *participant.report.emplace().mutable_status();
  status.set_prepared_epoch(log.prepared_epoch);
  status.set_commit_index(log.commit_index);
  status.set_last_index(log.last_index);
  participant.report_time = kReportTime;
  return participant;
}

Participant make_running_member(std::uint32_t number, Log log = {}) {
  Participant participant = make_restarted_member(number, log);
  participant.report->set_first_prepared_epoch(kLastEpoch);
  return participant;
}

Participant make_joining_server(std::uint32_t number, Log log) {
  Participant participant = make_running_member(number, log);
  participant.was_member = false;
  return participant;
}

Participant lose_disk(Participant participant) {
  participant.is_disk_lost = true;
  return participant;
}

Participant make_stamped_member(std::uint32_t number, proto::Freshness freshness) {
  Participant participant = make_restarted_member(number);
  participant.report.value().mutable_status()->set_freshness(freshness);
  return participant;
}

Participant make_removed_member(std::uint32_t number) {
  return {
      .server = make_server(number), .was_member = true, .is_disk_lost = true, .is_removed = true};
}

Participant add_lease(Participant participant, std::uint32_t reader, Duration remaining,
                      std::uint64_t client_id = 1) {
  proto::LeaseExpiry& lease = *participant.report->add_leases();
  lease.set_server(std::to_underlying(make_server(reader)));
  lease.set_remaining_ns(remaining.count());
  lease.set_epoch(kLastEpoch);
  lease.set_client_id(client_id);
  return participant;
}

std::optional<Reconciliation> reconcile(const std::vector<Participant>& participants) {
  return reconcile_logs(participants, kLastEpoch);
}

TimePoint get_expiry(const std::vector<Participant>& participants) {
  return get_lease_expiry(participants, kLastEpoch);
}

TEST(WitnessCheckTest, OneMemberThatHasNotRestartedSuffices) {
  EXPECT_TRUE(reconcile({make_running_member(1), make_silent_member(2), make_silent_member(3)}));
}

TEST(WitnessCheckTest, TwoRestartedMembersSufficeOnlyIfNoMemberIsMissing) {
  const Participant first = make_restarted_member(1);
  const Participant second = make_restarted_member(2);
  EXPECT_TRUE(reconcile({first, second}));
  EXPECT_TRUE(reconcile({first, second, lose_disk(make_silent_member(3))}));
  EXPECT_TRUE(
      reconcile({first, second, make_restarted_member(3, {.prepared_epoch = kLastEpoch - 1})}));
  EXPECT_FALSE(reconcile({first, second, make_silent_member(3)}));
}

TEST(WitnessCheckTest, RestartedMembersBelowAKnownCommitIndexAreRefused) {
  const std::vector participants = {make_restarted_member(1, {5, 9}),
                                    make_restarted_member(2, {7, 7})};
  EXPECT_TRUE(reconcile_logs(participants, kLastEpoch, 9));
  EXPECT_FALSE(reconcile_logs(participants, kLastEpoch, 10));
}

TEST(WitnessCheckTest, MemberThatDroppedRecordsCountsOnlyIfTheLogCoversThem) {
  Participant damaged = make_restarted_member(1, {2, 3});
  damaged.report->mutable_status()->set_dropped_last_index(12);
  EXPECT_TRUE(reconcile({damaged, make_restarted_member(2, {2, 12})}));
  EXPECT_FALSE(reconcile({damaged, make_restarted_member(2, {2, 11})}));
  EXPECT_TRUE(
      reconcile({damaged, make_restarted_member(2, {2, 11}), make_restarted_member(3, {2, 11})}));
  damaged.confirmation = Confirmation::kAcceptLoss;
  EXPECT_TRUE(reconcile({damaged, make_restarted_member(2, {2, 11})}));
}

TEST(WitnessCheckTest, UnverifiedRecordCountsOnlyIfAnotherWitnessHasTheSameData) {
  const auto make_holder = [](std::uint32_t number, std::uint32_t digest,
                              LogIndex commit_index = 2) {
    Participant holder = make_restarted_member(number, {commit_index, 6});
    (*holder.report->mutable_unverified_records())[5] = digest;
    return holder;
  };
  const auto get_last_index = [](const std::vector<Participant>& participants) {
    return reconcile(participants).value_or(Reconciliation()).last_index;
  };
  const Participant short_member = make_restarted_member(3, {2, 4});
  EXPECT_EQ(get_last_index({make_holder(1, 10), make_holder(2, 10)}), 6);
  EXPECT_EQ(get_last_index({make_holder(1, 10), make_restarted_member(2, {5, 5})}), 6);
  EXPECT_EQ(get_last_index({make_holder(1, 10), make_restarted_member(2, {2, 4}), short_member}),
            4);
  EXPECT_EQ(reconcile({make_holder(1, 11), make_holder(2, 10), make_holder(3, 10)})
                .value_or(Reconciliation())
                .source,
            make_server(2));
  // The other member may be on an old disk, so the record may be acknowledged.
  Participant holder = make_holder(1, 10);
  EXPECT_FALSE(reconcile({holder, short_member}));
  holder.confirmation = Confirmation::kAcceptLoss;
  EXPECT_EQ(get_last_index({holder, short_member}), 6);
}

TEST(WitnessCheckTest, LoneRestartedMemberIsRefusedWhileAnotherIsMissing) {
  EXPECT_FALSE(reconcile({make_restarted_member(1), make_silent_member(2)}));
  EXPECT_FALSE(reconcile(
      {make_restarted_member(1), lose_disk(make_silent_member(2)), make_silent_member(3)}));
}

TEST(WitnessCheckTest, MemberThatFirstPreparedAnAbandonedEpochCountsAsRestarted) {
  Participant participant = make_restarted_member(1, {.prepared_epoch = kLastEpoch + 1});
  participant.report->set_first_prepared_epoch(kLastEpoch + 1);
  EXPECT_FALSE(reconcile({participant, make_silent_member(2)}));
}

TEST(WitnessCheckTest, LoneRestartedMemberIsRefusedWhenEveryOtherDiskIsLostOrOld) {
  EXPECT_FALSE(reconcile({make_restarted_member(1), lose_disk(make_silent_member(2))}));
  EXPECT_FALSE(reconcile({make_restarted_member(1), lose_disk(make_silent_member(2)),
                          make_restarted_member(3, {.prepared_epoch = kLastEpoch - 1})}));
}

TEST(WitnessCheckTest, LoneRestartedMemberIsAcceptedWhenTheOperatorConfirmsIt) {
  Participant participant = make_restarted_member(1);
  participant.confirmation = Confirmation::kIfFresh;
  EXPECT_FALSE(reconcile({participant, make_silent_member(2)}));
  participant.confirmation = Confirmation::kAcceptLoss;
  EXPECT_TRUE(reconcile({participant, make_silent_member(2)}));
}

TEST(WitnessCheckTest, OneFreshMemberSufficesOnceNoMemberIsMissing) {
  const Participant fresh = make_stamped_member(1, proto::FRESH);
  EXPECT_TRUE(reconcile({fresh, make_stamped_member(2, proto::STALE), make_removed_member(3)}));
  EXPECT_TRUE(reconcile({fresh, lose_disk(make_silent_member(2))}));
  EXPECT_FALSE(reconcile({fresh, make_stamped_member(2, proto::FRESH), make_silent_member(3)}));
}

TEST(WitnessCheckTest, StaleMembersNeverSuffice) {
  EXPECT_FALSE(reconcile({make_stamped_member(1, proto::STALE),
                          make_stamped_member(2, proto::STALE), make_restarted_member(3)}));
}

TEST(WitnessCheckTest, RemovalEndsNoWaitOfMembersWithoutStamps) {
  EXPECT_FALSE(
      reconcile({make_restarted_member(1), make_restarted_member(2), make_removed_member(3)}));
}

TEST(WitnessCheckTest, ConfirmationWithoutAnAcceptedLossNeedsAFreshAndCompleteLog) {
  Participant participant = make_stamped_member(1, proto::FRESH);
  participant.confirmation = Confirmation::kIfFresh;
  EXPECT_TRUE(reconcile({participant, make_silent_member(2)}));
  EXPECT_FALSE(reconcile_logs(std::vector{participant, make_silent_member(2)}, kLastEpoch, 1));
  participant.report->mutable_status()->set_dropped_last_index(1);
  EXPECT_FALSE(reconcile({participant, make_silent_member(2)}));
}

TEST(WitnessCheckTest, NewDiskOldDiskAndJoiningServerAreNotWitnesses) {
  for (const Participant& other : {lose_disk(make_running_member(2)), make_joining_server(2, {}),
                                   make_running_member(2, {.prepared_epoch = kLastEpoch - 1})}) {
    EXPECT_FALSE(reconcile({make_restarted_member(1), other, make_silent_member(3)}));
    EXPECT_FALSE(reconcile({make_restarted_member(1), other}));
    EXPECT_FALSE(reconcile({other}));
  }
}

TEST(WitnessCheckTest, NewVolumeNeedsNoWitness) {
  const std::vector participants = {make_joining_server(1, {.prepared_epoch = 0})};
  EXPECT_EQ(reconcile_logs(participants, 0)->last_index, 0);
}

TEST(ReconcileTest, LongestLogWinsAndHighestCommitIsTheBase) {
  const auto result = reconcile({make_running_member(1, {10, 12}), make_running_member(2, {8, 15}),
                                 make_running_member(3, {11, 11})});
  EXPECT_EQ(result->source, make_server(2));
  EXPECT_EQ(result->last_index, 15);
  EXPECT_EQ(result->base_index, 11);
}

TEST(ReconcileTest, UncommittedRecordsOfAnOlderEpochAreIgnored) {
  const auto result = reconcile(
      {make_joining_server(1, {5, 99, kLastEpoch - 1}), make_running_member(2, {10, 12})});
  EXPECT_EQ(result->source, make_server(2));
  EXPECT_EQ(result->last_index, 12);
}

TEST(ReconcileTest, WitnessIsPreferredAsTheSourceOfAnEquallyLongLog) {
  EXPECT_EQ(reconcile({make_joining_server(1, {12, 12}), make_running_member(2, {10, 12})})->source,
            make_server(2));
}

TEST(LeaseExpiryTest, NoWaitWhenEveryMemberIsSealed) {
  EXPECT_LT(get_expiry({add_lease(make_running_member(1), 2, 400ms), make_running_member(2)}),
            kReportTime);
}

TEST(LeaseExpiryTest, EachUnsealedMemberStopsAtItsFirstExpiredLease) {
  const Participant first = add_lease(add_lease(make_running_member(1), 3, 100ms), 4, 350ms);
  const Participant second = add_lease(add_lease(make_running_member(2), 3, 400ms), 4, 300ms);
  EXPECT_EQ(get_expiry({first, second, make_silent_member(3), make_silent_member(4)}),
            kReportTime + 300ms);
}

TEST(LeaseExpiryTest, RevocationEndsOnlyTheLeasesOfItsClientAndEpoch) {
  std::vector participants = {
      add_lease(add_lease(make_running_member(1), 2, 400ms, 1), 2, 300ms, 2),
      make_silent_member(2)};
  erase_revoked_leases(participants, {.epoch = kLastEpoch - 1, .client_id = 1});
  EXPECT_EQ(get_expiry(participants), kReportTime + 400ms);
  erase_revoked_leases(participants, {.epoch = kLastEpoch, .client_id = 1});
  EXPECT_EQ(get_expiry(participants), kReportTime + 300ms);
  erase_revoked_leases(participants, {.epoch = kLastEpoch, .client_id = 2});
  EXPECT_EQ(get_expiry(participants), kReportTime);
}

TEST(LeaseExpiryTest, ClientNeedsALeaseFromEveryWitness) {
  EXPECT_EQ(get_expiry({add_lease(make_running_member(1), 3, 400ms, 1),
                        add_lease(make_running_member(2), 3, 400ms, 2), make_silent_member(3)}),
            kReportTime);
}

TEST(LeaseExpiryTest, RevocationDoesNotEndInheritedLeases) {
  std::vector participants = {add_lease(make_restarted_member(1), 2, 400ms), make_silent_member(2)};
  participants[0].report->set_inherited_lease_ns(Duration(250ms).count());
  erase_revoked_leases(participants, {.epoch = kLastEpoch, .client_id = 1});
  EXPECT_EQ(get_expiry(participants), kReportTime + 250ms);
}

TEST(LeaseExpiryTest, RestartedWitnessCountsFromItsStart) {
  Participant participant = make_restarted_member(1);
  participant.report->set_inherited_lease_ns(Duration(250ms).count());
  EXPECT_EQ(get_expiry({participant, make_silent_member(2)}), kReportTime + 250ms);
}

TEST(LeaseExpiryTest, SecondProcessOfAMemberDoesNotSealTheFirst) {
  EXPECT_EQ(get_expiry({add_lease(make_running_member(1), 2, 400ms), make_restarted_member(2)}),
            kReportTime + 400ms);
}

TEST(LeaseExpiryTest, SecondProcessOfAMemberDoesNotEndTheLeasesOfTheFirst) {
  EXPECT_EQ(get_expiry({add_lease(make_running_member(1), 3, 400ms), make_restarted_member(2),
                        make_silent_member(3)}),
            kReportTime + 400ms);
}

TEST(LeaseExpiryTest, ReportFromANewDiskDoesNotSealTheFormerMember) {
  EXPECT_EQ(get_expiry(
                {add_lease(make_running_member(1), 2, 400ms), lose_disk(make_restarted_member(2))}),
            kReportTime + 400ms);
}

}  // namespace
}  // namespace catena
