#include "sim/checks/volume_checker.h"

#include <gtest/gtest.h>

namespace catena::sim {
namespace {

constexpr ClientNumber kOldClient = 1;
constexpr ClientNumber kNewClient = 2;
constexpr Interval kSectors{0, 1};

class OwnershipCheckTest : public testing::Test {
 protected:
  OwnershipCheckTest() {
    open_client(kOldClient);
    complete_write(kOldClient);
    open_client(kNewClient);
  }

  void open_client(ClientNumber client) {
    ownership_.start_open(client, checker_.take_tick());
    ownership_.finish_open(client, checker_.take_tick(), false);
  }
  Tick start_write(ClientNumber client) { return checker_.start_write(client, kSectors, false); }
  void complete_write(ClientNumber client) {
    checker_.finish_write(start_write(client), kSectors, IoStatus::kOk);
  }
  void read_value(Tick write) {
    checker_.finish_read(checker_.start_read(kNewClient), kSectors,
                         {.data = {checker_.make_content(write, kSectors)}});
  }

  VolumeChecker checker_{"volume", 1};
  OwnershipChecker& ownership_ = checker_.get_ownership();
};

TEST_F(OwnershipCheckTest, PendingWriteMayNotOverwriteItsSuccessorsWrite) {
  const Tick pending_write = start_write(kOldClient);
  complete_write(kNewClient);
  EXPECT_DEATH(read_value(pending_write), "not linearizable");
}

TEST_F(OwnershipCheckTest, RefusedWriteMayNotTakeEffect) {
  complete_write(kNewClient);
  const Tick refused_write = start_write(kOldClient);
  checker_.finish_write(refused_write, kSectors, IoStatus::kNotOwner);
  EXPECT_DEATH(read_value(refused_write), "not linearizable");
}

TEST_F(OwnershipCheckTest, HandoverDoesNotReviveARefusedWrite) {
  const Tick refused_write = start_write(kOldClient);
  checker_.finish_write(refused_write, kSectors, IoStatus::kNotOwner);
  complete_write(kNewClient);
  ownership_.start_handover(kOldClient);
  checker_.unfence_writes(kOldClient);
  EXPECT_DEATH(read_value(refused_write), "not linearizable");
}

TEST_F(OwnershipCheckTest, HandoverMakesAPendingWriteValidAgain) {
  const Tick pending_write = start_write(kOldClient);
  complete_write(kNewClient);
  ownership_.start_handover(kOldClient);
  checker_.unfence_writes(kOldClient);
  EXPECT_EXIT((read_value(pending_write), std::_Exit(0)), testing::ExitedWithCode(0), "");
}

TEST_F(OwnershipCheckTest, NewerClientMayNotWriteAfterAWriteThatFollowsItsFirstAccess) {
  const Tick read = checker_.take_tick();
  ownership_.finish_request(kNewClient, read, checker_.take_tick(), false);
  complete_write(kOldClient);
  EXPECT_DEATH(complete_write(kNewClient), "is outdated");
}

TEST_F(OwnershipCheckTest, ClientWithAnUnknownPastMayNotWriteToAWrittenVolume) {
  ownership_.mark_unknown_past(3);
  open_client(3);
  EXPECT_DEATH(complete_write(3), "is outdated");
}

TEST_F(OwnershipCheckTest, OnlyAClientThatRunsAtTheFirstAccessExplainsARefusal) {
  ownership_.end_client(kOldClient, checker_.take_tick());
  start_write(kNewClient);
  EXPECT_FALSE(ownership_.may_be_refused(kNewClient));
  open_client(3);
  start_write(3);
  EXPECT_TRUE(ownership_.may_be_refused(3));
}

}  // namespace
}  // namespace catena::sim
