#pragma once

#include "chain/range_map.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {

// Scenarios with partial replicas, in which recovery is paused until the test resumes it.
class RepairTest : public ScenarioTest {
 protected:
  static constexpr VolumeId kVolume = 1;

  static Interval get_sectors(std::uint64_t block) {
    return {block * kSectorsPerBlock, (block + 1) * kSectorsPerBlock};
  }

  void set_recovery_paused(bool is_paused) {
    const std::string text =
        fmt::format("set_setting {{ key: 'recovery.paused' value: '{}' }}", is_paused);
    execute_admin_request(*cluster_, parse_admin_request(text)).value();
  }

  bool is_member(NodeId server) { return std::ranges::count(get_chain(), server) != 0; }

  void rejoin_server(NodeId server) {
    cluster_->start_node(server);
    ASSERT_TRUE(world_.run_until([&] { return is_member(server); }, kLivenessTimeout));
    world_.run_for(1s);
  }

  // Restarts the middle and the tail in turns, each around a trim of one of the last blocks.
  void create_alternating_gaps(const std::vector<NodeId>& chain, std::size_t gap_count) {
    for (std::size_t index = 0; index < 2 * gap_count; ++index) {
      const NodeId server = chain[1 + (index % 2)];
      cluster_->stop_node(server, StopMode::kCrash);
      get_guest().zero(get_sectors(kVolumeBlocks - 1 - index));
      workload_->wait_until_idle("trim");
      rejoin_server(server);
    }
  }

  RangeMap load_map(NodeId server, std::uint64_t block_count = kVolumeBlocks) {
    std::optional<RangeMap> map;
    load_range_map(*cluster_->get_node(server).store, kVolume, {0, block_count},
                   [&](Result<RangeMap> result) { map = std::move(result).value(); });
    EXPECT_TRUE(world_.run_until([&] { return map.has_value(); }, 10s));
    return map.value_or(RangeMap());
  }

  void install_extent(NodeId server, const Extent& extent) {
    bool is_installed = false;
    cluster_->get_node(server).store->install(
        kVolume, {{extent}}, 0, [&](const Status& status) { is_installed = status.has_value(); });
    ASSERT_TRUE(world_.run_until([&] { return is_installed; }, 10s));
  }
};

}  // namespace catena::sim
