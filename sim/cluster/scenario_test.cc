// Faults of servers and gateways. docs/testing.md maps the first ten tests to reported failures.

#include <algorithm>

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

TEST_F(ScenarioTest, HalfBuiltCopyNeitherServesNorReplacesTheFullOnes) {
  decommission_server(*cluster_, start_with_volume({.server_bandwidth = kSlowBandwidth})[0]);
  const NodeId destination = wait_for_copy(40);
  stop_servers();
  cluster_->start_node(destination);
  expect_read_to_wait(15min);
  start_servers();
  check_healing();
}

TEST_F(ScenarioTest, InterruptedCopyResumesInTheSpaceThatItHolds) {
  decommission_server(*cluster_, start_with_volume({.capacity_blocks = 160,
                                                    .server_bandwidth = kSlowBandwidth})[0]);
  for (int round = 0; round < 3; ++round) {
    const NodeId destination = wait_for_copy(35);
    cluster_->stop_node(destination, StopMode::kPowerLoss);
    cluster_->start_node(destination);
  }
  EXPECT_LT(check_healing().copied_bytes(), kVolumeBlocks * kBlockSize * 5 / 4);
}

TEST_F(ScenarioTest, RepeatedlySlowMemberCopiesOnlyWhatItMissed) {
  const NodeId slow_server = start_with_volume()[1];
  for (int round = 0; round < 5; ++round) {
    cluster_->get_node(slow_server).process->get_loop().pause(5s);
    complete_write(kFirstBlock);
    EXPECT_EQ(std::ranges::count(get_chain(), slow_server), 0);
    complete_write(kFirstBlock);
    wait_until_healthy(*cluster_);
  }
  const auto recovery = check_healing();
  EXPECT_EQ(recovery.new_copies_started(), 0);
  EXPECT_LE(recovery.copied_bytes(), 5 * kBlockSize);
}

TEST_F(ScenarioTest, ServersThatExchangeAddressesKeepTheirOwnReplicas) {
  start_with_volume();
  stop_servers();
  const std::vector<NodeId> servers = cluster_->list_nodes(Role::kStorage);
  for (const NodeId server : servers) {
    std::swap(cluster_->get_node(server).address, cluster_->get_node(servers.front()).address);
  }
  start_servers();
  complete_write(kFirstBlock);
  EXPECT_EQ(check_healing().new_copies_started(), 0);
}

TEST_F(ScenarioTest, LossOfServerInNearlyFullZoneLeavesTheReserve) {
  constexpr std::uint64_t kCapacityBlocks = 400;
  start_cluster({.server_count = 5, .rack_count = 5, .capacity_blocks = kCapacityBlocks});
  for (int count = 0; count < 20; ++count) {
    fill_volume(28);
  }
  world_.run_for(10s);
  decommission_server(*cluster_, get_chain()[0]);
  world_.run_for(5min);
  const admin::ClusterStatus status = get_cluster_status(*cluster_);
  EXPECT_GT(status.recovery().copied_bytes(), 0);
  EXPECT_GT(status.recovery().volumes_blocked_on_space(), 0);
  for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
    if (const auto& store = cluster_->get_node(server).store) {
      EXPECT_LE(store->get_space_usage().used_blocks, kCapacityBlocks * 95 / 100);
    }
  }
  workload_->read_volumes();
}

TEST_F(ScenarioTest, TailThatCommittedMoreThanTheOthersRejoins) {
  const std::vector<NodeId> chain = start_with_volume();
  cluster_->get_network().block_link(chain[2], chain[1]);
  complete_write(kFirstBlock);
  world_.run_for(500ms);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  workload_->read_volumes();
  ASSERT_EQ(get_chain().size(), 2);
  cluster_->get_network().heal();
  start_servers();
  EXPECT_EQ(check_healing().copied_bytes(), 0);
}

TEST_F(ScenarioTest, WritesAcrossTheBackfillCursorReachEveryCopy) {
  decommission_server(*cluster_, start_with_volume({.server_bandwidth = kSlowBandwidth})[1]);
  for (std::uint64_t block = 20; block <= 80; block += 20) {
    wait_for_copy(10);
    complete_write({((block - 15) * kSectorsPerBlock) + 3, ((block + 2) * kSectorsPerBlock) + 5});
  }
  check_healing();
}

TEST_F(ScenarioTest, StaleServerThatRebootsFirstIsNoSourceAndCausesNoRetryStorm) {
  const NodeId stale_server = start_with_volume()[0];
  cluster_->stop_node(stale_server, StopMode::kCrash);
  complete_write(kFirstBlock);
  stop_servers();
  cluster_->start_node(stale_server);
  int message_count = 0;
  cluster_->set_message_observer(
      [&](const Message& message) { message_count += message.receiver == stale_server ? 1 : 0; });
  expect_read_to_wait(100s);
  cluster_->set_message_observer(nullptr);
  EXPECT_LT(message_count, 1000);
  start_servers();
  check_healing();
}

