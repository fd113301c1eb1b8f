// Rollbacks that the random campaign does not reach.

#include <algorithm>

#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class RollbackTest : public ScenarioTest {
 protected:
  Result<admin::Response> execute_request(const std::string& text) {
    return execute_admin_request(*cluster_, parse_admin_request(text));
  }

  void restart_on_disk(NodeId server, DiskImage image) {
    cluster_->stop_node(server, StopMode::kPowerLoss);
    cluster_->get_node(server).image = std::move(image);
    cluster_->start_node(server);
  }

  const proto::Volume& get_record() { return cluster_->get_metadata().find_volume(1)->volume(); }

  admin::VolumeExplanation explain_volume() {
    return execute_request("explain_volume { name: 'v1' }")->explanation();
  }

  // Stops the whole zone after a write. The first `old_disk_count` members get disks that lack it.
  // The config service misses the write unless `is_write_recorded`. Returns the chain.
  std::vector<NodeId> lose_power_with_old_disks(std::size_t old_disk_count,
                                                bool is_write_recorded = false) {
    const std::vector<NodeId> chain = start_with_volume();
    world_.run_for(3s);
    std::vector<DiskImage> images;
    images.reserve(old_disk_count);
    for (std::size_t index = 0; index < old_disk_count; ++index) {
      images.push_back(cluster_->get_node(chain[index]).image);
    }
    if (!is_write_recorded) {
      stop_config_service();
    }
    complete_write(kFirstBlock);
    world_.run_for(3s);
    stop_servers();
    stop_config_service();
    for (std::size_t index = 0; index < old_disk_count; ++index) {
      cluster_->get_node(chain[index]).image = std::move(images[index]);
    }
    start_config_service();
    return chain;
  }

  void start_servers_except(NodeId stopped_server) {
    for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
      if (server != stopped_server) {
        cluster_->start_node(server);
      }
    }
  }

  // Returns the number of disk blocks that held `content`.
  int damage_block(NodeId server, const Buffer& content) {
    DiskImage& image = cluster_->get_node(server).image;
    Buffer block = Buffer::allocate(kBlockSize);
    int count = 0;
    for (const std::uint64_t offset : image.list_written_offsets({0, image.get_size()})) {
      image.read(offset, block.get_bytes());
      if (std::ranges::equal(block.get_bytes(), content.get_bytes())) {
        image.flip_bit(offset);
        ++count;
      }
    }
    return count;
  }
};

TEST_F(RollbackTest, TwoOldDisksWaitForTheThirdMember) {
  const std::vector<NodeId> chain = lose_power_with_old_disks(2);
  start_servers_except(chain[2]);
  expect_read_to_wait(60s);
  EXPECT_EQ(explain_volume().command(), fmt::format("catena server skip {}", chain[2]));

  start_servers();
  check_healing();
  EXPECT_FALSE(get_record().has_data_loss());
  ASSERT_EQ(get_record().rollbacks_size(), 1);  // Every member has restarted.
}

TEST_F(RollbackTest, TwoDisksBelowTheRecordedCommitIndexWaitBesideABlankOne) {
  const std::vector<NodeId> chain = lose_power_with_old_disks(2, true);
  cluster_->erase_disk(chain[2]);
  start_servers();
  expect_read_to_wait(60s);
  EXPECT_EQ(explain_volume().command(),
            fmt::format("catena volume confirm v1 {} --accept-loss", chain[0]));
}

TEST_F(RollbackTest, OldDiskWaitsForMembersWhoseDisksHaveFailed) {
  const std::vector<NodeId> chain = lose_power_with_old_disks(1);
  for (const NodeId server : {chain[1], chain[2]}) {
    cluster_->get_node(server).may_be_damaged = true;
    cluster_->get_node(server).disk_faults.read_error_probability = 1;
  }
  start_servers();
  expect_read_to_wait(60s);

  for (const NodeId server : {chain[1], chain[2]}) {
    cluster_->stop_node(server, StopMode::kCrash);
    cluster_->get_node(server).disk_faults.read_error_probability = 0;
  }
  start_servers();
  check_healing();
}

