// Map pages that fail their reads on servers with less than the reserve free.

#include "base/probe.h"
#include "sim/cluster/repair_fixture.h"

namespace catena::sim {
namespace {

class UnreadablePageTest : public RepairTest {
 protected:
  static constexpr std::uint64_t kBlockCount = 1940;

  // Leaves no page in a cache but the last two.
  UnreadablePageTest() {
    start_cluster({.server_count = 3,
                   .rack_count = 3,
                   .capacity_blocks = 2000,
                   .store = {.map_cache_pages = 2}});
    fill_volume(kBlockCount);
    for (int count = 0; count < 200; ++count) {
      complete_write(get_sectors(kBlockCount - 1));
    }
    world_.run_for(30s);
  }

  void start_page_read_errors(NodeId server) {
    Node& node = cluster_->get_node(server);
    for (const std::uint64_t offset : node.image.list_written_offsets(
             {node.geometry.get_page_offset(), node.geometry.get_data_offset()})) {
      node.disk->get_faults().unreadable_offsets.add({offset, offset + kBlockSize});
    }
    load_range_map(*node.store, kVolume, {0, kBlockCount}, [](const Result<RangeMap>&) {});
  }

  // Does so for a minute.
  void fail_page_reads(NodeId server) {
    start_page_read_errors(server);
    world_.run_for(1min);
    cluster_->get_node(server).disk->get_faults().unreadable_offsets = {};
    world_.run_for(1min);
  }
};

TEST_F(UnreadablePageTest, PageThatMapsTheOnlyIntactCopyOfABlockIsKept) {
  const std::vector<NodeId> chain = get_chain();
  for (const NodeId server : {chain[1], chain[2]}) {
    Node& node = cluster_->get_node(server);
    for (std::uint64_t block = 0; block < kBlockCount; block += 150) {
      node.image.flip_bit(node.geometry.get_data_offset() + (block * kBlockSize));
    }
  }
  fail_page_reads(chain[0]);
  workload_->read_volumes();
}

TEST_F(UnreadablePageTest, PagesAreAbandonedOnlyBesideTwoOtherCopies) {
  const std::vector<NodeId> chain = get_chain();
  get_probe_counts().erase("store.page_abandoned");
  cluster_->stop_node(chain[2], StopMode::kCrash);
  fail_page_reads(chain[0]);
  EXPECT_FALSE(get_probe_counts().contains("store.page_abandoned"));

  cluster_->start_node(chain[2]);
  wait_until_healthy(*cluster_);
  fail_page_reads(chain[0]);
  EXPECT_TRUE(get_probe_counts().contains("store.page_abandoned"));
  workload_->read_volumes();
}

TEST_F(UnreadablePageTest, TwoDamagedReplicasAbandonNoPage) {
  const std::vector<NodeId> chain = get_chain();
  get_probe_counts().erase("store.page_abandoned");
  start_page_read_errors(chain[1]);
  start_page_read_errors(chain[2]);
  world_.run_for(1min);
  EXPECT_FALSE(get_probe_counts().contains("store.page_abandoned"));
}

}  // namespace
}  // namespace catena::sim
