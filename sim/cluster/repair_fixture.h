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

  RangeMap load_map(NodeId server) {
    std::optional<RangeMap> map;
    load_range_map(*cluster_->get_node(server).store, kVolume, {0, kVolumeBlocks},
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
