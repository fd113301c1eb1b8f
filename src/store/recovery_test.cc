// What a store needs in order to open, and what it knows afterwards.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/copy_bytes.h"
#include "store/log_format.h"
#include "store/testing/test_store.h"

namespace catena {
namespace {

using testing::ElementsAre;

class RecoveryTest : public testing::Test, public TestStore {
 protected:
  RecoveryTest() : TestStore(StoreGeometry::for_capacity(4 * kMiB).value()) {}

  void erase_disk_prefix(std::size_t size) { image.write(0, std::vector<std::byte>(size)); }
  Status open_with_unreadable_block(std::uint64_t offset) {
    crash();
    disk->get_faults().unreadable_offsets = {{offset, offset + 1}};
    return open();
  }
};

TEST_F(RecoveryTest, BackupReplacesBlockZeroAtAnyMoment) {
  // Each round ends at another step of a checkpoint. Together they use every data location.
  for (std::uint64_t round = 1; round <= 60; ++round) {
    write({0, 64});
    for (const std::uint64_t count = get_probe_counts()["store.checkpoint"];
         get_probe_counts()["store.checkpoint"] == count;) {
      store->set_metadata(kVolume, "metadata");
      sync();
    }
    world.run_for(round * 25us);
    lose_power();
    erase_disk_prefix(kBlockSize);
    ASSERT_TRUE(open());
    ASSERT_EQ(read_version(63), round);
  }
  ASSERT_TRUE(open_with_unreadable_block(0));
  expect_clean(64);
}

TEST_F(RecoveryTest, ErasedDiskIsBlankDespiteItsBackup) {
  lose_power();
  erase_disk_prefix(kMiB);
  EXPECT_THAT(open(), FailsWith(ErrorCode::kNotFound, "blank"));
  image.flip_bit(5);
  EXPECT_THAT(open(), FailsWith(ErrorCode::kFailedPrecondition, "other data"));
}

TEST_F(RecoveryTest, BackupOfAnotherStoreIsRefusedWithoutAdviceToErase) {
  std::vector<std::byte> backup(kBlockSize);
  image.read(image.get_size() - kBlockSize, backup);
  lose_power();
  erase_disk_prefix(kMiB);
  ASSERT_TRUE(format() && open());
  crash();
  image.write(image.get_size() - kBlockSize, backup);
  erase_disk_prefix(kBlockSize);
  EXPECT_THAT(open(), FailsWith(ErrorCode::kCorruption, "superblock"));
}

// On the larger disk the store uses all its data locations, as version 0.2.0 does.
TEST_F(RecoveryTest, BackupWaitsUntilGuestDataHasLeftTheLastBlock) {
  crash();
  image = DiskImage(geometry.get_disk_size() + kBlockSize);
  ASSERT_TRUE(format() && open());
  store->set_metadata(kVolume, "");
  for (std::uint64_t block = 0; block < geometry.get_data_blocks(); block += 64) {
    write({block, block + 64});
  }
  wait_until_idle();
  crash();
  std::vector<std::byte> content(geometry.get_disk_size());
  image.read(0, content);
  image = DiskImage(content.size());
  image.write(0, content);
  ASSERT_TRUE(open());
  force_checkpoint();
  expect_clean(geometry.get_data_blocks());

  ASSERT_TRUE(open());
  zero({0, kTebibyteBlocks});
  force_checkpoint();
  ASSERT_TRUE(restart());
  EXPECT_TRUE(open_with_unreadable_block(0));
}

TEST_F(RecoveryTest, InlineBlockIsNeededOnlyUntilItHasSettled) {
  write({0, 1});
  sync();
  const std::uint64_t offset = geometry.get_log_offset(2);
  EXPECT_THAT(open_with_unreadable_block(offset), FailsWith(ErrorCode::kIo, "injected"));
  ASSERT_TRUE(restart());
  ASSERT_TRUE(open_with_unreadable_block(offset));
  EXPECT_EQ(read_version(0), 1);
}

TEST_F(RecoveryTest, ReadErrorDiscardsNoUncommittedRecord) {
  append(kVolume, {0, 1}, true);
  wait_until_idle();
  EXPECT_THAT(open_with_unreadable_block(geometry.get_data_offset()),
              FailsWith(ErrorCode::kIo, "injected"));
  ASSERT_TRUE(restart());
  EXPECT_EQ(store->take_recovered_replicas().at(0).uncommitted_records.size(), 1);
}

TEST_F(RecoveryTest, OverwrittenBlocksDoNotMakeAStoreOnASlowDiskLookFull) {
  for (int pass = 0; pass < 2; ++pass) {
    force_checkpoint();
    for (std::uint64_t block = 0; block < 850; block += 50) {
      write({block, block + 50});
    }
    ASSERT_TRUE(restart());
  }
  crash();
  disk->get_faults() = {.min_latency = 20us, .max_latency = 20us};
  disk->get_faults().unreadable_offsets = {
      {geometry.get_page_offset(), geometry.get_data_offset()}};
  // Each page arrives at the fourth attempt, after 292 ms.
  world.get_loop().start_timer(280ms, [this] { disk->get_faults() = {}; });
  ASSERT_TRUE(open());
  EXPECT_LE(store->get_space_usage().used_blocks, geometry.capacity_blocks * 9 / 10);
}

TEST_F(RecoveryTest, StoreThatLooksFullReadsAdjacentPagesInOneRequest) {
  const auto write_all_blocks = [this] {
    for (std::uint64_t block = 0; block < 850; block += 50) {
      write({block, block + 50});
    }
  };
  write_all_blocks();
  force_checkpoint();
  write_all_blocks();
  const std::uint64_t previous_count = get_probe_counts()["store.pages_read_together"];
  ASSERT_TRUE(restart());
  EXPECT_GT(get_probe_counts()["store.pages_read_together"], previous_count);
  expect_clean(850);
}

TEST_F(RecoveryTest, LostPageCostsNoBlockAfterTheLastWrite) {
  write({0, 10});
  force_checkpoint();
  damage_blocks({geometry.get_page_offset(), geometry.get_data_offset()});
  ASSERT_TRUE(restart());
  write({20, 21});
  EXPECT_THAT(read(kVolume, {8, 30})->damaged_blocks, ElementsAre(8, 9));
  write({0, 10});
  expect_clean(11);
}

TEST_F(RecoveryTest, UnreadableLastPageIsDroppedOnceItsWritesAreReplaced) {
  write({0, 10});
  force_checkpoint();
  ASSERT_TRUE(open_with_unreadable_block(geometry.get_page_offset()));
  EXPECT_THAT(read(kVolume, {8, 30})->damaged_blocks, ElementsAre(8, 9));
  write({0, 10});
  expect_clean(10);
}

TEST_F(RecoveryTest, ScrubRemovesDamageFromAllThatOnlyARestartReads) {
  for (std::uint64_t block = 0; block < 500; block += 50) {
    write({block, block + 50});
  }
  store->scrub_metadata(kVolume);
  wait_until_idle();
  write({0, 1});  // The checkpoint's first page is now superseded. The others are cached.
  wait_until_idle();
  damage_blocks({0, geometry.get_data_offset()});
  store->scrub_metadata(kVolume);
  expect_clean(500);
}

TEST_F(RecoveryTest, ScrubOfAllReplicasWritesOneCheckpoint) {
  const std::uint64_t start_count = get_probe_counts()["store.checkpoint"];
  for (VolumeId index = 0; index < 30; ++index) {
    store->set_metadata(index % 10, "");
    store->scrub_metadata(index % 10);
    wait_until_idle();
  }
  EXPECT_EQ(get_probe_counts()["store.checkpoint"], start_count + 3);
}

// See journal/design/ambiguous-log-tail.md for the following tests.

TEST_F(RecoveryTest, DamageToAnUnconfirmedGroupEndsTheLogLikeATornWrite) {
  write({0, 1});
  sync();
  crash();
  image.flip_bit(geometry.get_log_offset(1) + sizeof(GroupHeader));
  ASSERT_TRUE(open());
  EXPECT_TRUE(store->take_recovered_replicas().empty());
}

TEST_F(RecoveryTest, DamageToTheLastGroupIsDetectedAfterItsConfirmation) {
  write({0, 1});
  ASSERT_TRUE(wait_for<void>([&](auto done) { store->confirm_mutations([done] { done({}); }); }));
  lose_power();
  image.flip_bit(geometry.get_log_offset(1) + sizeof(GroupHeader));
  EXPECT_THAT(open(), FailsWith(ErrorCode::kCorruption, "was durable"));
}

// The only group of the log has a block of format 1, whose location holds another with the same
// CRC.
class TornFormat1BlockTest : public RecoveryTest {
 protected:
  void write_group(EntryEncoder& entries) {
    crash();
    GroupHeader header{.disk_id = check()->disk_id,
                       .payload_size = static_cast<std::uint32_t>(entries.size()),
                       .payload_checksum = compute_crc32c(entries.get_bytes())};
    header.header_checksum = header.compute_header_checksum();
    std::vector<std::byte> group(kBlockSize);
    copy_bytes(entries.get_bytes(), copy_bytes(get_object_bytes(header), group.data()));
    image.write(geometry.get_log_offset(0), group);
    image.write(geometry.get_data_offset(), make_self_checksummed_block('o').get_bytes());
    image.flush(image.get_write_count());
  }

