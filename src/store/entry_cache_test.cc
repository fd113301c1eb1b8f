#include "store/entry_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

namespace catena {
namespace {

TEST(EntryCacheTest, ReturnsOnlyCurrentLocations) {
  constexpr std::uint64_t kBlockCount = 5000;
  std::array<std::vector<Location>, 2> locations;
  locations.fill(std::vector(kBlockCount, kNoLocation));
  EntryCache cache;
  std::mt19937_64 random;
  std::uint64_t hit_count = 0;
  for (Location step = 0; step < 200'000; ++step) {
    const std::uint64_t map_id = random() % locations.size();
    const std::uint64_t block = random() % kBlockCount;
    Location& location = locations[map_id][block];
    const auto make_entry = [&] {
      return MapEntry::for_data(block, 1,
                                {location, ~location, static_cast<ChecksumType>(location % 2)});
    };
    if (step % 1000 == 0) {
      const std::uint64_t end = block + 1 + (random() % (kBlockCount - block));
      std::fill_n(&location, end - block, kNoLocation);
      cache.update(map_id, MapEntry::for_range({block, end}, 1, EntryKind::kTombstone));
    } else if (step % 3 == 0) {
      location = step;
      cache.update(map_id, make_entry());
    } else if (const std::optional<DataReference> data = cache.find(map_id, block)) {
      ++hit_count;
      ASSERT_EQ(data->location, location);
      ASSERT_EQ(data->checksum, ~location);
      ASSERT_EQ(std::to_underlying(data->checksum_type), location % 2);
    } else if (location != kNoLocation) {
      cache.insert(map_id, make_entry());
      cache.evict_entries(32 * kKiB);
    }
  }
  EXPECT_GT(hit_count, 10'000);
  EXPECT_TRUE(cache.evict_entries(0));
  EXPECT_EQ(cache.get_memory_bytes(), 0);
}

TEST(EntryCacheTest, MissesUnderAFifthOfZipfReadsWithTwoBytesPerBlock) {
  constexpr std::uint64_t kBlockCount = 1U << 18U;
  constexpr std::uint64_t kReadCount = 400'000;
  EntryCache cache;
  std::mt19937_64 random;
  std::uint64_t miss_count = 0;
  for (std::uint64_t step = 0; step < 2 * kReadCount; ++step) {
    const auto rank =
        static_cast<std::uint64_t>(std::pow(kBlockCount, std::uniform_real_distribution()(random)));
    const std::uint64_t block = rank * 162'013 % kBlockCount;
    if (!cache.find(0, block)) {
      miss_count += step >= kReadCount ? 1 : 0;
      cache.insert(0, MapEntry::for_data(block, 1, {}));
      cache.evict_entries(2 * kBlockCount);
    }
  }
  EXPECT_LE(cache.get_memory_bytes(), 2 * kBlockCount);
  EXPECT_LT(miss_count, kReadCount / 5);
}

}  // namespace
}  // namespace catena
