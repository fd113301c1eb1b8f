// The scheduler's decisions that depend on the slots, the growth and the sizes of replicas.

#include <gtest/gtest.h>

#include "recovery/placement.h"
#include "recovery/scheduler.h"

namespace catena::recovery {
namespace {

constexpr std::uint64_t kSlotCount = 512;

NodeId get_node(std::uint32_t number) { return make_node_id(Role::kStorage, number); }

ServerView make_server(std::uint32_t number, std::uint64_t used_slot_count = 0,
                       std::uint64_t used_bytes = 0) {
  return {.id = get_node(number),
          .capacity_bytes = kGiB,
          .used_bytes = used_bytes,
          .slot_count = kSlotCount,
          .used_slot_count = used_slot_count,
          .is_reachable = true};
}

proto::ReplicaStatus make_status(VolumeId id, std::uint64_t used_bytes) {
  proto::ReplicaStatus status;
  status.set_volume_id(id);
  status.set_prepared_epoch(1);
  status.set_active_epoch(1);
  status.set_used_bytes(used_bytes);
  return status;
}

// Adds a volume on the first `member_count` servers to a Zone or a RecoveryScheduler.
void add_volume(auto& zone, std::uint32_t member_count, const proto::ReplicaStatus& status,
                std::uint64_t size_bytes = 100 * kMiB) {
  proto::Volume record;
  record.mutable_spec()->set_id(status.volume_id());
  record.mutable_spec()->set_size_bytes(size_bytes);
  record.set_epoch(1);
  for (std::uint32_t number = 0; number < member_count; ++number) {
    record.add_members()->set_server(std::to_underlying(get_node(number)));
  }
  zone.update_volume(record);
  for (std::uint32_t number = 0; number < member_count; ++number) {
    zone.update_replica(get_node(number), status);
  }
}

TEST(SnapshotResourcesTest, NewCopyTakesFreeSlotsFirstAndTheReserveLast) {
  Zone zone({}, TimePoint());
  for (std::uint32_t number = 0; number < 3; ++number) {
    zone.update_server(make_server(number, kSlotCount - 50));
  }
  zone.update_server(make_server(3, 1, kGiB / 2));
  proto::ReplicaStatus status = make_status(1, kMiB);
  status.mutable_snapshots()->set_snapshot_count(128);
  add_volume(zone, 2, status);
  const PlacementRequest request{.volume = zone.find_volume(1), .peers = {0, 1}, .bytes = kMiB};

  EXPECT_EQ(Placement(zone, 1).choose_server(request), 3);
  zone.update_server(make_server(3, kSlotCount + 1));
  EXPECT_EQ(Placement(zone, 1).choose_server(request), 2);
  zone.update_server(make_server(2, kSlotCount + 1));
  EXPECT_EQ(Placement(zone, 1).choose_server(request), kNoServer);
}

TEST(SnapshotResourcesTest, OverwritesAboveASnapshotCountAsGrowth) {
  Zone zone({}, TimePoint());
  proto::ReplicaStatus status = make_status(1, 100 * kMiB);
  status.mutable_snapshots()->set_snapshot_bytes(100 * kMiB);
  add_volume(zone, 3, status);

  status.set_used_bytes(150 * kMiB);
  zone.update_replica(get_node(0), status);

  const Volume& volume = *zone.find_volume(1);
  EXPECT_EQ(volume.get_growth_bytes(volume.replicas.front(), zone.now), 50 * kMiB);
}

// The copy takes over 40 s, so it must start long before the server is 95% full.
TEST(SnapshotResourcesTest, MoveStartsInTimeWhileOverwritesAboveASnapshotFillAServer) {
  constexpr std::uint64_t kSizeBytes = 400 * kMiB;
  constexpr std::uint64_t kOtherBytes = 300 * kMiB;
  TimePoint now{1h};
  RecoveryScheduler scheduler(
      {.server_bandwidth = 10 * kMiB, .scrub_interval = 0s, .is_rebalance_enabled = false}, 1, now);
  for (std::uint32_t number = 0; number < 4; ++number) {
    scheduler.update_server(make_server(number), now);
  }
  proto::ReplicaStatus status = make_status(1, kSizeBytes);
  status.mutable_snapshots()->set_snapshot_bytes(kSizeBytes);
  add_volume(scheduler, 3, status, kSizeBytes);

  bool has_started = false;
  while (!has_started && kOtherBytes + status.used_bytes() < kGiB * 80 / 100) {
    status.set_used_bytes(status.used_bytes() + (4 * kMiB));
    scheduler.update_server(make_server(0, 0, kOtherBytes + status.used_bytes()), now += 1s);
    scheduler.update_replica(get_node(0), status);
    has_started = !scheduler.schedule(now).chain_requests.empty();
  }

  EXPECT_TRUE(has_started);
}

TEST(SnapshotResourcesTest, DeadlineCountsTheTrimsThatALateStatusReveals) {
  constexpr std::uint64_t kTrimCount = 10'000'000;  // 320 MB of tombstones.
  TimePoint now;
  RecoveryScheduler scheduler({.server_bandwidth = kMiB}, 1, now);
  for (std::uint32_t number = 0; number < 3; ++number) {
    scheduler.update_server(make_server(number), now);
  }
  const auto get_deadline_after = [&](Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 100ms) {
      scheduler.schedule(now, false);
    }
    const RecoveryStatus status = scheduler.get_status();
    return status.heal_deadline ? *status.heal_deadline : status.withdrawn_heal_deadline.value();
  };
  proto::ReplicaStatus status = make_status(1, kBlockSize);
  status.mutable_snapshots()->set_snapshot_count(1);
  add_volume(scheduler, 2, status, kTiB);
  ASSERT_LT(get_deadline_after(8s), TimePoint() + 1min);

  status.set_commit_index(kTrimCount);
  add_volume(scheduler, 3, status, kTiB);
  proto::IndexInterval& gap = *status.add_gaps();
  gap.set_begin(1);
  gap.set_end(kTrimCount + 1);
  scheduler.update_replica(get_node(2), status);
  const TimePoint deadline = get_deadline_after(2s);
  EXPECT_GT(deadline, now + 5min);
  EXPECT_EQ(get_deadline_after(20s), deadline);
}

TEST(SnapshotResourcesTest, SmallPeriodicScrubsPreemptNoLargeOne) {
  TimePoint now{1h};
  RecoveryScheduler scheduler({.zone_bandwidth = kMiB, .scrub_interval = 2s}, 1, now);
  for (std::uint32_t number = 0; number < 3; ++number) {
    scheduler.update_server(make_server(number), now);
  }
  add_volume(scheduler, 3, make_status(1, 100 * kMiB));
  std::uint64_t renewal_count = 0;
  for (int round = 0; round < 60; ++round) {
    if (round == 10) {
      add_volume(scheduler, 3, make_status(2, kBlockSize));
    }
    for (const RecoveryDecisions decisions = scheduler.schedule(now += 1s);
         const proto::Grant& grant : decisions.grants) {
      ASSERT_NE(grant.bytes_per_second(), 0) << "volume=" << grant.volume_id();
      renewal_count += grant.volume_id() == 1 ? 1 : 0;
      proto::GrantReport report;
      report.set_id(grant.id());
      report.set_state(grant.volume_id() == 1 ? proto::GrantReport::RUNNING
                                              : proto::GrantReport::FINISHED);
      scheduler.handle_grant_report(NodeId{grant.destination()}, report, now);
    }
  }
  EXPECT_GT(renewal_count, 50);
}

}  // namespace
}  // namespace catena::recovery
