// A salvage cannot fail the reads of a block whose write it has lost, because nothing that remains
// depends on the block's offset. See journal/bugs/offsets-of-lost-writes.md.

#include <map>

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

using DiskContents = std::map<NodeId, std::vector<std::byte>>;

// One write reaches only two servers. A temporary member then takes a later one.
class LostWriteScenario : public ScenarioTest {
 public:
  explicit LostWriteScenario(std::uint64_t block) {
    chain_ = start_with_volume({.server_count = 5, .rack_count = 5});
    execute_admin_request(*cluster_, parse_admin_request("pause_recovery {}")).value();
    cluster_->stop_node(chain_[1], StopMode::kPowerLoss);
    world_.run_for(5s);
    complete_write({block * kSectorsPerBlock, (block + 1) * kSectorsPerBlock});
    world_.run_for(5s);
    cluster_->stop_node(chain_[2], StopMode::kPowerLoss);
    complete_write(kFirstBlock);
    world_.run_for(5s);
  }

  // Returns the disks of the two servers that have the write, or those of all others.
  DiskContents read_disks(bool has_write) {
    DiskContents contents;
    for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
      if ((server == chain_[0] || server == chain_[2]) == has_write) {
        const DiskImage& image = cluster_->get_node(server).image;
        contents[server].resize(image.get_size());
        image.read(0, contents[server]);
      }
    }
    return contents;
  }

  std::string serialize_record() {
    return cluster_->get_metadata().find_volume(1)->SerializeAsString();
  }

 private:
  void TestBody() override {}

  std::vector<NodeId> chain_;
};

TEST(LostOffsetTest, RemainingDisksAndRecordAreEqualForWritesToDifferentBlocks) {
  const auto run_scenario = [](std::uint64_t block) {
    LostWriteScenario scenario(block);
    return std::tuple(scenario.read_disks(true), scenario.read_disks(false),
                      scenario.serialize_record());
  };
  const auto [first_lost, first_remaining, first_record] = run_scenario(16);
  const auto [second_lost, second_remaining, second_record] = run_scenario(80);

  EXPECT_TRUE(first_lost != second_lost);
  EXPECT_TRUE(first_remaining == second_remaining);
  EXPECT_EQ(first_record, second_record);
}

}  // namespace
}  // namespace catena::sim
