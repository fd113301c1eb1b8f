#include <gtest/gtest.h>

#include <random>

#include "base/probe.h"
#include "store/testing/test_store.h"

namespace catena {
namespace {

constexpr std::uint64_t kCapacityBlocks = 2000;
constexpr std::uint64_t kRangeBlocks = 50;
constexpr std::uint64_t kRangeCount = 24;

class DiscarderTest : public testing::Test, public TestStore {
 protected:
  DiscarderTest()
      : TestStore(StoreGeometry::for_test(kCapacityBlocks, 64), {.discards_free_space = true}) {}

  void change_range(std::uint64_t range_index, bool has_data) {
    const LogIndex index =
        append(kVolume, {range_index * kRangeBlocks, (range_index + 1) * kRangeBlocks}, has_data);
    store->commit(kVolume, index, {});
    sync();
    versions_.at(range_index) = has_data ? index : LogIndex{0};
  }

  void verify_content() {
    for (std::uint64_t block = 0; block < kRangeCount * kRangeBlocks; ++block) {
      ASSERT_EQ(read_version(block), versions_.at(block / kRangeBlocks)) << "block=" << block;
    }
  }

  [[nodiscard]] std::uint64_t count_discarded_blocks() const {
    return disk->get_counters().discarded_bytes / kBlockSize;
  }

 private:
  std::array<LogIndex, kRangeCount> versions_{};
};

TEST_F(DiscarderTest, DiscardsFreedRegionsOnce) {
  for (std::uint64_t index = 0; index < kRangeCount; ++index) {
    change_range(index, true);
  }
  world.run_for(10s);
  const std::uint64_t initial_count = count_discarded_blocks();
  for (std::uint64_t index = 0; index < kRangeCount; ++index) {
    change_range(index, false);
  }
  world.run_for(10s);
  const std::uint64_t final_count = count_discarded_blocks();
  EXPECT_GE(final_count - initial_count, kRangeCount * kRangeBlocks);

  world.run_for(10min);
  EXPECT_EQ(count_discarded_blocks(), final_count);
}

// Recovery takes an unconfirmed group for torn unless all of its blocks are intact.
TEST_F(DiscarderTest, SparesTheReleasedBlocksOfAGroupUntilItIsConfirmed) {
  store->set_metadata(2, "");
  wait_until_idle();
  for (std::uint64_t block = 0; block < 192; block += 64) {
    append(2, {block, block + 64}, true);
  }
  store->remove_replica(2);
  change_range(0, true);
  lose_power();

  // The power fails again after the first discard, unless a later group is durable by then.
  disk->get_faults().min_latency = disk->get_faults().max_latency = 1s;
  open_store(*loop, *disk, kIdentity, options,
             [this](Result<std::unique_ptr<Store>> opened) { store = std::move(opened).value(); });
  world.run_until([this] { return store != nullptr || count_discarded_blocks() != 0; }, 60s);
  world.run_for(1ms);
  const auto data_offsets = image.list_written_offsets({geometry.get_data_offset(), ~0UL});
  DiskImage discarded = image;
  lose_power();
  for (const std::uint64_t offset : data_offsets) {
    std::array<std::byte, kBlockSize> block{};
    discarded.read(offset, block);
    image.write(offset, block);
  }

  ASSERT_TRUE(open());
  verify_content();
}

TEST_F(DiscarderTest, SlowDiscardsBesideWritesAndPowerLossesDestroyNoData) {
  std::mt19937_64 random(loop->get_random());
  const std::uint64_t initial_discard_count = get_probe_counts()["store.discard"];
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    disk->get_faults().discard_latency = random() % 2 == 0 ? 100us : 300ms;
    for (std::uint64_t step = random() % 60; step != 0; --step) {
      change_range(random() % kRangeCount, random() % 3 != 0);
      world.run_for(random() % 20 * 1ms);
    }
    verify_content();
    lose_power();
    ASSERT_TRUE(open());
    verify_content();
  }
  EXPECT_GT(get_probe_counts()["store.discard"], initial_discard_count + 100);
}

}  // namespace
}  // namespace catena
