// Opens stores of disk format 1. Commit f22f599 wrote the images in testing/format1 by running
// write_history on an empty store, and stopped in the way that each image's name states.

#include <gtest/gtest.h>
#include <zlib.h>

#include "store/testing/store_harness.h"

namespace catena {
namespace {

constexpr VolumeId kVolume = 1;
constexpr std::uint64_t kVolumeBlockCount = 600;
constexpr LogIndex kImageLastIndex = 1000;
constexpr LogIndex kUncommittedCount = 3;

Interval get_record_range(LogIndex index) {
  const std::uint64_t begin = index * 2654435761U % (kVolumeBlockCount - 8);
  return {begin, begin + (index % 10 == 0 ? 8 : 1)};
}

bool is_trim(LogIndex index) { return index % 7 == 0; }

StoreHarness make_harness() {
  StoreGeometry geometry = StoreGeometry::for_test(kVolumeBlockCount, 64);
  geometry.log_blocks = 128;
  geometry.page_blocks = 200;
  return StoreHarness(geometry,
                      {.map_cache_pages = 2, .max_page_entries = 32, .max_inline_blocks = 4});
}

void append_record(StoreHarness& harness, LogIndex index) {
  const Interval range = get_record_range(index);
  harness.store->append(kVolume, {index,
                                  range.begin,
                                  range.end - range.begin,
                                  {},
                                  is_trim(index) ? BlockData() : make_test_blocks(range, index)});
}

// Makes the records in `indexes` durable, and commits all but the last kUncommittedCount.
void write_history(StoreHarness& harness, Interval indexes) {
  harness.store->set_metadata(kVolume, "metadata");
  for (LogIndex index = indexes.begin; index < indexes.end; ++index) {
    append_record(harness, index);
    harness.store->commit(kVolume, index - std::min(index, kUncommittedCount), to_bytes("state"));
    harness.sync();
  }
}

// Expects the state that write_history leaves after `last_index`, in a store that was just opened.
void expect_history(StoreHarness& harness, LogIndex last_index) {
  const RecoveredReplica replica = harness.store->take_recovered_replicas().at(0);
  EXPECT_EQ(replica.metadata, "metadata");
  EXPECT_EQ(replica.commit_state, "state");
  ASSERT_EQ(replica.commit_index, last_index - kUncommittedCount);
  ASSERT_EQ(replica.uncommitted_records.size(), kUncommittedCount);
  for (const Record& record : replica.uncommitted_records) {
    const BlockData expected =
        is_trim(record.index) ? BlockData() : make_test_blocks(record.get_range(), record.index);
    EXPECT_EQ(record.get_range(), get_record_range(record.index));
    EXPECT_TRUE(std::ranges::equal(record.blocks.data.get_bytes(), expected.data.get_bytes()));
    EXPECT_TRUE(
        std::ranges::equal(record.blocks.checksums.get_bytes(), expected.checksums.get_bytes()));
  }
  std::vector<LogIndex> versions(kVolumeBlockCount);
  for (LogIndex index = 1; index <= replica.commit_index; ++index) {
    const Interval range = get_record_range(index);
    std::fill(&versions[range.begin], &versions[range.end], is_trim(index) ? LogIndex{0} : index);
  }
  for (std::uint64_t block = 0; block < kVolumeBlockCount; ++block) {
    const ReadResult result = harness.read(kVolume, {block, block + 1}).value();
    const BlockData expected =
        versions[block] == 0 ? BlockData() : make_test_blocks({block, block + 1}, versions[block]);
    ASSERT_TRUE(
        result.damaged_blocks.empty() &&
        std::ranges::equal(result.blocks.data.get_bytes(), expected.data.get_bytes()) &&
        std::ranges::equal(result.blocks.checksums.get_bytes(), expected.checksums.get_bytes()))
        << "block=" << block;
  }
}

class StoreMigrationTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    const std::string path = fmt::format("{}/{}.img.gz", CATENA_FORMAT1_DIRECTORY, GetParam());
    const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen(path.c_str(), "rb"), gzclose);
    ASSERT_NE(file, nullptr) << path;
    std::vector<std::byte> bytes(harness_.image.get_size());
    ASSERT_EQ(gzread(file.get(), bytes.data(), bytes.size()), bytes.size());
    harness_.image.write(0, bytes);
    harness_.image.flush(harness_.image.get_write_count());
  }

  [[nodiscard]] int get_format_version() const {
    std::array<std::byte, kBlockSize> superblock{};
    harness_.image.read(0, superblock);
    return std::to_integer<int>(superblock[8]);
  }

  StoreHarness harness_ = make_harness();
};

TEST_P(StoreMigrationTest, OpensWholeAfterAPowerLossAtAnyMomentOfTheUpgrade) {
  EXPECT_TRUE(harness_.check()->is_clean());
  ASSERT_EQ(get_format_version(), 1);
  const DiskImage original = harness_.image;
  bool is_open = false;
  for (Duration delay = 0us; !is_open && !HasFailure(); delay = (delay * 9 / 8) + 50us) {
    harness_.crash();
    harness_.image = original;
    open_store(*harness_.loop, *harness_.disk, StoreHarness::kIdentity, harness_.options,
               [&](const auto& store) { is_open = store.has_value(); });
    harness_.world.run_for(delay);
    harness_.lose_power();
    ASSERT_TRUE(harness_.open());
    EXPECT_EQ(get_format_version(), 3);
    expect_history(harness_, kImageLastIndex);
  }
}

TEST_P(StoreMigrationTest, KeepsOldBlocksAndRecordsThroughCheckpoints) {
  ASSERT_TRUE(harness_.open());
  for (std::uint64_t count = 0; count < 2 * harness_.geometry.log_blocks; ++count) {
    harness_.store->set_metadata(kVolume, "metadata");
    harness_.sync();
  }
  for (const LogIndex last_index : {kImageLastIndex, LogIndex{kImageLastIndex + 200}}) {
    harness_.lose_power();
    ASSERT_TRUE(harness_.open());
    expect_history(harness_, last_index);
    write_history(harness_, {last_index + 1, last_index + 201});
  }
}

TEST_P(StoreMigrationTest, HasTheDigestOfANewStoreWithTheSameHistory) {
  StoreHarness new_harness = make_harness();
  ASSERT_TRUE(new_harness.format() && new_harness.open());
  write_history(new_harness, {1, kImageLastIndex + 1});
  new_harness.crash();
  EXPECT_EQ(harness_.check()->replicas.at(0).digest, new_harness.check()->replicas.at(0).digest);
}

TEST_P(StoreMigrationTest, DetectsDamageInOldBlocks) {
  ASSERT_TRUE(harness_.open());
  harness_.crash();
  for (std::uint64_t location = 0; location < harness_.geometry.get_data_blocks(); ++location) {
    harness_.image.flip_bit(harness_.geometry.get_data_offset() + (location * kBlockSize));
  }
  const StoreReport report = harness_.check().value();
  EXPECT_GT(report.used_blocks, 0);
  EXPECT_EQ(report.damaged_blocks, report.used_blocks + report.replicas.at(0).uncommitted_blocks);
}

INSTANTIATE_TEST_SUITE_P(Format1, StoreMigrationTest,
                         testing::Values("idle", "power_loss", "torn_group"));

}  // namespace
}  // namespace catena
