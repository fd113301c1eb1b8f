#include "wire/rollback.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

proto::Rollback make_rollback(std::uint64_t previous_epoch, std::uint64_t last_index) {
  proto::Rollback rollback;
  rollback.set_previous_epoch(previous_epoch);
  rollback.set_epoch(previous_epoch + 5);
  rollback.set_last_index(last_index);
  return rollback;
}

TEST(RollbackTest, OnlyAnUncheckedReplicaBeyondTheLastIndexOrOfASkippedEpochIsDivergent) {
  Rollbacks rollbacks;
  append_rollback(rollbacks, make_rollback(10, 100));

  EXPECT_FALSE(
      is_divergent({.prepared_epoch = 10, .known_epoch = 10, .commit_index = 100}, rollbacks));
  EXPECT_TRUE(
      is_divergent({.prepared_epoch = 10, .known_epoch = 10, .commit_index = 101}, rollbacks));
  EXPECT_FALSE(
      is_divergent({.prepared_epoch = 12, .known_epoch = 10, .commit_index = 90}, rollbacks));
  EXPECT_TRUE(
      is_divergent({.prepared_epoch = 12, .known_epoch = 12, .commit_index = 90}, rollbacks));
  EXPECT_FALSE(
      is_divergent({.prepared_epoch = 15, .known_epoch = 15, .commit_index = 500}, rollbacks));
}

TEST(RollbackTest, EpochThatOnlyAHeadHasActivatedIsNoSkippedEpoch) {
  proto::Volume volume;
  volume.set_epoch(15);
  append_rollback(*volume.mutable_rollbacks(), make_rollback(10, 100));
  proto::ReplicaStatus status;
  status.set_prepared_epoch(12);
  status.set_previous_epoch(10);
  status.set_activated_epoch(12);
  status.set_commit_index(100);
  EXPECT_TRUE(is_divergent(status, volume));

  status.mutable_decision()->set_epoch(12);
  EXPECT_FALSE(is_divergent(status, volume));
  status.set_commit_index(101);
  EXPECT_TRUE(is_divergent(status, volume));
}

TEST(RollbackTest, InterruptedPrepareAfterTheRollbackHasCheckedTheReplica) {
  Rollbacks rollbacks;
  append_rollback(rollbacks, make_rollback(10, 100));

  EXPECT_FALSE(
      is_divergent({.prepared_epoch = 10, .known_epoch = 15, .commit_index = 200}, rollbacks));
}

TEST(RollbackTest, ReplicaStaysDivergentAfterAnyNumberOfLaterRollbacks) {
  Rollbacks rollbacks;
  for (std::uint64_t round = 1; round <= 50; ++round) {
    append_rollback(rollbacks, make_rollback(10 * round, 100 * round));
  }

  EXPECT_LT(rollbacks.size(), 10);
  EXPECT_TRUE(
      is_divergent({.prepared_epoch = 10, .known_epoch = 10, .commit_index = 101}, rollbacks));
  EXPECT_TRUE(
      is_divergent({.prepared_epoch = 12, .known_epoch = 12, .commit_index = 90}, rollbacks));
  EXPECT_FALSE(
      is_divergent({.prepared_epoch = 10, .known_epoch = 10, .commit_index = 100}, rollbacks));
}

TEST(RollbackTest, MergedRollbacksProveOnlyRealLosses) {
  Rollbacks rollbacks;
  for (std::uint64_t round = 1; round <= 50; ++round) {
    append_rollback(rollbacks, make_rollback(10 * round, 100 * round));
  }
  const auto is_proven = [&](std::uint64_t round, std::uint64_t commit_index) {
    return find_proven_rollback({10 * round, 10 * round, commit_index}, rollbacks) != nullptr;
  };

  for (std::uint64_t round = 1; round <= 50; ++round) {
    EXPECT_FALSE(is_proven(round, 100 * round)) << round;
  }
  for (const std::uint64_t round : {1, 43, 44, 50}) {
    EXPECT_TRUE(is_proven(round, (100 * round) + 1)) << round;
  }
}

// Returns `count` rollbacks as version 0.3.0 stores them, with the oldest merged beyond eight.
Rollbacks make_format_3_rollbacks(std::uint64_t count) {
  Rollbacks rollbacks;
  for (std::uint64_t round = 1; round <= count; ++round) {
    *rollbacks.Add() = make_rollback(10 * round, 100 * round);
    if (rollbacks.size() > 8) {
      rollbacks[0].set_epoch(rollbacks[1].epoch());
      rollbacks.DeleteSubrange(1, 1);
    }
  }
  return rollbacks;
}

TEST(RollbackTest, ReplicaFromBetweenRollbacksThatFormat3HasMergedProvesNoLoss) {
  Rollbacks rollbacks = make_format_3_rollbacks(10);
  for (std::uint64_t round = 11; round <= 13; ++round) {
    EXPECT_EQ(find_proven_rollback({20, 20, 200}, rollbacks), nullptr) << round;
    EXPECT_NE(find_unverified_rollback({20, 20, 200}, 200, rollbacks), nullptr) << round;
    EXPECT_NE(find_proven_rollback({10, 10, 101}, rollbacks), nullptr) << round;
    append_rollback(rollbacks, make_rollback(10 * round, 100 * round));
  }
  EXPECT_NE(find_proven_rollback({132, 132, 1300}, rollbacks), nullptr);
}

TEST(RollbackTest, MissedEpochProvesALossIfFormat3CannotHaveMerged) {
  Rollbacks rollbacks = make_format_3_rollbacks(7);
  for (std::uint64_t round = 8; round <= 10; ++round) {
    EXPECT_NE(find_proven_rollback({12, 12, 100}, rollbacks), nullptr) << round;
    append_rollback(rollbacks, make_rollback(10 * round, 100 * round));
  }
}

TEST(RollbackTest, AssumedRollbackProvesNoLossAfterAMerge) {
  Rollbacks rollbacks;
  for (std::uint64_t round = 1; round <= 9; ++round) {
    proto::Rollback rollback = make_rollback(10 * round, 100 * round);
    rollback.set_is_assumed(round == 1);
    append_rollback(rollbacks, rollback);
    EXPECT_TRUE(is_divergent({10, 10, 101}, rollbacks));
    EXPECT_EQ(find_proven_rollback({10, 10, 101}, rollbacks), nullptr);
  }
}

TEST(RollbackTest, NewestRollbackStaysExactBesideRetainedReplicas) {
  Rollbacks rollbacks;
  google::protobuf::RepeatedPtrField<proto::RetainedReplica> retained;
  for (std::uint64_t round = 1; round <= 20; ++round) {
    append_rollback(rollbacks, make_rollback(10 * round, 100 * round), retained);
    EXPECT_EQ(rollbacks.rbegin()->last_index(), 100 * round);
    retained.Add()->set_dropped_from_epoch(10 * round);
  }
}

TEST(RollbackTest, RepeatedAttemptsOfOneChangeAreMergedFirst) {
  Rollbacks rollbacks;
  append_rollback(rollbacks, make_rollback(10, 100));
  for (std::uint64_t epoch = 21; epoch <= 50; ++epoch) {
    proto::Rollback attempt = make_rollback(20, 200);
    attempt.set_epoch(epoch);
    append_rollback(rollbacks, attempt);
  }

  EXPECT_FALSE(
      is_divergent({.prepared_epoch = 20, .known_epoch = 20, .commit_index = 200}, rollbacks));
  EXPECT_TRUE(
      is_divergent({.prepared_epoch = 20, .known_epoch = 20, .commit_index = 201}, rollbacks));
}

}  // namespace
}  // namespace catena
