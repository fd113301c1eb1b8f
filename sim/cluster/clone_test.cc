#include "base/probe.h"
#include "config/catalog/snapshot_index.h"
#include "sim/cluster/clone_fixture.h"
#include "wire/write_codec.h"

namespace catena::sim {
namespace {

// Guests of both volumes have the same client numbers, and must still be different processes.
TEST_F(CloneTest, OutdatedGuestOfACloneIsRefusedAfterAGatewayRestart) {
  start_cluster({});
  fill_volume(kImageBlocks);
  Guest& source_guest = get_guest(0);
  source_guest.exit();
  ASSERT_EQ(execute_request("create_snapshot { name: 'v1' snapshot: 'base' }"), "");
  workload_->clone_volume(source_guest.get_volume(), "base", {kFirstGateway, kSecondGateway}, {});
  workload_->wait_until_idle("cloning");
  Guest& outdated_guest = get_guest(1);
  Guest& writer = get_guest(2);
  outdated_guest.read(kFirstBlock);
  workload_->wait_until_idle("read");
  writer.write(kFirstBlock);
  workload_->wait_until_idle("write");
  ASSERT_EQ(writer.get_last_status(), IoStatus::kOk);
  writer.exit();

  cluster_->stop_node(kFirstGateway, StopMode::kCrash);
  cluster_->start_node(kFirstGateway);
  workload_->wait_until_idle("gateway restart");
  outdated_guest.write(kFirstBlock);
  workload_->wait_until_idle("outdated write");
  EXPECT_EQ(outdated_guest.get_last_status(), IoStatus::kNotOwner);
}

TEST_F(CloneTest, CloneUsesOnlyTheSpaceOfItsWrites) {
  start_with_clone();
  clones_->write_sectors("clone", {{3, 4}, {8, 16}});
  clones_->write_sectors("clone", {{17, 18}, {24, 40}}, /*is_zeroing=*/true);
  clones_->verify_all_views();
  expect_used_blocks(kImageBlocks + 3);
}

TEST_F(CloneTest, DeletedSourceKeepsOnlyWhatItsClonesRead) {
  start_with_clone();
  clones_->write_sectors("image", {{0, kImageSectors}});
  clones_->create_snapshot("image@later");
  clones_->write_sectors("image", {{0, kImageSectors}});
  clones_->delete_view("image");
  clones_->create_volume("image", kImageSectors);
  clones_->verify_all_views();
  expect_used_blocks(kImageBlocks);

  clones_->delete_all_volumes();
  expect_used_blocks(0);
}

TEST_F(CloneTest, NewLeaderRemovesDeletedSnapshotWithItsLastClone) {
  start_with_clone();
  clones_->write_sectors("image", {{0, kImageSectors}});
  clones_->delete_view("image@base");
  clones_->verify_all_views();
  expect_used_blocks(2 * kImageBlocks);

  stop_config_service();
  start_config_service();
  clones_->delete_view("clone");
  clones_->verify_all_views();
  expect_used_blocks(kImageBlocks);
}

TEST_F(CloneTest, RevertIsRefusedWhileClonesReadALaterSnapshot) {
  start_with_clone();
  clones_->create_snapshot("image@later");
  clones_->clone_snapshot("image@later", "other");
  clones_->wait_until_idle();
  EXPECT_TRUE(execute_request("revert_snapshot { name: 'image' snapshot: 'base' force: true }")
                  .contains("'image@later', which clones may read"));
  clones_->verify_all_views();
}

// The clone's record does not exist yet when the deletion arrives.
TEST_F(CloneTest, DeletionRightAfterACloningHidesTheSnapshot) {
  start_with_clone();
  clones_->create_snapshot("image@later");
  clones_->write_sectors("image", {{0, kImageSectors}});
  clones_->wait_until_idle();
  clones_->clone_snapshot("image@later", "other");
  wait_for_message(
      [](const Message& message) { return message.type == MessageType::kSnapshotRequest; });
  EXPECT_EQ(execute_request("delete_snapshot { name: 'image' snapshot: 'later' }"), "");
  clones_->verify_views({"other"});
  clones_->wait_until_idle();
}

TEST_F(CloneTest, RestartedGatewayReadsAncestorsWithoutTheConfigService) {
  start_with_clone();
  clones_->create_snapshot("clone@base");
  clones_->clone_snapshot("clone@base", "leaf");
  clones_->wait_until_idle();
  connect_client("leaf");

  stop_config_service();
  attachment_ = nullptr;
  cluster_->stop_node(kFirstGateway, StopMode::kCrash);
  cluster_->start_node(kFirstGateway);
  connect_client("leaf");
  IoResult result = read_first_block();
  ASSERT_EQ(result.status, IoStatus::kOk);
  EXPECT_NE(result.data.front().take_value<std::uint64_t>(), 0);
}

// The deletion reverts the volume to its snapshot.
TEST_F(CloneTest, GatewayWithoutTheConfigServiceReadsNoDeletedSource) {
  start_with_clone();
  clones_->write_sectors("image", {{0, kImageSectors}});
  clones_->wait_until_idle();
  connect_client("image");
  ASSERT_EQ(read_first_block().status, IoStatus::kOk);
  for (const NodeId replica : cluster_->list_nodes(Role::kConfig)) {
    cluster_->get_network().partition(kFirstGateway, replica);
  }
  clones_->delete_view("image");
  clones_->wait_until_idle();
  EXPECT_EQ(read_first_block().status, IoStatus::kDeleted);
}

TEST_F(CloneTest, ClonesOnOneGatewayReadEachBlockOfTheParentOnce) {
  start_with_clone();
  std::vector<std::string> names;
  for (int index = 0; index < 10; ++index) {
    clones_->clone_snapshot("image@base", names.emplace_back(fmt::format("vm{}", index)));
  }
  clones_->wait_until_idle();
  std::uint64_t reply_bytes = 0;
  cluster_->set_message_observer([&](const Message& message) {
    reply_bytes += message.type == MessageType::kReadReply ? message.body.size() : 0;
  });
  clones_->verify_views(names);
  clones_->wait_until_idle();
  cluster_->set_message_observer(nullptr);
  EXPECT_GT(reply_bytes, kImageBlocks * kBlockSize);
  // The first client may read before a second one has connected.
  EXPECT_LT(reply_bytes, 4 * kImageBlocks * kBlockSize);
}

TEST_F(CloneTest, FlatteningKeepsWritesAndFreesTheParent) {
  start_with_clone();
  clones_->write_sectors("clone", {{8, 16}}, /*is_zeroing=*/true);
  clones_->delete_view("image");
  clones_->flatten_volume("clone");
  clones_->write_sectors("clone", {{100, 101}, {200, 216}});
  wait_until_released("clone");
  clones_->verify_all_views();
  expect_used_blocks(kImageBlocks - 1);
}

TEST_F(CloneTest, SnapshotFromBeforeAFlatteningKeepsTheParent) {
  start_with_clone();
  clones_->create_snapshot("clone@early");
  clones_->delete_view("image");
  clones_->flatten_volume("clone");
  clones_->wait_until_idle();
  ASSERT_TRUE(
      world_.run_until([&] { return !get_record("clone").spec().parent().is_flattening(); }, 60s));
  clones_->verify_all_views();
  expect_used_blocks(2 * kImageBlocks);

  clones_->delete_view("clone@early");
  wait_until_released("clone");
  clones_->verify_all_views();
  expect_used_blocks(kImageBlocks);
}

TEST_F(CloneTest, FlatteningStaysWithinTheZoneBudgetAndStartsAgainAfterARevert) {
  start_with_clone({.server_count = 6, .rack_count = 6, .zone_bandwidth = 2 * kSlowBandwidth});
  clones_->create_snapshot("clone@early");
  clones_->flatten_volume("clone");
  clones_->wait_until_idle();
  std::uint64_t fill_bytes = 0;
  cluster_->set_message_observer([&](const Message& message) {
    fill_bytes += message.type == MessageType::kWriteRequest ? message.body.size() : 0;
  });
  world_.run_for(5s);
  cluster_->set_message_observer(nullptr);
  EXPECT_GT(fill_bytes, 0);
  EXPECT_LT((kCopyCount + 1) * fill_bytes, 5 * 2 * kSlowBandwidth);
  ASSERT_TRUE(get_record("clone").spec().parent().is_flattening());

  clones_->revert_volume("clone@early");
  clones_->delete_view("clone@early");
  wait_until_released("clone");
  clones_->verify_all_views();
}

TEST_F(CloneTest, FlatteningWaitsWhileRecoveryIsPaused) {
  start_with_clone();
  ASSERT_EQ(execute_request("pause_recovery {}"), "");
  clones_->flatten_volume("clone");
  world_.run_for(10s);
  expect_used_blocks(kImageBlocks);
  EXPECT_EQ(std::ranges::count(get_cluster_status(*cluster_).problems(), "flattening_waits",
                               &admin::Problem::kind),
            1);
  ASSERT_EQ(execute_request("resume_recovery {}"), "");
  wait_until_released("clone");
}

TEST_F(CloneTest, CloneBeyondTheLimitOfAncestorsIsRefused) {
  start_with_clone();
  std::string name = "clone";
  for (int depth = 2; depth <= config::kMaxCloneDepth; ++depth) {
    const std::string snapshot = name + "@base";
    clones_->write_sectors(name, {{9UL * depth, (9UL * depth) + 1}});
    clones_->create_snapshot(snapshot);
    clones_->clone_snapshot(snapshot, name = fmt::format("clone{}", depth));
  }
  clones_->create_snapshot(name + "@base");
  clones_->verify_all_views();
  EXPECT_TRUE(
      execute_request(
          fmt::format("clone_volume {{ name: '{}' snapshot: 'base' new_name: 'deep' }}", name))
          .contains("would have 9 ancestors"));
}

TEST_F(CloneTest, DeletionsFreeTheSlotsOfFullServers) {
  start_with_clone({.server_count = 3, .rack_count = 3});
  const auto create_until_refused = [&](char prefix) {
    const std::uint64_t refusal_count = get_probe_counts()["sim.clone_step_refused"];
    std::vector<std::string> names;
    while (get_probe_counts()["sim.clone_step_refused"] == refusal_count) {
      clones_->create_snapshot(names.emplace_back(fmt::format("image@{}{}", prefix, names.size())));
      clones_->write_sectors("image", {{0, 8}});
      clones_->wait_until_idle();
      world_.run_for(3s);
    }
    names.pop_back();
    return names;
  };
  // Of 32 slots, the server, two replicas and the first snapshot take 4, and 8 stay free.
  const std::vector<std::string> names = create_until_refused('a');
  EXPECT_EQ(names.size(), 20);
  for (const std::string& name : names) {
    clones_->delete_view(name);
  }
  clones_->wait_until_idle();
  check_healed_stores(*cluster_);
  EXPECT_EQ(create_until_refused('b').size(), names.size());
}

// Each server holds a replica of one of the two volumes.
class SeparateCloneTest : public CloneTest {
 protected:
  void require_separate_chains() {
    const std::vector<NodeId> servers = list_members("image");
    ASSERT_EQ(std::ranges::find_first_of(servers, list_members("clone")), servers.end());
  }
};

TEST_F(SeparateCloneTest, CloneThatWaitsForItsParentIsReportedAsStalled) {
  start_with_clone();
  ASSERT_NO_FATAL_FAILURE(require_separate_chains());
  connect_client("clone");
  for (const NodeId server : list_members("image")) {
    cluster_->stop_node(server, StopMode::kCrash);
  }
  std::optional<IoStatus> status;
  attachment_->read(0, kBlockSize, [&](const IoResult& result) { status = result.status; });
  world_.run_for(10s);
  EXPECT_EQ(status, std::nullopt);
  const auto response =
      execute_admin_request(*cluster_, parse_admin_request("explain_volume { name: 'clone' }"));
  EXPECT_EQ(std::ranges::count(response.value().explanation().causes(), "guest_stall",
                               &admin::Problem::kind),
            1)
      << response->ShortDebugString();

  start_servers();
  ASSERT_TRUE(world_.run_until([&] { return status.has_value(); }, 60s));
  EXPECT_EQ(status, IoStatus::kOk);
}

// The client has given up its first connection, which the gateway has not seen.
TEST_F(SeparateCloneTest, WriteThatWaitsForTheParentIsNotOvertakenByAnotherConnection) {
  start_with_clone();
  ASSERT_NO_FATAL_FAILURE(require_separate_chains());
  connect_client("clone");
  const std::unique_ptr<Attachment> first = std::move(attachment_);
  connect_client("clone");
  for (const NodeId server : list_members("image")) {
    cluster_->get_network().partition(kFirstGateway, server);
  }
  int completion_count = 0;
  const auto count_completion = [&](const IoResult& result) {
    EXPECT_EQ(result.status, IoStatus::kOk);
    ++completion_count;
  };
  first->write(0, Buffer::copy_from(to_bytes(std::string(kSectorSize, 'A'))), count_completion);
  world_.run_for(1s);
  const std::string latest(kBlockSize, 'B');
  attachment_->write(0, Buffer::copy_from(to_bytes(latest)), count_completion);
  world_.run_for(1s);

  cluster_->get_network().heal();
  ASSERT_TRUE(world_.run_until([&] { return completion_count == 2; }, 60s));
  EXPECT_EQ(to_string_view(read_first_block().data.front().get_bytes()), latest);
}

TEST_F(SeparateCloneTest, RebuildThatMissesACloneRemovesNoSnapshot) {
  start_with_clone();
  ASSERT_NO_FATAL_FAILURE(require_separate_chains());
  const std::vector<NodeId> servers = list_members("clone");
  const VolumeId clone_id = get_record("clone").spec().id();
  for (const NodeId server : servers) {
    cluster_->stop_node(server, StopMode::kCrash);
  }
  cluster_->roll_back_metadata({});
  world_.run_for(5s);
  ASSERT_EQ(execute_request("rebuild { force: true }"), "");
  ASSERT_EQ(cluster_->get_metadata().find_volume(clone_id), nullptr);
  clones_->delete_view("image");
  clones_->wait_until_idle();
  world_.run_for(30s);

  start_servers();
  world_.run_for(10s);
  ASSERT_EQ(execute_request("rebuild {}"), "");
  clones_->verify_all_views();
  clones_->delete_all_volumes();
  expect_used_blocks(0);
}

}  // namespace
}  // namespace catena::sim