  std::uint32_t checksum_ = compute_crc32c(make_self_checksummed_block('n').get_bytes());
};

TEST_F(TornFormat1BlockTest, RecordIsReportedAsUnverifiedAtEveryStart) {
  EntryEncoder entries;
  entries.add_entry(EntryType::kMetadata, kVolume);
  entries.add_record(kVolume, {{1, 0, 1}, {{0, checksum_}}, ChecksumType::kCrc32c});
  write_group(entries);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(open());
    EXPECT_EQ(store->take_recovered_replicas().at(0).unverified_indexes, (IntervalSet{{1, 2}}));
    force_checkpoint();
    lose_power();
  }
}

TEST_F(TornFormat1BlockTest, InstalledBlockIsLostUntilItsRepair) {
  EntryEncoder entries;
  entries.add_entry(EntryType::kMetadata, kVolume);
  entries.add_entry(EntryType::kCommit, kVolume, get_object_bytes(LogIndex{1}));
  entries.add_entry(
      EntryType::kPut, kVolume,
      get_object_bytes(MapEntry::for_data(5, 1, {0, checksum_, ChecksumType::kCrc32c})));
  write_group(entries);
  ASSERT_TRUE(open());
  wait_until_idle();
  EXPECT_THAT(damaged_ranges, ElementsAre(std::pair(kVolume, Interval{5, 6})));
  ASSERT_TRUE(restart());
  EXPECT_THAT(read(kVolume, {5, 6})->damaged_blocks, ElementsAre(5));
  ASSERT_TRUE(install(kVolume, {{{5, 1, 1}}, make_test_blocks({5, 6}, 1), {{1, 2}}, true}, 1));
  EXPECT_EQ(read_version(5), 1);
  expect_clean(1);
}

}  // namespace
}  // namespace catena
