#include <gtest/gtest.h>

#include "storage/testing/scripted_chain.h"
#include "store/log_format.h"

namespace catena {
namespace {

constexpr VolumeId kStalledVolume = 99;
constexpr std::uint32_t kTail = 2;

// The parameter is the member whose store holds the uncommitted trims of another volume.
class RecordSpaceTest : public testing::TestWithParam<std::uint32_t>, protected ScriptedChain {
 protected:
  RecordSpaceTest() : ScriptedChain(3) {
    change_chain({0, 1, kTail});
    acquire_volume();
    for (std::uint64_t block = 0; block < 3; ++block) {
      EXPECT_EQ(write_block(block, 'a'), ReplyStatus::kOk);
    }
    get_world().run_for(1s);
  }

  std::uint64_t get_record_bytes() { return get_store(GetParam()).get_space_usage().record_bytes; }

  void fill_record_space(std::uint64_t percent) {
    Store& store = get_store(GetParam());
    store.set_metadata(kStalledVolume, "");
    const std::uint64_t limit = store.get_space_usage().max_record_bytes * percent / 100;
    for (LogIndex index = 1; get_record_bytes() < limit; ++index) {
      store.append(kStalledVolume, {.index = index});
    }
  }

  std::optional<ReplyStatus> trim_block(std::uint64_t block) {
    return send_write(make_request(Operation::kZero, block * kBlockSize, kBlockSize), 0, 0);
  }

  void expect_trimmed(std::uint64_t block) {
    get_world().run_for(30s);
    EXPECT_EQ(read_block(kTail, block), std::string(kBlockSize, '\0'));
  }
};

TEST_P(RecordSpaceTest, TrimWaitsUntilTheStoreHasSpaceForItsRecord) {
  fill_record_space(80);
  const std::uint64_t record_bytes = get_record_bytes();
  EXPECT_EQ(trim_block(0), std::nullopt);
  EXPECT_EQ(get_record_bytes(), record_bytes);
  get_store(GetParam()).remove_replica(kStalledVolume);
  expect_trimmed(0);
}

TEST_P(RecordSpaceTest, VolumeContinuesWithOneRecordAtATime) {
  fill_record_space(30);
  const std::uint64_t record_bytes = get_record_bytes();
  get_disk(kTail).get_faults() = {.min_latency = 8s, .max_latency = 8s};
  for (std::uint64_t block = 0; block < 3; ++block) {
    EXPECT_EQ(trim_block(block), std::nullopt);
  }
  EXPECT_EQ(get_record_bytes(), record_bytes + get_record_entry_size(0));
  get_disk(kTail).get_faults() = {};
  expect_trimmed(2);
}

INSTANTIATE_TEST_SUITE_P(Members, RecordSpaceTest, testing::Range(0U, kTail + 1));

}  // namespace
}  // namespace catena
