#include "config/chains/rollback_policy.h"

#include "config/testing/leader_fixture.h"
#include "wire/rollback.h"

namespace catena::config {
namespace {

using RollbackPolicyTest = LeaderFixture;

TEST_F(RollbackPolicyTest, UnrecordedFormat1ReplicaLeavesARetainedOneValid) {
  VolumeState& volume = zone_.add_volume(1);
  proto::Volume& record = *volume.record.mutable_volume();
  record.mutable_spec()->set_id(1);
  record.set_epoch(5);
  const auto add_server = [this](std::uint32_t number) {
    return zone_.get_server(make_node_id(Role::kStorage, number)).id;
  };
  proto::Member& member = *record.add_members();
  member.set_server(std::to_underlying(add_server(1)));
  member.set_is_full(true);
  proto::RetainedReplica& retained = *record.add_retained();
  retained.set_server(std::to_underlying(add_server(2)));
  retained.set_dropped_from_epoch(2);
  retained.set_base_index(100);

  proto::ReplicaStatus status;
  status.set_prepared_epoch(3);
  status.set_activated_epoch(3);
  status.set_commit_index(150);
  check_replica_history(zone_, volume, add_server(3), status);
  EXPECT_TRUE(is_divergent(status, record));
  EXPECT_FALSE(is_divergent({.prepared_epoch = 2, .known_epoch = 2, .commit_index = 100},
                            record.rollbacks()));
}

}  // namespace
}  // namespace catena::config