TEST_F(RollbackTest, OldDiskWaitsForTheOriginalDisksOfBlankMembers) {
  const std::vector<NodeId> chain = lose_power_with_old_disks(1);
  DiskImage original_image = cluster_->get_node(chain[1]).image;
  cluster_->erase_disk(chain[1]);
  cluster_->erase_disk(chain[2]);
  start_servers();
  expect_read_to_wait(60s);
  EXPECT_EQ(explain_volume().command(),
            fmt::format("catena volume confirm v1 {} --accept-loss", chain[0]));

  restart_on_disk(chain[1], std::move(original_image));
  check_healing();
}

TEST_F(RollbackTest, PowerLossWithOneLostDiskNeedsNoOperator) {
  cluster_->erase_disk(lose_power_with_old_disks(0, true).front());
  start_servers();
  check_healing();
}

TEST_F(RollbackTest, RemovalOfTheMissingMemberEndsTheWait) {
  const NodeId missing_server = lose_power_with_old_disks(0, true).front();
  start_servers_except(missing_server);
  expect_read_to_wait(20s);
  ASSERT_TRUE(execute_request(fmt::format("remove_server {{ server: '{}' }}", missing_server)));
  workload_->wait_until_idle("a read after the removal", 2s);
  EXPECT_FALSE(get_record().has_data_loss());
}

TEST_F(RollbackTest, IdleChainWithADeadMemberSurvivesARollingRestart) {
  const std::vector<NodeId> chain = start_with_volume();
  world_.run_for(5s);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  for (const NodeId server : {chain[0], chain[1]}) {
    world_.run_for(4s);
    cluster_->stop_node(server, StopMode::kCrash);
    cluster_->start_node(server);
  }
  complete_write(kFirstBlock);
}

TEST_F(RollbackTest, IdleVolumeNamesTheMemberThatItWaitsFor) {
  const NodeId missing_server = lose_power_with_old_disks(0, true).front();
  start_servers_except(missing_server);
  world_.run_for(15s);
  EXPECT_EQ(explain_volume().command(), fmt::format("catena server skip {}", missing_server));
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().unavailable(), 1);
}

// The monitor reports it under I5 if the head is emptied.
TEST_F(RollbackTest, HeadKeepsItsReplicaIfOnlyItHasStoredAnActivation) {
  const std::vector<NodeId> chain = start_with_volume();
  start_drain(chain[1]);
  wait_for_message([](const Message& message) {
    return message.type == MessageType::kChangeRequest &&
           parse_body<proto::ChangeRequest>(message).has_activation();
  });
  cluster_->get_network().isolate(chain[0]);
  for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
    if (server != chain[0]) {
      cluster_->stop_node(server, StopMode::kPowerLoss);
    }
  }
  world_.run_for(100ms);
  stop_servers();
  cluster_->get_network().heal();
  start_servers_except(chain[0]);
  expect_read_to_wait(10s);
  ASSERT_TRUE(
      execute_request(fmt::format("confirm_witness {{ name: 'v1' server: '{}' }}", chain[1])));
  workload_->wait_until_idle("a read after the confirmation");
  complete_write(kFirstBlock);

  ASSERT_TRUE(execute_request(fmt::format("add_server {{ server: '{}' }}", chain[1])));
  start_servers();
  check_healing();
}

TEST_F(RollbackTest, ReturnOfARemovedMemberWithLaterWritesIsReportedAsDataLoss) {
  const std::vector<NodeId> chain = lose_power_with_old_disks(2);
  cluster_->stop_node(kFirstGateway, StopMode::kPowerLoss);  // It would reveal the old disks.
  cluster_->get_monitor().discard_history(1);
  start_servers_except(chain[2]);
  world_.run_for(10s);
  ASSERT_TRUE(execute_request(fmt::format("remove_server {{ server: '{}' }}", chain[2])));
  world_.run_for(10s);
  ASSERT_EQ(get_record().rollbacks_size(), 1);

  cluster_->start_node(chain[2]);
  ASSERT_TRUE(execute_request(fmt::format("add_server {{ server: '{}' }}", chain[2])));
  world_.run_for(30s);
  EXPECT_EQ(NodeId{get_record().data_loss().server()}, chain[2]);
  EXPECT_EQ(get_record().data_loss().epoch(), get_record().rollbacks(0).epoch());
}

