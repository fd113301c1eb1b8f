// What the operator and the clones see of the snapshots of a volume that was rolled back.
#include <gmock/gmock.h>

#include "sim/checks/message_body.h"
#include "sim/cluster/clone_fixture.h"

namespace catena::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr VolumeId kImageId = 1;
constexpr Duration kCommitDelay = 3s;  // Until each member has stored an idle chain's commit index.

class LostSnapshotTest : public CloneTest {
 protected:
  admin::Response execute_until_accepted(const std::string& text) {
    for (int attempt = 0;; ++attempt) {
      const auto response = execute_admin_request(*cluster_, parse_admin_request(text));
      if (response) {
        return *response;
      }
      require(attempt < 100, "{}: {}", text, response.error().message);
      world_.run_for(500ms);
    }
  }

  void write_image(Interval sectors) {
    clones_->write_sectors("image", {sectors});
    clones_->wait_until_idle();
  }

  void create_snapshot(const std::string& name) {
    write_image({0, 16});
    clones_->create_snapshot("image@" + name);
    clones_->wait_until_idle();
  }

  // Stops the members of the image other than `survivor`, and returns them.
  std::vector<NodeId> stop_other_members(NodeId survivor) {
    std::vector<NodeId> servers = list_members("image");
    std::erase(servers, survivor);
    for (const NodeId server : servers) {
      cluster_->stop_node(server, StopMode::kPowerLoss);
    }
    cluster_->get_monitor().discard_history(kImageId);
    return servers;
  }

  void remove_servers(const std::vector<NodeId>& servers) {
    for (const NodeId server : servers) {
      execute_until_accepted(
          fmt::format("remove_server {{ server: '{}' force: true accept_loss: true }}", server));
    }
    world_.run_for(kCommitDelay);
  }

  admin::SalvageReport salvage_image(bool accepts_loss) {
    return execute_until_accepted(
               fmt::format("salvage_volume {{ name: 'image' accept_loss: {} force: true }}",
                           accepts_loss))
        .salvage();
  }

  admin::SnapshotList list_snapshots() {
    return execute_until_accepted("list_snapshots { name: 'image' }").snapshot_list();
  }

  std::vector<std::string> list_snapshot_names() {
    std::vector<std::string> names;
    const admin::SnapshotList list = list_snapshots();
    for (const admin::SnapshotInfo& snapshot : list.snapshots()) {
      names.push_back(snapshot.name());
    }
    return names;
  }

  std::string get_data_loss(const std::string& name) {
    return execute_until_accepted(fmt::format("show_volume {{ name: '{}' }}", name))
        .volume()
        .data_loss();
  }
};

// A retained replica with the maximum number of gaps is backfilled before it rejoins.
TEST_F(LostSnapshotTest, SalvageOfABackfilledFormerCopyListsNoDeletedSnapshot) {
  // A fourth server would get a new copy, and with it the newer table.
  start_with_clone({.server_count = 3, .rack_count = 3, .limits = {.max_gap_count = 1}});
  clones_->delete_view("clone");
  clones_->wait_until_idle();
  const NodeId survivor = list_members("image").back();
  const auto is_member = [&] { return std::ranges::count(list_members("image"), survivor) != 0; };
  execute_until_accepted("pause_recovery {}");
  cluster_->stop_node(survivor, StopMode::kCrash);
  create_snapshot("deleted");
  cluster_->start_node(survivor);
  ASSERT_TRUE(world_.run_until(is_member, 60s));
  world_.run_for(kCommitDelay);
  cluster_->stop_node(survivor, StopMode::kCrash);
  write_image({0, 8});
  clones_->delete_view("image@deleted");
  clones_->wait_until_idle();
  cluster_->start_node(survivor);
  world_.run_for(kCommitDelay);
  submit_admin_request(*cluster_, parse_admin_request("resume_recovery {}"), [](const auto&) {});
  wait_for_message([&](const Message& message) {
    return message.sender == survivor && message.type == MessageType::kServerReports &&
           std::ranges::count(parse_body<proto::ServerReports>(message).grants(),
                              proto::GrantReport::FINISHED, &proto::GrantReport::state) != 0;
  });
  ASSERT_FALSE(is_member());
  remove_servers(stop_other_members(survivor));
  cluster_->add_servers(2, cluster_->get_options().capacity_blocks);
  world_.run_for(kCommitDelay);

  ASSERT_EQ(salvage_image(true).lost_write_count(), 0);

  EXPECT_THAT(list_snapshot_names(), ElementsAre("base"));
  clones_->clone_snapshot("image@base", "clone");
  clones_->verify_views({"image@base", "clone"});
  clones_->wait_until_idle();
  // Its blocks are freed without the operator.
  expect_used_blocks(kImageBlocks + 1);
  EXPECT_EQ(execute_request("create_snapshot { name: 'image' snapshot: 'deleted' }"), "");
}

