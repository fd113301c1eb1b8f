#include "chain/backfill.h"

#include <algorithm>

#include "base/probe.h"
#include "chain/damage.h"
#include "chain/range_map.h"
#include "chain/tombstone_fetcher.h"
#include "wire/codec.h"

namespace catena {
namespace {

// One round trip per request would limit a copy to one batch in that time.
constexpr std::uint32_t kBatchesPerRequest = 16;
constexpr std::size_t kMaxUnsyncedBatchCount = 8;  // When a request is sent.

// Returns the intervals of `versions` whose removal from `gaps` leaves at most `max_gap_count`.
IntervalSet select_removable_versions(IntervalSet gaps, const IntervalSet& versions,
                                      std::size_t max_gap_count) {
  IntervalSet removable_versions;
  for (const Interval interval : versions.get_intervals()) {
    const bool splits_gap = gaps.contains(interval.begin - 1) && gaps.contains(interval.end);
    if (!splits_gap || gaps.get_intervals().size() < max_gap_count) {
      gaps.remove(interval);
      removable_versions.add(interval);
    }
  }
  return removable_versions;
}

}  // namespace

void Backfill::run() {
  const IntervalSet gaps = get_unfinished_gaps();
  if (gaps.empty()) {
    // The source that covers the first index of a gap can always shorten it.
    end(is_at_gap_limit_ && !get_log().is_full() ? proto::GrantReport::FAILED
                                                 : proto::GrantReport::FINISHED);
    return;
  }
  fetch_cursor_ = get_log().get_cursor();
  if (fetch_cursor_.versions.empty()) {
    const Layer layer = get_log().get_layer(gaps.get_intervals().front().begin);
    fetch_cursor_ = {get_log().get_gaps().intersect(layer.versions), 0};
  } else {
    count_probe("chain.backfill_resumed");
  }
  layer_ = get_log().get_layer(fetch_cursor_.versions.get_intervals().front().begin);
  is_last_pass_ = fetch_cursor_.next_block == 0;
  fetch_next_batch();
}

void Backfill::handle_restart() {
  is_fetching_ = false;
  is_installing_ = false;
  fetched_batches_.clear();
  unsynced_batch_count_ = 0;
}

void Backfill::handle_reserve_reached() {
  get_lifetime().reset();
  apply_tombstones({});
}

void Backfill::apply_tombstones(LayerCursor cursor) {
  std::optional<BlockQuery> query = make_tombstone_query(get_log(), cursor);
  if (!query) {
    end(proto::GrantReport::OUT_OF_SPACE);
    return;
  }
  fetch(std::move(*query), [this](FetchedBlocks fetched) {
    const auto resume = [this, next = prepare_tombstone_batch(get_log(), fetched)] {
      apply_tombstones(next);
    };
    if (fetched.batch.extents.empty()) {
      resume();
    } else {
      count_probe("chain.tombstones_applied_at_reserve");
      install(std::move(fetched.batch), resume);
    }
  });
}

IntervalSet Backfill::get_unfinished_gaps() const {
  IntervalSet gaps = get_log().get_gaps();
  gaps.remove_all(finished_versions_);
  return gaps;
}

void Backfill::fetch_next_batch() {
  if (is_fetching_ || fetch_cursor_.next_block == kMaxVolumeBlockCount ||
      unsynced_batch_count_ >= kMaxUnsyncedBatchCount) {
    return;
  }
  is_fetching_ = true;
  fetch({.range = {fetch_cursor_.next_block, kMaxVolumeBlockCount},
         .versions = fetch_cursor_.versions,
         .layer = layer_,
         .max_continuation_count = kBatchesPerRequest - 1},
        [this](FetchedBlocks fetched) { handle_batch(std::move(fetched)); });
}

void Backfill::handle_batch(FetchedBlocks fetched) {
  is_fetching_ = fetched.has_continuation;
  get_log().add_source_position(fetched.source_position);
  if (fetched.covered_versions != fetch_cursor_.versions) {
    count_probe("chain.backfill_from_partial_holder");
  }
  if (fetched.covered_versions.empty()) {
    fetched.next_block = kMaxVolumeBlockCount;
  }
  lower_version_bounds(fetched.batch, fetched.covered_versions);
  fetched.batch.covered_versions = fetched.covered_versions;
  // A pass that closes gaps is followed by another, for the gaps that it did not include.
  is_last_pass_ = is_last_pass_ && fetched.covered_versions.empty();
  fetch_cursor_ = {fetched.covered_versions, fetched.next_block};
  fetched_batches_.push_back(std::move(fetched));
  ++unsynced_batch_count_;
  fetch_next_batch();
  install_next_batch();
}

void Backfill::install_next_batch() {
  if (is_installing_ || fetched_batches_.empty()) {
    return;
  }
  is_installing_ = true;
  if (layer_.layout_index != get_log().get_layout().index) {
    restart();
    return;
  }
  BlockBatch& batch = fetched_batches_.front().batch;
  const std::uint64_t byte_count = batch.blocks.data.size();
  if (batch.extents.empty()) {
    handle_installed(0);
  } else if (accept_lost_blocks(batch)) {
    install(std::move(batch), [this, byte_count] { handle_installed(byte_count); });
  } else {
    count_probe("chain.damaged_source_refused");
    end(proto::GrantReport::FAILED);
  }
}

// A lost extent erases what this replica holds in its range up to its version. The source may need
// that for its repair.
bool Backfill::accept_lost_blocks(const BlockBatch& batch) {
  const IntervalSet blocks = select_blocks(batch.extents, ExtentKind::kLost);
  if (blocks.empty()) {
    return true;
  }
  const IntervalSet coverage = get_log().get_coverage().intersect(batch.layer_versions);
  const IntervalSet unrepairable_blocks = decode_intervals(get_grant().unrepairable_blocks());
  const auto is_acceptable = [&](const Extent& extent) {
    const IntervalSet range{extent.get_range()};
    return extent.kind != ExtentKind::kLost || !coverage.overlaps({0, extent.version + 1}) ||
           range.intersect(unrepairable_blocks) == range;
  };
  if (!get_grant().accepts_lost_blocks() || !std::ranges::all_of(batch.extents, is_acceptable)) {
    return false;
  }
  count_probe("chain.lost_blocks_copied");
  record_damage(get_context(), get_log(), layer_.get_first_version(), blocks);
  return true;
}

void Backfill::handle_installed(std::uint64_t copied_bytes) {
  is_installing_ = false;
  BackfillCursor cursor{std::move(fetched_batches_.front().covered_versions),
                        fetched_batches_.front().next_block};
  fetched_batches_.pop_front();
  bool is_at_gap_limit = false;
  if (const IntervalSet copied_versions = cursor.versions.intersect(get_log().get_gaps());
      cursor.next_block == kMaxVolumeBlockCount && !copied_versions.empty()) {
    cursor.versions = select_removable_versions(get_log().get_gaps(), copied_versions,
                                                get_context().limits.max_gap_count);
    is_at_gap_limit = cursor.versions.empty();
  }
  get_log().advance_cursor(cursor, copied_bytes);
  get_context().store.sync_volume(get_log().get_volume(), get_lifetime().guard([this] {
    --unsynced_batch_count_;
    fetch_next_batch();
  }));
  if (cursor.next_block < kMaxVolumeBlockCount) {
    install_next_batch();
    return;
  }
  if (is_at_gap_limit) {
    count_probe("chain.gap_split_refused");
    is_at_gap_limit_ = true;
  }
  if (is_last_pass_ || is_at_gap_limit) {
    finished_versions_.add({layer_.get_first_version(), layer_.get_end_version()});
  }
  run();
}

}  // namespace catena