class PreservedReplicaTest : public RollbackTest {
 protected:
  // Resumes the volume on two old disks, without the member that alone has the last write.
  void SetUp() override {
    skipped_server_ = lose_power_with_old_disks(2)[2];
    cluster_->stop_node(kFirstGateway, StopMode::kPowerLoss);  // It would reveal the old disks.
    cluster_->get_monitor().discard_history(1);
    start_servers_except(skipped_server_);
    world_.run_for(10s);
    ASSERT_TRUE(execute_request(fmt::format("skip_servers {{ servers: '{}' }}", skipped_server_)));
    ASSERT_TRUE(world_.run_until([this] { return get_record().rollbacks_size() == 1; }, 1h));
    // From here on, the monitor aborts if a replica with the last write is emptied.
    cluster_->get_monitor().finish_rollback(1);
  }

  void expect_preserved_replica() {
    cluster_->start_node(skipped_server_);
    world_.run_for(20min);
    EXPECT_EQ(NodeId{get_record().data_loss().server()}, skipped_server_);
    EXPECT_EQ(get_chain().size(), 3);
    EXPECT_EQ(std::ranges::count(get_chain(), skipped_server_), 0);
    ASSERT_EQ(get_record().retained_size(), 1);
    EXPECT_TRUE(get_record().delete_orders().empty());
    EXPECT_EQ(std::ranges::count(get_cluster_status(*cluster_).problems(), "replica_preserved",
                                 &admin::Problem::kind),
              1);
    cluster_->get_monitor().discard_history(1);
  }

  NodeId skipped_server_ = NodeId::kNone;
};

TEST_F(PreservedReplicaTest, SkippedReplicaWithLaterWritesStaysUntilTheLossIsAccepted) {
  expect_preserved_replica();
  stop_config_service();
  start_config_service();
  world_.run_for(20min);
  ASSERT_EQ(get_record().retained_size(), 1);

  const std::string confirmation = fmt::format("name: 'v1' server: '{}'", get_chain()[0]);
  EXPECT_EQ(explain_volume().command(),
            fmt::format("catena volume confirm v1 {} --accept-loss", get_chain()[0]));
  EXPECT_FALSE(execute_request(fmt::format("confirm_witness {{ {} }}", confirmation)));
  ASSERT_TRUE(
      execute_request(fmt::format("confirm_witness {{ {} accept_loss: true }}", confirmation)));
  wait_until_healthy(*cluster_);
  EXPECT_EQ(get_record().retained_size(), 0);
}

TEST_F(PreservedReplicaTest, OtherVolumesAreStillRebalanced) {
  expect_preserved_replica();
  cluster_->start_node(kFirstGateway);
  get_guest().exit();
  for (int index = 0; index < 12; ++index) {
    fill_volume(kVolumeBlocks);
  }
  cluster_->add_servers(1, cluster_->get_options().capacity_blocks);
  const Node& added = cluster_->get_node(cluster_->list_nodes(Role::kStorage).back());
  EXPECT_TRUE(world_.run_until(
      [&] { return added.store && added.store->get_space_usage().used_blocks >= kVolumeBlocks; },
      20min));
}

TEST_F(PreservedReplicaTest, DeleteOrderFromItsAbsenceIsWithdrawn) {
  ASSERT_TRUE(world_.run_until([this] { return !get_record().delete_orders().empty(); }, 2h));
  expect_preserved_replica();
}

TEST_F(PreservedReplicaTest, VolumeDeletionRemovesIt) {
  expect_preserved_replica();
  ASSERT_TRUE(execute_request("delete_volume { name: 'v1' force: true }"));
  EXPECT_TRUE(
      world_.run_until([this] { return cluster_->get_metadata().find_volume(1) == nullptr; }, 60s));
}

