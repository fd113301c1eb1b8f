// Replicates one random log with snapshots to replicas in two stores, which crash and lose power.
// The first store has a replica that applies every record. The replicas in the second also lag,
// skip records, backfill and repair each other, and suffer damage. Every view must equal the log.

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <random>

#include "base/arithmetic.h"
#include "store/layer_index.h"
#include "store/log_format.h"
#include "store/testing/layered_log.h"
#include "store/testing/seeds.h"

namespace catena {
namespace {

enum class Stress : std::uint8_t { kNone, kDamage, kFullStore, kSmallPageArea };

constexpr std::size_t kReplicaCount = 4;
constexpr Interval kAllBlocks{0, kMaxVolumeBlockCount};

// What a chain member knows about its replica.
struct Replica {
  StoreHarness* harness = nullptr;
  VolumeId volume = 0;
  LogIndex commit_index = 0;
  LogIndex last_index = 0;
  LogIndex durable_commit_index = 0;
  IntervalSet gaps;
  IntervalSet cursor_versions;  // The backfill has copied these below `cursor_block`.
  std::uint64_t cursor_block = 0;
  std::optional<ScanResult> fetched;  // The next batch of the backfill.

  [[nodiscard]] Store& get_store() const { return *harness->store; }
  [[nodiscard]] IntervalSet get_coverage() const {
    IntervalSet coverage{{1, commit_index + 1}};
    coverage.remove_all(gaps);
    return coverage;
  }
};

class LayerRun {
 public:
  LayerRun(std::uint64_t seed, Stress stress)
      : stress_(stress),
        random_(seed),
        log_(draw(2) * (LayerIndex::kChunkBlocks - 40), draw(3) == 0),
        primary_(make_geometry(Stress::kNone), make_options(), seed),
        secondary_(make_geometry(stress), make_options(), seed) {}

  void run() {
    ASSERT_TRUE(primary_.format() && primary_.open() && secondary_.format() && secondary_.open());
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      replicas_[index] = {index == 0 ? &primary_ : &secondary_, index + 1};
      recreate_replica(replicas_[index]);
    }
    for (int round = 0; round < 8 && !has_failed(); ++round) {
      secondary_.disk->get_faults().max_latency = 20us * (1 + draw(100));
      for (std::uint64_t step = draw(300); step != 0 && !has_failed(); --step) {
        run_step();
      }
      if (draw(3) == 0) {
        verify_idle_store(draw(4) == 0 ? primary_ : secondary_);
      }
      crash_and_recover(draw(5) == 0 ? primary_ : secondary_);
    }
    verify_convergence();
  }

 private:
  std::uint64_t draw(std::uint64_t limit) { return random_() % limit; }
  template <typename Values>
  auto draw_element(const Values& values) {
    return values[draw(values.size())];
  }

  [[nodiscard]] bool has_failed() const {
    EXPECT_FALSE(primary_.failure) << primary_.failure.value_or(Error()).message;
    EXPECT_FALSE(secondary_.failure) << secondary_.failure.value_or(Error()).message;
    return testing::Test::HasFailure();
  }

  StoreGeometry make_geometry(Stress stress) {
    const std::uint64_t full_blocks = (kReplicaCount - 1) * LayeredLog::kBlockCount;
    StoreGeometry geometry = StoreGeometry::for_test(
        stress == Stress::kFullStore ? full_blocks + draw(100) : 4000, 16, 64);
    geometry.page_blocks = stress == Stress::kSmallPageArea ? 16 : 1500;
    geometry.spare_blocks = stress == Stress::kSmallPageArea ? 1500 : 0;
    geometry.checkpoint_blocks += 16;
    geometry.log_blocks <<= draw(4);
    return geometry;
  }

  StoreOptions make_options() {
    return {.map_cache_pages = 1 + draw(draw(2) == 0 ? 4 : 40),
            .max_page_entries = static_cast<std::uint32_t>(8 + draw(24)),
            .max_inline_blocks = draw(3) * draw(8),
            .blocks_per_deferred_entry = 2U << draw(4),
            .layer_index_bytes = draw_element(std::array{0, 100, 5000, 100'000, 100'000}),
            .discards_free_space = draw(2) == 0};
  }

