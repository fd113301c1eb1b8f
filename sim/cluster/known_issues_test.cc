// Each test asserts that a known issue of README.md still occurs.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

using KnownIssuesTest = ScenarioTest;

// Each damaged block ends a grant, and the source repairs only the blocks that it has found.
TEST_F(KnownIssuesTest, UndetectedDamageOnBothSourcesMissesTheHealDeadline) {
  constexpr std::uint64_t kBlockCount = 16'000;
  start_cluster({.server_count = 3, .rack_count = 3, .capacity_blocks = 2 * kBlockCount});
  fill_volume(kBlockCount);
  world_.run_for(10s);
  const std::vector<NodeId> chain = get_chain();
  for (std::uint64_t block = 0; block < kBlockCount; block += 20) {
    Node& node = cluster_->get_node(chain[block / 20 % 2]);
    node.image.flip_bit(node.geometry.get_data_offset() + (block * kBlockSize));
  }
  cluster_->stop_node(chain[2], StopMode::kCrash);
  cluster_->erase_disk(chain[2]);
  cluster_->start_node(chain[2]);
  world_.run_for(1min);
  const admin::ClusterStatus status = get_cluster_status(*cluster_);
  EXPECT_LT(status.recovery().heal_deadline(), status.time());
  wait_until_healthy(*cluster_);
}

// Their uncommitted blocks occupy the space that a full store withholds for overwrites.
TEST_F(KnownIssuesTest, StalledVolumesBlockTheOverwritesOfAHealthyChainOnFullServers) {
  constexpr std::size_t kVolumeCount = 36;
  constexpr Interval kSectors{0, kMaxTransferBlockCount * kSectorsPerBlock};
  start_cluster({.capacity_blocks = ((kVolumeCount * 3 / 4) + 1) * kMaxTransferBlockCount});
  for (std::size_t index = 0; index < kVolumeCount; ++index) {
    workload_->create_volume(kMaxTransferBlockCount, {kFirstGateway}, {});
    workload_->wait_until_idle("volume creation");
  }
  for (Guest& guest : workload_->get_guests()) {
    guest.write(kSectors);
    workload_->wait_until_idle("prefill");
  }
  world_.run_for(30s);
  const NodeId server = get_chain().back();
  stop_config_service();
  cluster_->get_node(server).disk->get_faults() = {.min_latency = 1h, .max_latency = 1h};
  Guest* healthy_guest = nullptr;
  for (std::size_t index = 0; index < kVolumeCount; ++index) {
    const auto& members = cluster_->get_metadata().find_volume(index + 1)->volume().members();
    if (std::ranges::count(members, std::to_underlying(server), &proto::Member::server) != 0) {
      get_guest(index).write(kSectors);
    } else {
      healthy_guest = &get_guest(index);
    }
  }
  world_.run_for(30s);
  ASSERT_NE(healthy_guest, nullptr);
  healthy_guest->write(kSectors);
  world_.run_for(30s);
  EXPECT_FALSE(healthy_guest->is_idle());
}

}  // namespace
}  // namespace catena::sim
