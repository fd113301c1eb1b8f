#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/probe.h"
#include "store/testing/store_harness.h"

namespace catena {

inline constexpr VolumeId kVolume = 1;
inline constexpr std::uint64_t kTebibyteBlocks = kTiB / kBlockSize;
inline const IntervalSet kAllVersions{{1, ~LogIndex{0}}};

// Returns a block that ends with its own CRC32C. All such blocks have the same CRC32C.
inline Buffer make_self_checksummed_block(char content) {
  std::string block(kBlockSize - kChecksumSize, content);
  const std::uint32_t crc = compute_crc32c(to_bytes(block));
  return Buffer::copy_from(to_bytes(block.append(to_string_view(get_object_bytes(crc)))));
}

// An open store with a replica of kVolume, which numbers the records of each replica.
class TestStore : public StoreHarness {
 public:
  explicit TestStore(const StoreGeometry& store_geometry = StoreGeometry::for_test(2000, 64),
                     StoreOptions store_options = {})
      : StoreHarness(store_geometry, store_options) {
    EXPECT_TRUE(format() && open());
    store->set_metadata(kVolume, "metadata");
  }

  // Returns the index of the record.
  LogIndex append(VolumeId volume, Interval range, bool has_data) {
    const LogIndex index = ++last_indexes_[volume];
    store->append(volume, {index,
                           range.begin,
                           range.end - range.begin,
                           {},
                           has_data ? make_test_blocks(range, index) : BlockData()});
    return index;
  }

  void write(Interval range, VolumeId volume = kVolume, bool has_data = true) {
    append(volume, range, has_data);
    store->commit(volume, last_indexes_[volume], {});
    if (++write_count_ % 32 == 0) {
      sync();
    }
  }

  void zero(Interval range, VolumeId volume = kVolume) { write(range, volume, false); }
  void wait_until_idle() { world.run_for(3s); }

  Status restart() {
    wait_until_idle();
    lose_power();
    return open();
  }

  void force_checkpoint() {
    const std::uint64_t expected_count = get_probe_counts()["store.checkpoint"] + 1;
    while (get_probe_counts()["store.checkpoint"] < expected_count) {
      store->set_metadata(kVolume, "metadata");
      sync();
    }
    wait_until_idle();
  }

  // Returns the version in the content of `block`, which is 0 if it reads as zeroes.
  LogIndex read_version(std::uint64_t block, LogIndex view_index = kLiveView) {
    const ReadResult result = read(kVolume, {block, block + 1}, view_index).value();
    EXPECT_TRUE(result.damaged_blocks.empty());
    Buffer data = result.blocks.data;
    return data.empty() ? LogIndex{0} : data.take_value<std::array<LogIndex, 2>>()->back();
  }

  std::vector<Extent> list_extents(const IntervalSet& versions) {
    std::vector<Extent> extents;
    for (ScanRequest request{{0, kTebibyteBlocks}, versions, 1000, false};
         request.range.begin < request.range.end;) {
      const ScanResult result = scan(kVolume, request).value();
      extents.insert(extents.end(), result.batch.extents.begin(), result.batch.extents.end());
      request.range.begin = result.next_block;
    }
    return extents;
  }

  // Flips a bit in each block in `offsets`.
  void damage_blocks(Interval offsets) {
    for (std::uint64_t offset = offsets.begin; offset < offsets.end; offset += kBlockSize) {
      image.flip_bit(offset + 60);
    }
  }
  void damage_data_block(std::uint64_t location) {
    image.flip_bit(geometry.get_data_offset() + (location * kBlockSize));
  }

  void expect_clean(std::uint64_t used_blocks, std::uint64_t lost_range_count = 0) {
    wait_until_idle();
    EXPECT_FALSE(failure) << failure->message;
    EXPECT_EQ(store->get_space_usage().used_blocks, used_blocks);
    lose_power();
    const StoreReport report = check().value();
    EXPECT_EQ(report.is_clean(), lost_range_count == 0);
    EXPECT_EQ(report.lost_ranges, lost_range_count);
    EXPECT_EQ(report.leaked_blocks + report.misallocated_blocks, 0);
    EXPECT_EQ(report.damaged_blocks + report.damaged_pages, 0);
    EXPECT_EQ(report.used_blocks, used_blocks);
  }

 private:
  std::map<VolumeId, LogIndex> last_indexes_;
  std::uint64_t write_count_ = 0;
};

MATCHER_P2(FailsWith, code, text, "") {
  *result_listener << (arg ? "success" : arg.error().message);
  return !arg && arg.error().code == code && arg.error().message.contains(text);
}

}  // namespace catena
