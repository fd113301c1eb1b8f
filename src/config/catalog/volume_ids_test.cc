#include "config/catalog/volume_ids.h"

#include <gtest/gtest.h>

#include "config/testing/leader_fixture.h"

namespace catena::config {
namespace {

class VolumeIdsTest : public LeaderFixture {
 protected:
  // Returns the first id of a leader at `unix_time` whose store has `last_id`.
  VolumeId allocate_first_id(double unix_time, VolumeId last_id) {
    options_.get_unix_time = [unix_time] { return unix_time; };
    proto::ClusterRecord cluster;
    cluster.set_last_volume_id(last_id);
    load_cluster(cluster);
    return next_leader_.emplace(make_context(), nullptr).catalog.allocate_volume_id();
  }

  void load_cluster(const proto::ClusterRecord& cluster) {
    committed_.apply_changes({{std::string(kClusterKey), cluster.SerializeAsString()}});
  }

  std::optional<LeaderComponents> next_leader_;
};

TEST_F(VolumeIdsTest, EmptyOrRestoredStoreRepeatsNoIdOfTheLostOne) {
  const VolumeId saved_id = allocate_first_id(1.8e9, 0);
  const VolumeId lost_id = next_leader_->catalog.allocate_volume_id();
  EXPECT_GT(allocate_first_id(1.8e9 + 0.1, 0), lost_id);
  EXPECT_GT(allocate_first_id(1.8e9 + 0.1, saved_id), lost_id);
  EXPECT_GT(allocate_first_id(1e9, saved_id), lost_id);  // With a wrong clock.
}

TEST_F(VolumeIdsTest, SkippedIdsAreNotTracked) {
  const VolumeId id = allocate_first_id(1.8e9, 0);
  load_cluster(next_leader_->catalog.get_cluster());
  EXPECT_TRUE(committed_.is_purged(id));
  EXPECT_FALSE(committed_.is_purged(1));
}

TEST_F(VolumeIdsTest, RangesFromBeforeARebuildAreVoid) {
  proto::ClusterRecord cluster;
  cluster.set_last_rebuilt_volume_id(100);
  cluster.set_last_volume_id(100);
  load_cluster(cluster);
  proto::IdRangeRecord range;
  range.set_last_id(7);
  committed_.apply_changes({{make_id_range_key(5), range.SerializeAsString()}});
  EXPECT_EQ(list_tracked_ids(committed_), (IntervalSet{{5, 8}}));
  cluster.set_rebuild_time(1);
  load_cluster(cluster);
  EXPECT_TRUE(list_tracked_ids(committed_).empty());
}

TEST_F(VolumeIdsTest, EmptyReplicaOfAMissedVolumeIsNoProofOfItsDeletion) {
  proto::ClusterRecord cluster;
  cluster.set_last_rebuilt_volume_id(100);
  cluster.set_last_volume_id(100);
  load_cluster(cluster);
  proto::Registration registration;
  registration.set_disk_id(1);
  for (const Epoch activated_epoch : {0, 2}) {
    proto::ReplicaStatus& status = *registration.add_replicas();
    status.set_volume_id(5 + activated_epoch);
    status.set_prepared_epoch(2);
    status.set_activated_epoch(activated_epoch);
  }
  leader_.apply_registration(register_server(1), registration);
  EXPECT_EQ(chains_.find_volume(5), nullptr);
  EXPECT_EQ(chains_.find_volume(7), nullptr);
  EXPECT_EQ(catalog_.get_servers().begin()->second.record.missed_volume_id(), 7);
}

}  // namespace
}  // namespace catena::config
