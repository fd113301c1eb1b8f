#include "drill/victims.h"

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

TEST(VictimsTest, LabelsVolumesByTheirMembersOnFailingServersAndRacks) {
  const std::vector volumes = {make_volume("v0", {4, 5, 6}), make_volume("v1", {1, 2, 4}),
                               make_volume("v2", {4, -1}), make_volume("v3", {1, -4}),
                               make_volume("other0", {1, 2})};
  std::vector<bench::VolumeLabel> labels(4);
  update_labels(volumes, "v", {"storage-1", "rack-2"}, labels);
  EXPECT_EQ(labels[0].group, kUntouched);
  EXPECT_EQ(labels[0].block_weight, 0);
  EXPECT_EQ(labels[1].group, kTouched);
  EXPECT_EQ(labels[1].block_weight, 2);
  EXPECT_EQ(labels[2].group, kTouched);
  EXPECT_EQ(labels[3].group, kIsolated);
}

}  // namespace
}  // namespace catena::drill
