#include <gmock/gmock.h>

#include "sim/cluster/scenario_fixture.h"
#include "sim/cluster/snapshot_user.h"

namespace catena::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

class SnapshotScenarioTest : public ScenarioTest {
 protected:
  // Returns the chain of a volume that has one snapshot.
  std::vector<NodeId> start_with_snapshot(const ClusterOptions& options = {}) {
    std::vector<NodeId> chain = start_with_volume(options);
    snapshots_.emplace(*cluster_, *workload_).create_snapshots();
    EXPECT_THAT(list_snapshots(), SizeIs(1));
    return chain;
  }

  std::vector<std::uint64_t> list_snapshots() {
    return snapshots_->list_snapshots(get_guest().get_volume());
  }

  void overwrite_blocks(std::uint64_t block_count) {
    complete_write({0, block_count * kSectorsPerBlock});
  }

  std::optional<admin::Problem> find_space_warning() {
    world_.run_for(6s);
    const admin::ClusterStatus status = get_cluster_status(*cluster_);
    for (const admin::Problem& problem : status.problems()) {
      if (problem.kind() == "snapshot_space") {
        return problem;
      }
    }
    return std::nullopt;
  }

  std::optional<SnapshotUser> snapshots_;
};

TEST_F(SnapshotScenarioTest, IdleVolumeTakesASnapshotWithoutItsHeadOrTail) {
  for (const bool is_head : {true, false}) {
    const std::vector<NodeId> chain = is_head ? start_with_snapshot() : get_chain();
    const NodeId server = is_head ? chain.front() : chain.back();
    const std::size_t snapshot_count = list_snapshots().size();
    cluster_->stop_node(server, StopMode::kPowerLoss);

    snapshots_->create_snapshots();

    EXPECT_THAT(list_snapshots(), SizeIs(snapshot_count + 1)) << "is_head=" << is_head;
    cluster_->start_node(server);
    check_healing();
  }
}

TEST_F(SnapshotScenarioTest, DeletionDuringACopyFreesItsSpaceOnTheNewMemberToo) {
  const std::vector<NodeId> chain = start_with_snapshot({.server_bandwidth = kSlowBandwidth});
  overwrite_blocks(kVolumeBlocks);
  snapshots_->create_snapshots();
  overwrite_blocks(10);
  decommission_server(*cluster_, chain.back());
  wait_for_copy(10);

  snapshots_->delete_snapshot(get_guest().get_volume(), list_snapshots().front());
  snapshots_->wait_until_idle();

  EXPECT_EQ(get_cluster_status(*cluster_).volumes().healthy(), 0);
  EXPECT_EQ(check_healing().new_copies_started(), 1);
  EXPECT_EQ(cluster_->get_node(get_chain().back()).store->get_used_blocks(1), kVolumeBlocks + 10);
  snapshots_->read_snapshots();
}

TEST_F(SnapshotScenarioTest, TemporaryMemberAndReturningReplicaMergeTheirLayers) {
  const std::vector<NodeId> chain = start_with_snapshot({.server_count = 5, .rack_count = 5});
  cluster_->stop_node(chain[1], StopMode::kPowerLoss);
  cluster_->stop_node(chain[2], StopMode::kPowerLoss);
  overwrite_blocks(20);
  snapshots_->create_snapshots();
  overwrite_blocks(10);
  ASSERT_THAT(list_snapshots(), SizeIs(2));

  cluster_->stop_node(chain[0], StopMode::kPowerLoss);
  cluster_->start_node(chain[1]);

  workload_->read_volumes();
  snapshots_->read_snapshots();
  start_servers();
  check_healing();
}

TEST_F(SnapshotScenarioTest, StatusNamesTheVolumeWhoseSnapshotsFillServers) {
  start_with_snapshot({.server_count = 3, .rack_count = 3, .capacity_blocks = 280});
  overwrite_blocks(kVolumeBlocks / 2);
  ASSERT_FALSE(find_space_warning().has_value());

  overwrite_blocks(kVolumeBlocks - 20);

  const admin::Problem problem = find_space_warning().value_or(admin::Problem());
  EXPECT_THAT(problem.reason(), HasSubstr("84% so far; those of volume 'v1' hold about 432 KiB"));
  EXPECT_THAT(problem.volumes(), ElementsAre("v1"));
  EXPECT_EQ(problem.command(), "catena snapshot list v1");
  snapshots_->delete_snapshots();
  EXPECT_FALSE(find_space_warning().has_value());
}