TEST_F(LostSnapshotTest, SalvageReportsTheSnapshotsThatItDiscards) {
  start_with_clone();
  const NodeId survivor = list_members("image").back();
  world_.run_for(kCommitDelay);
  cluster_->stop_node(survivor, StopMode::kPowerLoss);
  for (const std::string name : {"mon", "tue", "wed", "thu"}) {
    create_snapshot(name);
  }
  clones_->delete_view("image@thu");
  clones_->clone_snapshot("image@tue", "orphan");
  clones_->wait_until_idle();
  remove_servers(stop_other_members(survivor));
  // No leader that has seen the snapshots remains.
  stop_config_service();
  start_config_service();
  cluster_->start_node(survivor);
  world_.run_for(2 * kCommitDelay);

  EXPECT_EQ(salvage_image(false).lost_snapshots(), "snapshot 'wed' and the 2 before it");
  EXPECT_EQ(get_data_loss("image"), "");
  salvage_image(true);

  EXPECT_THAT(list_snapshot_names(), ElementsAre("base"));
  EXPECT_THAT(list_snapshots().warning(), HasSubstr("lost snapshot 'wed' and the 2 before it"));
  EXPECT_THAT(get_data_loss("image"), HasSubstr("lost snapshot 'wed' and the 2 before it"));
  EXPECT_THAT(get_data_loss("orphan"), HasSubstr("parent snapshot is lost"));
  EXPECT_EQ(get_data_loss("clone"), "");
  clones_->verify_views({"clone"});
  clones_->verify_views({"orphan"}, IoStatus::kNoParent);

  // A later snapshot gets an index of a lost one.
  create_snapshot("fri");
  clones_->clone_snapshot("image@fri", "later");
  clones_->verify_views({"orphan"}, IoStatus::kNoParent);
  clones_->verify_views({"later"});
  clones_->wait_until_idle();
  EXPECT_EQ(get_data_loss("later"), "");
}

TEST_F(LostSnapshotTest, ConfirmedOldDiskReportsTheSnapshotThatItLacks) {
  start_with_clone();
  const NodeId survivor = list_members("image").back();
  world_.run_for(kCommitDelay);
  DiskImage old_image = cluster_->get_node(survivor).image;
  create_snapshot("late");
  stop_other_members(survivor);
  cluster_->stop_node(survivor, StopMode::kPowerLoss);
  cluster_->get_node(survivor).image = std::move(old_image);
  cluster_->start_node(survivor);
  world_.run_for(kCommitDelay);

  execute_until_accepted(
      fmt::format("confirm_witness {{ name: 'image' server: '{}' accept_loss: true }}", survivor));

  EXPECT_THAT(list_snapshot_names(), ElementsAre("base"));
  EXPECT_THAT(get_data_loss("image"), HasSubstr("lost snapshot 'late'"));
}

