#include "store/allocator.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace catena {
namespace {

BlockAllocator make_full_allocator(Location location_count) {
  BlockAllocator allocator(location_count, ReferenceCounts(location_count));
  for (Location expected = 0; expected < location_count; ++expected) {
    EXPECT_EQ(allocator.allocate(), expected);
  }
  return allocator;
}

TEST(BlockAllocatorTest, FindsEveryFreeLocationInSeveralSections) {
  constexpr Location kLocationCount = 100'003;
  BlockAllocator allocator = make_full_allocator(kLocationCount);
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    std::set<Location> freed;
    for (std::uint64_t count = random() % (round % 10 == 0 ? 20'000 : 5); count != 0; --count) {
      freed.insert(random() % kLocationCount);
    }
    for (const Location location : freed) {
      allocator.free(location);
    }
    while (allocator.get_free_count() != 0) {
      ASSERT_EQ(freed.erase(allocator.allocate(static_cast<Temperature>(random() % 2))), 1);
    }
    ASSERT_TRUE(freed.empty());
  }
}

TEST(BlockAllocatorTest, OverwritesOfLittleDataStayInAPrefixOfALargeArea) {
  constexpr Location kPrefixCount = count_blocks(32 * kGiB);
  constexpr Location kLocationCount = kPrefixCount + 1003;
  BlockAllocator allocator(kLocationCount, ReferenceCounts(kLocationCount));
  for (Location count = 0; count < kLocationCount; ++count) {
    const Location location = allocator.allocate();
    ASSERT_LT(location, kPrefixCount);
    allocator.free(location);
  }
  Location highest = 0;
  for (Location remaining = kLocationCount; remaining != 0; --remaining) {
    ASSERT_EQ(allocator.get_free_count(), remaining);
    highest = std::max(highest, allocator.allocate());
  }
  EXPECT_EQ(highest, kLocationCount - 1);
}

TEST(BlockAllocatorTest, PrefersAnEmptyRegionToEarlierHoles) {
  BlockAllocator allocator = make_full_allocator(640);
  allocator.free(3);
  for (Location location = 320; location < 384; ++location) {
    allocator.free(location);
  }
  EXPECT_EQ(allocator.allocate(), 320);
}

TEST(BlockAllocatorTest, KeepsHotAndColdBlocksInDifferentRegions) {
  BlockAllocator allocator(6400, ReferenceCounts(6400));
  TemperaturePredictor predictor(1U << 20U);
  std::set<Location> cold_regions;
  std::set<Location> hot_regions;
  for (int count = 0; count < 3; ++count) {
    predictor.record_write(1, {0, 1});
  }
  for (std::uint64_t block = 1; block <= 640; ++block) {
    cold_regions.insert(allocator.allocate(predictor.record_write(1, {block, block + 1})) / 64);
    hot_regions.insert(allocator.allocate(predictor.record_write(1, {0, 1})) / 64);
  }
  hot_regions.merge(cold_regions);
  EXPECT_EQ(hot_regions.size(), 20);
  EXPECT_TRUE(cold_regions.empty());
}

TEST(TemperaturePredictorTest, FrequentBlockStaysHotAmongSingleWritesUntilItsWritesEnd) {
  TemperaturePredictor predictor(1024);  // 64 slots.
  std::uint64_t next_block = 1;
  const auto write_new_blocks = [&](int block_count) {
    for (; block_count > 0; --block_count, ++next_block) {
      ASSERT_EQ(predictor.record_write(1, {next_block, next_block + 1}), Temperature::kCold);
    }
  };
  for (int round = 0; round < 100; ++round) {
    write_new_blocks(16);
    const Temperature temperature = predictor.record_write(1, {0, 1});
    ASSERT_TRUE(round < 8 || temperature == Temperature::kHot) << "round=" << round;
  }
  write_new_blocks(1024);
  EXPECT_EQ(predictor.record_write(1, {0, 1}), Temperature::kCold);
}

TEST(ReleaseQueueTest, BlockIsFreedOnlyAfterConfirmationAndEarlierReads) {
  BlockAllocator allocator = make_full_allocator(64);
  ReleaseQueue releases;
  std::shared_ptr<void> earlier_read = releases.protect_blocks();
  releases.release(7);
  releases.close_batch(10);
  const std::shared_ptr<void> later_read = releases.protect_blocks();
  releases.reclaim(10, allocator);
  EXPECT_EQ(allocator.get_free_count(), 0);
  earlier_read.reset();
  releases.reclaim(9, allocator);
  EXPECT_EQ(allocator.get_free_count(), 0);
  releases.reclaim(10, allocator);
  EXPECT_EQ(allocator.allocate(), 7);
}

}  // namespace
}  // namespace catena
