#include "config/catalog/volume_ids.h"

#include <gtest/gtest.h>

#include "config/chains/inventory.h"
#include "config/testing/leader_fixture.h"

namespace catena::config {
namespace {

class VolumeIdsTest : public LeaderFixture {
 protected:
  // Returns the first id of a leader at `unix_time` whose store has `last_id`.
  VolumeId allocate_first_id(double unix_time, VolumeId last_id) {
    options_.get_unix_time = [unix_time] { return unix_time; };
    zone_.has_id_range = false;
    zone_.committer.get_cluster().set_last_rebuilt_volume_id(0);
    zone_.committer.get_cluster().set_last_volume_id(last_id);
    return allocate_volume_id(zone_);
  }

  void load_cluster(const proto::ClusterRecord& cluster) {
    zone_.committer.get_cluster() = cluster;
    committed_.apply_changes({{std::string(kClusterKey), cluster.SerializeAsString()}});
  }
};

TEST_F(VolumeIdsTest, EmptyOrRestoredStoreRepeatsNoIdOfTheLostOne) {
  const VolumeId saved_id = allocate_first_id(1.8e9, 0);
  const VolumeId lost_id = allocate_volume_id(zone_);
  EXPECT_GT(allocate_first_id(1.8e9 + 0.1, 0), lost_id);
  EXPECT_GT(allocate_first_id(1.8e9 + 0.1, saved_id), lost_id);
  EXPECT_GT(allocate_first_id(1e9, saved_id), lost_id);  // With a wrong clock.
}

TEST_F(VolumeIdsTest, SkippedIdsAreNotTracked) {
  const VolumeId id = allocate_first_id(1.8e9, 0);
  load_cluster(zone_.committer.get_cluster());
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
  apply_registration(zone_, zone_.get_server(make_node_id(Role::kStorage, 1)), registration);
  EXPECT_TRUE(zone_.volumes.empty());
  EXPECT_EQ(zone_.unknown_volumes, absl::btree_set<VolumeId>{7});
}

}  // namespace
}  // namespace catena::config
