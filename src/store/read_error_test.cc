// A disk that fails reads loses nothing by that, and is not trusted with repairs for long.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/map_entry.h"
#include "store/testing/test_store.h"

namespace catena {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

// Block n has version n / 50 + 1. The first page has the blocks 0 to 203, and no page is cached.
class ReadErrorTest : public testing::Test, public TestStore {
 protected:
  ReadErrorTest() {
    for (std::uint64_t block = 0; block < 1000; block += 50) {
      write({block, block + 50});
    }
    force_checkpoint();
    EXPECT_TRUE(restart());
  }

  void fail_page_reads() {
    disk->get_faults().unreadable_offsets = {
        {geometry.get_page_offset(), geometry.get_data_offset()}};
  }
  void fail_data_reads() {
    disk->get_faults().unreadable_offsets = {
        {geometry.get_data_offset(), geometry.get_disk_size()}};
  }
  void end_read_errors() {
    disk->get_faults() = {};
    world.run_for(31s);
  }
  bool is_damaged(std::uint64_t block) {
    return !read(kVolume, {block, block + 1})->damaged_blocks.empty();
  }
  Status install_data(Interval range, LogIndex version, IntervalSet covered_versions,
                      bool is_repair = true) {
    return install(kVolume,
                   {{{range.begin, range.end - range.begin, version}},
                    make_test_blocks(range, version),
                    std::move(covered_versions),
                    is_repair},
                   range.end - range.begin);
  }
};

class RepairSpaceTest : public ReadErrorTest {
 protected:
  // Repairs `range` without leave to allocate a block.
  Status repair_without_space(Interval range) {
    for (std::uint64_t block = range.begin; block < range.end; ++block) {
      CATENA_RETURN_IF_ERROR(install(
          kVolume, {{{block, 1, 1}}, make_test_blocks({block, block + 1}, 1), kAllVersions, true},
          0));
    }
    return {};
  }
  void fail_all_pages() {
    fail_page_reads();
    for (std::uint64_t block = 0; block < 1000; block += kMaxPageEntries) {
      ASSERT_TRUE(is_damaged(block));
    }
  }
  void add_lost_block(std::uint64_t block) {
    ASSERT_TRUE(install(kVolume, {{{block, 1, 1, ExtentKind::kLost}}}, 0));
    wait_until_idle();
  }
  void drop_first_page() {
    const Interval offsets{geometry.get_page_offset(), geometry.get_data_offset()};
    damage_blocks(offsets);
    ASSERT_TRUE(is_damaged(0));
    damage_blocks(offsets);  // Restores the other pages.
    store->set_damaged_block_count(kVolume, kMaxPageEntries);
    wait_until_idle();
  }
  std::uint64_t get_used_blocks() {
    wait_until_idle();
    return store->get_space_usage().used_blocks;
  }
};

TEST_F(RepairSpaceTest, BlockThatWasCopiedAsLostNeedsFreeSpace) {
  add_lost_block(100'000);
  EXPECT_THAT(repair_without_space({100'000, 100'001}), FailsWith(ErrorCode::kNoSpace, "needs 1"));
  EXPECT_TRUE(install_data({100'000, 100'001}, 1, kAllVersions));
}

TEST_F(RepairSpaceTest, DroppedPageKeepsItsSpaceForTheRepairAcrossARestart) {
  add_lost_block(100'000);
  drop_first_page();
  EXPECT_EQ(get_used_blocks(), 1000);
  EXPECT_TRUE(repair_without_space({0, 100}));
  force_checkpoint();
  ASSERT_TRUE(restart());
  store->set_damaged_block_count(kVolume, kMaxPageEntries);
  EXPECT_EQ(get_used_blocks(), 1000);
  EXPECT_TRUE(repair_without_space({100, kMaxPageEntries}));
  EXPECT_FALSE(repair_without_space({100'000, 100'001}));
  expect_clean(1000, 1);
}

TEST_F(RepairSpaceTest, SpaceIsReleasedWithTheDamageOrTheReplica) {
  drop_first_page();
  zero({4, kMaxPageEntries});
  store->set_damaged_block_count(kVolume, 4);
  EXPECT_EQ(get_used_blocks(), 800);
  store->remove_replica(kVolume);
  expect_clean(0);
}

TEST_F(RepairSpaceTest, TwoUnreadablePagesAreReplacedWithoutFreeSpace) {
  constexpr Interval kRange{0, 2 * kMaxPageEntries};
  store->set_damaged_block_count(kVolume, kRange.end);
  ASSERT_FALSE(is_damaged(kRange.end));
  ASSERT_FALSE(is_damaged(kRange.end + kMaxPageEntries));
  ASSERT_FALSE(is_damaged(999));  // The other pages are now cached.
  fail_page_reads();
  EXPECT_TRUE(repair_without_space(kRange));
  EXPECT_EQ(get_used_blocks(), 1000);
  end_read_errors();
  expect_clean(1000);
}

// The sweep finds the next unreadable page only when the previous one has been replaced.
TEST_F(RepairSpaceTest, RepairsWithoutFreeSpaceDuplicateAtMostTwoPages) {
  store->set_damaged_block_count(kVolume, 1000);
  fail_page_reads();
  for (std::uint64_t block = 0; block < 1000; ++block) {
    if (!repair_without_space({block, block + 1})) {
      break;
    }
    ASSERT_LE(get_used_blocks(), 1000 + (2 * kMaxPageEntries));
  }
  EXPECT_GT(get_used_blocks(), 1000);
  for (std::uint64_t block = 0; block < 1000; ++block) {
    ASSERT_TRUE(install_data({block, block + 1}, 1, kAllVersions));
  }
  EXPECT_EQ(get_used_blocks(), 1000);
  end_read_errors();
  expect_clean(1000);
}

TEST_F(RepairSpaceTest, UnreadablePageIsKeptIfTheSourceLacksSomeOfItsWrites) {
  fail_all_pages();
  EXPECT_FALSE(
      install(kVolume, {{{999, 1, 20}}, make_test_blocks({999, 1000}, 20), {{20, 21}}, true}, 0));
  end_read_errors();
  EXPECT_EQ(read_version(900), 19);
}

TEST_F(RepairSpaceTest, UnreadablePageIsKeptIfItsRepairDoesNotFit) {
  fail_all_pages();
  for (std::uint64_t block = 0; block < 1000; ++block) {
    ASSERT_FALSE(repair_without_space({block, block + 1}));
  }
  end_read_errors();
  EXPECT_EQ(read_version(900), 19);
  expect_clean(1000);
}

TEST_F(RepairSpaceTest, PartlyRepairedPageThatReturnsLeavesTheSpaceOfADroppedOne) {
  fail_page_reads();
  ASSERT_TRUE(repair_without_space({900, 950}));
  disk->get_faults() = {};
  drop_first_page();
  end_read_errors();
  EXPECT_TRUE(repair_without_space({0, kMaxPageEntries}));
}

TEST_F(ReadErrorTest, PageReturnsWithItsBlocksAndKeepsLaterWrites) {
  fail_page_reads();
  EXPECT_TRUE(is_damaged(60));
  write({1, 2});
  zero({2, 3});
  force_checkpoint();
  world.run_for(10min);
  end_read_errors();
  EXPECT_EQ(readable_report_count, 1);
  EXPECT_EQ(read_version(1), 21);
  EXPECT_EQ(read_version(2), 0);
  EXPECT_EQ(read_version(60), 2);
  expect_clean(999);
}

TEST_F(ReadErrorTest, RepairFromSeveralSourcesReplacesOnlyTheBlocksThatTheySupply) {
  fail_page_reads();
  ASSERT_TRUE(install(kVolume, {{{0, 100, 0, ExtentKind::kTombstone}}, {}, {{4, 6}}, true}, 0));
  ASSERT_TRUE(install_data({60, 61}, 2, {{1, 4}}));
  EXPECT_EQ(read_version(60), 2);
  EXPECT_TRUE(is_damaged(61));
  end_read_errors();
  EXPECT_EQ(read_version(61), 2);
  expect_clean(1000);
}

TEST_F(ReadErrorTest, PageIsDroppedOnceItsWholeRangeIsRepaired) {
  fail_page_reads();
  const std::uint64_t drop_count = get_probe_counts()["store.page_dropped"];
  for (std::uint64_t block = 0; block < 204; ++block) {
    ASSERT_EQ(get_probe_counts()["store.page_dropped"], drop_count);
    ASSERT_TRUE(install_data({block, block + 1}, (block / 50) + 1, kAllVersions));
  }
  wait_until_idle();
  EXPECT_EQ(get_probe_counts()["store.page_dropped"], drop_count + 1);
  end_read_errors();  // The sweep needs the other pages.
  expect_clean(1000);
}

// Skipping the extent would leave version 1 in a replica that then claims to hold version 3.
TEST_F(ReadErrorTest, BackfillWaitsForAPageThatMayHoldAnOlderBlock) {
  fail_page_reads();
  EXPECT_THAT(install_data({0, 1}, 3, {{3, 4}}, false), FailsWith(ErrorCode::kIo, "unreadable"));
  end_read_errors();
  ASSERT_TRUE(install_data({0, 1}, 3, {{3, 4}}, false));
  EXPECT_EQ(read_version(0), 3);
}

TEST_F(ReadErrorTest, EntriesAboveAnUnreadablePageFitIntoACheckpoint) {
  store->mark_complete(kVolume);
  fail_page_reads();
  EXPECT_TRUE(is_damaged(999));
  for (std::uint64_t block = 1000; store->has_map_space(kVolume, MapDemand::kRecord); block += 2) {
    ASSERT_LT(block, 100'000);
    zero({block, block + 1});
  }
  force_checkpoint();
  end_read_errors();
  EXPECT_TRUE(store->has_map_space(kVolume, MapDemand::kRecord));
  expect_clean(1000);
}

TEST_F(ReadErrorTest, EndOfDataReadErrorsIsReported) {
  fail_data_reads();
  EXPECT_THAT(scan(kVolume, {{0, 2}, kAllVersions})->batch.extents,
              ElementsAre(FieldsAre(0, 2, 1, ExtentKind::kLost)));
  world.run_for(1min);
  EXPECT_EQ(readable_report_count, 0);
  end_read_errors();
  EXPECT_EQ(readable_report_count, 1);
}

TEST_F(ReadErrorTest, StoreFailsIfRepairedBlocksStayUnreadable) {
  const auto repair_repeatedly = [&](int repair_count) {
    for (int count = 0; count < repair_count && !failure; ++count) {
      EXPECT_TRUE(install_data({0, 1}, 1, kAllVersions));
      world.run_for(1s);
    }
  };
  for (int outage_count = 0; outage_count < 2; ++outage_count) {
    fail_data_reads();
    repair_repeatedly(8);
    end_read_errors();
    repair_repeatedly(1);
  }
  EXPECT_FALSE(failure);
  EXPECT_EQ(damaged_ranges.size(), 16);
  fail_data_reads();
  repair_repeatedly(12);
  EXPECT_TRUE(failure);
}

}  // namespace
}  // namespace catena
