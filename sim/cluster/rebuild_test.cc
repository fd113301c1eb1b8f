// Rebuilds of an empty or restored config store, with moved volumes and with missing, blank and
// unknown servers.

#include <gmock/gmock.h>

#include <algorithm>

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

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

  void expect_retirement_to_be_refused(NodeId server) {
    const auto get_error = [&](std::string_view operation) {
      const auto result = execute_request(fmt::format("{} {{ server: '{}' }}", operation, server));
      return result ? "" : result.error().message;
    };
    EXPECT_THAT(get_error("drain_server"), HasSubstr("catena config rebuild"));
    stop_nodes({server});
    world_.run_for(5s);
    EXPECT_THAT(get_error("remove_server"), HasSubstr("catena config rebuild"));
  }

  void restore_store_without_revocation() {
    start_with_volume();
    ASSERT_TRUE(execute_request("add_credential { tenant: 'default' identity: 'revoked' }"));
    const MetadataBatch backup = save_store();
    ASSERT_TRUE(execute_request("revoke_credential { identity: 'revoked' }"));
    restore_store(backup);
  }

  // Rebuilds the store, and resumes all credentials.
  int count_resumed_credentials() {
    EXPECT_EQ(rebuild_store(), "");
    EXPECT_TRUE(execute_request("resume_credentials { all: true }"));
    return cluster_->get_metadata().get_tenants().at("default").credentials_size();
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
  cluster_->get_monitor().allow_outdated_record(1);

  EXPECT_THAT(rebuild_store(), HasSubstr("3 servers have not reported"));
  ASSERT_EQ(rebuild_store(true), "");
  expect_read_to_wait(30s);
  adopt_missed_volume();
}

TEST_F(RebuildTest, ServerOfAMissedVolumeIsRetiredOnlyAfterTheNextRebuild) {
  const std::vector<NodeId> chain = start_with_volume(kSixServers);
  stop_nodes(chain);
  restore_store({});
  ASSERT_EQ(rebuild_store(true), "");
  start_servers();
  world_.run_for(5s);

  expect_retirement_to_be_refused(chain[0]);
  adopt_missed_volume();
  EXPECT_TRUE(execute_request(fmt::format("drain_server {{ server: '{}' }}", chain[0])));
}

TEST_F(RebuildTest, ServerThatHasStayedDownSinceTheRebuildIsRetiredOnlyByForce) {
  const std::vector<NodeId> chain = start_with_volume(kSixServers);
  stop_nodes(chain);
  restore_store({});
  ASSERT_EQ(rebuild_store(true), "");
  for (const NodeId server : chain) {
    expect_retirement_to_be_refused(server);
  }
  EXPECT_TRUE(
      execute_request(fmt::format("remove_server {{ server: '{}' force: true }}", chain[0])));
}

TEST_F(RebuildTest, NewLeaderKnowsThatAStoppedServerHoldsAMissedVolume) {
  const std::vector<NodeId> chain = start_with_volume(kSixServers);
  stop_nodes(chain);
  restore_store({});
  ASSERT_EQ(rebuild_store(true), "");
  start_servers();
  world_.run_for(5s);
  stop_nodes({chain[0]});
  cluster_->get_metadata_cluster().depose_leader();
  world_.run_for(5s);

  expect_retirement_to_be_refused(chain[0]);
  adopt_missed_volume();
  EXPECT_EQ(cluster_->get_metadata().get_servers().at(chain[0]).missed_volume_id(), 0);
}

TEST_F(RebuildTest, ServerOfAMissedEpochIsRetiredOnlyByForce) {
  const std::vector<NodeId> old_chain = start_with_volume(kSixServers);
  const MetadataBatch backup = save_store();
  const std::vector<NodeId> chain = move_volume(old_chain);
  stop_nodes(chain);
  stop_nodes(old_chain);
  restore_store(backup);
  cluster_->get_monitor().allow_outdated_record(1);
  ASSERT_EQ(rebuild_store(true), "");
  start_servers();
  world_.run_for(10s);

  expect_retirement_to_be_refused(chain[0]);
  EXPECT_TRUE(
      execute_request(fmt::format("remove_server {{ server: '{}' force: true }}", chain[0])));
}

TEST_F(RebuildTest, EmptyOutdatedReplicaOfAMissedVolumeIsNoLeftover) {
  start_cluster({.server_count = 3, .rack_count = 6});
  cluster_->stop_node(kFirstGateway, StopMode::kCrash);  // Even an open would be a record.
  workload_->create_volume(kVolumeBlocks, {kFirstGateway}, {});
  world_.run_for(5s);
  const std::vector<NodeId> chain = get_chain();
  stop_nodes({chain[0]});
  cluster_->start_node(kFirstGateway);
  workload_->wait_until_idle("connection");
  complete_write(kFirstBlock);
  world_.run_for(10s);
  stop_nodes(chain);
  cluster_->add_servers(3, cluster_->get_options().capacity_blocks);
  world_.run_for(5s);
  fill_volume(1, {kSecondGateway});  // The rebuild finds an id above that of the missed volume.
  restore_store({});
  ASSERT_EQ(rebuild_store(true), "");

  cluster_->start_node(chain[0]);
  world_.run_for(30s);
  EXPECT_THAT(list_problems(), HasSubstr("catena config rebuild"));
  adopt_missed_volume();
}