class UncommittedWriteTest : public RollbackTest {
 protected:
  // As PreservedReplicaTest, but the power fails before the head has stored its commit index.
  void SetUp() override {
    const std::vector<NodeId> chain = start_with_volume();
    head_ = chain[0];
    world_.run_for(3s);
    stop_config_service();
    const std::array images{cluster_->get_node(chain[1]).image, cluster_->get_node(chain[2]).image};
    complete_write(kFirstBlock);
    stop_servers();
    cluster_->stop_node(kFirstGateway, StopMode::kPowerLoss);
    cluster_->get_node(chain[1]).image = images[0];
    cluster_->get_node(chain[2]).image = images[1];
    cluster_->get_monitor().discard_history(1);
    start_config_service();
    start_servers_except(head_);
    world_.run_for(10s);
    ASSERT_TRUE(execute_request(fmt::format("skip_servers {{ servers: '{}' }}", head_)));
    ASSERT_TRUE(world_.run_until([this] { return get_record().rollbacks_size() == 1; }, 1h));
    cluster_->start_node(head_);
    world_.run_for(20min);
  }

  NodeId head_ = NodeId::kNone;
};

TEST_F(UncommittedWriteTest, ReplicaIsReportedAndPreservedUntilItIsReleased) {
  EXPECT_FALSE(get_record().has_data_loss());  // It would stop the clients.
  EXPECT_EQ(NodeId{get_record().possible_loss().server()}, head_);
  ASSERT_EQ(get_record().retained_size(), 1);
  EXPECT_EQ(NodeId{get_record().retained(0).server()}, head_);

  ASSERT_TRUE(execute_request(fmt::format(
      "confirm_witness {{ name: 'v1' server: '{}' accept_loss: true }}", get_chain()[0])));
  wait_until_healthy(*cluster_);
  EXPECT_EQ(get_record().retained_size(), 0);
  EXPECT_FALSE(get_record().has_data_loss());
}

TEST_F(UncommittedWriteTest, SalvageOfTheReplicaRestoresTheWrite) {
  const auto response = execute_request(fmt::format(
      "salvage_volume {{ name: 'v1' server: '{}' accept_loss: true force: true }}", head_));
  ASSERT_TRUE(response) << response.error().message;
  cluster_->start_node(kFirstGateway);
  get_guest().restart();
  check_healing();
}

// A joining server copies the head's uncommitted write in a change that is never activated, and the
// head then loses its disk. The restarted members cannot prove that the write was unacknowledged.
TEST_F(RollbackTest, JoiningServerWithTheUncommittedWriteOfALostHeadIsReported) {
  const std::vector<NodeId> chain = start_with_volume();
  complete_write(kFirstBlock);
  world_.run_for(3s);
  cluster_->stop_node(chain[1], StopMode::kCrash);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  get_guest().write(kFirstBlock);
  NodeId joining_server = NodeId::kNone;
  wait_for_message([&](const Message& message) {
    joining_server = message.sender;
    return message.type == MessageType::kServerReports && message.sender != chain[0] &&
           !parse_body<proto::ServerReports>(message).prepares().empty();
  });
  stop_config_service();
  stop_servers();
  cluster_->stop_node(kFirstGateway, StopMode::kPowerLoss);
  cluster_->erase_disk(chain[0]);
  start_config_service();
  start_servers_except(joining_server);
  ASSERT_TRUE(world_.run_until([this] { return get_record().rollbacks_size() == 1; }, 1h));
  cluster_->start_node(joining_server);
  ASSERT_TRUE(world_.run_until([this] { return get_record().has_possible_loss(); }, 1h));
  EXPECT_EQ(NodeId{get_record().possible_loss().server()}, joining_server);
  EXPECT_FALSE(get_record().has_data_loss());
  world_.run_for(20min);
  EXPECT_EQ(cluster_->get_node(joining_server).store->count_uncommitted_blocks(1), 1);

  cluster_->start_node(kFirstGateway);
  check_healing();
}

