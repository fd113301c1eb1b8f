#include "recovery/space_outlook.h"

#include <gtest/gtest.h>

namespace catena::recovery {
namespace {

TEST(SpaceOutlookTest, MoveThatNeverStartsDelaysTheErrorOnlyOnce) {
  Zone zone({}, TimePoint());
  proto::Volume record;
  record.mutable_spec()->set_id(1);
  record.set_epoch(1);
  proto::ReplicaStatus status;
  status.set_volume_id(1);
  status.set_prepared_epoch(1);
  status.set_used_bytes(kMiB);
  for (std::uint32_t number = 0; number <= kCopyCount; ++number) {
    const NodeId id = make_node_id(Role::kStorage, number);
    zone.update_server({.id = id,
                        .capacity_bytes = kGiB,
                        .used_bytes = number == 0 ? kGiB : 0,
                        .is_reachable = true});
    if (number < kCopyCount) {
      record.add_members()->set_server(std::to_underlying(id));
      zone.update_volume(record);
      zone.update_replica(id, status);
    }
  }
  SpaceOutlook outlook(zone);
  const auto is_space_expected_after = [&](Duration duration) {
    zone.now += duration;
    zone.find_volume(1)->find_replica(0)->move = {
        .destination = kCopyCount, .kind = MoveKind::kRelief, .due_time = zone.now + 10s};
    outlook.update_servers();
    return zone.get_server(0).is_space_expected;
  };
  EXPECT_TRUE(is_space_expected_after(0s));
  EXPECT_TRUE(is_space_expected_after(20s));
  EXPECT_FALSE(is_space_expected_after(20s));

  record.add_members()->set_server(std::to_underlying(zone.get_server(kCopyCount).view.id));
  zone.update_volume(record);
  EXPECT_TRUE(is_space_expected_after(1min));
}

}  // namespace
}  // namespace catena::recovery
