#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/probe.h"
#include "store/testing/test_store.h"

namespace catena {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

TEST(StoreGeometryTest, DiskSizeAndCapacityAreInverse) {
  for (const std::uint64_t capacity : {kMiB, 64 * kMiB, 8 * kGiB, 7 * kTiB, 15 * kTiB}) {
    const StoreGeometry geometry = StoreGeometry::for_capacity(capacity).value();
    EXPECT_TRUE(geometry.validate());
    EXPECT_EQ(StoreGeometry::for_disk_size(geometry.get_disk_size())->capacity_blocks,
              capacity / kBlockSize);
  }
  EXPECT_LE(StoreGeometry::for_capacity(64 * kMiB)->get_disk_size(), 88 * kMiB);
  EXPECT_THAT(StoreGeometry::for_capacity(16 * kTiB),
              FailsWith(ErrorCode::kInvalidArgument, "TiB"));
  EXPECT_THAT(StoreGeometry::for_disk_size(kMiB),
              FailsWith(ErrorCode::kInvalidArgument, "smaller"));
}

TEST(StoreOpenTest, TellsBlankForeignAndMisdirectedDisksApart) {
  StoreHarness harness(StoreGeometry::for_test(100, 16));
  EXPECT_THAT(harness.open(), FailsWith(ErrorCode::kNotFound, "blank"));
  harness.image.flip_bit(65536);
  EXPECT_THAT(harness.open(), FailsWith(ErrorCode::kFailedPrecondition, "offset 65536"));
  ASSERT_TRUE(harness.format());
  EXPECT_THAT(harness.open({8, StoreHarness::kIdentity.node}),
              FailsWith(ErrorCode::kFailedPrecondition, "cluster 0000000000000007"));
  EXPECT_THAT(harness.open({7, make_node_id(Role::kStorage, 4)}),
              FailsWith(ErrorCode::kFailedPrecondition, "storage-3"));
  harness.image.flip_bit(8, 2);
  harness.image.flip_bit(2048 + 8, 2);
  EXPECT_THAT(harness.open(), FailsWith(ErrorCode::kFailedPrecondition, "format version 7"));
}

TEST(StoreOpenTest, RepairsOneSuperblockCopyAndReportsTheLossOfBoth) {
  TestStore test;
  test.image.flip_bit(40);
  ASSERT_TRUE(test.restart());
  test.image.flip_bit(2048 + 40);
  ASSERT_TRUE(test.restart());
  test.image.flip_bit(40);
  test.image.flip_bit(2048 + 40);
  EXPECT_THAT(test.restart(), FailsWith(ErrorCode::kCorruption, "superblock"));
}

TEST(StoreOpenTest, FormatDiscardsTheOldLogAndIdentity) {
  TestStore test;
  const std::uint64_t disk_id = test.store->get_disk_id();
  test.sync();
  test.crash();
  ASSERT_TRUE(test.format() && test.open());
  EXPECT_NE(test.store->get_disk_id(), disk_id);
  EXPECT_TRUE(test.store->take_recovered_replicas().empty());
}

TEST(StoreDamageTest, DamageInTheLastConfirmedGroupIsCorruption) {
  TestStore test;
  test.write({0, 1});
  test.wait_until_idle();
  test.image.flip_bit(test.geometry.get_log_offset(1) + 80);
  EXPECT_THAT(test.restart(), FailsWith(ErrorCode::kCorruption, "log group at offset 8192"));
}

TEST(StoreDamageTest, TornWriteIsDetectedAlthoughTheOldContentHasTheSameCrc) {
  TestStore test;
  test.wait_until_idle();
  test.store->append(kVolume,
                     {1, 0, 1, {}, BlockData::compute_checksums(make_self_checksummed_block('n'))});
  test.store->commit(kVolume, 1, {});
  test.sync();
  test.crash();
  test.image.write(test.geometry.get_data_offset(), make_self_checksummed_block('o').get_bytes());
  ASSERT_TRUE(test.open());
  EXPECT_EQ(test.store->take_recovered_replicas().at(0).commit_index, 0);
  EXPECT_EQ(test.read_version(0), 0);
}

TEST(StoreDamageTest, UnreadableLogBlockFailsTheStoreOnlyIfRecoveryNeedsIt) {
  TestStore test;
  test.write({0, 1});
  test.wait_until_idle();
  const auto open_without_block = [&](std::uint64_t position) {
    test.crash();
    const std::uint64_t offset = test.geometry.get_log_offset(position);
    test.disk->get_faults().unreadable_offsets = {{offset, offset + 1}};
    return test.open();
  };
  EXPECT_THAT(open_without_block(1), FailsWith(ErrorCode::kIo, "injected"));
  ASSERT_TRUE(open_without_block(test.geometry.log_blocks - 1));
  EXPECT_EQ(test.read_version(0), 1);
}

TEST(StoreDamageTest, DamagedCheckpointIsCorruption) {
  TestStore test;
  test.force_checkpoint();
  test.image.flip_bit(test.geometry.get_checkpoint_offset(1) + 20);
  EXPECT_THAT(test.restart(), FailsWith(ErrorCode::kCorruption, "checkpoint"));
}

TEST(StoreTest, ConcurrentReadsShareARequestOnlyForTheSameVersion) {
  TestStore test;
  test.write({5, 6});
  test.wait_until_idle();
  const std::uint64_t start_count = test.disk->get_counters().read_count;
  std::map<int, std::uint32_t> checksums;
  const auto start_read = [&](int read_index) {
    test.store->read(kVolume, kLiveView, {5, 6}, [&, read_index](const Result<ReadResult>& result) {
      checksums[read_index] = compute_block_checksum(result->blocks.get_block(0));
    });
  };
  start_read(0);
  start_read(1);
  test.write({5, 6});
  start_read(2);  // The new version is still in memory.
  test.wait_until_idle();
  const auto get_checksum = [](LogIndex version) {
    return make_test_blocks({5, 6}, version).get_checksum(0);
  };
  EXPECT_THAT(checksums, ElementsAre(FieldsAre(0, get_checksum(1)), FieldsAre(1, get_checksum(1)),
                                     FieldsAre(2, get_checksum(2))));
  EXPECT_EQ(test.disk->get_counters().read_count, start_count + 1);
}

TEST(StoreDamageTest, DamagedBlockIsReportedAndRepairedByAnEqualVersion) {
  TestStore test;
  test.write({10, 13});
  test.wait_until_idle();
  test.damage_data_block(1);
  test.crash();
  EXPECT_EQ(test.check()->damaged_blocks, 1);
  ASSERT_TRUE(test.open());
  EXPECT_THAT(test.read(kVolume, {9, 14})->damaged_blocks, ElementsAre(11));
  const ScanResult scan = test.scan(kVolume, {{0, 100}, kAllVersions}).value();
  EXPECT_THAT(scan.batch.extents, ElementsAre(FieldsAre(10, 1, 1, ExtentKind::kData),
                                              FieldsAre(11, 1, 1, ExtentKind::kLost),
                                              FieldsAre(12, 1, 1, ExtentKind::kData)));
  EXPECT_EQ(compute_block_checksum(scan.batch.blocks.get_block(1)),
            make_test_blocks({12, 13}, 1).get_checksum(0));

  ASSERT_TRUE(
      test.install(kVolume, {{{11, 1, 1, ExtentKind::kData}}, make_test_blocks({11, 12}, 1)}, 0));
  EXPECT_EQ(test.read_version(11), 1);
  test.expect_clean(3);
}

TEST(StoreDamageTest, ReadSpansSmallGapsUnlessTheyAreUnreadable) {
  TestStore test;
  test.write({0, 64});
  test.write({10, 12});
  test.write({30, 31});
  ASSERT_TRUE(test.restart());
  const auto count_disk_reads = [&] {
    const std::uint64_t start_count = test.disk->get_counters().read_count;
    const ReadResult result = test.read(kVolume, {0, 64}).value();
    EXPECT_THAT(result.damaged_blocks, ElementsAre());
    for (std::uint64_t block = 0; block < 64; ++block) {
      const LogIndex version = block == 10 || block == 11 ? 2 : (block == 30 ? 3 : 1);
      EXPECT_EQ(compute_block_checksum(result.blocks.get_block(block)),
                make_test_blocks({block, block + 1}, version).get_checksum(0));
    }
    EXPECT_EQ(result.disk_request_count, test.disk->get_counters().read_count - start_count);
    return result.disk_request_count;
  };
  EXPECT_EQ(count_disk_reads(), 2);  // The first write, and the two overwrites.

  const std::uint64_t gap_offset = test.geometry.get_data_offset() + (30 * kBlockSize);
  test.disk->get_faults().unreadable_offsets = {{gap_offset, gap_offset + 1}};
  EXPECT_EQ(count_disk_reads(), 2 + 61);  // Each block of the failed request is read by itself.
}

TEST(StoreDamageTest, UncommittedRecordsEndBeforeTheFirstDamagedOne) {
  TestStore test;
  for (std::uint64_t block = 0; block < 3; ++block) {
    test.append(kVolume, {block, block + 1}, true);
  }
  test.wait_until_idle();
  test.damage_data_block(1);
  ASSERT_TRUE(test.restart());
  const RecoveredReplica replica = test.store->take_recovered_replicas().at(0);
  EXPECT_EQ(replica.uncommitted_records.size(), 1);
  EXPECT_EQ(replica.dropped_last_index, 3);
  test.lose_power();
  EXPECT_EQ(test.check()->damaged_blocks, 1);

  ASSERT_TRUE(test.open());
  EXPECT_EQ(test.store->take_recovered_replicas().at(0).dropped_last_index, 3);
  test.store->discard_uncommitted(kVolume, 2);
  test.wait_until_idle();
  test.damage_data_block(1);  // Restores the bit, which must not bring the record back.
  test.lose_power();
  EXPECT_EQ(test.check()->replicas.at(0).uncommitted_blocks, 1);
}

// Its first page has the blocks 0 to 203, with the versions 1 to 5.
class DamagedPageTest : public testing::Test, public TestStore {
 protected:
  DamagedPageTest() : TestStore(StoreGeometry::for_test(2000, 64), {.map_cache_pages = 2}) {
    for (std::uint64_t block = 0; block < 1000; block += 50) {
      write({block, block + 50});
    }
    store->mark_complete(kVolume);
    force_checkpoint();
    crash();
    for (page_offset_ = geometry.get_page_offset();; page_offset_ += kBlockSize) {
      image.flip_bit(page_offset_);
      if (check()->damaged_pages != 0) {
        break;
      }
    }
  }

