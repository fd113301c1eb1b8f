// Writes of new blocks to a full server wait if recovery will free space there, and otherwise fail.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kCapacityBlocks = 1000;

class SpaceOutlookTest : public ScenarioTest {
 protected:
  void create_volumes(std::size_t count, std::uint64_t block_count,
                      const std::set<IoStatus>& expected_errors = {}) {
    for (std::size_t index = 0; index < count; ++index) {
      workload_->create_volume(block_count, {kFirstGateway}, {}, expected_errors);
      workload_->wait_until_idle("volume creation");
    }
  }

  static Interval get_sectors(std::uint64_t first_block, std::uint64_t block_count) {
    return {first_block * kSectorsPerBlock, (first_block + block_count) * kSectorsPerBlock};
  }

  // Writes the first volume until a write fails or takes over `timeout`. Returns its first block.
  std::uint64_t fill_first_volume(Duration timeout) {
    for (std::uint64_t block = 0;; block += 10) {
      get_guest().write(get_sectors(block, 10));
      if (!world_.run_until([&] { return get_guest().is_idle(); }, timeout) ||
          get_guest().get_last_status() != IoStatus::kOk) {
        return block;
      }
    }
  }

  // Leaves a write of the first volume waiting for a slow move of another one.
  std::uint64_t start_waiting_write() {
    start_cluster(
        {.server_count = 3, .capacity_blocks = kCapacityBlocks, .server_bandwidth = 32 * kKiB});
    create_volumes(1, 2 * kCapacityBlocks, {IoStatus::kNoSpace});
    fill_volume(400);
    cluster_->add_servers(3, kCapacityBlocks);
    world_.run_for(2s);
    const std::uint64_t block = fill_first_volume(5s);
    EXPECT_FALSE(get_guest().is_idle());
    return block;
  }
};

// The parameters are the number of servers that pause, and the round in which they do.
class PausedFillTest : public SpaceOutlookTest,
                       public ::testing::WithParamInterface<std::tuple<std::size_t, int>> {};
INSTANTIATE_TEST_SUITE_P(, PausedFillTest,
                         ::testing::Combine(::testing::Values(3, 5, 8),
                                            ::testing::Values(0, 5, 10)));

TEST_P(PausedFillTest, ZoneFillsTo85PercentWithoutAnError) {
  constexpr std::size_t kVolumeCount = 80;
  constexpr int kRoundCount = 28;
  const auto [paused_count, pause_round] = GetParam();
  start_cluster({.server_count = 16, .rack_count = 8, .capacity_blocks = kCapacityBlocks});
  create_volumes(kVolumeCount, kVolumeBlocks);
  const std::vector<NodeId> servers = cluster_->list_nodes(Role::kStorage);
  for (int round = 0; round < kRoundCount; ++round) {
    if (round == pause_round) {
      for (const NodeId server : std::span(servers).first(paused_count)) {
        cluster_->get_node(server).process->get_loop().pause(2500ms);
      }
    }
    for (Guest& guest : workload_->get_guests()) {
      guest.write(get_sectors(2UL * round, 2));
    }
    world_.run_for(100ms);
  }
  RecordProperty("new_copy_count", std::to_string(check_healing().new_copies_started()));
}

TEST_F(SpaceOutlookTest, VolumeThatOutgrowsTheBudgetWaitsForItsNeighborToMove) {
  const std::uint64_t block = start_waiting_write();
  const std::uint64_t success_count = get_guest().get_success_count();
  get_guest().write(kFirstBlock);
  get_guest().read(kFirstBlock);
  world_.run_for(1s);
  EXPECT_EQ(get_guest().get_success_count(), success_count + 2);
  workload_->wait_until_idle("write behind a move");
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kOk) << "block=" << block;
}

TEST_F(SpaceOutlookTest, WaitingWriteFailsWhenRecoveryIsPaused) {
  start_waiting_write();
  execute_admin_request(*cluster_, parse_admin_request("pause_recovery {}")).value();
  workload_->wait_until_idle("write in a pause", 2s);
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kNoSpace);
}

TEST_F(SpaceOutlookTest, WaitingWriteFailsInAConfigOutage) {
  start_waiting_write();
  stop_config_service();
  workload_->wait_until_idle("write in a config outage", 12s);
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kNoSpace);
}

TEST_F(SpaceOutlookTest, WriteFailsPromptlyIfNoReplicaCanMove) {
  start_cluster({.capacity_blocks = kCapacityBlocks});
  create_volumes(1, 2 * kCapacityBlocks, {IoStatus::kNoSpace});
  EXPECT_GE(fill_first_volume(2s), kCapacityBlocks);
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kNoSpace);
}

}  // namespace
}  // namespace catena::sim
