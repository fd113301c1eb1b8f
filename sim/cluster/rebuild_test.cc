// Rebuilds of an empty or restored config store, with moved volumes and with missing, blank and
// unknown servers.

#include <gmock/gmock.h>

#include <algorithm>

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

using ::testing::HasSubstr;

constexpr ClusterOptions kSixServers{.server_count = 6, .rack_count = 6};

class RebuildTest : public ScenarioTest {
 protected:
  Result<admin::Response> execute_request(const std::string& text) {
    return execute_admin_request(*cluster_, parse_admin_request(text));
  }

  MetadataBatch save_store() { return cluster_->get_metadata_cluster().make_snapshot(); }

  void restore_store(const MetadataBatch& backup) {
    cluster_->roll_back_metadata(backup);
    world_.run_for(5s);
  }

  // Returns the error message, or an empty string.
  std::string rebuild_store(bool is_forced = false) {
    const auto result = execute_request(fmt::format("rebuild {{ force: {} }}", is_forced));
    world_.run_for(5s);
    return result ? "" : result.error().message;
  }

  void stop_nodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      cluster_->stop_node(node, StopMode::kPowerLoss);
    }
  }

  // Moves the volume off `servers`, overwrites a block, and returns the new chain.
  std::vector<NodeId> move_volume(const std::vector<NodeId>& servers) {
    for (const NodeId server : servers) {
      start_drain(server);
    }
    world_.run_for(60s);
    complete_write(kFirstBlock);
    world_.run_for(10s);
    const std::vector<NodeId> chain = get_chain();
    EXPECT_EQ(std::ranges::find_first_of(chain, servers), chain.end());
    return chain;
  }

  void adopt_missed_volume() {
    start_servers();
    world_.run_for(5s);
    ASSERT_EQ(rebuild_store(), "");
    check_healing();
    EXPECT_TRUE(has_volume("v1"));
    EXPECT_EQ(get_guest().get_last_status(), IoStatus::kOk);
  }

  bool has_volume(const std::string& name) {
    return cluster_->get_metadata().get_volume_names().contains(name);
  }

  std::string list_problems() { return get_cluster_status(*cluster_).DebugString(); }
};

TEST_F(RebuildTest, VolumeThatMovedToServersUnknownToTheStoreSurvivesAForcedRebuild) {
  const std::vector<NodeId> old_chain = start_with_volume({.server_count = 3, .rack_count = 6});
  const MetadataBatch backup = save_store();
  cluster_->add_servers(3, cluster_->get_options().capacity_blocks);
  world_.run_for(2s);
  stop_nodes(move_volume(old_chain));
  restore_store(backup);
  cluster_->get_monitor().discard_history(1);  // The first rebuild commits the old epoch.

  EXPECT_THAT(rebuild_store(), HasSubstr("3 servers have not reported"));
  ASSERT_EQ(rebuild_store(true), "");
  expect_read_to_wait(30s);
  adopt_missed_volume();
}

TEST_F(RebuildTest, GatewayWithAnOutdatedChainDoesNotProveADeletion) {
  const std::vector<NodeId> old_chain = start_with_volume(kSixServers);
  cluster_->get_network().isolate(kFirstGateway);
  std::ranges::for_each(old_chain, [this](NodeId server) { start_drain(server); });
  world_.run_for(60s);
  stop_nodes(get_chain());
  restore_store({});
  ASSERT_EQ(rebuild_store(true), "");
  cluster_->get_network().heal();

  expect_read_to_wait(30s);
  adopt_missed_volume();
}

// The former member has not restarted, so it would pass as a witness.
TEST_F(RebuildTest, FormerMemberDoesNotContinueAVolumeWhileServersAreMissing) {
  const std::vector<NodeId> old_chain = start_with_volume(kSixServers);
  const Epoch old_epoch = cluster_->get_metadata().find_volume(1)->volume().epoch();
  const MetadataBatch backup = save_store();
  cluster_->get_network().isolate(old_chain[0]);
  ASSERT_TRUE(execute_request(fmt::format("remove_server {{ server: '{}' }}", old_chain[0])));
  stop_nodes(move_volume({old_chain[1], old_chain[2]}));
  cluster_->roll_back_metadata(backup);
  cluster_->get_monitor().discard_history(1);  // The first rebuild commits the old epoch.
  cluster_->get_network().heal();
  world_.run_for(5s);

  EXPECT_THAT(rebuild_store(), HasSubstr("3 servers have not reported"));
  ASSERT_EQ(rebuild_store(true), "");
  expect_read_to_wait(30s);
  EXPECT_EQ(cluster_->get_metadata().find_volume(1)->volume().epoch(), old_epoch);
  EXPECT_THAT(list_problems(), HasSubstr("may have moved"));
  adopt_missed_volume();
}