  Interval draw_range(std::uint64_t max_length) {
    const std::uint64_t length = 1 + draw(draw(4) == 0 ? max_length : 2);
    const std::uint64_t begin =
        log_.get_range().begin + draw(draw(4) == 0 ? 4 : LayeredLog::kBlockCount - length + 1);
    return {begin, begin + length};
  }

  [[nodiscard]] const LayerLayout& get_layout(const Replica& replica) const {
    return log_.get_layout(replica.commit_index);
  }
  static std::uint64_t count_free_blocks(const Replica& replica) {
    const SpaceUsage usage = replica.get_store().get_space_usage();
    return subtract_saturating(usage.capacity_blocks + usage.withheld_blocks,
                               usage.used_blocks + usage.uncommitted_blocks);
  }

  void run_step() {
    Replica& replica = replicas_[1 + draw(kReplicaCount - 1)];
    Replica& any_replica = replicas_[draw(kReplicaCount)];
    const std::uint64_t choice = draw(400);
    if (choice < 110) {
      add_record();
    } else if (choice < 220) {
      apply_records(replica, draw(3) == 0 ? 50 : 1 + draw(4));
    } else if (choice < 226) {
      skip_records(replica);
    } else if (choice < 227) {
      recreate_replica(replica);
    } else if (choice < 290) {
      for (std::uint64_t count = 1 + (draw(2) * 8); count != 0; --count) {
        advance_backfill(replica, any_replica);
      }
    } else if (choice < 320) {
      start_read(any_replica);
    } else if (choice < 330) {
      verify_views(any_replica);
    } else if (choice < 345) {
      start_sync(any_replica);
    } else if (choice < 365 && stress_ == Stress::kDamage) {
      draw(3) == 0 ? damage_store() : repair_layer(replica, any_replica, draw_view(replica));
    } else {
      any_replica.harness->world.run_for(1us * draw(draw(20) == 0 ? 300'000 : 1000));
    }
  }

  void add_record() {
    const LayerLayout layout = log_.get_layout(log_.get_last_index());
    const std::uint64_t choice = draw(100);
    if (choice < 80) {
      const bool is_data = choice < 55;
      log_.add_write(!is_data && draw(40) == 0 ? kAllBlocks : draw_range(max_record_blocks_),
                     is_data);
    } else if (choice < 90 && layout.snapshot_indexes.size() < 8) {
      log_.create_snapshot();
    } else if (choice < 97 && !layout.snapshot_indexes.empty()) {
      log_.delete_snapshot(draw_element(layout.snapshot_indexes));
    } else if (choice < 99 && !layout.snapshot_indexes.empty() &&
               layout.discarded_versions.get_intervals().size() < kMaxDiscardedIntervalCount) {
      log_.revert_to_snapshot(draw_element(layout.snapshot_indexes));
    } else if (choice == 99 && draw(4) == 0) {
      log_.detach_parent();
    }
    catch_up(replicas_[0]);
  }

  void recreate_replica(Replica& replica) {
    replica.harness->world.run_for(1s);  // Its pending reads and syncs end first.
    replica.get_store().remove_replica(replica.volume);
    replica = {replica.harness, replica.volume};
    store_gaps(replica);
    replica.get_store().commit_layout(replica.volume, 0, to_bytes("0"), log_.get_layout(0), "0");
    replica.harness->sync();
  }

  static void store_gaps(const Replica& replica) {
    replica.get_store().set_metadata(
        replica.volume,
        std::string(to_string_view(std::as_bytes(std::span(replica.gaps.get_intervals())))));
    if (replica.gaps.empty()) {
      replica.get_store().mark_complete(replica.volume);
    }
  }

  void commit_through(Replica& replica, LogIndex index) {
    const LayerLayout& layout = log_.get_layout(index);
    const std::string state = std::to_string(index);
    if (layout == get_layout(replica)) {
      replica.get_store().commit(replica.volume, index, to_bytes(state));
    } else {
      replica.get_store().commit_layout(replica.volume, index, to_bytes(state), layout,
                                        std::to_string(layout.index));
    }
    replica.commit_index = index;
    replica.last_index = std::max(replica.last_index, index);
    if (!replica.gaps.intersect(layout.discarded_versions).empty()) {
      replica.gaps.remove_all(layout.discarded_versions);
      store_gaps(replica);
    }
  }

  // Appends at most `max_count` records, as far as they fit, and commits some.
  void apply_records(Replica& replica, std::uint64_t max_count) {
    for (; max_count != 0 && replica.last_index < log_.get_last_index() &&
           log_.count_record_blocks(replica.last_index + 1) <= count_free_blocks(replica) &&
           replica.last_index < replica.commit_index + 50;
         --max_count) {
      replica.get_store().append(replica.volume, log_.make_record(++replica.last_index));
    }
    const std::uint64_t count = replica.last_index - replica.commit_index;
    commit_through(replica, replica.commit_index + (draw(3) == 0 ? draw(count + 1) : count));
  }

  void catch_up(Replica& replica) {
    while (replica.commit_index < log_.get_last_index()) {
      apply_records(replica, 50);
    }
  }

  void skip_records(Replica& replica) {
    replica.gaps.add({replica.last_index + 1, log_.get_last_index() + 1});
    store_gaps(replica);
    commit_through(replica, log_.get_last_index());
  }

  // Returns nullopt if the source refuses because its layout is newer.
  std::optional<ScanResult> scan_source(const Replica& replica, const Replica& source,
                                        ScanRequest request, LogIndex layer_version) {
    request.layer_versions = get_layout(replica).get_layer_versions(layer_version);
    request.layout_index = get_layout(replica).index;
    request.max_block_count = 1 + draw(kMaxTransferBlockCount);
    Result<ScanResult> result = source.harness->scan(source.volume, request);
    if (!result) {
      EXPECT_EQ(result.error().code, ErrorCode::kFailedPrecondition) << result.error().message;
      EXPECT_GT(get_layout(source).index, get_layout(replica).index);
      return std::nullopt;
    }
    EXPECT_GT(result->next_block, request.range.begin);
    return std::move(*result);
  }

  void advance_backfill(Replica& replica, const Replica& source) {
    replica.fetched ? install_fetched_batch(replica) : fetch_batch(replica, source);
  }

  void fetch_batch(Replica& replica, const Replica& source) {
    replica.cursor_versions = replica.cursor_versions.intersect(replica.gaps);
    if (replica.cursor_versions.empty() && !replica.gaps.empty()) {
      replica.cursor_block = 0;
      replica.cursor_versions = replica.gaps.intersect(
          get_layout(replica).get_layer_versions(draw_element(replica.gaps.get_intervals()).begin));
    }
    const IntervalSet versions = replica.cursor_versions.intersect(source.get_coverage());
    if (versions.empty()) {
      return;
    }
    replica.fetched =
        scan_source(replica, source, {{replica.cursor_block, kMaxVolumeBlockCount}, versions},
                    versions.get_intervals().front().begin);
    if (!replica.fetched) {
      return;
    }
    replica.fetched->batch.covered_versions = versions;
    for (Extent& extent : replica.fetched->batch.extents) {
      extent.version = versions.intersect({{0, extent.version + 1}}).get_intervals().back().end - 1;
    }
  }

  // Other steps have run since the scan, so the layout may have changed.
  void install_fetched_batch(Replica& replica) {
    const ScanResult result = std::exchange(replica.fetched, {}).value_or(ScanResult());
    if (!install_batch(replica, result.batch)) {
      return;
    }
    replica.cursor_versions = result.batch.covered_versions;
    replica.cursor_block = result.next_block;
    if (result.next_block == kMaxVolumeBlockCount) {
      replica.gaps.remove_all(std::exchange(replica.cursor_versions, {}));
      store_gaps(replica);
    }
  }

  bool install_batch(const Replica& replica, const BlockBatch& batch) {
    if (batch.blocks.get_block_count() > count_free_blocks(replica)) {
      replica.harness->world.run_for(
          1ms);  // Each store has its own clock, and frees in the background.
      return false;
    }
    const Status status = replica.harness->install(replica.volume, batch, kMaxTransferBlockCount);
    if (!status && batch.layout_index != get_layout(replica).index) {
      count_probe("test.outdated_batch_refused");
      EXPECT_EQ(status.error().code, ErrorCode::kFailedPrecondition);
    } else if (!status) {
      EXPECT_TRUE(status.error().code == ErrorCode::kIo && is_damaged_) << status.error().message;
    }
    return status.has_value();
  }

  void damage_store() {
    is_damaged_ = true;
    const StoreGeometry& geometry = secondary_.geometry;
    const bool is_data = draw(8) == 0;
    if (is_data) {
      secondary_.world.run_for(1s);  // Otherwise the damage could pass for a torn write.
    }
    const std::vector<std::uint64_t> offsets = secondary_.image.list_written_offsets(
        is_data ? Interval{geometry.get_data_offset(), geometry.get_disk_size()}
                : Interval{geometry.get_page_offset(), geometry.get_data_offset()});
    const bool is_unreadable = !is_data && draw(3) == 0;
    secondary_.disk->get_faults().unreadable_offsets = {};
    for (std::uint64_t count = 1 + draw(1 + (offsets.size() / 8)); count != 0 && !offsets.empty();
         --count) {
      const std::uint64_t offset = draw_element(offsets);
      is_unreadable ? secondary_.disk->get_faults().unreadable_offsets.add({offset, offset + 1})
                    : secondary_.image.flip_bit(offset + draw(kBlockSize));
    }
  }

  // Returns the blocks of a layer that `replica` cannot read.
  IntervalSet find_lost_blocks(const Replica& replica, LogIndex view_index) {
    IntervalSet blocks;
    for (Interval range = kAllBlocks; range.begin < range.end;) {
      const ScanResult result = scan_source(replica, replica, {range, {kVersionRange}}, view_index)
                                    .value_or(ScanResult{.next_block = range.end});
      for (const Extent& extent : result.batch.extents) {
        blocks.add(extent.kind == ExtentKind::kLost ? extent.get_range() : Interval());
      }
      range.begin = result.next_block;
    }
    return blocks;
  }

  // The source may be outdated or partial. The store must then keep the blocks lost.
  void repair_layer(const Replica& replica, const Replica& source, LogIndex view_index) {
    if (source.commit_index > replica.commit_index) {
      return;
    }
    const IntervalSet lost_blocks = find_lost_blocks(replica, view_index);
    replica.get_store().set_damaged_block_count(replica.volume, lost_blocks.count_values());
    for (Interval range : lost_blocks.get_intervals()) {
      while (range.begin < range.end) {
        ScanResult result = scan_source(replica, source, {range, {kVersionRange}}, view_index)
                                .value_or(ScanResult{.next_block = range.end});
        IntervalSet unwritten_blocks{{range.begin, result.next_block}};
        BlockBatch& batch = result.batch;
        for (const Extent& extent : batch.extents) {
          unwritten_blocks.remove(extent.get_range());
        }
        for (const auto [begin, end] : unwritten_blocks.get_intervals()) {
          batch.extents.push_back({begin, end - begin, 0, ExtentKind::kTombstone});
        }
        std::ranges::sort(batch.extents, {}, &Extent::first_block);
        batch.covered_versions = source.get_coverage();
        batch.is_repair = true;
        install_batch(replica, batch);
        range.begin = result.next_block;
      }
    }
  }

  static void start_sync(Replica& replica) {
    replica.get_store().sync_volume(replica.volume, [&replica, index = replica.commit_index] {
      replica.durable_commit_index = index;
    });
  }

  LogIndex draw_view(const Replica& replica) {
    return draw_element(get_layout(replica).list_views());
  }

  // A backfill omits the blocks that its source has overwritten with later records.
  [[nodiscard]] bool is_view_current(const Replica& replica, LogIndex view_index) const {
    return replica.gaps.empty() &&
           (view_index != kLiveView || replica.commit_index == log_.get_last_index());
  }

  // Later steps may delete the snapshot, or merge its layers, before the read completes.
  void start_read(const Replica& replica) {
    const LogIndex view_index = draw_view(replica);
    if (view_index == kLiveView || !is_view_current(replica, view_index)) {
      return;
    }
    const Interval range = draw_range(kMaxTransferBlockCount);
    replica.get_store().read(
        replica.volume, view_index, range,
        [this, &replica, view_index, range,
         has_parent = get_layout(replica).has_parent](const Result<ReadResult>& result) {
          if (!result) {
            count_probe("test.snapshot_deleted_during_read");
            EXPECT_EQ(result.error().code, ErrorCode::kNotFound);
            EXPECT_FALSE(get_layout(replica).has_view(view_index));
          } else if (has_parent == get_layout(replica).has_parent) {
            verify_read(*result, range, view_index, has_parent);
          }
        });
  }

  void verify_read(const ReadResult& result, Interval range, LogIndex index,
                   bool has_parent) const {
    if (!result.damaged_blocks.empty()) {
      EXPECT_TRUE(is_damaged_);
      EXPECT_EQ(result.damaged_versions.size(), result.damaged_blocks.size());
      return;
    }
    for (std::uint64_t block = range.begin; block < range.end; ++block) {
      const LayeredLog::Block expected = log_.get_block(index, block);
      std::array<std::uint64_t, 2> words{};
      if (!result.blocks.data.empty()) {
        std::memcpy(words.data(), result.blocks.get_block(block - range.begin).data(),
                    sizeof(words));
      }
      ASSERT_EQ(words[1], expected.is_data ? expected.version : LogIndex{0})
          << "block=" << block << " index=" << index;
      ASSERT_EQ(words[0], expected.is_data ? block : 0);
      ASSERT_EQ(result.unwritten_blocks.contains(block), has_parent && expected.version == 0)
          << "block=" << block << " index=" << index;
    }
  }

  // Expects that `query` lists the blocks that satisfy `is_expected`, and if `is_exact` no others.
  void verify_block_list(auto query, auto is_expected, bool is_exact) {
    for (Interval range = log_.get_range(); range.begin < range.end;) {
      const std::size_t max_interval_count = 1 + draw(16);
      const Result<AllocatedBlocks> result = query(range, max_interval_count);
      ASSERT_TRUE(result && result->next_block > range.begin && result->next_block <= range.end);
      EXPECT_LE(result->blocks.get_intervals().size(), max_interval_count);
      EXPECT_EQ(result->blocks, result->blocks.intersect({{range.begin, result->next_block}}));
      for (; range.begin < result->next_block; ++range.begin) {
        const bool is_listed = result->blocks.contains(range.begin);
        ASSERT_TRUE(is_listed == is_expected(range.begin) || (is_listed && !is_exact))
            << "block=" << range.begin << " is_listed=" << is_listed;
      }
    }
  }

  void verify_view(const Replica& replica, LogIndex view_index) {
    SCOPED_TRACE(fmt::format("volume={} view_index={}", replica.volume, view_index));
    const LayerLayout& layout = get_layout(replica);
    const LogIndex index = std::min(view_index, replica.commit_index);
    const std::uint64_t max_length = is_damaged_ ? 2 : kMaxTransferBlockCount;
    for (Interval range = log_.get_range(); range.begin < range.end;) {
      const Interval part{range.begin, std::min(range.end, range.begin + 1 + draw(max_length))};
      verify_read(replica.harness->read(replica.volume, part, view_index).value(), part, index,
                  layout.has_parent);
      range.begin = part.end;
    }
    verify_block_list(
        [&](Interval range, std::size_t count) {
          return replica.harness->find_allocated(replica.volume, range, count, view_index);
        },
        [&](std::uint64_t block) { return log_.get_block(index, block).is_data; }, !is_damaged_);
    const LogIndex older_view = draw_view(replica);
    const LogIndex since_index = older_view < view_index ? older_view : LogIndex{0};
    verify_block_list(
        [&](Interval range, std::size_t count) {
          return replica.harness->find_changes(replica.volume, {since_index + 1, view_index + 1},
                                               range, count);
        },
        [&](std::uint64_t block) { return log_.get_block(index, block).version > since_index; },
        !is_damaged_ && (since_index != 0 || layout.has_parent));
  }

  void verify_views(const Replica& replica) {
    for (const LogIndex view_index : get_layout(replica).list_views()) {
      if (is_view_current(replica, view_index)) {
        verify_view(replica, view_index);
      }
    }
  }

  // A deletion frees exactly the blocks that no view shows.
  void verify_idle_store(StoreHarness& harness) {
    harness.world.run_for(5s);
    if (is_damaged_ && &harness == &secondary_) {
      return;
    }
    std::uint64_t total_blocks = 0;
    std::uint64_t slot_count = 0;
    for (const Replica& replica : replicas_) {
      if (replica.harness != &harness) {
        continue;
      }
      std::uint64_t used_blocks = 0;
      for (const LayerUsage& layer : harness.store->get_layer_usage(replica.volume)) {
        EXPECT_FALSE(layer.is_merging);
        used_blocks += layer.used_blocks;
        ++slot_count;
      }
      EXPECT_EQ(harness.store->get_used_blocks(replica.volume), used_blocks);
      if (is_view_current(replica, kLiveView)) {
        EXPECT_EQ(used_blocks, log_.count_visible_blocks(replica.commit_index));
      }
      total_blocks += used_blocks;
    }
    EXPECT_EQ(harness.store->count_free_slots(), harness.geometry.max_replica_count - slot_count);
    if (stress_ != Stress::kSmallPageArea) {  // Otherwise pages of tombstones count as used.
      EXPECT_EQ(harness.store->get_space_usage().used_blocks, total_blocks);
    }
  }

  void stop_process(StoreHarness& harness) {
    draw(3) == 0 ? harness.crash() : harness.lose_power();
  }

  // Returns the report of the store, which must be stopped, and opens it.
  StoreReport check_and_open(StoreHarness& harness) {
    const StoreReport report = harness.check().value();
    EXPECT_EQ(report.leaked_blocks + report.misallocated_blocks, 0);
    EXPECT_TRUE(report.is_clean() || is_damaged_);
    harness.open().value();
    for (const RecoveredReplica& recovered : harness.store->take_recovered_replicas()) {
      load_replica(replicas_.at(recovered.volume - 1), recovered);
    }
    return report;
  }

  void load_replica(Replica& replica, const RecoveredReplica& recovered) {
    EXPECT_GE(recovered.commit_index, replica.durable_commit_index);
    EXPECT_LE(recovered.commit_index, replica.commit_index);
    const LogIndex index = recovered.commit_index;
    replica = {replica.harness, replica.volume, index, index + recovered.uncommitted_records.size(),
               index};
    EXPECT_TRUE(recovered.layout == get_layout(replica));
    EXPECT_EQ(recovered.table, std::to_string(recovered.layout.index));
    EXPECT_EQ(recovered.commit_state, std::to_string(index));
    for (const Record& record : recovered.uncommitted_records) {
      EXPECT_TRUE(std::ranges::equal(record.blocks.data.get_bytes(),
                                     log_.make_record(record.index).blocks.data.get_bytes()));
    }
    const auto gaps = decode_array<Interval>(Buffer::copy_from(to_bytes(recovered.metadata)));
    for (const Interval gap : gaps.value_or(std::vector<Interval>())) {
      replica.gaps.add({gap.begin, std::min(gap.end, index + 1)});
    }
    replica.gaps.remove_all(recovered.layout.discarded_versions);
    replica.get_store().discard_uncommitted(replica.volume, replica.last_index + 1);
    store_gaps(replica);
  }

  void crash_and_recover(StoreHarness& harness) {
    if (has_failed()) {
      return;
    }
    stop_process(harness);
    while (draw(3) == 0) {
      std::unique_ptr<Store> store;
      open_store(*harness.loop, *harness.disk, StoreHarness::kIdentity, harness.options,
                 [&](Result<std::unique_ptr<Store>> result) { store = std::move(result).value(); });
      harness.world.run_for(1us * draw(20'000));
      store.reset();
      stop_process(harness);
    }
    const StoreReport report = check_and_open(harness);
    if (!is_damaged_ && draw(4) == 0) {
      verify_idle_store(harness);
      stop_process(harness);
      const StoreReport merged_report = check_and_open(harness);
      EXPECT_TRUE(std::ranges::equal(report.replicas, merged_report.replicas, {},
                                     &ReplicaReport::digest, &ReplicaReport::digest));
      EXPECT_EQ(report.used_blocks, merged_report.used_blocks);
    }
    catch_up(replicas_[0]);
    for (const Replica& replica : replicas_) {
      if (replica.harness == &harness) {
        verify_views(replica);
      }
    }
  }

  void verify_convergence() {
    if (has_failed()) {
      return;
    }
    secondary_.disk->get_faults().unreadable_offsets = {};
    // The deletions and the merges must succeed without a free block.
    while (stress_ == Stress::kFullStore && !get_layout(replicas_[0]).snapshot_indexes.empty()) {
      log_.delete_snapshot(draw_element(get_layout(replicas_[0]).snapshot_indexes));
      catch_up(replicas_[0]);
    }
    for (Replica& replica : std::span(replicas_).subspan(1)) {
      skip_records(replica);
    }
    secondary_.world.run_for(60s);
    for (Replica& replica : std::span(replicas_).subspan(1)) {
      for (int count = 0; count < 10'000 && !replica.gaps.empty() && !has_failed(); ++count) {
        advance_backfill(replica, replicas_[0]);
      }
      ASSERT_TRUE(replica.gaps.empty());
    }
    repair_all_replicas();
    for (const Replica& replica : replicas_) {
      verify_views(replica);
    }
    verify_idle_store(primary_);
    verify_idle_store(secondary_);
    primary_.lose_power();
    secondary_.lose_power();
    const std::uint64_t digest = check_and_open(primary_).replicas.at(0).digest;
    for (const ReplicaReport& replica : check_and_open(secondary_).replicas) {
      EXPECT_EQ(replica.digest, digest) << "volume=" << replica.volume;
    }
  }

  // A merge or a sweep may find further damaged pages, and a scrub rewrites the cached ones.
  void repair_all_replicas() {
    for (int pass = 0; pass < 3 && is_damaged_; ++pass) {
      for (const Replica& replica : std::span(replicas_).subspan(1)) {
        replica.get_store().scrub_metadata(replica.volume);
        for (const LogIndex view_index : get_layout(replica).list_views()) {
          repair_layer(replica, replicas_[0], view_index);
        }
        replica.get_store().set_damaged_block_count(replica.volume, 0);
      }
      secondary_.world.run_for(5s);
    }
    is_damaged_ = false;
  }

  Stress stress_;
  std::mt19937_64 random_;
  LayeredLog log_;
  StoreHarness primary_;
  StoreHarness secondary_;
  std::array<Replica, kReplicaCount> replicas_;
  std::uint64_t max_record_blocks_ = draw(2) == 0 ? 8 : kMaxTransferBlockCount;
  bool is_damaged_ = false;
};

void run_layer_seeds(Stress stress, std::initializer_list<const char*> expected_probes) {
  run_seeds(40, expected_probes, [&](std::uint64_t seed) { LayerRun(seed, stress).run(); });
}

TEST(LayerCrashTest, EveryViewEqualsTheLogAndDeletionFreesExactly) {
  run_layer_seeds(Stress::kNone,
                  {"store.entries_moved", "store.layer_merged", "store.layer_discarded",
                   "store.upper_entry_erased", "store.index_rebuilt", "store.index_without_memory",
                   "store.checkpoint", "store.checkpoint_increment", "store.torn_data",
                   "store.deferred_merge", "store.discard", "store.tombstones_compacted",
                   "test.outdated_batch_refused", "test.snapshot_deleted_during_read"});
}

TEST(LayerCrashTest, DamagedLayersReadAsLostUntilTheyAreRepaired) {
  run_layer_seeds(Stress::kDamage, {"store.merging_page_damaged", "store.layer_merge_blocked",
                                    "store.page_restored", "store.sweep_finished"});
}

TEST(LayerCrashTest, FullStoreMergesItsLayers) { run_layer_seeds(Stress::kFullStore, {}); }

TEST(LayerCrashTest, RecoversWithMapPagesInTheDataArea) {
  run_layer_seeds(Stress::kSmallPageArea, {"store.data_block_borrowed"});
}

}  // namespace
}  // namespace catena