TEST_F(RebuildTest, UnfinishedCreationOfARestoredStoreIsNotPlacedAnew) {
  start_cluster(kSixServers);
  workload_->create_volume(kVolumeBlocks, {kFirstGateway}, {});
  ASSERT_TRUE(world_.run_until([this] { return has_volume("v1"); }, 10s));
  const MetadataBatch backup = save_store();
  ASSERT_EQ(cluster_->get_metadata().find_volume(1)->volume().epoch(), 0);
  workload_->wait_until_idle("volume creation");
  complete_write(kFirstBlock);
  world_.run_for(3s);
  stop_nodes(get_chain());
  restore_store(backup);
  cluster_->get_monitor().allow_outdated_record(1);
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
  cluster_->get_monitor().allow_outdated_record(1);
  cluster_->get_network().heal();
  world_.run_for(5s);

  EXPECT_THAT(rebuild_store(), HasSubstr("3 servers have not reported"));
  ASSERT_EQ(rebuild_store(true), "");
  expect_read_to_wait(30s);
  EXPECT_EQ(cluster_->get_metadata().find_volume(1)->volume().epoch(), old_epoch);
  EXPECT_THAT(list_problems(), HasSubstr("may have moved"));
  adopt_missed_volume();
}

TEST_F(RebuildTest, ConfirmationOfAVolumeThatMayHaveMovedIsReportedAsDataLoss) {
  const std::vector<NodeId> old_chain = start_with_volume(kSixServers);
  const MetadataBatch backup = save_store();
  cluster_->get_network().isolate(old_chain[0]);
  ASSERT_TRUE(execute_request(fmt::format("remove_server {{ server: '{}' }}", old_chain[0])));
  stop_nodes(move_volume({old_chain[1], old_chain[2]}));
  cluster_->roll_back_metadata(backup);
  cluster_->get_monitor().allow_outdated_record(1);
  cluster_->get_monitor().discard_history(1);
  cluster_->get_network().heal();
  world_.run_for(5s);
  ASSERT_EQ(rebuild_store(true), "");

  const std::string text = fmt::format("confirm_witness {{ name: 'v1' server: '{}'", old_chain[0]);
  ASSERT_FALSE(execute_request(text + "}"));
  ASSERT_TRUE(execute_request(text + " accept_loss: true }"));
  EXPECT_TRUE(cluster_->get_metadata().find_volume(1)->volume().has_data_loss());
}

class MissedSpecTest : public RebuildTest {
 protected:
  // Restores the store as it was before `requests`, and rebuilds it without `chain`.
  void lose_requests(const std::vector<NodeId>& chain, const std::vector<std::string>& requests) {
    world_.run_for(2s);
    const MetadataBatch backup = save_store();
    for (const std::string& request : requests) {
      ASSERT_TRUE(execute_request(request)) << request;
    }
    lose_store(backup, chain);
  }

  void lose_store(const MetadataBatch& backup, const std::vector<NodeId>& chain) {
    world_.run_for(2s);
    stop_config_service();
    stop_nodes(chain);
    restore_store(backup);
    start_config_service();
    world_.run_for(5s);
    ASSERT_EQ(rebuild_store(true), "");
  }

  // Rebuilds a store that lacks the last epoch of a new volume, without that epoch's members.
  void lose_chain_change() {
    const std::vector<NodeId> old_chain = start_with_volume(kSixServers);
    const MetadataBatch backup = save_store();
    stop_nodes({old_chain[0]});
    cluster_->start_node(old_chain[0]);
    complete_write(kFirstBlock);
    check_healing();
    cluster_->get_monitor().allow_outdated_record(1);
    lose_store(backup, old_chain);
  }

  const proto::VolumeSpec& get_spec(VolumeId id) {
    return cluster_->get_metadata().find_volume(id)->volume().spec();
  }

  static std::string make_renaming(std::string_view name, std::string_view new_name) {
    return fmt::format("rename_volume {{ name: '{}' new_name: '{}' }}", name, new_name);
  }

