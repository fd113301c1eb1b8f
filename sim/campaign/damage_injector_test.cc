#include "sim/campaign/damage_injector.h"

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

using DamageInjectorTest = ScenarioTest;

TEST_F(DamageInjectorTest, JoiningReplicaThatHasNotPreparedIsNoIntactCopy) {
  const std::vector<NodeId> chain = start_with_volume({.server_count = 4, .rack_count = 4});
  std::vector<NodeId> others = cluster_->list_nodes(Role::kStorage);
  std::erase_if(others, [&](NodeId server) { return std::ranges::count(chain, server) != 0; });
  cluster_->get_node(others.front()).store->set_metadata(1, "");
  cluster_->get_node(others.front()).store->sync([] {});
  world_.run_for(1s);
  stop_servers();

  const auto disks = read_disks(*cluster_);
  EXPECT_TRUE(disks.at(chain.front()).contains(1));
  EXPECT_FALSE(disks.at(others.front()).contains(1));
}

}  // namespace
}  // namespace catena::sim
