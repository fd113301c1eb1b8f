// Runs random calls, crashes and power losses against a model of the Store contract.

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <random>

#include "store/testing/seeds.h"
#include "store/testing/store_harness.h"

namespace catena {
namespace {

constexpr std::uint64_t kVolumeBlockCount = 160;
constexpr VolumeId kVolumeCount = 4;

// Even volumes are marked complete, so the versions of their tombstones are not predictable.
bool is_complete_volume(VolumeId volume) { return volume % 2 == 0; }

struct ModelBlock {
  LogIndex version = 0;
  bool is_data = false;
  bool operator==(const ModelBlock&) const = default;
};

struct ModelRecord {
  Interval range;
  bool is_data = false;
  bool operator==(const ModelRecord&) const = default;
};

struct ModelReplica {
  std::string metadata;
  LogIndex commit_index = 0;
  std::string commit_state;
  std::vector<ModelRecord> records;
  std::array<ModelBlock, kVolumeBlockCount> blocks;
  bool operator==(const ModelReplica&) const = default;
};

using Model = std::map<VolumeId, ModelReplica>;

// Every state that a crash may leave of one volume, oldest first. Nullopt stands for no replica.
struct History {
  std::deque<std::optional<ModelReplica>> states = {std::nullopt};
  std::uint64_t first_number = 0;

  [[nodiscard]] std::uint64_t get_last_number() const { return first_number + states.size() - 1; }
  void discard_before(std::uint64_t number) {
    for (; first_number < number; ++first_number) {
      states.pop_front();
    }
  }
};

void fill_blocks(VolumeId volume, ModelReplica& replica, Interval range, ModelBlock content) {
  for (std::uint64_t block = range.begin; block < std::min(range.end, kVolumeBlockCount); ++block) {
    if (replica.blocks[block].version <= content.version) {
      replica.blocks[block] =
          content.is_data || !is_complete_volume(volume) ? content : ModelBlock();
    }
  }
}

std::uint64_t count_used_blocks(const ModelReplica& replica) {
  return std::ranges::count_if(replica.blocks, &ModelBlock::is_data);
}

bool has_content(ByteSpan bytes, Interval range, LogIndex version) {
  return to_string_view(bytes) == to_string_view(make_test_blocks(range, version).data.get_bytes());
}

class CrashRun {
 public:
  explicit CrashRun(std::uint64_t seed, bool has_small_page_area = false)
      : has_small_page_area_(has_small_page_area),
        random_(seed),
        harness_(make_geometry(),
                 {.map_cache_pages = 1 + draw(12),
                  .max_page_entries = static_cast<std::uint32_t>(8 + draw(24)),
                  .max_inline_blocks = draw(3) * draw(8),
                  .blocks_per_deferred_entry = 2U << (seed % 4),
                  .discards_free_space = seed % 3 == 0},
                 seed) {}

  void run() {
    ASSERT_TRUE(harness_.format());
    ASSERT_TRUE(harness_.open());
    for (int round = 0; round < 6 && !testing::Test::HasFailure(); ++round) {
      harness_.disk->get_faults().max_latency = 20us * (1 + draw(100));
      harness_.disk->get_faults().stall_probability = 0.02 * static_cast<double>(draw(3));
      for (std::uint64_t step = draw(400); step != 0; --step) {
        run_step();
      }
      if (draw(3) == 0) {
        verify_idle_store();
      }
      ASSERT_FALSE(harness_.failure) << harness_.failure->message;
      crash_and_recover();
    }
    verify_no_leak();
  }

 private:
  std::uint64_t draw(std::uint64_t limit) { return random_() % limit; }

  StoreGeometry make_geometry() {
    StoreGeometry geometry = StoreGeometry::for_test(40 + draw(400), 16);
    geometry.page_blocks = has_small_page_area_ ? 16 : 300;
    geometry.spare_blocks = 300 - geometry.page_blocks;
    geometry.log_blocks <<= draw(4);
    return geometry;
  }

  Interval draw_range(std::uint64_t max_length) {
    const std::uint64_t length = 1 + draw(draw(4) == 0 ? max_length : 2);
    const std::uint64_t begin = draw(draw(3) == 0 ? 4 : kVolumeBlockCount - length + 1);
    return {begin, begin + length};
  }

  bool has_space(Interval range) const {
    const SpaceUsage usage = harness_.store->get_space_usage();
    return usage.used_blocks + usage.uncommitted_blocks + range.end - range.begin <=
           usage.capacity_blocks + usage.withheld_blocks;
  }

  std::optional<ModelReplica> find_replica(VolumeId volume) const {
    return model_.contains(volume) ? std::optional(model_.at(volume)) : std::nullopt;
  }