TEST_F(ScenarioTest, GuestSeesNoErrorAcrossGatewayRestartAndLongOutage) {
  start_with_volume();
  get_guest().queue_operations(50);
  world_.run_for(1ms);
  cluster_->stop_node(kFirstGateway, StopMode::kCrash);
  stop_servers();
  cluster_->start_node(kFirstGateway);
  world_.run_for(20min);
  EXPECT_FALSE(get_guest().is_idle());
  start_servers();
  check_healing();
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kOk);
}

TEST_F(ScenarioTest, ServerOnOldDiskDecidesNothingWhileItIsTheOnlyOneRunning) {
  const NodeId server = start_with_volume()[0];
  const DiskImage old_image = cluster_->get_node(server).image;
  complete_write(kFirstBlock);
  const std::vector<NodeId> chain = get_chain();
  for (const NodeId member : chain) {
    cluster_->stop_node(member, StopMode::kPowerLoss);
  }
  cluster_->get_node(server).image = old_image;
  cluster_->start_node(server);
  expect_read_to_wait(15min);
  start_servers();
  check_healing();
}

TEST_F(ScenarioTest, TemporaryMemberAndReturningReplicaMergeAfterTheSurvivorIsLost) {
  const std::vector<NodeId> chain = start_with_volume({.server_count = 5, .rack_count = 5});
  cluster_->get_network().isolate(chain[1]);
  cluster_->get_network().isolate(chain[2]);
  complete_write(kFirstBlock);
  complete_write({kSectorsPerBlock, 2 * kSectorsPerBlock});
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().temporary_members(), 1);
  decommission_server(*cluster_, chain[0]);
  expect_read_to_wait(10s);
  cluster_->get_network().heal();
  check_healing();
}

TEST_F(ScenarioTest, OnlyFullMemberRepairsDamagedBlocksFromRetainedReplicas) {
  const std::vector<NodeId> chain = start_with_volume();
  world_.run_for(1s);
  for (const NodeId server : {chain[1], chain[2]}) {
    cluster_->stop_node(server, StopMode::kCrash);
  }
  complete_write(kFirstBlock);
  complete_write(kFirstBlock);
  Node& survivor = cluster_->get_node(chain[0]);
  for (std::uint64_t block = 10; block < 20; ++block) {
    survivor.image.flip_bit(survivor.geometry.get_data_offset() + (block * kBlockSize));
  }
  // The replicas return, but cannot rejoin the chain.
  for (const NodeId server : {chain[1], chain[2]}) {
    for (const NodeId config_node : cluster_->list_nodes(Role::kConfig)) {
      cluster_->get_network().partition(server, config_node);
    }
    cluster_->start_node(server);
  }
  workload_->read_volumes();
  EXPECT_EQ(survivor.server->get_metrics().repaired_block_count, 10);
}

TEST_F(ScenarioTest, ActivationWithOneFullMemberWithdrawsAPendingDeleteOrder) {
  const NodeId absent_server =
      start_with_volume({.server_count = 5, .rack_count = 5, .replace_delay = 1s})[0];
  cluster_->get_network().isolate(absent_server);
  const auto get_order_count = [this] {
    return cluster_->get_metadata().find_volume(1)->volume().delete_orders_size();
  };
  ASSERT_TRUE(world_.run_until([&] { return get_order_count() == 1; }, 60s));
  const std::vector<NodeId> chain = get_chain();
  cluster_->stop_node(chain[1], StopMode::kCrash);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write(kFirstBlock);
  EXPECT_EQ(get_order_count(), 0);
  cluster_->get_network().heal();
  start_servers();
  check_healing();
}

TEST_F(ScenarioTest, HealthyVolumeServesThroughFiveMinutesWithoutConfigService) {
  start_with_volume();
  stop_config_service();
  for (int round = 0; round < 30; ++round) {
    world_.run_for(10s);
    get_guest().queue_operations(20);
    workload_->wait_until_idle("I7", 100ms);
  }
  EXPECT_EQ(get_guest().get_success_count(), 601);
}

TEST_F(ScenarioTest, RecordLostOnAClosedConnectionIsResentWithoutATimeout) {
  const std::vector<NodeId> chain = start_with_volume();
  for (const std::size_t index : {0, 1}) {
    complete_write(kFirstBlock);
    get_guest().write(kFirstBlock);
    wait_for_message([&](const Message& message) {
      return message.type == MessageType::kAppend && message.sender == chain[index];
    });
    cluster_->get_node(chain[index])
        .process->get_transport()
        .reset_connections(chain[index + 1], Lane::kData);
    workload_->wait_until_idle("write after a reset", 40ms);
  }
}

TEST_F(ScenarioTest, StoppingMemberLeavesAtOnceAfterABriefStall) {
  const std::vector<NodeId> chain = start_with_volume();
  world_.run_for(5s);
  cluster_->get_node(chain.back()).process->get_loop().pause(200ms);
  complete_write(kFirstBlock);
  ASSERT_EQ(get_chain(), chain);
  Node& head = cluster_->get_node(chain.front());
  head.process->get_loop().defer([&head] { head.server->request_stop([] {}); });
  EXPECT_TRUE(world_.run_until([&] { return get_chain().size() == 2; }, 500ms));
}

}  // namespace
}  // namespace catena::sim
