// Tests of a store whose block map is much larger than its cache.

#include <gtest/gtest.h>

#include <random>

#include "base/probe.h"
#include "store/map_entry.h"
#include "store/testing/store_harness.h"

namespace catena {
namespace {

constexpr VolumeId kVolume = 1;
constexpr std::uint64_t kBlockCount = 64 * kMaxPageEntries;
constexpr std::uint64_t kDeferralLimit = kBlockCount / 64;
constexpr std::uint64_t kWritesPerSync = 8;

class DeferralTest : public testing::Test, public StoreHarness {
 protected:
  DeferralTest()
      : StoreHarness(StoreGeometry::for_capacity(64 * kMiB).value(), {.map_cache_pages = 6}) {
    EXPECT_TRUE(format() && open());
    store->set_metadata(kVolume, "");
    fill_blocks({0, kBlockCount});
    world.run_for(3s);
  }

  void write(Interval range, bool has_data = true) {
    ++index_;
    store->append(kVolume, {index_,
                            range.begin,
                            range.end - range.begin,
                            {},
                            has_data ? make_test_blocks(range, index_) : BlockData()});
    store->commit(kVolume, index_, {});
    versions_.resize(std::max(versions_.size(), range.end));
    std::fill(versions_.begin() + range.begin, versions_.begin() + range.end,
              has_data ? index_ : LogIndex{0});
  }

  void fill_blocks(Interval range) {
    for (std::uint64_t block = range.begin; block < range.end; block += 51) {
      write({block, block + 51});
      sync();
    }
  }

  // Overwrites `count` random blocks below `end`.
  void overwrite_blocks(std::uint64_t count, std::uint64_t end = kBlockCount) {
    for (; count != 0; --count) {
      const std::uint64_t block = random_() % end;
      write({block, block + 1});
      if (count % kWritesPerSync == 1) {
        sync();
      }
    }
  }

  void verify_content_after_power_loss() {
    lose_power();
    EXPECT_TRUE(check().value().is_clean());
    ASSERT_TRUE(open());
    for (std::uint64_t block = 0; block < versions_.size(); ++block) {
      Buffer data = read(kVolume, {block, block + 1}).value().blocks.data;
      const LogIndex version =
          data.empty() ? LogIndex{0} : data.take_value<std::array<LogIndex, 2>>()->back();
      ASSERT_EQ(version, versions_[block]);
    }
  }

  [[nodiscard]] std::uint64_t get_used_blocks() const {
    return store->get_space_usage().used_blocks;
  }

 private:
  std::mt19937_64 random_;
  std::vector<LogIndex> versions_;
  LogIndex index_ = 0;
};

TEST_F(DeferralTest, RandomWritesSharePageReadsAndSurviveCheckpointsAndPowerLoss) {
  constexpr std::uint64_t kWriteCount = 4000;
  overwrite_blocks(1000);
  const std::uint64_t read_count = disk->get_counters().read_count;
  const std::uint64_t checkpoint_count = get_probe_counts()["store.checkpoint"];
  overwrite_blocks(kWriteCount);
  EXPECT_LT(disk->get_counters().read_count - read_count, kWriteCount / 5);
  EXPECT_GT(get_probe_counts()["store.checkpoint"], checkpoint_count);
  EXPECT_NEAR(get_used_blocks(), kBlockCount + kDeferralLimit, 4 * kWritesPerSync);
  verify_content_after_power_loss();
}

TEST_F(DeferralTest, IdleStoreReleasesTheOverwrittenBlocks) {
  overwrite_blocks(1000);
  ASSERT_GT(get_used_blocks(), kBlockCount + (kDeferralLimit / 2));
  EXPECT_EQ(store->get_used_blocks(kVolume), kBlockCount);
  world.run_for(2s);
  EXPECT_EQ(get_used_blocks(), kBlockCount);
}

TEST_F(DeferralTest, OverwritesNeverRaiseTheLowerBoundOfUsedBlocks) {
  for (int round = 0; round < 100; ++round) {
    overwrite_blocks(10);
    ASSERT_LE(store->get_min_used_blocks(kVolume), kBlockCount);
  }
  world.run_for(2s);
  EXPECT_EQ(store->get_min_used_blocks(kVolume), kBlockCount);
}

TEST_F(DeferralTest, TrimFreesItsBlocksWhileWritesContinue) {
  overwrite_blocks(1000);
  write({kBlockCount / 2, kBlockCount}, false);
  overwrite_blocks(200, 1);
  EXPECT_LT(get_used_blocks(), (kBlockCount / 2) + kDeferralLimit);
  verify_content_after_power_loss();
}

TEST_F(DeferralTest, NearlyFullStoreDefersNothing) {
  constexpr std::uint64_t kFullBlockCount = 74 * kMaxPageEntries;  // 92% of the capacity.
  overwrite_blocks(1000);
  fill_blocks({kBlockCount, kFullBlockCount});
  overwrite_blocks(1000);
  EXPECT_LT(get_used_blocks(), kFullBlockCount + (4 * kWritesPerSync));
}

}  // namespace
}  // namespace catena
