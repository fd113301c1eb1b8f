#include "chain/replica_log.h"
#include "store/testing/test_store.h"

namespace catena {
namespace {

TEST(SourcePositionTest, OnlyAnIndexFromBeforeTheRollbackIsDiscarded) {
  TestStore harness;
  ReplicaLog log(*harness.store, VolumeId{2});
  const auto add_position = [&](std::uint64_t epoch, std::uint64_t commit_index) {
    proto::SourcePosition position;
    position.set_epoch(epoch);
    position.set_commit_index(commit_index);
    log.add_source_position(position);
  };
  Rollbacks rollbacks;
  proto::Rollback& rollback = *rollbacks.Add();
  rollback.set_epoch(11);
  rollback.set_last_index(46);

  add_position(10, 45);
  add_position(11, 47);
  EXPECT_FALSE(log.has_discarded_source(rollbacks));
  add_position(10, 47);
  EXPECT_TRUE(log.has_discarded_source(rollbacks));
  for (std::uint64_t epoch = 12; epoch < 50; ++epoch) {
    add_position(epoch, 100);
  }
  EXPECT_TRUE(log.has_discarded_source(rollbacks));
}

}  // namespace
}  // namespace catena
