#include "config/metadata/committer.h"

#include <gtest/gtest.h>

#include "config/metadata/metadata_state.h"
#include "sim/runtime/world.h"

namespace catena::config {
namespace {

class CommitterTest : public testing::Test, private MetadataStore {
 protected:
  CommitterTest() { committer_.start(); }

  // Writes one record in each millisecond.
  void write_records(Duration duration, CommitPriority priority) {
    for (; duration > 0ns; duration -= 1ms) {
      committer_.write(std::to_string(written_count_++), proto::ServerRecord(), priority);
      world_.run_for(1ms);
    }
  }

  sim::World world_{1};
  Committer committer_{world_.get_loop(), *this, {}, [](const Result<MetadataBatch>&) {}};
  std::size_t written_count_ = 0;
  std::size_t committed_count_ = 0;
  int commit_count_ = 0;
  std::vector<MetadataBatch> batches_;

 private:
  void start(MetadataObserver* /*observer*/) override {}
  void resign(Duration /*campaign_delay*/) override {}
  void commit(const MetadataBatch& changes, CommitCallback callback) override {
    ++commit_count_;
    batches_.push_back(changes);
    committed_count_ += changes.size() - 1;  // Without the cluster record.
    world_.get_loop().defer([callback = std::move(callback)]() mutable { callback({}); });
  }
};

TEST_F(CommitterTest, BackgroundChangesShareTenCommitsPerSecond) {
  write_records(950ms, CommitPriority::kBackground);
  EXPECT_EQ(commit_count_, 10);
  world_.run_for(100ms);
  EXPECT_EQ(committed_count_, written_count_);
}

TEST_F(CommitterTest, ChangesOfOneServerAreNotPacedButALongerSeriesIs) {
  write_records(200ms, CommitPriority::kPrompt);
  EXPECT_EQ(commit_count_, 200);
  write_records(1s, CommitPriority::kPrompt);
  commit_count_ = 0;
  write_records(1s, CommitPriority::kPrompt);
  EXPECT_NEAR(commit_count_, 50, 1);
}

TEST_F(CommitterTest, PromptChangeIsCommittedAtOnceWithTheBackgroundChangesBeforeIt) {
  write_records(20ms, CommitPriority::kBackground);
  EXPECT_EQ(committed_count_, 1);
  write_records(1ms, CommitPriority::kPrompt);
  EXPECT_EQ(committed_count_, 21);
  write_records(20ms, CommitPriority::kBackground);
  EXPECT_EQ(committed_count_, 21);
}

TEST_F(CommitterTest, NoCommitCoversTheIdOfAVolumeWhoseRecordIsStillQueued) {
  for (VolumeId id = 1; id <= 2 * kMaxCommitChangeCount; ++id) {
    committer_.get_cluster().set_last_volume_id(id);
    committer_.write(make_volume_key(id), proto::VolumeRecord());
  }
  world_.run_for(1s);
  ASSERT_GT(batches_.size(), 1);
  MetadataState state;
  for (const MetadataBatch& batch : batches_) {
    state.apply_changes(batch);
    EXPECT_EQ(state.get_cluster().last_volume_id(), state.get_volumes().size());
  }
}

TEST_F(CommitterTest, OutcomeSharesTheCommitOfAChangeWithAnEarlierPosition) {
  for (VolumeId id = 1; id <= 2 * kMaxCommitChangeCount; ++id) {
    committer_.write(make_volume_key(id), proto::VolumeRecord());
  }
  const std::vector<VolumeId> ids = {1, kMaxCommitChangeCount - 2, kMaxCommitChangeCount - 1,
                                     kMaxCommitChangeCount};
  for (const VolumeId id : ids) {
    committer_.run_step([&] {
      committer_.write(make_volume_key(id), proto::VolumeRecord());
      committer_.write_outcome(std::to_string(id), proto::RequestRecord());
    });
  }
  world_.run_for(1s);
  EXPECT_EQ(committed_count_, (2 * kMaxCommitChangeCount) + ids.size());
  for (const MetadataBatch& batch : batches_) {
    EXPECT_LE(batch.size(), kMaxCommitChangeCount);
    for (const VolumeId id : ids) {
      EXPECT_EQ(std::ranges::count(batch, make_volume_key(id), &MetadataChange::key),
                std::ranges::count(batch, std::to_string(id), &MetadataChange::key));
    }
  }
}

}  // namespace
}  // namespace catena::config
