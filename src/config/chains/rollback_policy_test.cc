#include "config/chains/rollback_policy.h"

#include "config/testing/leader_fixture.h"
#include "wire/rollback.h"

namespace catena::config {
namespace {

using RollbackPolicyTest = LeaderFixture;

TEST_F(RollbackPolicyTest, UnrecordedFormat1ReplicaLeavesARetainedOneValid) {
  proto::Volume record;
  record.mutable_spec()->set_id(1);
  record.set_epoch(5);
  proto::Member& member = *record.add_members();
  member.set_server(std::to_underlying(register_server(1)));
  member.set_is_full(true);
  proto::RetainedReplica& retained = *record.add_retained();
  retained.set_server(std::to_underlying(register_server(2)));
  retained.set_dropped_from_epoch(2);
  retained.set_base_index(100);
  VolumeState& volume = write_new_volume(record);

  proto::ReplicaStatus status;
  status.set_prepared_epoch(3);
  status.set_activated_epoch(3);
  status.set_commit_index(150);
  check_replica_history(chains_, volume, register_server(3), status);
  EXPECT_TRUE(is_divergent(status, volume.record.volume()));
  EXPECT_FALSE(is_divergent({.prepared_epoch = 2, .known_epoch = 2, .commit_index = 100},
                            volume.record.volume().rollbacks()));
}

}  // namespace
}  // namespace catena::config
