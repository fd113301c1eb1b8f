#include "base/probe.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

// A temporary member cannot merge tombstones, and holds the only other copy of the new writes.
TEST_F(ScenarioTest, TemporaryMemberWhoseTombstonesFillItsMapIsReplacedAndKeepsItsData) {
  constexpr std::uint64_t kTrimCount = 4000;
  start_cluster({.server_count = 6, .rack_count = 6, .store = {.max_page_entries = 8}});
  workload_->create_volume(2 * kTrimCount, {kFirstGateway}, {});
  workload_->wait_until_idle("volume creation");
  complete_write(kFirstBlock);  // Leaves a gap in a later member.
  const std::vector<NodeId> chain = get_chain();
  cluster_->stop_node(chain[1], StopMode::kCrash);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write(kFirstBlock);
  const NodeId first_temporary_member = get_chain().back();
  get_probe_counts().erase("storage.store_failed");

  for (std::uint64_t block = 1; block < 2 * kTrimCount; block += 2) {
    get_guest().zero({block * kSectorsPerBlock, (block + 1) * kSectorsPerBlock});
    if (block % 100 == 1) {
      workload_->wait_until_idle("trims");
    }
  }
  workload_->wait_until_idle("trims");

  EXPECT_NE(get_chain().back(), first_temporary_member);
  EXPECT_EQ(cluster_->get_node(first_temporary_member).store->get_used_blocks(1), 1);
  EXPECT_FALSE(get_probe_counts().contains("storage.store_failed"));
  start_servers();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