TEST_F(SnapshotScenarioTest, ConcurrentSnapshotsStayWithinTheQuota) {
  start_with_volume();
  fill_volume(kVolumeBlocks);
  world_.run_for(6s);
  execute_admin_request(
      *cluster_, parse_admin_request(fmt::format("set_tenant {{ name: 'default' quota_bytes: {} }}",
                                                 3 * kVolumeBlocks * kBlockSize)))
      .value();

  std::vector<bool> results;
  for (const char* name : {"v1", "v2"}) {
    submit_admin_request(
        *cluster_,
        parse_admin_request(fmt::format("create_snapshot {{ name: '{}' snapshot: 's' }}", name)),
        [&](const Result<admin::Response>& response) { results.push_back(response.has_value()); });
  }
  world_.run_for(10s);

  EXPECT_THAT(results, testing::UnorderedElementsAre(true, false));
}

TEST_F(SnapshotScenarioTest, StatusNamesASnapshotOfTrimmedBlocks) {
  start_with_snapshot({.server_count = 3, .rack_count = 3, .capacity_blocks = 150});
  get_guest().zero({0, kVolumeBlocks * kSectorsPerBlock});
  workload_->wait_until_idle("trim");

  EXPECT_THAT(find_space_warning().value_or(admin::Problem()).reason(),
              HasSubstr("those of volume 'v1' hold about 512 KiB"));
}

TEST_F(SnapshotScenarioTest, StatusDoesNotCountNewBlocksAsHeldBySnapshots) {
  start_cluster({.server_count = 3, .rack_count = 3, .capacity_blocks = 150});
  workload_->create_volume(kVolumeBlocks, {kFirstGateway}, {});
  workload_->wait_until_idle("volume creation");
  overwrite_blocks(kVolumeBlocks / 2);
  snapshots_.emplace(*cluster_, *workload_).create_snapshots();
  complete_write({kVolumeBlocks / 2 * kSectorsPerBlock, kVolumeBlocks * kSectorsPerBlock});

  EXPECT_FALSE(find_space_warning().has_value());
}

// The parameter is the number of sectors of each trim.
class TrimLimitTest : public SnapshotScenarioTest,
                      public testing::WithParamInterface<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, TrimLimitTest, testing::Values(1, kSectorsPerBlock));

TEST_P(TrimLimitTest, VolumeHealsAfterScatteredTrimsAboveASnapshotAndPowerLosses) {
  constexpr std::uint64_t kBlockCount = 8000;
  start_cluster({.server_count = 3,
                 .rack_count = 3,
                 .store = {.max_page_entries = 8, .discards_free_space = true}});
  workload_->create_volume(kBlockCount, {kFirstGateway}, {}, {IoStatus::kNoSpace});
  workload_->wait_until_idle("volume creation");
  overwrite_blocks(10);
  snapshots_.emplace(*cluster_, *workload_).create_snapshots();
  const std::vector<NodeId> chain = get_chain();

  for (std::uint64_t block = 0; block < kBlockCount; block += 2) {
    get_guest().zero({block * kSectorsPerBlock, (block * kSectorsPerBlock) + GetParam()});
    if (block % 100 == 0) {
      workload_->wait_until_idle("trims");
    }
    if (const NodeId server = chain[block / 1000 % chain.size()]; block % 1000 == 500) {
      cluster_->stop_node(server, StopMode::kPowerLoss);
    } else if (block % 1000 == 900) {
      cluster_->start_node(server);
      check_healing();
    }
  }
  workload_->wait_until_idle("trims");

  EXPECT_EQ(get_guest().get_last_status(), GetParam() == 1 ? IoStatus::kOk : IoStatus::kNoSpace);
  EXPECT_LT(cluster_->get_node(chain.front()).store->get_space_usage().used_blocks, 100);
  snapshots_->read_snapshots();
  snapshots_->delete_snapshots();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
