// The periodic scrub across a change of the config leader.

#include "sim/cluster/repair_fixture.h"

namespace catena::sim {
namespace {

TEST_F(RepairTest, ScrubAfterAnInterruptedOneCoversTheStartOfTheVolume) {
  // The scrub of one replica takes 5 s.
  const std::vector<NodeId> chain = start_with_volume({.server_bandwidth = kMiB});
  const auto set_interval = [this](const char* interval) {
    const std::string text =
        fmt::format("set_setting {{ key: 'recovery.scrub_interval' value: '{}' }}", interval);
    execute_admin_request(*cluster_, parse_admin_request(text)).value();
  };
  complete_write(kFirstBlock);
  // Exactly one scrub becomes due in each call.
  const auto start_scrub = [&] {
    set_interval("10s");
    world_.run_for(11s);
    set_interval("0");
  };
  start_scrub();
  world_.run_for(2s);
  stop_config_service();
  world_.run_for(10s);
  for (std::uint64_t block = 0; block < chain.size(); ++block) {
    const NodeId server = chain[block];
    install_extent(server, {block + 1, 1, load_map(server).get_version(0), ExtentKind::kLost});
    ASSERT_FALSE(load_map(server).list_lost_extents().empty());
  }
  start_config_service();
  start_scrub();
  world_.run_for(60s);
  for (const NodeId server : chain) {
    EXPECT_TRUE(load_map(server).list_lost_extents().empty()) << format_node_id(server);
  }
}

}  // namespace
}  // namespace catena::sim