  static std::string make_update(bool is_read_only, std::uint64_t limit) {
    return fmt::format(
        "update_volume {{ name: 'v1' read_only: {0} iops_limit: {1} bandwidth_limit: {1} "
        "burst_seconds: {2} }}",
        is_read_only, limit, limit / 100'000);
  }

  void expect_settings(bool is_read_only, std::uint64_t limit) {
    EXPECT_EQ(get_spec(1).is_read_only(), is_read_only);
    EXPECT_EQ(get_spec(1).iops_limit(), limit);
    EXPECT_EQ(get_spec(1).bandwidth_limit(), limit);
    EXPECT_EQ(get_spec(1).burst_seconds(), limit / 100'000);
  }
};

TEST_F(MissedSpecTest, ReturningServersRestoreWhatTheOperatorHasNotChangedSince) {
  const std::vector<NodeId> chain = start_with_volume(kSixServers);
  world_.run_for(2s);
  const MetadataBatch backup = save_store();
  ASSERT_TRUE(execute_request("update_volume { name: 'v1' size_bytes: 1048576 iops_limit: 1000 }"));
  ASSERT_TRUE(
      execute_request("update_volume { name: 'v1' read_only: true bandwidth_limit: 100000000 }"));
  world_.run_for(2s);
  cluster_->get_monitor().allow_outdated_record(1);  // The resize has changed the epoch.
  lose_store(backup, chain);
  ASSERT_TRUE(execute_request("update_volume { name: 'v1' iops_limit: 2000 }"));
  start_servers();
  world_.run_for(10s);

  EXPECT_EQ(get_spec(1).size_bytes(), kMiB);
  EXPECT_TRUE(get_spec(1).is_read_only());
  EXPECT_EQ(get_spec(1).bandwidth_limit(), 100'000'000);
  EXPECT_EQ(get_spec(1).iops_limit(), 2000);
  EXPECT_EQ(execute_request("list_tenants {}")->tenant_list().tenants(0).provisioned_bytes(), kMiB);
}

TEST_F(MissedSpecTest, UpdateToTheValuesOfTheRestoredStoreIsKept) {
  lose_requests(start_with_volume(kSixServers), {make_update(true, 1'000'000)});
  ASSERT_FALSE(execute_request(make_update(false, 0)));  // It waits for the chain.
  start_servers();
  world_.run_for(10s);

  expect_settings(false, 0);
}

TEST_F(MissedSpecTest, UpdateIsKeptAfterAServerWithEqualValuesHasReturned) {
  const std::vector<NodeId> chain = start_with_volume(kSixServers);
  const MetadataBatch backup = save_store();
  ASSERT_TRUE(execute_request(make_update(true, 1'000'000)));
  stop_nodes({chain[2]});
  ASSERT_TRUE(execute_request("update_volume { name: 'v1' iops_limit: 2000 }"));
  world_.run_for(10s);
  cluster_->get_monitor().allow_outdated_record(1);
  lose_store(backup, {chain[0], chain[1]});
  ASSERT_FALSE(execute_request(make_update(true, 1'000'000)));
  cluster_->start_node(chain[2]);
  world_.run_for(4s);
  start_servers();
  world_.run_for(10s);

  expect_settings(true, 1'000'000);
  ASSERT_EQ(rebuild_store(), "");
  expect_settings(true, 1'000'000);
}

TEST_F(MissedSpecTest, ReconnectionAfterTheRebuildSupersedesALostOne) {
  const std::string request = "update_volume { name: 'v1' reconnect_clients: true }";
  lose_requests(start_with_volume(kSixServers), {request});
  ASSERT_TRUE(execute_request(request));

  EXPECT_GT(get_spec(1).reconnect_sequence(), 1);
}

TEST_F(MissedSpecTest, SecondRebuildKeepsTheChangesSinceTheFirst) {
  lose_chain_change();
  ASSERT_TRUE(execute_request("update_volume { name: 'v1' iops_limit: 2000 }"));
  start_servers();
  world_.run_for(5s);

  ASSERT_EQ(rebuild_store(), "");
  EXPECT_EQ(get_spec(1).iops_limit(), 2000);
}

TEST_F(MissedSpecTest, RebuildAfterASecondRollbackKeepsTheChangesThatTheStoreHas) {
  lose_chain_change();
  ASSERT_TRUE(execute_request("update_volume { name: 'v1' iops_limit: 2000 }"));
  const MetadataBatch backup = save_store();
  ASSERT_TRUE(execute_request("create_volume { name: 'other' size_bytes: 4096 }"));
  restore_store(backup);
  start_servers();
  world_.run_for(5s);

  ASSERT_EQ(rebuild_store(), "");
  EXPECT_EQ(get_spec(1).iops_limit(), 2000);
}

TEST_F(MissedSpecTest, ServerThatWasOnlyBehindRestoresNothingAfterASecondRebuild) {
  const std::vector<NodeId> chain = start_with_volume({.server_count = 7, .rack_count = 7});
  const MetadataBatch backup = save_store();
  std::vector<NodeId> others = cluster_->list_nodes(Role::kStorage);
  std::erase_if(others, [&](NodeId server) { return std::ranges::count(chain, server) != 0; });
  stop_nodes({others[0], chain[0], chain[1], chain[2]});
  world_.run_for(3s);
  ASSERT_TRUE(execute_request("create_volume { name: 'unknown' size_bytes: 4096 }"));
  std::ranges::for_each(chain, [this](NodeId server) { cluster_->start_node(server); });
  complete_write(kFirstBlock);
  cluster_->get_monitor().allow_outdated_record(2);
  lose_store(backup, {others.begin() + 1, others.end()});
  cluster_->start_node(others[1]);
  ASSERT_TRUE(execute_request("update_volume { name: 'v1' iops_limit: 2000 }"));
  stop_nodes({chain[2]});
  ASSERT_TRUE(execute_request("update_volume { name: 'v1' iops_limit: 0 }"));
  world_.run_for(3s);
  ASSERT_EQ(rebuild_store(true), "");
  cluster_->start_node(chain[2]);
  world_.run_for(10s);

  EXPECT_EQ(get_spec(1).iops_limit(), 0);
}

TEST_F(MissedSpecTest, VolumeThatOnlyMissedServersKnowAsDeletedIsDeletedOnTheirReturn) {
  const std::vector<NodeId> chain = start_with_volume(kSixServers);
  const MetadataBatch backup = save_store();
  workload_->delete_volume(get_guest().get_volume());
  lose_store(backup, chain);
  start_servers();
  world_.run_for(10s);
  EXPECT_FALSE(has_volume("v1"));
  check_healing();
}

// The parameter says whether the servers that remember the deletion return before the last rebuild.
class OverruledDeletionTest : public MissedSpecTest, public ::testing::WithParamInterface<bool> {};

TEST_P(OverruledDeletionTest, VolumeThatHasServedSinceOutlastsAnotherLossOfTheStore) {
  start_cluster({});
  ASSERT_TRUE(execute_request("create_volume { name: 'v1' size_bytes: 4096 }"));
  const NodeId survivor = get_chain().back();
  world_.run_for(3s);
  const MetadataBatch backup = save_store();
  stop_nodes({survivor});
  world_.run_for(3s);
  ASSERT_TRUE(execute_request("delete_volume { name: 'v1' force: true }"));
  world_.run_for(3s);
  stop_servers();
  restore_store(backup);
  cluster_->start_node(survivor);
  ASSERT_EQ(rebuild_store(true), "");
  cluster_->add_servers(2, cluster_->get_options().capacity_blocks);
  world_.run_for(3s);
  ASSERT_TRUE(execute_request(
      fmt::format("confirm_witness {{ name: 'v1' server: '{}' accept_loss: true }}", survivor)));
  if (GetParam()) {
    start_servers();
  }
  world_.run_for(10s);

  cluster_->roll_back_metadata({});
  start_servers();
  world_.run_for(5s);
  ASSERT_EQ(rebuild_store(), "");
  EXPECT_TRUE(has_volume("v1"));
}

INSTANTIATE_TEST_SUITE_P(Return, OverruledDeletionTest, ::testing::Bool());

class ExchangedNamesTest : public MissedSpecTest, public ::testing::WithParamInterface<bool> {};

TEST_P(ExchangedNamesTest, AreRestoredWhicheverServersReturnFirst) {
  start_cluster({.server_count = 7, .rack_count = 7});
  ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 count: 2 }"));
  std::vector<NodeId> servers = cluster_->list_nodes(Role::kStorage);
  lose_requests(
      servers, {make_renaming("v0", "old"), make_renaming("v1", "v0"), make_renaming("old", "v1")});
  if (GetParam()) {
    std::ranges::reverse(servers);
  }
  for (const NodeId server : servers) {
    cluster_->start_node(server);
    world_.run_for(3s);
  }

  EXPECT_EQ(get_spec(1).name(), "v1");
  EXPECT_EQ(get_spec(2).name(), "v0");
  EXPECT_EQ(cluster_->get_metadata().get_volume_names().size(), 2);
}

INSTANTIATE_TEST_SUITE_P(Order, ExchangedNamesTest, ::testing::Bool());

TEST_F(MissedSpecTest, UnknownNameIsNotReportedAsAbsentWhileServersAreMissed) {
  stop_nodes(start_with_volume(kSixServers));
  restore_store({});
  ASSERT_EQ(rebuild_store(true), "");
  const auto get_error_code = [this](std::string_view name) {
    return execute_request(fmt::format("show_volume {{ name: '{}' }}", name)).error().code;
  };
  EXPECT_EQ(get_error_code("v1"), ErrorCode::kFailedPrecondition);
  ASSERT_TRUE(execute_request("create_volume { name: 'other' size_bytes: 4096 }"));
  ASSERT_TRUE(execute_request("delete_volume { name: 'other' force: true }"));
  EXPECT_EQ(get_error_code("other"), ErrorCode::kNotFound);

  adopt_missed_volume();
  EXPECT_EQ(get_error_code("unused"), ErrorCode::kNotFound);
}

TEST_F(MissedSpecTest, CompletedImportOutlastsARepeatedImport) {
  start_cluster(kSixServers);
  const auto start_import = [this](int request_id) {
    return execute_request(fmt::format(
        "create_volume {{ name: 'v1' size_bytes: 4096 incomplete: true request_id: {} }}",
        request_id));
  };
  const std::string name = start_import(1)->created().incomplete_name();
  lose_requests(get_chain(), {fmt::format("complete_volume {{ name: '{}' }}", name)});
  EXPECT_THAT(list_problems(), Not(HasSubstr("volume delete")));
  ASSERT_TRUE(start_import(2));
  start_servers();
  world_.run_for(10s);

  ASSERT_TRUE(has_volume("v1"));
  EXPECT_EQ(get_spec(1).name(), "v1");
}

TEST_F(MissedSpecTest, ImportIsPendingUntilAServerHasItsName) {
  start_cluster(kSixServers);
  const std::string completion = fmt::format(
      "complete_volume {{ name: '{}' }}",
      execute_request(
          "create_volume { name: 'v1' size_bytes: 4096 incomplete: true request_id: 1 }")
          ->created()
          .incomplete_name());
  stop_nodes(get_chain());
  const auto response = execute_single_attempt(*cluster_, parse_admin_request(completion));
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kPending);