TEST_F(RollbackTest, SalvageWaitsForAHolderWhoseDiskHasFailed) {
  const std::vector<NodeId> chain = start_with_volume();
  cluster_->stop_node(chain[0], StopMode::kCrash);
  complete_write(kFirstBlock);
  for (const NodeId server : {chain[1], chain[2]}) {
    cluster_->stop_node(server, StopMode::kCrash);
    cluster_->get_node(server).may_be_damaged = true;
    cluster_->get_node(server).disk_faults.read_error_probability = 1;
  }
  start_servers();
  world_.run_for(20s);

  const auto response =
      execute_request("salvage_volume { name: 'v1' accept_loss: true force: true }");
  ASSERT_FALSE(response);
  EXPECT_TRUE(response.error().message.contains("may hold more")) << response.error().message;
}

TEST_F(RollbackTest, OnlyFullReplicaStaysValidThroughAnyNumberOfRollbacks) {
  const std::vector<NodeId> chain = start_with_volume({.server_count = 20});
  ASSERT_TRUE(execute_request("pause_recovery {}"));
  const auto confirm_after_restart = [&](NodeId witness) {
    const std::vector<NodeId> members = get_chain();
    const Epoch epoch = get_record().epoch();
    for (const NodeId server : members) {
      cluster_->stop_node(server, StopMode::kCrash);
    }
    cluster_->start_node(witness);
    world_.run_for(70s);  // Every hold-down ends.
    const auto response =
        execute_request(fmt::format("confirm_witness {{ name: 'v1' server: '{}' }}", witness));
    // The volume does not resume without its only full replica.
    if (witness == chain[0]) {
      ASSERT_TRUE(response) << response.error().message;
    } else {
      ASSERT_FALSE(response);
      ASSERT_TRUE(response.error().message.contains("is confirmed, but"));
    }
    ASSERT_TRUE(world_.run_until([&] { return get_record().epoch() > epoch; }, 20s));
  };
  confirm_after_restart(chain[0]);
  complete_write(kFirstBlock);
  cluster_->start_node(chain[1]);
  const NodeId lost_server = get_chain()[1];
  cluster_->stop_node(lost_server, StopMode::kCrash);
  cluster_->erase_disk(lost_server);
  complete_write({kSectorsPerBlock, 2 * kSectorsPerBlock});

  for (int round = 0; round < 10; ++round) {
    start_servers_except(chain[0]);
    world_.run_for(70s);
    confirm_after_restart(get_chain().back());
  }
  start_servers();
  ASSERT_TRUE(execute_request("resume_recovery {}"));
  check_healing();
}

TEST_F(RollbackTest, OldDiskFromBetweenMergedRollbacksCausesNoLoss) {
  const NodeId server = start_with_volume().front();
  std::vector<DiskImage> images;
  for (int round = 0; round < 12; ++round) {
    world_.run_for(3s);
    stop_servers();
    images.push_back(cluster_->get_node(server).image);
    start_servers();
    complete_write(kFirstBlock);
    wait_until_healthy(*cluster_);
  }
  cluster_->get_monitor().discard_history(1);  // Such a disk is emptied, and copied anew.
  for (DiskImage& image : images) {
    restart_on_disk(server, std::move(image));
    complete_write(kFirstBlock);
    wait_until_healthy(*cluster_);
    ASSERT_FALSE(get_record().has_data_loss());
  }
  check_healing();
}

TEST_F(RollbackTest, EpochThatOnlyAMissedServerHasActivatedCausesNoLoss) {
  const std::vector<NodeId> chain = start_with_volume();
  cluster_->stop_node(chain[0], StopMode::kCrash);
  cluster_->start_node(chain[0]);
  const Epoch epoch = get_record().epoch();
  ASSERT_TRUE(world_.run_until([&] { return get_record().epoch() != epoch; }, 10s));
  for (const NodeId server : {chain[1], chain[2]}) {
    cluster_->get_network().isolate(server);
  }
  world_.run_for(100ms);
  stop_config_service();
  cluster_->stop_node(chain[0], StopMode::kCrash);
  world_.run_for(2 * cluster_->get_options().network.connection_timeout);
  cluster_->get_network().heal();
  cluster_->roll_back_metadata({});
  cluster_->get_monitor().discard_history(1);  // The missed server is emptied, and copied anew.
  start_config_service();
  world_.run_for(5s);
  ASSERT_TRUE(execute_request("rebuild { force: true }"));
  complete_write(kFirstBlock);
  ASSERT_NE(get_record().rollbacks(0).unserved_epoch(), 0);

  start_servers();
  check_healing();
  EXPECT_FALSE(get_record().has_data_loss());
}

