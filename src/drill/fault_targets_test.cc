#include "drill/fault_targets.h"

#include <gtest/gtest.h>

#include "drill/record.h"

namespace catena::drill {
namespace {

// Server i is in rack i. A negative number stands for a temporary member.
admin::VolumeInfo make_volume(const std::string& name, const std::vector<int>& servers) {
  admin::VolumeInfo volume;
  volume.set_name(name);
  for (const int server : servers) {
    admin::ChainMemberInfo& member = *volume.add_chain();
    member.set_server(fmt::format("storage-{}", std::abs(server)));
    member.set_rack(fmt::format("rack-{}", std::abs(server)));
    member.set_state(server < 0 ? "partial" : "full");
    member.set_temporary(server < 0);
    member.set_reachable(true);
  }
  return volume;
}

TEST(FaultTargetsTest, EveryVolumeOfSeveralBatchesHasItsOwnIndex) {
  const auto targets = VolumeSet{"drill-", 200'001, kBlockSize, {"uri"}}.list_targets();
  for (std::size_t index = 0; index < targets.size(); ++index) {
    ASSERT_EQ(parse_volume_index(targets[index].name, "drill-"), index);
  }
  EXPECT_EQ(parse_volume_index("drill-source-1", "drill-"), std::nullopt);
}

TEST(FaultTargetsTest, LabelsVolumesByTheirMembersOnFailingServersAndRacks) {
  const std::vector volumes = {make_volume("v0", {4, 5, 6}), make_volume("v1", {1, 2, 4}),
                               make_volume("v2", {4, -1}), make_volume("v3", {1, -4}),
                               make_volume("other0", {1, 2})};
  std::vector<bench::VolumeLabel> labels(4);
  update_labels(volumes, "v", {"storage-1", "rack-2"}, labels);
  EXPECT_EQ(labels[0].group, kUntouched);
  EXPECT_FALSE(labels[0].logs_writes);
  EXPECT_EQ(labels[1].group, kTouched);
  EXPECT_TRUE(labels[1].logs_writes);
  EXPECT_EQ(labels[2].group, kTouched);
  EXPECT_EQ(labels[3].group, kIsolated);
}

TEST(FaultTargetsTest, EachReplicaMissesTheDistinctBlocksUntilItsOwnRejoin) {
  constexpr std::int64_t kOrigin = 1'800'000'000;
  std::vector volumes = {make_volume("v0", {1, 2, 4}), make_volume("v1", {1, 4, 5})};
  volumes[0].mutable_chain(0)->set_rejoin_time(kOrigin + 5);
  volumes[0].mutable_chain(1)->set_rejoin_time(kOrigin + 8);
  volumes[0].mutable_chain(2)->set_rejoin_time(kOrigin + 20);  // Not a target.
  bench::Report load;
  load.volumes = {{.name = "v0",
                   .write_log = {{500, 0}, {2000, 1}, {4000, 1}, {6000, 1}, {7000, 2}, {9000, 3}}},
                  {.name = "v1", .write_log = {{3000, 0}}}};  // Its replica was never dropped.

  const WrittenBlocks missed_blocks =
      take_missed_blocks(load, kOrigin, volumes, {"storage-1", "rack-2"});

  EXPECT_EQ(missed_blocks.count_since(1s), 3);  // Block 1 twice, and block 2 once.
  EXPECT_TRUE(load.volumes[0].write_log.empty());
}

TEST(FaultTargetsTest, BlockThatIsOverwrittenBeforeTheCatchUpEndsNeedsNoCopy) {
  std::vector volumes = {make_volume("v0", {1, 2, 4})};
  volumes[0].mutable_chain(0)->set_rejoin_time(5);
  volumes[0].mutable_chain(0)->set_catch_up_time(8);
  bench::Report load;
  load.volumes = {{.name = "v0", .write_log = {{2000, 0}, {3000, 1}, {7000, 0}, {9000, 1}}}};

  EXPECT_EQ(take_missed_blocks(load, 0, volumes, {"storage-1"}).count_since(1s), 1);
}

}  // namespace
}  // namespace catena::drill