TEST_F(LostSnapshotTest, CloneThatLosesItsFlatteningReadsItsParentAgain) {
  start_with_clone({.server_count = 8, .rack_count = 8});
  std::vector<NodeId> servers = list_members("clone");
  const NodeId survivor = servers.back();
  servers.pop_back();
  world_.run_for(kCommitDelay);
  cluster_->stop_node(survivor, StopMode::kPowerLoss);
  clones_->flatten_volume("clone");
  wait_until_released("clone");
  cluster_->get_monitor().discard_history(get_record("clone").spec().id());
  for (const NodeId server : servers) {
    cluster_->stop_node(server, StopMode::kPowerLoss);
  }
  remove_servers(servers);
  cluster_->start_node(survivor);
  world_.run_for(kCommitDelay);

  execute_until_accepted("salvage_volume { name: 'clone' accept_loss: true force: true }");

  EXPECT_FALSE(get_record("clone").spec().parent().is_released());
  clones_->verify_views({"clone"});
  clones_->wait_until_idle();
}

class RandomFamilyRollbackTest : public LostSnapshotTest, public testing::WithParamInterface<int> {
 protected:
  // None of them changes what the clone reads.
  void take_random_steps() {
    if (random_.draw_chance(0.5)) {
      create_snapshot("late");
    }
    if (random_.draw_chance(0.5)) {
      clones_->create_snapshot("clone@late");
    }
    // A flattening would otherwise free the parent.
    clones_->clone_snapshot("image@base", "sibling");
    if (random_.draw_chance(0.5)) {
      clones_->flatten_volume("clone");
    }
    if (random_.draw_chance(0.3)) {
      clones_->delete_view(random_.draw_chance(0.5) ? "image" : "image@base");
    }
    clones_->wait_until_idle();
    world_.run_for(random_.draw_choice<Duration>({0s, 20s}));
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
};

// The clone or its parent returns to a former member's state, which has the parent's snapshot.
TEST_P(RandomFamilyRollbackTest, CloneKeepsItsContent) {
  start_with_clone({.server_count = 10, .rack_count = 10});
  const VolumeId id = get_record(random_.draw_chance(0.5) ? "image" : "clone").spec().id();
  const auto get_volume = [&] { return cluster_->get_metadata().find_volume(id)->volume(); };
  const NodeId survivor{get_volume().members(random_.draw_choice({0, 1, 2})).server()};
  world_.run_for(kCommitDelay);
  cluster_->stop_node(survivor, StopMode::kPowerLoss);
  clones_->create_snapshot(get_volume().spec().name() + "@first");  // It drops the survivor.
  clones_->wait_until_idle();
  take_random_steps();
  std::vector<NodeId> servers;
  for (const proto::Volume volume = get_volume(); const proto::Member& member : volume.members()) {
    servers.push_back(NodeId{member.server()});
    cluster_->stop_node(servers.back(), StopMode::kPowerLoss);
  }
  cluster_->get_monitor().discard_history(id);
  remove_servers(servers);
  cluster_->start_node(survivor);
  if (random_.draw_chance(0.5)) {
    cluster_->get_metadata_cluster().depose_leader();
  }
  world_.run_for(2 * kCommitDelay);

  execute_until_accepted(fmt::format(
      "salvage_volume {{ name: '{}' accept_loss: true force: true }}", get_volume().spec().name()));
  // The other volumes may have had copies on the removed servers.
  for (const NodeId server : servers) {
    cluster_->start_node(server);
    execute_until_accepted(fmt::format("add_server {{ server: '{}' }}", server));
  }

  clones_->verify_views({"clone", "sibling"});
  clones_->wait_until_idle();
  wait_until_healthy(*cluster_);
  clones_->verify_views({"clone", "sibling"});
  clones_->wait_until_idle();
  EXPECT_THAT(get_data_loss("clone") + get_data_loss("sibling"), testing::Not(HasSubstr("parent")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFamilyRollbackTest, testing::Range(0, 60));

TEST_F(LostSnapshotTest, RestartOfTheWholeChainReportsNoSnapshot) {
  start_with_clone();
  create_snapshot("late");
  stop_servers();
  start_servers();

  clones_->verify_all_views();

  ASSERT_FALSE(get_record("image").rollbacks().empty());
  EXPECT_EQ(get_data_loss("image"), "");
}

}  // namespace
}  // namespace catena::sim
