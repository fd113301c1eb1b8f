#include "sim/checks/volume_checker.h"

#include <gtest/gtest.h>

namespace catena::sim {
namespace {

constexpr ClientNumber kOldClient = 1;
constexpr ClientNumber kNewClient = 2;
constexpr Interval kSectors{0, 1};

class FencingTest : public testing::Test {
 protected:
  FencingTest() { complete_write(kOldClient); }

  Tick start_write(ClientNumber client) { return checker_.start_write(client, kSectors, false); }
  void complete_write(ClientNumber client) {
    checker_.finish_write(start_write(client), kSectors, IoStatus::kOk);
  }
  void read_value(Tick write) {
    checker_.finish_read(checker_.start_read(kNewClient), kSectors,
                         {.data = {checker_.make_content(write, kSectors)}});
  }

  VolumeChecker checker_{"volume", 1};
};

TEST_F(FencingTest, PendingWriteMayNotOverwriteItsSuccessorsWrite) {
  const Tick pending_write = start_write(kOldClient);
  complete_write(kNewClient);
  EXPECT_DEATH(read_value(pending_write), "not linearizable");
}

TEST_F(FencingTest, RefusedWriteMayNotTakeEffect) {
  complete_write(kNewClient);
  const Tick refused_write = start_write(kOldClient);
  checker_.finish_write(refused_write, kSectors, IoStatus::kFenced);
  EXPECT_DEATH(read_value(refused_write), "not linearizable");
}

TEST_F(FencingTest, AttachDoesNotReviveARefusedWrite) {
  const Tick refused_write = start_write(kOldClient);
  checker_.finish_write(refused_write, kSectors, IoStatus::kFenced);
  complete_write(kNewClient);
  checker_.start_session_change(kOldClient);
  EXPECT_DEATH(read_value(refused_write), "not linearizable");
}

TEST_F(FencingTest, AttachMakesAPendingWriteValidAgain) {
  const Tick pending_write = start_write(kOldClient);
  complete_write(kNewClient);
  checker_.start_session_change(kOldClient);
  EXPECT_EXIT((read_value(pending_write), std::_Exit(0)), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace catena::sim
