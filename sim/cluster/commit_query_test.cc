// Members return on old disks, and only a running gateway knows of the later write.

#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class CommitQueryTest : public ScenarioTest {
 protected:
  CommitQueryTest() : chain_(start_with_volume()) {
    world_.run_for(3s);
    for (const NodeId server : chain_) {
      images_.push_back(cluster_->get_node(server).image);
    }
    stop_config_service();
  }

  // Exchanges the disks of the first `server_count` members with `images_`.
  void swap_disks(std::size_t server_count) {
    stop_servers();
    for (std::size_t index = 0; index < server_count; ++index) {
      std::swap(cluster_->get_node(chain_[index]).image, images_[index]);
    }
  }

  void start_zone() {
    start_servers();
    start_config_service();
  }

  void expect_wait_for_confirmation() {
    world_.run_for(20s);
    const auto response =
        execute_admin_request(*cluster_, parse_admin_request("explain_volume { name: 'v1' }"));
    EXPECT_TRUE(response->explanation().reason().contains("lack acknowledged writes"))
        << response->explanation().reason();
  }

  std::vector<NodeId> chain_;
  std::vector<DiskImage> images_;
};

TEST_F(CommitQueryTest, TwoOldDisksBesideABlankOneWaitForTheOriginalDisks) {
  complete_write(kFirstBlock);
  swap_disks(2);
  cluster_->erase_disk(chain_[2]);
  start_zone();
  expect_wait_for_confirmation();
  expect_read_to_wait(20s);

  swap_disks(2);
  start_servers();
  check_healing();
}

TEST_F(CommitQueryTest, ThreeOldDisksStillWaitAfterTheGatewayAndTheLeaderHaveRestarted) {
  complete_write(kFirstBlock);
  swap_disks(3);
  start_zone();
  expect_wait_for_confirmation();

  stop_config_service();
  cluster_->stop_node(kFirstGateway, StopMode::kCrash);
  start_config_service();
  expect_wait_for_confirmation();
}

TEST_F(CommitQueryTest, NewLeaderWaitsForAGatewayThatConnectsLate) {
  complete_write(kFirstBlock);
  swap_disks(3);
  for (const NodeId config : cluster_->list_nodes(Role::kConfig)) {
    cluster_->get_network().partition(kFirstGateway, config);
  }
  start_zone();
  wait_for_message(
      [](const Message& message) { return message.type == MessageType::kServerReports; });
  world_.run_for(500ms);
  cluster_->get_network().heal();
  expect_wait_for_confirmation();
}

TEST_F(CommitQueryTest, LeaderWaitsForTheGatewayOfASessionToReconnect) {
  complete_write(kFirstBlock);
  for (const NodeId config : cluster_->list_nodes(Role::kConfig)) {
    cluster_->get_network().partition(kFirstGateway, config);
  }
  for (const NodeId server : chain_) {
    cluster_->stop_node(server, StopMode::kPowerLoss);
  }
  start_config_service();
  world_.run_for(20s);
  swap_disks(3);
  start_servers();
  wait_for_message([](const Message& message) {
    return message.type == MessageType::kServerReports &&
           !parse_body<proto::ServerReports>(message).seals().empty();
  });
  world_.run_for(500ms);
  cluster_->get_network().heal();
  expect_wait_for_confirmation();
}

TEST_F(CommitQueryTest, CurrentDisksResumeAlthoughTheGatewayHangs) {
  complete_write(kFirstBlock);
  start_config_service();
  world_.run_for(10s);
  const Epoch epoch = cluster_->get_metadata().find_volume(1)->volume().epoch();
  cluster_->get_network().isolate(kFirstGateway);
  stop_servers();
  start_servers();
  EXPECT_TRUE(world_.run_until(
      [&] { return cluster_->get_metadata().find_volume(1)->volume().epoch() > epoch; }, 10s));
}

}  // namespace
}  // namespace catena::sim