  start_servers();
  EXPECT_TRUE(execute_request(completion));
}

TEST_F(MissedSpecTest, LostAttachmentIsRestored) {
  const std::vector<NodeId> chain = start_with_volume(kSixServers);
  lose_requests(chain,
                {fmt::format("attach_volume {{ name: 'v1' gateway: '{}' }}", kFirstGateway)});
  start_servers();
  world_.run_for(10s);

  EXPECT_EQ(get_spec(1).attachment_sequence(), 1);
  EXPECT_EQ(NodeId{get_spec(1).attached_gateway()}, kFirstGateway);
}

TEST_F(MissedSpecTest, AttachmentAfterTheRebuildSupersedesALostOne) {
  const auto make_attachment = [](NodeId gateway) {
    return fmt::format("attach_volume {{ name: 'v1' gateway: '{}' }}", gateway);
  };
  const std::vector<NodeId> chain = start_with_volume({.server_count = 6, .gateway_count = 2});
  const std::vector<NodeId> gateways = cluster_->list_nodes(Role::kGateway);
  lose_requests(chain, {make_attachment(gateways[0]), make_attachment(gateways[0])});
  ASSERT_FALSE(execute_request(make_attachment(gateways[1])));  // It waits for the chain.
  start_servers();
  world_.run_for(10s);

  EXPECT_EQ(NodeId{get_spec(1).attached_gateway()}, gateways[1]);
  EXPECT_GT(get_spec(1).attachment_sequence(), 2);
}