// The first change after the confirmation fails, and no guest asks for another.
TEST_F(RollbackTest, ConfirmationResumesAnIdleVolumeAfterAFailedChange) {
  const std::vector<NodeId> chain = start_with_volume();
  stop_servers();
  cluster_->start_node(chain[0]);
  world_.run_for(70s);
  std::optional<Result<admin::Response>> response;
  submit_admin_request(
      *cluster_,
      parse_admin_request(fmt::format("confirm_witness {{ name: 'v1' server: '{}' }}", chain[0])),
      [&](Result<admin::Response> result) { response = std::move(result); });
  world_.run_for(2s);  // No server can be the second member.
  for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
    if (std::ranges::count(chain, server) == 0) {
      cluster_->start_node(server);
    }
  }

  ASSERT_TRUE(world_.run_until([&] { return response.has_value(); }, 20s));
  ASSERT_TRUE(*response) << response->error().message;
  EXPECT_EQ(get_record().rollbacks_size(), 1);
}

TEST_F(RollbackTest, RepairTakesNoDiscardedWriteFromARetainedReplica) {
  const std::vector<NodeId> chain = start_with_volume();
  world_.run_for(3s);
  DiskImage old_image = cluster_->get_node(chain[0]).image;
  const VolumeChecker old_checker = get_guest().get_volume().checker;
  complete_write(kFirstBlock);
  world_.run_for(3s);
  cluster_->stop_node(chain[1], StopMode::kPowerLoss);
  cluster_->stop_node(chain[2], StopMode::kPowerLoss);
  restart_on_disk(chain[0], std::move(old_image));
  get_guest().get_volume().checker = old_checker;
  cluster_->get_monitor().discard_history(1);
  world_.run_for(5s);
  ASSERT_TRUE(execute_request(
      fmt::format("confirm_witness {{ name: 'v1' server: '{}' accept_loss: true }}", chain[0])));
  get_guest().restart();
  workload_->wait_until_idle("restart");
  for (int round = 0; round < 3; ++round) {
    complete_write({kSectorsPerBlock, 2 * kSectorsPerBlock});
  }
  for (const NodeId config : cluster_->list_nodes(Role::kConfig)) {
    cluster_->get_network().partition(chain[1], config);
  }
  cluster_->start_node(chain[1]);
  world_.run_for(3s);

  const Tick prefill = 3;  // It follows the start and the end of the guest's handshake.
  ASSERT_EQ(damage_block(chain[0], old_checker.make_content(prefill, kFirstBlock)), 1);
  expect_read_to_wait(3s);
  complete_write(kFirstBlock);
  cluster_->get_network().heal();
  start_servers();
  check_healing();
}

