#include "sim/checks/volume_checker.h"

#include <gtest/gtest.h>

namespace catena::sim {
namespace {

constexpr NodeId kOldGateway = make_node_id(Role::kGateway, 1);
constexpr NodeId kNewGateway = make_node_id(Role::kGateway, 2);
constexpr Interval kSectors{0, 1};

class FencingTest : public testing::Test {
 protected:
  FencingTest() { complete_write(kOldGateway); }

  Tick start_write(NodeId gateway) { return checker_.start_write(gateway, kSectors, false); }
  void complete_write(NodeId gateway) {
    checker_.finish_write(start_write(gateway), kSectors, IoStatus::kOk);
  }
  void read_value(Tick write) {
    checker_.finish_read(checker_.start_read(kNewGateway), kSectors,
                         {.data = {checker_.make_content(write, kSectors)}});
  }

  VolumeChecker checker_{"volume", 1};
};

TEST_F(FencingTest, PendingWriteMayNotOverwriteItsSuccessorsWrite) {
  const Tick pending_write = start_write(kOldGateway);
  complete_write(kNewGateway);
  EXPECT_DEATH(read_value(pending_write), "not linearizable");
}

TEST_F(FencingTest, RefusedWriteMayNotTakeEffect) {
  complete_write(kNewGateway);
  const Tick refused_write = start_write(kOldGateway);
  checker_.finish_write(refused_write, kSectors, IoStatus::kFenced);
  EXPECT_DEATH(read_value(refused_write), "not linearizable");
}

TEST_F(FencingTest, AttachMakesAPendingWriteValidAgain) {
  const Tick pending_write = start_write(kOldGateway);
  complete_write(kNewGateway);
  checker_.start_session_change(kOldGateway);
  EXPECT_EXIT((read_value(pending_write), std::_Exit(0)), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace catena::sim