TEST_F(RebuildTest, SalvageWaitsForRetainedReplicasOnMissingServers) {
  const std::vector<NodeId> chain = start_with_volume(kSixServers);
  ASSERT_TRUE(execute_request("pause_recovery {}"));
  stop_nodes({chain[1], chain[2]});
  complete_write(kFirstBlock);
  restore_store({});
  ASSERT_TRUE(execute_request("rebuild { force: true }"));
  stop_nodes({chain[0]});
  cluster_->erase_disk(chain[0]);
  cluster_->start_node(chain[0]);
  world_.run_for(10s);

  const auto salvage =
      execute_request("salvage_volume { name: 'v1' accept_loss: true force: true }");
  ASSERT_FALSE(salvage);
  EXPECT_THAT(salvage.error().message, HasSubstr(format_node_id(chain[1])));
}

TEST_F(RebuildTest, ServerThatWasReadmittedAfterTheBackupIsAwaited) {
  start_cluster({});
  const NodeId server = cluster_->list_nodes(Role::kStorage).back();
  ASSERT_TRUE(execute_request(fmt::format("remove_server {{ server: '{}' }}", server)));
  const MetadataBatch backup = save_store();
  ASSERT_TRUE(execute_request(fmt::format("add_server {{ server: '{}' }}", server)));
  fill_volume(kVolumeBlocks);
  world_.run_for(10s);
  stop_nodes({server});
  restore_store(backup);

  EXPECT_THAT(rebuild_store(), HasSubstr(format_node_id(server)));
  start_servers();
  ASSERT_EQ(rebuild_store(), "");
  EXPECT_EQ(get_cluster_status(*cluster_).servers().up(), 4);
}

TEST_F(RebuildTest, RemovedServerIsNotAwaitedByTheRebuildOfAnEmptyStore) {
  const NodeId server = start_with_volume().front();
  decommission_server(*cluster_, server);
  check_healing();
  restore_store({});
  ASSERT_EQ(rebuild_store(), "");
  check_healing();
  EXPECT_EQ(get_cluster_status(*cluster_).problems_size(), 0) << list_problems();
}

TEST_F(RebuildTest, RefusedRebuildLeavesTheZoneWorking) {
  const std::vector<NodeId> chain = start_with_volume(kSixServers);
  world_.run_for(10s);
  stop_nodes(chain);
  restore_store({});
  ASSERT_EQ(rebuild_store(true), "");
  cluster_->start_node(chain[0]);
  world_.run_for(5s);

  EXPECT_THAT(rebuild_store(), HasSubstr("2 servers have not reported"));
  EXPECT_FALSE(cluster_->get_metadata().get_cluster().is_rolled_back());
  fill_volume(4);
  adopt_missed_volume();
}

TEST_F(RebuildTest, ReplicaOfAVolumeThatWasDeletedAfterARebuildIsReclaimed) {
  const NodeId server = start_with_volume().front();
  restore_store({});
  ASSERT_EQ(rebuild_store(), "");
  stop_nodes({server});
  ASSERT_TRUE(execute_request(fmt::format("remove_server {{ server: '{}' }}", server)));
  workload_->delete_volume(get_guest().get_volume());
  world_.run_for(10s);
  cluster_->start_node(server);
  ASSERT_TRUE(execute_request(fmt::format("add_server {{ server: '{}' }}", server)));
  check_healing();
}

TEST_F(RebuildTest, LaterDeletionsDoNotDisplaceOneThatAServerHasMissed) {
  const NodeId server = start_with_volume().front();
  stop_nodes({server});
  world_.run_for(3s);
  workload_->delete_volume(get_guest().get_volume());
  world_.run_for(3s);
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(execute_request("create_volume { name: 'other' size_bytes: 4096 count: 10 }"));
    ASSERT_TRUE(execute_request("delete_volume { name: 'other' count: 10 }"));
  }
  world_.run_for(3s);
  cluster_->roll_back_metadata({});
  cluster_->start_node(server);
  world_.run_for(5s);

  ASSERT_EQ(rebuild_store(), "");
  EXPECT_FALSE(has_volume("v1"));
  check_healing();
}

TEST_F(RebuildTest, BlankServersDoNotConfirmARestoredStore) {
  start_cluster({.server_count = 7, .rack_count = 7});
  const MetadataBatch backup = save_store();
  fill_volume(kVolumeBlocks);
  const std::vector<NodeId> chain = get_chain();
  stop_servers();
  cluster_->roll_back_metadata(backup);
  for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
    if (std::ranges::count(chain, server) == 0) {
      cluster_->erase_disk(server);
      cluster_->start_node(server);
    }
  }
  world_.run_for(10s);
  EXPECT_THAT(list_problems(), HasSubstr("config_starting"));
  adopt_missed_volume();
}

TEST_F(RebuildTest, DrainedServersThatStayOffDoNotDelayARestart) {
  const std::vector<NodeId> old_chain = start_with_volume(kSixServers);
  move_volume(old_chain);
  stop_nodes(old_chain);
  stop_config_service();
  start_config_service();
  EXPECT_TRUE(execute_request(fmt::format("remove_server {{ server: '{}' }}", old_chain[0])));
}

}  // namespace
}  // namespace catena::sim