// The source omits a block that it has overwritten, and the rollback discards that overwrite.
TEST_F(RollbackTest, ReplicaThatWasBackfilledFromADiscardedStateIsCopiedAnew) {
  const std::vector<NodeId> chain =
      start_with_volume({.server_count = 3, .rack_count = 3, .limits = {.max_gap_count = 1}});
  const NodeId partial_server = chain[2];
  const auto is_member = [&] { return std::ranges::count(get_chain(), partial_server) != 0; };
  ASSERT_TRUE(execute_request("pause_recovery {}"));
  cluster_->stop_node(partial_server, StopMode::kCrash);
  complete_write(kFirstBlock);
  cluster_->start_node(partial_server);
  ASSERT_TRUE(world_.run_until(is_member, 60s));
  world_.run_for(3s);
  cluster_->stop_node(partial_server, StopMode::kCrash);
  complete_write({kSectorsPerBlock, 2 * kSectorsPerBlock});
  world_.run_for(3s);
  DiskImage old_image = cluster_->get_node(chain[0]).image;
  const VolumeChecker old_checker = get_guest().get_volume().checker;
  complete_write(kFirstBlock);
  cluster_->start_node(partial_server);
  world_.run_for(3s);
  submit_admin_request(*cluster_, parse_admin_request("resume_recovery {}"), [](const auto&) {});
  wait_for_message([&](const Message& message) {
    return message.sender == partial_server && message.type == MessageType::kServerReports &&
           std::ranges::count(parse_body<proto::ServerReports>(message).grants(),
                              proto::GrantReport::FINISHED, &proto::GrantReport::state) != 0;
  });
  ASSERT_FALSE(is_member());
  cluster_->stop_node(chain[1], StopMode::kPowerLoss);
  restart_on_disk(chain[0], std::move(old_image));
  get_guest().get_volume().checker = old_checker;
  cluster_->get_monitor().discard_history(1);
  world_.run_for(5s);
  ASSERT_TRUE(execute_request(
      fmt::format("confirm_witness {{ name: 'v1' server: '{}' accept_loss: true }}", chain[0])));
  get_guest().restart();
  world_.run_for(60s);

  workload_->read_volumes();
  start_servers();
  check_healing();
}

TEST_F(RollbackTest, FirstChangeAfterARebuildNeedsNoConfigService) {
  start_cluster({});
  const MetadataBatch backup = cluster_->get_metadata_cluster().make_snapshot();
  fill_volume(kVolumeBlocks);
  world_.run_for(10s);
  cluster_->roll_back_metadata(backup);
  world_.run_for(5s);
  ASSERT_TRUE(execute_request("rebuild {}"));
  world_.run_for(10s);

  start_drain(get_chain().front());
  wait_for_message([](const Message& message) { return message.type == MessageType::kLogReply; });
  stop_config_service();
  get_guest().queue_operations(20);
  workload_->wait_until_idle("I7", 2s);
  start_config_service();
  check_healing();
  EXPECT_EQ(get_record().rollbacks_size(), 1);
}

// The tail commits a write before the other members learn of that.
TEST_F(RollbackTest, FirstChangeAfterARebuildDropsATailWithTheHighestCommitIndexWithoutALoss) {
  start_cluster({.server_bandwidth = kSlowBandwidth});
  const MetadataBatch backup = cluster_->get_metadata_cluster().make_snapshot();
  fill_volume(4 * kVolumeBlocks);
  const std::vector<NodeId> chain = get_chain();
  start_drain(chain.front());
  wait_for_copy(1);
  cluster_->roll_back_metadata(backup);  // It forgets the drain, so the new copy is dropped.
  world_.run_for(5s);
  submit_admin_request(*cluster_, parse_admin_request("rebuild {}"), [](const auto&) {});
  for (int count = 0; count < 200; ++count) {
    complete_write(kFirstBlock);
    world_.run_for(50ms);
  }
  check_healing();
  EXPECT_EQ(get_chain(), chain);
  EXPECT_EQ(get_record().rollbacks_size(), 1);
  EXPECT_FALSE(get_record().has_data_loss());
}

TEST_F(RollbackTest, RebuildDeletesTheReplicaOfAVolumeThatTheStoreKnowsToBeDeleted) {
  const NodeId server = start_with_volume().front();
  world_.run_for(3s);
  DiskImage old_image = cluster_->get_node(server).image;
  workload_->delete_volume(get_guest().get_volume());
  world_.run_for(10s);
  const MetadataBatch backup = cluster_->get_metadata_cluster().make_snapshot();
  fill_volume(4);
  world_.run_for(10s);
  cluster_->roll_back_metadata(backup);
  restart_on_disk(server, std::move(old_image));
  world_.run_for(5s);

  ASSERT_TRUE(execute_request("rebuild {}"));
  EXPECT_FALSE(cluster_->get_metadata().get_volume_names().contains("v1"));
  EXPECT_TRUE(cluster_->get_metadata().get_volume_names().contains("v2"));
  check_healing();
}

}  // namespace
}  // namespace catena::sim
