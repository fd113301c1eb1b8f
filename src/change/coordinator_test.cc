#include "change/coordinator.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

constexpr Epoch kLastEpoch = 7;
constexpr Epoch kEpoch = 9;

NodeId make_server(std::uint32_t number) { return make_node_id(Role::kStorage, number); }

proto::Member make_member(std::uint32_t number) {
  proto::Member member;
  member.set_server(std::to_underlying(make_server(number)));
  return member;
}

// Changes the chain of servers 0, 1 and 2 to servers 3, 1 and 2.
class ChangeCoordinatorTest : public ::testing::Test {
 protected:
  ChangeCoordinatorTest() {
    record_.set_epoch(kLastEpoch);
    for (const std::uint32_t number : {0, 1, 2}) {
      *record_.add_members() = make_member(number);
    }
    for (const std::uint32_t number : {3, 1, 2}) {
      coordinator_.add_member(make_member(number), 1);
    }
    coordinator_.add_leaving_members();
  }

  Participant& get_participant(std::uint32_t number) {
    return *coordinator_.find_participant(make_server(number));
  }

  bool report_seal(std::uint32_t number, LogIndex last_index, bool has_restarted = false,
                   Epoch sealed_epoch = kEpoch) {
    proto::SealReport report;
    report.set_first_prepared_epoch(has_restarted ? Epoch{0} : kLastEpoch);
    report.mutable_status()->set_sealed_epoch(sealed_epoch);
    report.mutable_status()->set_prepared_epoch(kLastEpoch);
    report.mutable_status()->set_last_index(last_index);
    return coordinator_.handle_seal_report(get_participant(number), report, TimePoint());
  }

  proto::Volume record_;
  ChangeCoordinator coordinator_{record_, kEpoch};
};

TEST_F(ChangeCoordinatorTest, SealForAnotherEpochIsARefusal) {
  EXPECT_FALSE(report_seal(1, 5, false, kEpoch + 1));
  EXPECT_TRUE(coordinator_.is_awaited(get_participant(1)));
  EXPECT_FALSE(coordinator_.reconcile());
}

TEST_F(ChangeCoordinatorTest, LeavingMemberIsNoSourceIfTheOthersSuffice) {
  ASSERT_TRUE(report_seal(0, 8));
  ASSERT_TRUE(report_seal(1, 6));
  ASSERT_TRUE(coordinator_.reconcile());

  EXPECT_EQ(NodeId{coordinator_.make_prepare().source()}, make_server(1));
  EXPECT_EQ(coordinator_.make_prepare().last_index(), 6);
  EXPECT_FALSE(coordinator_.get_rollback());
}

TEST_F(ChangeCoordinatorTest, LeavingMemberIsTheSourceOfALongerLogIfTheOthersHaveRestarted) {
  ASSERT_TRUE(report_seal(1, 6, true));
  ASSERT_TRUE(report_seal(2, 6, true));
  EXPECT_FALSE(coordinator_.reconcile());
  ASSERT_TRUE(report_seal(0, 8, true));
  ASSERT_TRUE(coordinator_.reconcile());

  EXPECT_EQ(NodeId{coordinator_.make_prepare().source()}, make_server(0));
  EXPECT_EQ(coordinator_.get_rollback().value_or(proto::Rollback()).last_index(), 8);
}

TEST_F(ChangeCoordinatorTest, ConfirmationMakesARollbackEvenIfEveryMemberHasReported) {
  for (const std::uint32_t number : {0, 1, 2}) {
    ASSERT_TRUE(report_seal(number, 6, true));
  }
  EXPECT_FALSE(coordinator_.reconcile(7));
  get_participant(1).confirmation = Confirmation::kAcceptLoss;
  ASSERT_TRUE(coordinator_.reconcile(7));

  EXPECT_TRUE(coordinator_.is_loss_accepted());
  EXPECT_TRUE(coordinator_.get_rollback());
}

TEST_F(ChangeCoordinatorTest, RestartedWitnessesWithALostMemberMakeARollback) {
  get_participant(0).is_disk_lost = true;
  ASSERT_TRUE(report_seal(1, 6, true));
  EXPECT_FALSE(coordinator_.reconcile());
  ASSERT_TRUE(report_seal(2, 4, true));
  ASSERT_TRUE(coordinator_.reconcile());

  const proto::Prepare prepare = coordinator_.make_prepare();
  ASSERT_EQ(prepare.rollbacks_size(), 1);
  EXPECT_EQ(prepare.rollbacks(0).last_index(), 6);
}

TEST_F(ChangeCoordinatorTest, DecisionAwaitsEveryMemberAndMakesTheFirstFullOneTheHead) {
  ASSERT_TRUE(report_seal(1, 6));
  ASSERT_TRUE(coordinator_.reconcile());
  for (const std::uint32_t number : {1, 2, 3}) {
    EXPECT_TRUE(coordinator_.is_any_awaited(coordinator_.get_participants()));
    ChangeCoordinator::handle_prepared(get_participant(number), number != 3);
  }

  EXPECT_FALSE(coordinator_.is_any_awaited(coordinator_.get_participants()));
  const proto::ChainDecision decision = coordinator_.make_decision();
  ASSERT_EQ(decision.members_size(), 3);
  EXPECT_EQ(NodeId{decision.members(0).server()}, make_server(1));
  EXPECT_EQ(NodeId{decision.members(1).server()}, make_server(3));
  EXPECT_EQ(NodeId{decision.members(2).server()}, make_server(2));
}

}  // namespace
}  // namespace catena