  bool is_lost(std::uint64_t block) {
    return !read(kVolume, {block, block + 1})->damaged_blocks.empty();
  }

  std::uint64_t page_offset_ = 0;
};

TEST_F(DamagedPageTest, CostsOnlyItsRangeAndLeaksNothing) {
  ASSERT_TRUE(open());
  EXPECT_THAT(read(kVolume, {202, 206})->damaged_blocks, ElementsAre(202, 203));
  EXPECT_THAT(damaged_ranges, ElementsAre(FieldsAre(kVolume, Interval{0, 204})));
  EXPECT_EQ(read_version(204), 5);
  write({1, 2});
  zero({2, 3});
  force_checkpoint();
  ASSERT_TRUE(restart());

  EXPECT_TRUE(is_lost(0) && is_lost(3));
  EXPECT_EQ(read_version(1), 21);
  EXPECT_EQ(read_version(2), 0);
  EXPECT_EQ(find_allocated(kVolume, {0, 300}, 8)->blocks, (IntervalSet{{0, 2}, {3, 300}}));
  EXPECT_THAT(list_extents({{3, 4}}), ElementsAre(FieldsAre(0, 1, 5, ExtentKind::kLost),
                                                  FieldsAre(3, 201, 5, ExtentKind::kLost)));
  expect_clean(1000 - 204 + 1, 2);
}

TEST(StoreTest, DamagedPageWithoutAnyWriteLosesNothing) {
  TestStore test;
  ASSERT_TRUE(test.install(kVolume, {{{0, 100, 0, ExtentKind::kTombstone}}}, 0));
  test.force_checkpoint();
  test.crash();
  test.damage_blocks({test.geometry.get_page_offset(), test.geometry.get_data_offset()});
  ASSERT_EQ(test.check()->damaged_pages, 1);
  ASSERT_TRUE(test.open());
  EXPECT_EQ(test.read_version(5), 0);
  test.expect_clean(0);
}

TEST_F(DamagedPageTest, OlderBlockReplacesALostOneOnceItsSourcesCoverTheLaterVersions) {
  ASSERT_TRUE(open());
  BlockBatch batch{{{60, 1, 2}}, make_test_blocks({60, 61}, 2), IntervalSet{{1, 5}}, true};
  ASSERT_TRUE(install(kVolume, batch, 1));
  EXPECT_TRUE(is_lost(60));

  // Another source has no write of the block with version 4 or 5, and lacks the earlier ones.
  ASSERT_TRUE(install(kVolume, {{{60, 1, 0, ExtentKind::kTombstone}}, {}, {{4, 6}}, true}, 0));
  EXPECT_TRUE(is_lost(60));
  ASSERT_TRUE(install(kVolume, batch, 1));
  EXPECT_EQ(read_version(60), 2);

  ASSERT_TRUE(install(kVolume, {{{0, 100, 2, ExtentKind::kLost}}}, 0));
  EXPECT_EQ(read_version(60), 2);
  ASSERT_TRUE(install(kVolume, {{{0, 100, 3, ExtentKind::kLost}}}, 0));
  EXPECT_TRUE(is_lost(60));
}

TEST_F(DamagedPageTest, ReadOfAPageIsRetriedBeforeItIsLost) {
  ASSERT_TRUE(open());
  world.get_loop().start_timer(20ms, [this] { image.flip_bit(page_offset_); });
  EXPECT_EQ(read_version(0), 1);
  EXPECT_THAT(damaged_ranges, ElementsAre());
}

TEST(StoreDamageTest, TransientErrorsFailNeitherAReadNorTheStore) {
  TestStore test;
  test.write({0, 4});
  ASSERT_TRUE(test.restart());
  const auto fail_briefly = [&](const MemoryDiskFaults& faults) {
    test.disk->get_faults() = faults;
    test.world.get_loop().start_timer(20ms, [&] { test.disk->get_faults() = {}; });
  };
  fail_briefly({.read_error_probability = 1});
  EXPECT_EQ(test.read_version(2), 1);
  test.wait_until_idle();
  const std::uint64_t retry_count = get_probe_counts()["store.disk_request_retried"];
  fail_briefly({.write_error_probability = 1});
  test.write({4, 40});
  test.write({40, 80});  // Two runs, so the group consists of plain writes and a flush.
  test.sync();
  EXPECT_GT(get_probe_counts()["store.disk_request_retried"], retry_count);
  test.expect_clean(80);
}

// The error may be that of its flush, which has discarded the earlier plain writes.
TEST(StoreDamageTest, FailedDurableWriteIsNotRetried) {
  TestStore test;
  test.wait_until_idle();
  test.disk->get_faults().write_error_probability = 1;
  test.world.get_loop().start_timer(1ms, [&] { test.disk->get_faults() = {}; });
  test.append(kVolume, {0, 1}, true);
  test.store->sync([] { ADD_FAILURE(); });
  test.wait_until_idle();
  EXPECT_TRUE(test.failure);
}

TEST(StoreDamageTest, RemovingAReplicaWithDamagedPagesFreesItsBlocks) {
  TestStore test;
  for (std::uint64_t block = 0; block < 1000; block += 50) {
    test.write({block, block + 50});
  }
  test.force_checkpoint();
  test.damage_blocks({test.geometry.get_page_offset(), test.geometry.get_data_offset()});
  ASSERT_TRUE(test.restart());
  test.store->remove_replica(kVolume);
  test.expect_clean(0);
  EXPECT_GT(test.release_count, 0);
}

TEST(StoreDamageTest, DamagedPageWithoutAnyWriteLosesNothing) {
  TestStore test;
  ASSERT_TRUE(test.install(kVolume, {{{0, 100, 0, ExtentKind::kTombstone}}, {}}, 0));
  test.force_checkpoint();
  test.damage_blocks({test.geometry.get_page_offset(), test.geometry.get_data_offset()});
  ASSERT_TRUE(test.restart());
  EXPECT_THAT(test.list_extents(kAllVersions), ElementsAre());
  EXPECT_EQ(test.damaged_ranges.size(), 1);
  EXPECT_EQ(test.read_version(7), 0);
  test.expect_clean(0);
}

TEST(StoreDamageTest, WriteErrorFailsTheStoreAndNoSyncCompletes) {
  TestStore test;
  test.disk->get_faults().write_error_probability = 1;
  test.store->sync([] { ADD_FAILURE(); });
  test.wait_until_idle();
  ASSERT_TRUE(test.failure);
  test.disk->get_faults().write_error_probability = 0;
  test.append(kVolume, {0, 1}, true);
  test.store->sync([] { ADD_FAILURE(); });
  EXPECT_THAT(test.read(kVolume, {0, 1}), FailsWith(ErrorCode::kIo, "injected"));
  test.wait_until_idle();
}

TEST(StoreTest, OneGroupCoversAllVolumesWithTwoDurableWrites) {
  TestStore test;
  test.wait_until_idle();
  const MemoryDisk::Counters before = test.disk->get_counters();
  for (VolumeId volume = 2; volume < 10; ++volume) {
    test.store->set_metadata(volume, "");
    test.append(volume, {volume, volume + 1}, true);
    test.store->sync([] {});
  }
  test.sync();
  EXPECT_EQ(test.disk->get_counters().write_count, before.write_count + 2);
  EXPECT_EQ(test.disk->get_counters().flush_count, before.flush_count);
}

TEST(StoreTest, SmallWriteOvertakesTheBulkWritesOfAnotherVolume) {
  constexpr VolumeId kQuietVolume = 2;
  constexpr std::uint64_t kBulkRecordCount = 100;
  TestStore test(StoreGeometry::for_capacity(64 * kMiB).value());
  test.store->set_metadata(kQuietVolume, "");
  test.write({0, 1}, kQuietVolume);
  std::uint64_t durable_count = 0;
  for (std::uint64_t index = 0; index < kBulkRecordCount; ++index) {
    test.append(kVolume, {0, kMaxTransferBlockCount}, true);
    test.store->sync_volume(kVolume, [&] { ++durable_count; });
  }
  test.append(kQuietVolume, {1, 2}, true);
  ASSERT_TRUE(test.wait_for<void>(
      [&](auto done) { test.store->sync_volume(kQuietVolume, [done] { done(Status()); }); }));
  EXPECT_LE(durable_count, 2);
  test.sync();
  EXPECT_EQ(durable_count, kBulkRecordCount);
}

TEST(StoreTest, MetadataOfAVolumeWithoutAppendsIsNeverOvertaken) {
  constexpr VolumeId kOtherVolume = 2;
  for (Duration crash_delay = 0us; crash_delay < 3ms; crash_delay += 100us) {
    TestStore test(StoreGeometry::for_capacity(64 * kMiB).value());
    for (char revision = 'a'; revision <= 'h'; ++revision) {
      test.append(kVolume, {0, kMaxTransferBlockCount}, true);
      for (const VolumeId volume : {VolumeId{0}, kVolume, kOtherVolume}) {
        test.store->set_metadata(volume, std::string(1, revision));
      }
      test.write({0, 1}, kOtherVolume);
      test.store->sync_volume(kOtherVolume, [] {});
      test.world.run_for(20us);
    }
    test.world.run_for(crash_delay);
    test.lose_power();
    ASSERT_TRUE(test.open());
    std::map<VolumeId, std::string> revisions;
    for (const RecoveredReplica& replica : test.store->take_recovered_replicas()) {
      revisions[replica.volume] = replica.metadata;
    }
    EXPECT_GE(revisions[0], std::max(revisions[kVolume], revisions[kOtherVolume]));
  }
}

TEST(StoreTest, AllocationOfDensePagesNeedsNoRead) {
  TestStore test;
  for (std::uint64_t block = 0; block < 1500; block += 50) {
    test.write({block, block + 50});
  }
  test.force_checkpoint();
  ASSERT_TRUE(test.restart());
  const std::uint64_t read_count = test.disk->get_counters().read_count;
  const AllocatedBlocks result = test.find_allocated(kVolume, {10, 1000}, 1).value();
  EXPECT_EQ(result.blocks, (IntervalSet{{10, 1000}}));
  EXPECT_EQ(result.next_block, 1000);
  EXPECT_EQ(test.disk->get_counters().read_count, read_count);
}

TEST(StoreTest, SmallGroupIsOneDurableWriteAndSurvivesPowerLoss) {
  TestStore test(StoreGeometry::for_capacity(64 * kMiB).value());
  test.wait_until_idle();
  const MemoryDisk::Counters before = test.disk->get_counters();
  test.write({5, 7});
  test.sync();
  EXPECT_EQ(test.disk->get_counters().write_count, before.write_count + 1);
  EXPECT_EQ(test.disk->get_counters().flush_count, before.flush_count);
  test.lose_power();
  EXPECT_TRUE(test.check()->is_clean());
  ASSERT_TRUE(test.open());
  ASSERT_TRUE(test.restart());
  EXPECT_EQ(test.read_version(6), 1);
}

TEST(StoreTest, InstallRespectsVersionsAndTheAllocationLimit) {
  TestStore test;
  test.store->commit(kVolume, 9, {});
  ASSERT_TRUE(test.install(kVolume,
                           {{{2, 1, 7, ExtentKind::kData}, {4, 1, 8, ExtentKind::kTombstone}},
                            make_test_blocks({2, 3}, 7)},
                           1));
  const BlockBatch older{{{1, 5, 5, ExtentKind::kData}}, make_test_blocks({1, 6}, 5)};
  EXPECT_THAT(test.install(kVolume, older, 2), FailsWith(ErrorCode::kNoSpace, "needs 3 blocks"));
  EXPECT_EQ(test.read_version(1), 0);
  ASSERT_TRUE(test.install(kVolume, older, 3));
  ASSERT_TRUE(test.install(kVolume, {{{0, 4, 6, ExtentKind::kTombstone}}, {}}, 0));
  EXPECT_THAT(
      test.list_extents(kAllVersions),
      ElementsAre(FieldsAre(0, 2, 6, ExtentKind::kTombstone), FieldsAre(2, 1, 7, ExtentKind::kData),
                  FieldsAre(3, 1, 6, ExtentKind::kTombstone),
                  FieldsAre(4, 1, 8, ExtentKind::kTombstone),
                  FieldsAre(5, 1, 5, ExtentKind::kData)));
  EXPECT_THAT(test.install(kVolume, {{{0, 2, 1, ExtentKind::kData}}, {}}, 9),
              FailsWith(ErrorCode::kInvalidArgument, "2 blocks"));
  EXPECT_THAT(test.install(2, older, 9), FailsWith(ErrorCode::kNotFound, "volume=2"));
  test.expect_clean(2);
}

TEST(StoreTest, InstalledTombstoneFillsMoreGapsThanOneLogEntryHolds) {
  TestStore test(StoreGeometry::for_test(2000, 64), {.map_cache_pages = 2});
  test.zero({0, 0});
  for (std::uint64_t block = 1; block < 2000; block += 2) {
    test.write({block, block + 1});
  }
  ASSERT_TRUE(test.install(kVolume, {{{0, kTebibyteBlocks, 1, ExtentKind::kTombstone}}, {}}, 0));
  EXPECT_EQ(test.list_extents({{1, 2}}).size(), 1001);
  test.expect_clean(1000);
}

TEST(StoreTest, ScanReadsOnlyPagesWithRequestedVersions) {
  TestStore test;
  for (std::uint64_t block = 0; block < 2000; block += 50) {
    test.write({block, block + 50});
  }
  test.write({777, 778});
  test.force_checkpoint();
  ASSERT_TRUE(test.restart());
  const std::uint64_t read_count = test.disk->get_counters().read_count;
  EXPECT_THAT(test.list_extents({{41, 50}}), ElementsAre(FieldsAre(777, 1, 41, ExtentKind::kData)));
  EXPECT_EQ(test.disk->get_counters().read_count, read_count + 1);
}

TEST(StoreTest, ZeroingOneTebibyteLeavesOneTombstone) {
  TestStore test(StoreGeometry::for_test(2000, 64), {.map_cache_pages = 2});
  for (std::uint64_t index = 0; index < 2000; ++index) {
    test.write({index << 16U, (index << 16U) + 1});
  }
  test.zero({0, kTebibyteBlocks});
  test.wait_until_idle();
  EXPECT_THAT(test.list_extents(kAllVersions),
              ElementsAre(FieldsAre(0, kTebibyteBlocks, 2001, ExtentKind::kTombstone)));
  test.expect_clean(0);
}

TEST(StoreTest, ScatteredTrimsOfACompleteReplicaMergeAndStaySelectable) {
  TestStore test;
  test.store->mark_complete(kVolume);
  test.write({5000, 5001});
  for (std::uint64_t index = 0; index < 100'000; ++index) {
    test.zero({index * 7, (index * 7) + 1});
  }
  test.wait_until_idle();
  EXPECT_LT(test.list_extents(kAllVersions).size(), 30);
  const std::vector<Extent> extents = test.list_extents({{2, 3}});
  ASSERT_FALSE(extents.empty());
  EXPECT_THAT(extents[0],
              FieldsAre(0, testing::Le(5000), testing::Ge(2), ExtentKind::kMergedTombstone));
  EXPECT_EQ(test.read_version(5000), 1);
  test.expect_clean(1);
}

TEST(StoreTest, TombstonesMergeWhenAReplicaBecomesCompleteAndAfterARestart) {
  TestStore test(StoreGeometry::for_test(2000, 64), {.map_cache_pages = 2});
  const auto trim_blocks = [&](std::uint64_t first_block) {
    for (std::uint64_t index = 0; index < 2000; ++index) {
      test.zero({first_block + (index * 2), first_block + (index * 2) + 1});
    }
  };
  trim_blocks(0);
  EXPECT_EQ(test.list_extents(kAllVersions).size(), 2000);
  test.store->mark_complete(kVolume);
  test.wait_until_idle();
  EXPECT_LT(test.list_extents(kAllVersions).size(), 20);
  ASSERT_TRUE(test.restart());
  trim_blocks(4000);
  test.wait_until_idle();
  EXPECT_LT(test.list_extents(kAllVersions).size(), 20);
}

TEST(StoreTest, EndlessTrimsOfAnIncompleteReplicaStopOnlyThatReplicaAndLoseNothing) {
  TestStore test(StoreGeometry::for_capacity(64 * kMiB).value());
  test.write({0, 50});
  test.store->set_metadata(2, "");
  test.write({kTebibyteBlocks, kTebibyteBlocks + 10}, 2);
  for (std::uint64_t index = 0; test.store->has_map_space(2, MapDemand::kRecord); ++index) {
    ASSERT_LT(index, 500'000);
    const std::uint64_t block = index * 2654435761U % kTebibyteBlocks;
    test.zero({block, block + 1}, 2);
  }
  EXPECT_TRUE(test.store->has_map_space(kVolume, MapDemand::kRecord));
  test.write({50, 100});
  test.store->mark_complete(2);
  test.wait_until_idle();
  EXPECT_TRUE(test.store->has_map_space(2, MapDemand::kRecord));
  test.expect_clean(110);
}

struct FillCase {
  VolumeId volume_count;
  std::uint64_t volume_blocks;
};
class StoreFillTest : public testing::TestWithParam<FillCase> {};

TEST_P(StoreFillTest, SmallestClusterStoreFillsCompletelyWithScatteredBlocksAndTrims) {
  const auto [volume_count, volume_blocks] = GetParam();
  TestStore test(StoreGeometry::for_capacity(64 * kMiB).value());
  for (VolumeId volume = 1; volume <= volume_count; ++volume) {
    ASSERT_TRUE(test.store->can_add_replica());
    test.store->set_metadata(volume, std::string(300, 'm'));
    test.store->mark_complete(volume);
  }
  const std::uint64_t block_count = test.geometry.capacity_blocks;
  for (int pass = 0; pass < 2; ++pass) {
    for (std::uint64_t index = 0; index < block_count; ++index) {
      const std::uint64_t block = (index * 2654435761U % (volume_blocks / 4)) * 4;
      test.write({block, block + 1}, 1 + (index % volume_count));
      test.zero({block + 2, block + 3}, 1 + (index % volume_count));
    }
  }
  test.expect_clean(block_count);
}

INSTANTIATE_TEST_SUITE_P(Volumes, StoreFillTest,
                         testing::Values(FillCase{500, kGiB / kBlockSize},
                                         FillCase{3, kTebibyteBlocks}));

TEST(StoreCheckTest, DigestDependsOnCommittedContentOnly) {
  TestStore test;
  for (VolumeId volume = 1; volume <= 3; ++volume) {
    test.store->set_metadata(volume, "");
    test.write({0, 4}, volume);
  }
  test.append(2, {0, 1}, true);
  test.zero({1, 2}, 3);
  test.sync();
  test.crash();
  const std::uint64_t write_count = test.image.get_write_count();
  const StoreReport report = test.check().value();
  EXPECT_EQ(report.replicas.at(0).digest, report.replicas.at(1).digest);
  EXPECT_NE(report.replicas.at(0).digest, report.replicas.at(2).digest);
  EXPECT_EQ(test.image.get_write_count(), write_count);
}

}  // namespace
}  // namespace catena