  void record_state() {
    for (VolumeId volume = 0; volume < kVolumeCount; ++volume) {
      if (auto state = find_replica(volume); histories_[volume].states.back() != state) {
        histories_[volume].states.push_back(std::move(state));
      }
    }
  }

  void declare_model_durable() {
    record_state();
    for (History& history : histories_) {
      history.discard_before(history.get_last_number());
    }
  }

  void run_step() {
    const VolumeId volume = draw(kVolumeCount);
    const std::uint64_t choice = draw(200);
    if (!model_.contains(volume) || choice < 4) {
      model_[volume].metadata = std::string(draw(8) == 0 ? draw(4096) : 9, 'a' + draw(26));
      harness_.store->set_metadata(volume, model_[volume].metadata);
    } else if (choice < 5) {
      model_.erase(volume);
      harness_.store->remove_replica(volume);
    } else if (choice < 7) {
      model_[volume].records.clear();
      harness_.store->discard_uncommitted(volume, 0);
    } else if (choice < 80) {
      append(volume);
    } else if (choice < 130) {
      commit(volume);
    } else if (choice < 140) {
      install(volume);
    } else if (choice < 155) {
      start_read(volume);
    } else if (choice < 170) {
      start_volume_sync(volume);
    } else if (choice < 180) {
      start_sync();
    } else {
      harness_.world.run_for(1us * draw(draw(20) == 0 ? 300'000 : 1000));
    }
    record_state();
  }

  void append(VolumeId volume) {
    ModelReplica& replica = model_[volume];
    ModelRecord record{draw_range(max_record_blocks_), draw(5) != 0};
    record.is_data &= has_space(record.range);
    if (!record.is_data && draw(30) == 0) {
      record.range.end = draw(2) == 0 ? kMaxVolumeBlockCount : record.range.begin;
    }
    replica.records.push_back(record);
    const LogIndex index = replica.commit_index + replica.records.size();
    harness_.store->append(volume,
                           {index,
                            record.range.begin,
                            record.range.end - record.range.begin,
                            {static_cast<std::byte>(std::uint64_t{index})},
                            record.is_data ? make_test_blocks(record.range, index) : BlockData()});
  }

  void commit(VolumeId volume) {
    ModelReplica& replica = model_[volume];
    const std::size_t count = replica.records.size();
    const LogIndex index = replica.commit_index + (draw(2) == 0 ? count : draw(count + 3));
    for (; replica.commit_index < index && !replica.records.empty();
         replica.records.erase(replica.records.begin())) {
      fill_blocks(volume, replica, replica.records[0].range,
                  {++replica.commit_index, replica.records[0].is_data});
    }
    replica.commit_index = index;
    replica.commit_state = std::string(draw(10) == 0 ? draw(1024) : 50, 'a' + draw(26));
    harness_.store->commit(volume, index, to_bytes(replica.commit_state));
    if (is_complete_volume(volume)) {
      harness_.store->mark_complete(volume);
    }
  }

  void install(VolumeId volume) {
    const Interval range = draw_range(64);
    const ModelBlock content{draw(model_[volume].commit_index + 1), draw(3) != 0};
    const auto blocks =
        std::span(model_[volume].blocks).subspan(range.begin, range.end - range.begin);
    const ModelBlock impossible{content.version, !content.is_data};
    if (is_complete_volume(volume) || content.version == 0 || !has_space(range) ||
        std::ranges::count(blocks, impossible) != 0) {
      return;
    }
    const BlockBatch batch{
        {{range.begin, blocks.size(), content.version,
          content.is_data ? ExtentKind::kData : ExtentKind::kTombstone}},
        content.is_data ? make_test_blocks(range, content.version) : BlockData()};
    const bool is_concurrent = draw(4) == 0;
    const Status status = harness_.wait_for<void>([&](auto done) {
      harness_.store->install(volume, batch, blocks.size(), [=, this](Status result) {
        fill_blocks(volume, model_[volume], range, content);  // Before a later read completes.
        done(std::move(result));
      });
      for (int count = 0; is_concurrent && count < 4; ++count) {
        append(volume);
        commit(volume);
      }
    });
    ASSERT_TRUE(status) << status.error().message;
    if (is_concurrent) {
      wait_until_durable();  // The order of the install among those mutations is unspecified.
    }
  }

  // Each block must be the content at the call or a later one, and nothing of another block.
  void start_read(VolumeId volume) {
    const Interval range = draw_range(64);
    const auto expected = model_[volume].blocks;
    const std::uint64_t state_number = histories_[volume].get_last_number();
    harness_.store->read(volume, kLiveView, range, [=, this](const Result<ReadResult>& result) {
      const bool is_unchanged = state_number == histories_[volume].get_last_number() &&
                                model_.contains(volume) && model_[volume].blocks == expected;
      if (!result) {
        EXPECT_TRUE(result.error().code == ErrorCode::kNotFound && !is_unchanged);
        return;
      }
      ASSERT_TRUE(result->damaged_blocks.empty());
      for (std::uint64_t block = range.begin; block < range.end; ++block) {
        verify_read_block(result->blocks, range, block, expected[block], is_unchanged);
      }
    });
  }

  static void verify_read_block(const BlockData& blocks, Interval range, std::uint64_t block,
                                ModelBlock expected, bool is_unchanged) {
    LogIndex version = 0;
    if (!blocks.data.empty()) {
      const ByteSpan bytes = blocks.get_block(block - range.begin);
      EXPECT_EQ(compute_block_checksum(bytes), blocks.get_checksum(block - range.begin));
      std::memcpy(&version, bytes.data() + sizeof(block), sizeof(version));
      EXPECT_TRUE(version == 0 ||
                  (version >= expected.version && has_content(bytes, {block, block + 1}, version)));
    }
    if (is_unchanged) {
      EXPECT_EQ(version, expected.is_data ? expected.version : LogIndex{0}) << "block " << block;
    }
  }

  void start_sync() {
    record_state();
    std::array<std::uint64_t, kVolumeCount> numbers{};
    std::ranges::transform(histories_, numbers.begin(), &History::get_last_number);
    harness_.store->sync([this, numbers, sync_number = ++sync_count_] {
      EXPECT_LT(std::exchange(completed_sync_number_, sync_number), sync_number);
      for (VolumeId volume = 0; volume < kVolumeCount; ++volume) {
        histories_[volume].discard_before(numbers[volume]);
      }
    });
  }

  void start_volume_sync(VolumeId volume) {
    harness_.store->sync_volume(volume, [this, volume, sync_number = ++sync_count_,
                                         number = histories_[volume].get_last_number()] {
      EXPECT_LT(completed_sync_number_, sync_number);
      EXPECT_GE(number, histories_[volume].first_number);
      histories_[volume].discard_before(number);
    });
  }

  void wait_until_durable() {
    start_sync();
    harness_.sync();
  }

  void scan_blocks(VolumeId volume, ModelReplica& replica) {
    ScanRequest request{
        {0, kVolumeBlockCount}, {{1, ~LogIndex{0}}}, static_cast<std::uint32_t>(1 + draw(64))};
    while (request.range.begin < request.range.end) {
      Result<ScanResult> result = harness_.scan(volume, request);
      ASSERT_TRUE(result);
      ASSERT_GT(result->next_block, request.range.begin);
      for (const Extent& extent : result->batch.extents) {
        const Interval range{extent.first_block, extent.first_block + extent.block_count};
        ASSERT_NE(extent.kind, ExtentKind::kLost);
        fill_blocks(volume, replica, range, {extent.version, extent.kind == ExtentKind::kData});
        if (extent.kind == ExtentKind::kData) {
          const Buffer data =
              result->batch.blocks.data.take_prefix(extent.block_count * kBlockSize);
          ASSERT_TRUE(has_content(data.get_bytes(), range, extent.version));
        }
      }
      request.range.begin = result->next_block;
    }
  }

  void verify_allocation(VolumeId volume, const ModelReplica& replica) {
    for (Interval range{draw(kVolumeBlockCount), kVolumeBlockCount}; range.begin < range.end;) {
      const std::size_t max_interval_count = 1 + draw(8);
      const Result<AllocatedBlocks> result =
          harness_.find_allocated(volume, range, max_interval_count);
      ASSERT_TRUE(result && result->next_block > range.begin && result->next_block <= range.end);
      EXPECT_LE(result->blocks.get_intervals().size(), max_interval_count);
      for (; range.begin < result->next_block; ++range.begin) {
        EXPECT_EQ(result->blocks.contains(range.begin), replica.blocks[range.begin].is_data);
      }
    }
  }

  Model read_recovered_model() {
    Model model;
    for (const RecoveredReplica& recovered : harness_.store->take_recovered_replicas()) {
      ModelReplica& replica = model[recovered.volume];
      replica = {recovered.metadata, recovered.commit_index, recovered.commit_state, {}, {}};
      for (const Record& record : recovered.uncommitted_records) {
        const bool is_data = !record.blocks.data.empty();
        replica.records.push_back({record.get_range(), is_data});
        EXPECT_EQ(record.index, replica.commit_index + replica.records.size());
        EXPECT_EQ(record.tag[0], static_cast<std::byte>(std::uint64_t{record.index}));
        EXPECT_TRUE(!is_data ||
                    has_content(record.blocks.data.get_bytes(), record.get_range(), record.index));
      }
      scan_blocks(recovered.volume, replica);
      verify_allocation(recovered.volume, replica);
    }
    return model;
  }

  void stop_process() { draw(3) == 0 ? harness_.crash() : harness_.lose_power(); }

  void crash_and_recover() {
    stop_process();
    while (draw(3) == 0) {
      open_store(*harness_.loop, *harness_.disk, StoreHarness::kIdentity, harness_.options,
                 [](const auto& store) { EXPECT_TRUE(store) << store.error().message; });
      harness_.world.run_for(1us * draw(2500));
      stop_process();
    }
    const Result<StoreReport> report = harness_.check();
    ASSERT_TRUE(report) << report.error().message;
    EXPECT_TRUE(report->is_clean());
    const Status status = harness_.open();
    ASSERT_TRUE(status) << status.error().message;
    model_ = read_recovered_model();
    for (VolumeId volume = 0; volume < kVolumeCount; ++volume) {
      ASSERT_NE(std::ranges::count(histories_[volume].states, find_replica(volume)), 0)
          << "the state of volume=" << volume << " is no prefix with the synced mutations";
    }
    for (const ReplicaReport& replica : report->replicas) {
      EXPECT_EQ(replica.used_blocks, count_used_blocks(model_.at(replica.volume)));
    }
    declare_model_durable();
  }

  void verify_idle_store() {
    harness_.disk->get_faults().stall_probability = 0;
    harness_.world.run_for(2s);
    declare_model_durable();  // Mutations without a sync are durable by now.
    std::uint64_t used_blocks = 0;
    for (const auto& [volume, replica] : model_) {
      ModelReplica scanned;
      scan_blocks(volume, scanned);
      EXPECT_TRUE(scanned.blocks == replica.blocks);
      EXPECT_EQ(harness_.store->get_used_blocks(volume), count_used_blocks(replica));
      used_blocks += count_used_blocks(replica);
    }
    if (has_small_page_area_ && !model_.empty()) {  // Pages of tombstones count as used.
      EXPECT_GE(harness_.store->get_space_usage().used_blocks, used_blocks);
    } else {
      EXPECT_EQ(harness_.store->get_space_usage().used_blocks, used_blocks);
    }
  }

  // The test geometry has no spare block, so filling the store needs every location.
  void verify_no_leak() {
    if (testing::Test::HasFailure()) {
      return;
    }
    for (const auto& [volume, replica] : std::exchange(model_, {})) {
      harness_.store->remove_replica(volume);
    }
    verify_idle_store();
    harness_.store->set_metadata(0, "");
    std::uint64_t block_count = harness_.geometry.get_data_blocks();
    if (has_small_page_area_) {
      --block_count;                      // The superblock's backup.
      harness_.store->scrub_metadata(0);  // Its checkpoint frees the locations of removed pages.
    }
    for (LogIndex index = 1; index <= block_count; ++index) {
      harness_.store->append(0, {index, index, 1, {}, make_test_blocks({index, index + 1}, index)});
      if (!has_small_page_area_) {  // Otherwise its pages would need some of the blocks.
        harness_.store->commit(0, index, {});
      }
    }
    harness_.sync();
  }

  bool has_small_page_area_;
  std::mt19937_64 random_;
  StoreHarness harness_;
  Model model_;
  std::uint64_t max_record_blocks_ = draw(2) == 0 ? 16 : kMaxTransferBlockCount;
  std::array<History, kVolumeCount> histories_;
  std::uint64_t sync_count_ = 0;
  std::uint64_t completed_sync_number_ = 0;  // Of the last Store::sync that completed.
};

void run_crash_seeds(bool has_small_page_area, std::initializer_list<const char*> expected_probes) {
  run_seeds(200, expected_probes,
            [&](std::uint64_t seed) { CrashRun(seed, has_small_page_area).run(); });
}

TEST(StoreCrashTest, RecoversAPrefixThatIncludesEverySyncedMutation) {
  run_crash_seeds(false, {"store.checkpoint", "store.backlog", "store.torn_data",
                          "store.inline_block_recovered", "store.bulk_waited", "store.pages_joined",
                          "store.tombstones_compacted", "store.deferred_merge",
                          "store.deferral_ended", "store.overlay_entry_saved",
                          "store.checkpoint_increment", "store.pages_read_together"});
}

TEST(StoreCrashTest, RecoversWithMapPagesInTheDataArea) {
  run_crash_seeds(true, {"store.data_block_borrowed", "store.discard"});
}

}  // namespace
}  // namespace catena