TEST_F(RebuildTest, ReplicaWithAPendingDeleteOrderIsRetainedAgain) {
  const NodeId former_member = start_with_volume({.replace_delay = 2s}).back();
  const auto get_record = [this] { return cluster_->get_metadata().find_volume(1)->volume(); };
  stop_nodes({former_member});
  complete_write(kFirstBlock);
  ASSERT_TRUE(world_.run_until([&] { return get_record().delete_orders_size() == 1; }, 60s));
  const MetadataBatch backup = save_store();
  ASSERT_TRUE(execute_request("create_volume { name: 'other' size_bytes: 4096 }"));
  restore_store(backup);
  ASSERT_EQ(rebuild_store(true), "");

  // The leader may have repeated the order, which then holds the entry.
  const proto::Volume record = get_record();
  ASSERT_EQ(record.retained_size() + record.delete_orders_size(), 1);
  const proto::RetainedReplica& retained =
      record.retained().empty() ? record.delete_orders(0).retained() : record.retained(0);
  EXPECT_EQ(NodeId{retained.server()}, former_member);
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

TEST_F(RebuildTest, SalvageWaitsForMissedServersThatTheRecordDoesNotName) {
  const std::vector<NodeId> old_chain = start_with_volume(kSixServers);
  stop_nodes({old_chain[0]});
  complete_write(kFirstBlock);
  world_.run_for(2s);
  const MetadataBatch backup = save_store();
  stop_nodes(move_volume(old_chain));
  restore_store(backup);
  cluster_->get_monitor().allow_outdated_record(1);
  cluster_->start_node(old_chain[0]);
  ASSERT_EQ(rebuild_store(true), "");

  EXPECT_THAT(list_problems(), HasSubstr("may have moved"));
  ASSERT_FALSE(execute_request("salvage_volume { name: 'v1' accept_loss: true force: true }"));
  adopt_missed_volume();
}

TEST_F(RebuildTest, ForcedRebuildRestoresNoDeletedVolumeWithoutReplicas) {
  start_with_volume({.server_count = 3});
  const MetadataBatch backup = save_store();
  workload_->delete_volume(get_guest().get_volume());
  for (int round = 0; round < 26; ++round) {
    ASSERT_TRUE(execute_request("create_volume { name: 'other' size_bytes: 4096 count: 10 }"));
    ASSERT_TRUE(execute_request("delete_volume { name: 'other' count: 10 }"));
  }
  cluster_->add_servers(1, cluster_->get_options().capacity_blocks);
  world_.run_for(3s);
  stop_nodes({cluster_->list_nodes(Role::kStorage).back()});
  restore_store(backup);

  ASSERT_EQ(rebuild_store(true), "");
  EXPECT_FALSE(has_volume("v1"));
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

TEST_F(RebuildTest, OtherMissedDeletionsDoNotDisplaceOneThatIsStillPending) {
  const std::vector<NodeId> chain = start_with_volume();
  const NodeId server = chain.front();
  std::vector<NodeId> spare_servers = cluster_->list_nodes(Role::kStorage);
  std::erase_if(spare_servers, [&](NodeId id) { return std::ranges::count(chain, id) != 0; });
  stop_nodes({server});
  world_.run_for(3s);
  workload_->delete_volume(get_guest().get_volume());
  for (int round = 0; round < 13; ++round) {
    ASSERT_TRUE(execute_request("create_volume { name: 'other' size_bytes: 4096 count: 20 }"));
    stop_nodes(spare_servers);
    world_.run_for(3s);
    ASSERT_TRUE(execute_request("delete_volume { name: 'other' count: 20 force: true }"));
    cluster_->start_node(spare_servers[0]);
    world_.run_for(3s);
    ASSERT_TRUE(execute_request(fmt::format("add_server {{ server: '{}' }}", spare_servers[0])));
  }
  cluster_->roll_back_metadata({});
  cluster_->start_node(server);
  world_.run_for(5s);

  ASSERT_EQ(rebuild_store(), "");
  EXPECT_FALSE(has_volume("v1"));
  check_healing();
}

TEST_F(RebuildTest, DeletionIsRememberedIfAServerHasJustFailed) {
  const NodeId server = start_with_volume({.server_count = 3}).front();
  cluster_->get_network().isolate(server);
  workload_->delete_volume(get_guest().get_volume());
  cluster_->add_servers(1, cluster_->get_options().capacity_blocks);
  world_.run_for(5s);
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(execute_request("create_volume { name: 'other' size_bytes: 4096 count: 10 }"));
    ASSERT_TRUE(execute_request("delete_volume { name: 'other' count: 10 }"));
  }
  world_.run_for(3s);
  cluster_->roll_back_metadata({});
  stop_nodes({server});
  cluster_->get_network().heal();
  cluster_->start_node(server);
  world_.run_for(5s);

  ASSERT_EQ(rebuild_store(), "");
  EXPECT_FALSE(has_volume("v1"));
}

TEST_F(RebuildTest, VolumeThatWasDeletedWhileAllItsServersWereDownStaysDeleted) {
  stop_nodes(start_with_volume(kSixServers));
  world_.run_for(3s);
  workload_->delete_volume(get_guest().get_volume());
  world_.run_for(3s);
  stop_servers();
  restore_store({});
  start_servers();
  world_.run_for(5s);

  ASSERT_EQ(rebuild_store(), "");
  EXPECT_FALSE(has_volume("v1"));
}

// Only the lost store had the deletion. See journal/bugs/rebuild-restored-deleted-volume.md.
TEST_F(RebuildTest, KnownIssueVolumeThatWasDeletedWhileNoServerRanIsListedAgain) {
  start_with_volume(kSixServers);
  get_guest().exit();
  world_.run_for(3s);
  stop_servers();
  world_.run_for(3s);
  ASSERT_TRUE(execute_request("delete_volume { name: 'v1' force: true }"));
  ASSERT_FALSE(has_volume("v1"));
  restore_store({});
  start_servers();
  world_.run_for(5s);

  ASSERT_EQ(rebuild_store(), "");
  EXPECT_TRUE(has_volume("v1"));
}

TEST_F(RebuildTest, VolumeThatOnlyARemovedServerHoldsWaitsForTheOperator) {
  const std::vector<NodeId> old_chain = start_with_volume(kSixServers);
  stop_nodes({old_chain[0]});
  ASSERT_TRUE(execute_request(fmt::format("remove_server {{ server: '{}' }}", old_chain[0])));
  const std::vector<NodeId> chain = move_volume({old_chain[1], old_chain[2]});
  stop_nodes(chain);
  cluster_->roll_back_metadata({});
  for (const NodeId server : chain) {
    cluster_->erase_disk(server);
    cluster_->start_node(server);
  }
  cluster_->start_node(old_chain[0]);
  cluster_->get_monitor().allow_outdated_record(1);
  world_.run_for(5s);

  ASSERT_EQ(rebuild_store(), "");
  EXPECT_THAT(list_problems(), HasSubstr("may have been deleted"));
  expect_read_to_wait(30s);
}

// A removed server holds "v1", which is deleted before more volumes than the servers list.
class OldDeletionTest : public RebuildTest {
 protected:
  explicit OldDeletionTest(const ClusterOptions& options = {}, int round_count = 30)
      : server_(start_with_volume(options).front()), backup_(save_store()) {
    stop_nodes({server_});
    execute_request(fmt::format("remove_server {{ server: '{}' }}", server_)).value();
    world_.run_for(10s);
    workload_->delete_volume(get_guest().get_volume());
    for (int round = 0; round < round_count; ++round) {
      if (round % (round_count / 5) == 0) {
        execute_request(fmt::format("create_volume {{ name: 'kept{}' size_bytes: 4096 }}", round))
            .value();
      }
      execute_request("create_volume { name: 'other' size_bytes: 4096 count: 10 }").value();
      execute_request("delete_volume { name: 'other' count: 10 }").value();
    }
    world_.run_for(3s);
  }

  void expect_only_kept_volumes() {
    EXPECT_FALSE(has_volume("v1"));
    EXPECT_EQ(cluster_->get_metadata().get_volume_names().size(), 5);
    check_healing();
  }

  NodeId server_;
  MetadataBatch backup_;
};

TEST_F(OldDeletionTest, VolumeStaysDeletedIfTheServerReportsToTheRebuild) {
  cluster_->roll_back_metadata({});
  cluster_->start_node(server_);
  world_.run_for(5s);
  ASSERT_EQ(rebuild_store(), "");
  expect_only_kept_volumes();
}

TEST_F(OldDeletionTest, VolumeStaysDeletedIfTheRestoredStoreHasIt) {
  cluster_->roll_back_metadata(backup_);
  cluster_->start_node(server_);
  world_.run_for(5s);
  ASSERT_EQ(rebuild_store(), "");
  expect_only_kept_volumes();
}

TEST_F(OldDeletionTest, ReplicaIsDeletedIfTheServerReturnsAfterTwoRebuilds) {
  for (int round = 0; round < 2; ++round) {
    restore_store({});
    ASSERT_EQ(rebuild_store(), "");
  }
  cluster_->start_node(server_);
  world_.run_for(10s);
  EXPECT_THAT(list_problems(), Not(HasSubstr("catena config rebuild")));
  expect_only_kept_volumes();
}

// The parameter selects the one server of four that reports to a forced rebuild.
class MissedOldDeletionTest : public OldDeletionTest, public ::testing::WithParamInterface<int> {
 protected:
  MissedOldDeletionTest() : OldDeletionTest({.server_count = 5, .rack_count = 5}, 50) {}
};
INSTANTIATE_TEST_SUITE_P(EachServer, MissedOldDeletionTest, ::testing::Range(0, 4));

TEST_P(MissedOldDeletionTest, ReturningServersRestoreTheirShares) {
  std::vector<NodeId> missed = cluster_->list_nodes(Role::kStorage);
  std::erase(missed, server_);
  missed.erase(missed.begin() + GetParam());
  stop_nodes(missed);
  restore_store({});
  ASSERT_EQ(rebuild_store(true), "");
  for (const NodeId server : missed) {
    cluster_->start_node(server);
  }
  world_.run_for(10s);
  if (cluster_->get_metadata().get_volume_names().size() < 5) {
    ASSERT_EQ(rebuild_store(), "");
  }
  restore_store({});
  cluster_->start_node(server_);
  world_.run_for(5s);
  ASSERT_EQ(rebuild_store(), "");
  expect_only_kept_volumes();
}

TEST_F(RebuildTest, RemovedGatewayIsExpectedOnlyIfItHasReturned) {
  start_with_volume();
  const auto is_recorded_after_rebuild = [this](const MetadataBatch& backup) {
    restore_store(backup);
    EXPECT_EQ(rebuild_store(), "");
    return cluster_->get_metadata().get_gateways().contains(kFirstGateway);
  };
  stop_nodes({kFirstGateway});
  world_.run_for(10s);
  const MetadataBatch before_removal = save_store();
  ASSERT_TRUE(execute_request(fmt::format("remove_gateway {{ gateway: '{}' }}", kFirstGateway)));
  EXPECT_FALSE(is_recorded_after_rebuild(before_removal));
  EXPECT_FALSE(is_recorded_after_rebuild({}));

  const MetadataBatch before_return = save_store();
  cluster_->start_node(kFirstGateway);
  world_.run_for(10s);
  stop_nodes({kFirstGateway});
  EXPECT_TRUE(is_recorded_after_rebuild(before_return));
}

TEST_F(RebuildTest, ConfirmationOutlastsItsLeader) {
  const std::vector<NodeId> chain = start_with_volume(kSixServers);
  const Epoch epoch = cluster_->get_metadata().find_volume(1)->volume().epoch();
  stop_nodes(chain);
  cluster_->start_node(chain[0]);
  world_.run_for(10s);
  ASSERT_TRUE(
      execute_request(fmt::format("confirm_witness {{ name: 'v1' server: '{}' }}", chain[0])));
  stop_config_service();
  ASSERT_GT(cluster_->get_metadata().find_volume(1)->volume().epoch(), epoch);
  start_config_service();
  complete_write(kFirstBlock);
}

TEST_F(RebuildTest, RevocationThatOnlyTheServersRememberIsRestored) {
  restore_store_without_revocation();
  EXPECT_EQ(count_resumed_credentials(), 0);
}

TEST_F(RebuildTest, RevocationOutlastsARestartOfAllServers) {
  restore_store_without_revocation();
  stop_servers();
  start_servers();
  world_.run_for(5s);
  EXPECT_EQ(count_resumed_credentials(), 0);
}

class ManyRevocationsTest : public RebuildTest, public ::testing::WithParamInterface<bool> {};

// A server's memory holds them all, and its disk does not.
TEST_P(ManyRevocationsTest, AllCredentialsResumeOnlyIfNoRevocationIsLost) {
  const bool do_servers_restart = GetParam();
  const auto change_credential = [this](const char* operation, int number) {
    ASSERT_TRUE(execute_request(fmt::format("{} identity: 'c{:040}' }}", operation, number)));
  };
  constexpr const char* kAddition = "add_credential { tenant: 'default'";
  start_with_volume();
  change_credential(kAddition, 0);
  change_credential(kAddition, 1);
  const MetadataBatch backup = save_store();
  for (int number = 1; number < 100; ++number) {
    change_credential(kAddition, number);
    change_credential("revoke_credential {", number);
  }
  world_.run_for(3s);
  if (do_servers_restart) {
    stop_servers();
  }
  restore_store(backup);
  start_servers();
  world_.run_for(5s);
  ASSERT_EQ(rebuild_store(), "");

  EXPECT_NE(execute_request("resume_credentials { all: true }").has_value(), do_servers_restart);
  change_credential("resume_credentials {", 0);
  EXPECT_EQ(cluster_->get_metadata().get_tenants().at("default").credentials_size(), 1);
  change_credential("revoke_credential {", 1);
  EXPECT_TRUE(execute_request("resume_credentials { all: true }"));
}

INSTANTIATE_TEST_SUITE_P(Restart, ManyRevocationsTest, ::testing::Bool());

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

class RandomRebuildTest : public RebuildTest, public ::testing::WithParamInterface<int> {};

// The volume moves several times, and servers are down while it does and during the first rebuild.
TEST_P(RandomRebuildTest, NoWriteIsLostOnceAllServersHaveReturned) {
  Random random(GetParam());
  start_with_volume({.server_count = 4, .rack_count = 7});
  std::vector<MetadataBatch> backups{{}, save_store()};
  cluster_->add_servers(3, cluster_->get_options().capacity_blocks);
  world_.run_for(2s);
  for (std::uint64_t round = random.draw_between(1, 3); round > 0; --round) {
    start_servers();
    world_.run_for(random.draw_duration(3s, 30s));
    const std::vector<NodeId> chain = get_chain();
    for (const NodeId server : chain) {
      if (random.draw_chance(0.7)) {
        start_drain(server);
      }
    }
    if (random.draw_chance(0.7)) {
      stop_nodes({random.draw_element(chain)});
    }
    world_.run_for(random.draw_choice<Duration>({10ms, 1s, 60s}));
    complete_write(kFirstBlock);
    backups.push_back(save_store());
    for (const NodeId server : chain) {
      ASSERT_TRUE(execute_request(fmt::format("add_server {{ server: '{}' }}", server)));
    }
  }
  world_.run_for(2s);
  cluster_->roll_back_metadata(random.draw_element(backups));
  cluster_->get_monitor().allow_outdated_record(1);
  const std::vector<NodeId> servers = cluster_->list_nodes(Role::kStorage);
  for (const NodeId server : servers) {
    random.draw_chance(0.5) ? stop_nodes({server}) : cluster_->start_node(server);
  }
  world_.run_for(5s);
  rebuild_store(random.draw_chance(0.8));
  get_guest().write({kSectorsPerBlock, 2 * kSectorsPerBlock});
  world_.run_for(60s);
  // Missed servers return, fail again and meet elections.
  for (std::uint64_t round = random.draw_below(4); round > 0; --round) {
    for (const NodeId server : servers) {
      random.draw_chance(0.4) ? stop_nodes({server}) : cluster_->start_node(server);
    }
    if (random.draw_chance(0.7)) {
      cluster_->get_metadata_cluster().depose_leader();
    }
    world_.run_for(random.draw_choice<Duration>({1s, 20s}));
  }

  start_servers();
  world_.run_for(5s);
  if (list_problems().contains("catena config rebuild")) {
    ASSERT_EQ(rebuild_store(), "");
  }
  check_healing();
  EXPECT_TRUE(has_volume("v1"));
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kOk);
  EXPECT_FALSE(cluster_->get_metadata().find_volume(1)->volume().has_data_loss());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRebuildTest, ::testing::Range(0, 100));

}  // namespace
}  // namespace catena::sim
