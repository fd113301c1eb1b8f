// A volume grows with a chain change, so that each epoch has one size.

#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"
#include "wire/chain.pb.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kOldSize = kVolumeBlocks * kBlockSize;
constexpr std::uint64_t kNewSize = 2 * kOldSize;

class ResizeTest : public ScenarioTest, public ::testing::WithParamInterface<int> {
 protected:
  static admin::Request make_resize(std::uint64_t size_bytes) {
    return parse_admin_request(
        fmt::format("update_volume {{ name: 'v1' size_bytes: {} }}", size_bytes));
  }

  admin::VolumeInfo show_volume() {
    return execute_admin_request(*cluster_, parse_admin_request("show_volume { name: 'v1' }"))
        .value()
        .volume();
  }

  void check_activation(const proto::Volume& activation) {
    const std::uint64_t size_bytes = activation.spec().size_bytes();
    EXPECT_EQ(sizes_.try_emplace(activation.epoch(), size_bytes).first->second, size_bytes)
        << "epoch=" << activation.epoch();
  }

  void check_message(const Message& message) {
    if (message.type == MessageType::kServerCommands) {
      const auto commands = parse_body<proto::ServerCommands>(message);
      for (const proto::Volume& activation : commands.activations()) {
        check_activation(activation);
      }
    } else if (message.type == MessageType::kChangeRequest) {
      check_activation(parse_body<proto::ChangeRequest>(message).activation());
    }
  }

  std::map<Epoch, std::uint64_t> sizes_;
};

TEST_F(ResizeTest, VolumeKeepsItsSizeUntilItsChainHearsTheLeader) {
  for (const NodeId server : start_with_volume()) {
    for (const NodeId replica : cluster_->list_nodes(Role::kConfig)) {
      cluster_->get_network().block_link(replica, server);
      cluster_->get_network().block_link(server, replica);
    }
  }
  ASSERT_FALSE(execute_admin_request(*cluster_, make_resize(kNewSize)));
  EXPECT_EQ(show_volume().size_bytes(), kOldSize);
  EXPECT_EQ(show_volume().pending_size_bytes(), kNewSize);
  EXPECT_EQ(cluster_->get_metadata().get_tenant_usages().at("default").provisioned_bytes, kNewSize);
  EXPECT_EQ(execute_admin_request(*cluster_, make_resize(kOldSize)).error().code,
            ErrorCode::kInvalidArgument);
  complete_write(kFirstBlock);

  cluster_->get_network().heal();
  world_.run_for(10s);
  EXPECT_EQ(show_volume().size_bytes(), kNewSize);
  EXPECT_EQ(show_volume().pending_size_bytes(), 0);
  check_healing();
}

TEST_F(ResizeTest, IdleVolumeGrowsWithoutItsStoppedMember) {
  cluster_->stop_node(start_with_volume().back(), StopMode::kPowerLoss);
  world_.run_for(5s);
  EXPECT_EQ(execute_admin_request(*cluster_, make_resize(kNewSize)).value().volume().size_bytes(),
            kNewSize);
}

// The parameter is the number of commands that precede an outage of the config service.
TEST_P(ResizeTest, EachEpochHasOneSizeAndServesThroughAnOutage) {
  start_with_volume();
  check_activation(cluster_->get_metadata().find_volume(1)->volume());
  int remaining_count = GetParam();
  cluster_->set_message_observer([&](const Message& message) {
    check_message(message);
    remaining_count -= message.type == MessageType::kServerCommands ? 1 : 0;
  });
  submit_admin_request(*cluster_, make_resize(kNewSize), [](const auto&) {});
  ASSERT_TRUE(world_.run_until([&] { return remaining_count <= 0; }, 60s));
  world_.run_for(200us);
  stop_config_service();
  complete_write(kFirstBlock);
  start_config_service();
  world_.run_for(10s);
  cluster_->set_message_observer(nullptr);
  EXPECT_EQ(show_volume().size_bytes(), kNewSize);
  check_healing();
}

INSTANTIATE_TEST_SUITE_P(EachCommand, ResizeTest, ::testing::Range(1, 11));

}  // namespace
}  // namespace catena::sim
