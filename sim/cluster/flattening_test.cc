// How flattenings share bandwidth and space, and what the operator sees of them.
#include <gmock/gmock.h>

#include "sim/cluster/clone_fixture.h"

namespace catena::sim {
namespace {

using testing::HasSubstr;

class FlatteningTest : public CloneTest {
 protected:
  admin::Response execute_query(const std::string& text) {
    return execute_admin_request(*cluster_, parse_admin_request(text)).value();
  }

  // Creates PREFIX0 and so on from image@base.
  void create_clones(const std::string& prefix, int count) {
    ASSERT_EQ(execute_request(fmt::format(
                  "clone_volume {{ name: 'image' snapshot: 'base' new_name: '{}' count: {} }}",
                  prefix, count)),
              "");
  }

  void start_flattening(const std::string& name) {
    ASSERT_EQ(execute_request(fmt::format("flatten_volume {{ name: '{}' }}", name)), "");
  }

  std::string get_wait_reasons() {
    std::string reasons;
    const admin::ClusterStatus status = get_cluster_status(*cluster_);
    for (const admin::Problem& problem : status.problems()) {
      reasons += problem.kind() == "flattening_waits" ? problem.reason() : "";
    }
    return reasons;
  }

  std::string get_content_version(const std::string& name) {
    return execute_query(fmt::format("get_write_position {{ name: '{}' }}", name))
        .write_position()
        .content_version();
  }
};

TEST_F(FlatteningTest, ManyFlatteningsEndInAnyOrderAndReturnTheirBandwidth) {
  constexpr int kCloneCount = 70;
  start_with_clone({.server_count = 6,
                    .rack_count = 6,
                    .capacity_blocks = 8192,
                    .slot_count = 128,
                    .server_bandwidth = 4 * kSlowBandwidth});
  create_clones("web", kCloneCount);
  for (int index = kCloneCount - 1; index >= 0; --index) {
    start_flattening(fmt::format("web{}", index));
  }
  for (int index = 0; index < kCloneCount; ++index) {
    ASSERT_NO_FATAL_FAILURE(wait_until_released(fmt::format("web{}", index)));
  }
  world_.run_for(2s);
  EXPECT_EQ(get_cluster_status(*cluster_).recovery().granted_bandwidth(), 0);
}

TEST_F(FlatteningTest, ClonesOfAStalledImageKeepNothingFromAHealthyClone) {
  constexpr int kCloneCount = 66;
  start_with_clone(
      {.server_count = 6, .rack_count = 6, .capacity_blocks = 8192, .slot_count = 128});
  const std::vector<NodeId> image_servers = list_members("image");
  for (const NodeId server : image_servers) {
    ASSERT_EQ(
        execute_request(fmt::format("set_maintenance {{ server: '{}' enabled: true }}", server)),
        "");
  }
  create_clones("stalled", kCloneCount);
  clones_->create_volume("other", kImageSectors);
  clones_->write_sectors("other", {{0, kImageSectors}});
  clones_->create_snapshot("other@base");
  clones_->clone_snapshot("other@base", "healthy");
  clones_->wait_until_idle();
  for (const NodeId server : image_servers) {
    cluster_->stop_node(server, StopMode::kCrash);
  }
  for (int index = 0; index < kCloneCount; ++index) {
    start_flattening(fmt::format("stalled{}", index));
  }
  world_.run_for(5s);
  const Duration start_time = world_.get_time();
  start_flattening("healthy");
  ASSERT_NO_FATAL_FAILURE(wait_until_released("healthy"));
  EXPECT_LT(world_.get_time() - start_time, 5s);
  EXPECT_THAT(get_wait_reasons(), HasSubstr("does not answer"));

  start_servers();
  for (int index = 0; index < kCloneCount; ++index) {
    ASSERT_NO_FATAL_FAILURE(wait_until_released(fmt::format("stalled{}", index)));
  }
}

TEST_F(FlatteningTest, FlatteningsLeaveTheReserve) {
  constexpr int kCloneCount = 12;
  constexpr std::uint64_t kCapacityBlocks = 8 * kImageBlocks;
  start_with_clone({.server_count = 3,
                    .rack_count = 3,
                    .capacity_blocks = kCapacityBlocks,
                    .zone_bandwidth = kGiB,
                    .server_bandwidth = kGiB});
  create_clones("web", kCloneCount);
  ASSERT_EQ(execute_request("pause_recovery {}"), "");
  for (int index = 0; index < kCloneCount; ++index) {
    start_flattening(fmt::format("web{}", index));
  }
  ASSERT_EQ(execute_request("resume_recovery {}"), "");
  world_.run_for(20s);
  const double free_fraction = get_cluster_status(*cluster_).space().lowest_free_fraction();
  EXPECT_LT(free_fraction, 0.08);
  EXPECT_GE(free_fraction, 0.05);
  EXPECT_THAT(get_wait_reasons(), HasSubstr("less than 8%"));
}

TEST_F(FlatteningTest, StepsThatAPausedGatewayRunsLateLeaveTheReserve) {
  constexpr int kCloneCount = 12;
  start_with_clone({.server_count = 3,
                    .rack_count = 3,
                    .capacity_blocks = 8 * kImageBlocks,
                    .zone_bandwidth = kGiB,
                    .server_bandwidth = kGiB});
  create_clones("web", kCloneCount);
  ASSERT_EQ(execute_request("pause_recovery {}"), "");
  for (int index = 0; index < kCloneCount; ++index) {
    start_flattening(fmt::format("web{}", index));
  }
  world_.run_for(3s);
  cluster_->get_node(kFirstGateway).process->get_loop().pause(30s);
  ASSERT_EQ(execute_request("resume_recovery {}"), "");
  world_.run_for(60s);
  const double free_fraction = get_cluster_status(*cluster_).space().lowest_free_fraction();
  EXPECT_LT(free_fraction, 0.08);
  EXPECT_GE(free_fraction, 0.05);
}

TEST_F(FlatteningTest, KnownIssueStepThatAPausedGatewayHasReceivedRunsAfterAPauseOfRecovery) {
  const auto get_used_bytes = [this] { return get_cluster_status(*cluster_).space().used_bytes(); };
  start_with_clone();
  ASSERT_EQ(execute_request("pause_recovery {}"), "");
  start_flattening("clone");
  world_.run_for(3s);
  for (const NodeId gateway : cluster_->list_nodes(Role::kGateway)) {
    cluster_->get_node(gateway).process->get_loop().pause(10s);
  }
  ASSERT_EQ(execute_request("resume_recovery {}"), "");
  world_.run_for(2s);
  ASSERT_EQ(execute_request("pause_recovery {}"), "");
  world_.run_for(5s);
  constexpr std::uint64_t kImageBytes = kCopyCount * kImageBlocks * kBlockSize;
  ASSERT_EQ(get_used_bytes(), kImageBytes);
  world_.run_for(20s);
  EXPECT_GT(get_used_bytes(), kImageBytes);
}

TEST_F(FlatteningTest, FlatteningFitsTheBudgetOfAHostWithSeveralServers) {
  start_with_clone(
      {.server_count = 6, .rack_count = 1, .servers_per_host = 6, .zone_bandwidth = kGiB});
  ASSERT_EQ(execute_request("set_setting { key: 'recovery.host_bandwidth' value: '16M' }"), "");
  start_flattening("clone");
  wait_until_released("clone");
}

TEST_F(FlatteningTest, FlatteningEndsWithAHostBudgetBelowThatOfAServer) {
  start_with_clone({.server_count = 6, .rack_count = 3, .servers_per_host = 2});
  ASSERT_EQ(execute_request("set_setting { key: 'recovery.host_bandwidth' value: '1M' }"), "");
  start_flattening("clone");
  wait_until_released("clone");
}

TEST_F(FlatteningTest, ContentVersionFollowsTrimsAndRevertsButNoFlattening) {
  start_with_clone();
  std::set<std::string> versions{get_content_version("clone")};
  clones_->create_snapshot("clone@early");
  clones_->flatten_volume("clone");
  clones_->wait_until_idle();
  expect_used_blocks(2 * kImageBlocks);
  EXPECT_FALSE(versions.insert(get_content_version("clone")).second);

  clones_->write_sectors("clone", {{0, kSectorsPerBlock}}, /*is_zeroing=*/true);
  clones_->wait_until_idle();
  EXPECT_TRUE(versions.insert(get_content_version("clone")).second);
  clones_->revert_volume("clone@early");
  clones_->wait_until_idle();
  EXPECT_TRUE(versions.insert(get_content_version("clone")).second);
}

}  // namespace
}  // namespace catena::sim
