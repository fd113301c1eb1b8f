// No pattern of writes and trims exhausts the map area or a checkpoint slot.

#include <gtest/gtest.h>

#include <random>

#include "store/testing/test_store.h"

namespace catena {
namespace {

constexpr std::uint64_t kStripeBlocks = 204;  // A sequential write of these fills one page.

StoreGeometry make_small_geometry() { return StoreGeometry::for_capacity(64 * kMiB).value(); }

// Writes a stripe and then trims all but `kept_count` of its blocks, which leaves a tombstone
// between each two of them and `extra_trim_count` + 1 after the last.
struct StripePattern {
  std::uint64_t kept_count;
  std::uint64_t extra_trim_count;
};

void write_stripe(TestStore& test, VolumeId volume, std::uint64_t first_block) {
  for (std::uint64_t offset = 0; offset < kStripeBlocks; offset += kStripeBlocks / 4) {
    test.write({first_block + offset, first_block + offset + (kStripeBlocks / 4)}, volume);
  }
}

void trim_stripe(TestStore& test, VolumeId volume, std::uint64_t first_block,
                 StripePattern pattern) {
  std::uint64_t block = first_block + 1;
  for (std::uint64_t count = 1; count < pattern.kept_count + pattern.extra_trim_count; ++count) {
    test.zero({block, block + 1}, volume);
    block += count < pattern.kept_count ? 2 : 1;
  }
  test.zero({block, first_block + kStripeBlocks}, volume);
}

// Leaves almost `block_count` blocks in the volume, and returns their exact number.
std::uint64_t fill_with_stripes(TestStore& test, VolumeId volume, std::uint64_t block_count,
                                StripePattern pattern) {
  test.store->set_metadata(volume, "");
  test.store->mark_complete(volume);
  const std::uint64_t stripe_count = (block_count - kStripeBlocks) / pattern.kept_count;
  write_stripe(test, volume, 0);
  for (std::uint64_t index = 0; index < stripe_count; ++index) {
    write_stripe(test, volume, (index + 1) * kStripeBlocks);
    trim_stripe(test, volume, index * kStripeBlocks, pattern);
  }
  return kStripeBlocks + (stripe_count * pattern.kept_count);
}

void trim_until_map_is_full(TestStore& test, VolumeId volume) {
  for (std::uint64_t block = 1; test.store->has_map_space(volume, MapDemand::kRecord); block += 2) {
    ASSERT_LT(block, 2'000'000);
    test.zero({block, block + 1}, volume);
  }
}

class TrimPatternTest : public testing::TestWithParam<int> {};

// The geometry has no spare blocks, so that each page outside the map area would count as used.
TEST_P(TrimPatternTest, MapsOfAFullStoreFitIntoTheMapArea) {
  std::mt19937_64 random(GetParam());
  TestStore test(StoreGeometry::for_test(16384, 1024), {.map_cache_pages = 2U << (random() % 10)});
  const std::uint64_t volume_count = 1 + (random() % 2);
  std::uint64_t used_blocks = 0;
  for (VolumeId volume = 1; volume <= volume_count; ++volume) {
    // The pages are a third to a half full, which is where joining stops.
    const std::uint64_t entry_count = 69 + (random() % 2 == 0 ? random() % 4 : random() % 34);
    const std::uint64_t extra_trim_count = random() % 20;
    used_blocks += fill_with_stripes(test, volume, test.geometry.capacity_blocks / volume_count,
                                     {(entry_count - extra_trim_count + 1) / 2, extra_trim_count});
    ASSERT_TRUE(test.restart());
    EXPECT_TRUE(test.store->has_map_space(volume, MapDemand::kRecord));
  }
  test.expect_clean(used_blocks);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TrimPatternTest, testing::Range(1, 25));

TEST(MetadataSpaceTest, PagesOverflowIntoTheDataAreaAndReturn) {
  StoreGeometry geometry = make_small_geometry();
  geometry.page_blocks -= geometry.max_replica_count;  // A larger store has no page per replica.
  TestStore test(geometry, {.map_cache_pages = 16});
  for (std::uint64_t index = 0; index < geometry.page_blocks / 5 * kStripeBlocks; ++index) {
    test.zero({index, index + 1});
  }
  const VolumeId last_volume = geometry.capacity_blocks / 64;
  for (VolumeId volume = 2; volume < last_volume; ++volume) {
    test.store->set_metadata(volume, "");
    test.zero({0, 1}, volume);
  }
  const std::uint64_t borrowed_count = get_probe_counts()["store.data_block_borrowed"];
  const std::uint64_t used_blocks =
      fill_with_stripes(test, last_volume, geometry.capacity_blocks, {42, 6});
  EXPECT_GT(get_probe_counts()["store.data_block_borrowed"], borrowed_count + 100);
  test.sync();
  test.lose_power();
  EXPECT_TRUE(test.check()->is_clean());
  EXPECT_EQ(test.check()->used_blocks, used_blocks);

  ASSERT_TRUE(test.open());
  for (std::uint64_t count = 0; count < 5000; ++count) {  // Reuses every free data block.
    test.write({0, 1}, last_volume);
  }
  test.expect_clean(used_blocks);
  ASSERT_TRUE(test.open());
  test.store->remove_replica(last_volume);
  test.expect_clean(0);
}

TEST(MetadataSpaceTest, TombstonesOfAnIncompleteReplicaLeaveSpaceForTheMapsOfAFullStore) {
  TestStore test(StoreGeometry::for_test(16384, 1024));
  trim_until_map_is_full(test, kVolume);
  test.wait_until_idle();
  const std::uint64_t used_blocks = fill_with_stripes(
      test, 2, test.geometry.capacity_blocks - test.store->get_space_usage().used_blocks, {42, 6});
  ASSERT_TRUE(test.restart());
  test.wait_until_idle();
  EXPECT_LE(test.store->get_space_usage().used_blocks, test.geometry.capacity_blocks);
  test.store->mark_complete(kVolume);
  test.wait_until_idle();
  EXPECT_TRUE(test.store->has_map_space(kVolume, MapDemand::kRecord));
  test.lose_power();
  EXPECT_TRUE(test.check()->is_clean());
  EXPECT_EQ(test.check()->used_blocks, used_blocks);
}

TEST(MetadataSpaceTest, TrimsInALostRangeAreLimited) {
  TestStore test;
  test.zero({0, 0});
  ASSERT_TRUE(test.install(kVolume, {{{0, kTebibyteBlocks, 1, ExtentKind::kLost}}}, 0));
  test.store->mark_complete(kVolume);
  trim_until_map_is_full(test, kVolume);
  ASSERT_TRUE(test.install(
      kVolume, {{{0, kTebibyteBlocks, 0, ExtentKind::kTombstone}}, {}, kAllVersions, true}, 0));
  test.wait_until_idle();
  EXPECT_TRUE(test.store->has_map_space(kVolume, MapDemand::kRecord));
  test.expect_clean(0);
}

// The parameter is the number of trims after which the offending volume writes a block, or 0.
class ExhaustedStoreTest : public testing::TestWithParam<std::uint64_t> {};

// Version 0.3.0 admitted trims within a block without a limit, until pages filled the data area.
TEST_P(ExhaustedStoreTest, OpensWithItsDataAndRecoversAfterARemoval) {
  TestStore test(StoreGeometry::for_capacity(4 * kMiB).value(), {.map_cache_pages = 16});
  test.write({0, 50});
  test.store->mark_complete(kVolume);
  test.store->set_metadata(2, "");
  for (std::uint64_t index = 1; test.store->has_map_space(kVolume, MapDemand::kTrim); ++index) {
    ASSERT_FALSE(test.failure) << test.failure->message;
    const bool has_data = GetParam() != 0 && index % GetParam() == 0 && index < 300'000;
    test.write({2 * index, (2 * index) + 1}, 2, has_data);
  }
  for (std::uint64_t block = 1; block < 8000; block += 2) {  // More than an overlay may hold.
    test.zero({block, block + 1}, 2);
  }
  test.force_checkpoint();

  ASSERT_TRUE(test.restart());
  test.wait_until_idle();
  EXPECT_FALSE(test.store->has_map_space(kVolume, MapDemand::kTrim));
  EXPECT_EQ(test.read_version(49), 1);
  const SpaceUsage usage = test.store->get_space_usage();
  EXPECT_GE(usage.used_blocks, usage.capacity_blocks + usage.withheld_blocks);

  test.store->remove_replica(2);
  test.wait_until_idle();
  EXPECT_TRUE(test.store->has_map_space(kVolume, MapDemand::kTrim));
  test.write({50, 100});
  test.force_checkpoint();
  test.expect_clean(100);
}

INSTANTIATE_TEST_SUITE_P(DataIntervals, ExhaustedStoreTest, testing::Values(0, 1000));

// Servers of version 0.2.0 did not limit these, so a log may hold three times a checkpoint slot.
TEST(MetadataSpaceTest, UncommittedTrimsBeyondTheirLimitFitIntoACheckpoint) {
  TestStore test(make_small_geometry());
  constexpr std::uint64_t kRecordCount = 512 * 256;
  std::mt19937_64 random(1);
  for (std::uint64_t index = 0; index < kRecordCount; ++index) {
    const std::uint64_t block = random() % kTebibyteBlocks;
    test.append(kVolume, {block, block + 1}, false);
  }
  const SpaceUsage usage = test.store->get_space_usage();
  EXPECT_GT(usage.record_bytes, 6 * usage.max_record_bytes);
  ASSERT_TRUE(test.restart());
  EXPECT_EQ(test.store->take_recovered_replicas().at(0).uncommitted_records.size(), kRecordCount);
  test.store->mark_complete(kVolume);
  test.store->commit(kVolume, kRecordCount, {});
  test.force_checkpoint();
  EXPECT_EQ(test.store->get_space_usage().record_bytes, 0);
  test.expect_clean(0);
}

TEST(MetadataSpaceTest, MetadataMayListManyLongAddresses) {
  TestStore test(make_small_geometry());
  const std::string metadata(32 * kKiB, 'm');
  test.store->set_metadata(2, metadata);
  test.force_checkpoint();
  ASSERT_TRUE(test.restart());
  EXPECT_EQ(test.store->take_recovered_replicas().at(1).metadata, metadata);
}

// The pages that a map loads for a join must not be evicted while the other maps have their turns.
TEST(MetadataSpaceTest, MoreMapsThanCachedPagesAreRemovedTogether) {
  constexpr std::uint64_t kReplicaCount = 60;
  StoreGeometry geometry = StoreGeometry::for_test(3000, 64, kReplicaCount);
  geometry.page_blocks = 1000;
  TestStore test(geometry, {.map_cache_pages = 1, .max_page_entries = 8});
  for (VolumeId volume = 1; volume <= kReplicaCount; ++volume) {
    test.store->set_metadata(volume, "");
    test.write({0, 48}, volume);
  }
  test.wait_until_idle();
  for (VolumeId volume = 1; volume <= kReplicaCount; ++volume) {
    test.store->remove_replica(volume);
  }
  test.wait_until_idle();
  const std::uint64_t read_count = test.disk->get_counters().read_count;
  test.wait_until_idle();
  EXPECT_EQ(test.disk->get_counters().read_count, read_count);
  test.expect_clean(0);
}

}  // namespace
}  // namespace catena
