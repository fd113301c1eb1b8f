#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <list>
#include <memory>
#include <vector>

#include "io/event_loop.h"
#include "store/map_entry.h"
#include "store/repair_space.h"

namespace catena {

struct BlockMap;
class OverlaySnapshot;

inline constexpr LogIndex kBaseVersion = 1;  // The first version of a replica's lowest map.

// Which tombstones with different versions may become one merged tombstone.
enum class TombstoneMerging : std::uint8_t { kNone, kAdjacent, kAcrossUnwritten };

// Orders disjoint entries. As a bound, a block number selects the first entry that ends above it.
struct EntryOrder {
  using is_transparent = void;
  bool operator()(const MapEntry& left, const MapEntry& right) const {
    return left.get_begin() < right.get_begin();
  }
  bool operator()(const MapEntry& entry, std::uint64_t block) const {
    return entry.get_end() <= block;
  }
  bool operator()(std::uint64_t block, const MapEntry& entry) const {
    return block < entry.get_begin();
  }
};

// A page in memory, which the PageCache owns. Any further reference prevents its eviction.
struct CachedPage {
  enum class State : std::uint8_t { kLoading, kClean, kDirty, kWriting };

  std::vector<MapEntry> entries;  // Sorted and disjoint.
  State state = State::kLoading;
  bool is_referenced = true;        // Used since the eviction clock last passed.
  bool is_merge_requested = false;  // The overlay's entries are merged when the load ends.
  std::uint32_t first_block = 0;
  BlockMap* map = nullptr;
  std::list<std::shared_ptr<CachedPage>>::iterator position;
  std::vector<Callback> load_waiters;
};

// What is known about a page without reading it.
struct PageSummary {
  StoredBlock stored;        // Has no location while the page is dirty.
  LogIndex max_version = 0;  // Upper bound.
  CachedPage* cached = nullptr;
  std::uint32_t write_generation = 0;
  std::uint8_t entry_count = 0;
  std::uint8_t data_count = 0;
  std::uint8_t lost_count = 0;
  bool is_damaged = false;  // It reads as one lost entry with max_version.
  // It is damaged because its reads fail. It may be intact, so only newer entries replace it.
  bool is_unreadable = false;

  // Returns the number of tombstones that merging would remove at least.
  [[nodiscard]] int count_excess_tombstones() const {
    return entry_count - (2 * (data_count + lost_count)) - 1;
  }
  [[nodiscard]] bool is_loaded() const {
    return cached != nullptr && cached->state != CachedPage::State::kLoading;
  }
};

using PageKeys = absl::InlinedVector<std::uint32_t, 4>;

// The input and output of BlockMap::look_up. Several calls may accumulate into one object.
struct MapLookup {
  LogIndex min_version = 0;
  bool needs_only_allocation = false;  // Selects the output `allocated` instead of `entries`.
  // The lookup stops early when it has reached one of these limits.
  std::size_t max_entry_count = std::numeric_limits<std::size_t>::max();
  std::size_t max_page_count = std::numeric_limits<std::size_t>::max();
  std::size_t remaining_steps = std::numeric_limits<std::size_t>::max();

  absl::InlinedVector<MapEntry, 4> entries;  // Clipped to the range, without holes.
  IntervalSet allocated;                     // Its intervals count towards max_entry_count.
  PageKeys page_keys;                        // The pages that the result depends on.
  bool needs_fetch = false;                  // If set, the output is incomplete.
};

// The committed blocks of one layer of a replica: pages that partition the block numbers, and an
// overlay of newer entries that have not been merged into them yet.
struct BlockMap {
  using Overlay = absl::btree_set<MapEntry, EntryOrder>;
  using Directory = absl::btree_map<std::uint32_t, PageSummary>;  // By first block, from 0.

  std::uint64_t id = 0;  // Rises in order of creation.
  VolumeId volume = 0;
  LogIndex first_version = kBaseVersion;  // Identifies the map in its LayerStack.
  Overlay overlay;
  // Lost entries for parts of unreadable pages, with a version below that of the page. They are
  // neither logged nor merged, so that they do not replace a page that becomes readable.
  Overlay lowered_entries;
  Directory pages;                // Empty if the map has no merged entry.
  std::uint64_t used_blocks = 0;  // Data entries in the overlay and in the pages.
  std::uint64_t overlay_data_count = 0;
  std::uint64_t written_end = 0;  // No page holds a write or trim from this block on.
  TombstoneMerging tombstone_merging = TombstoneMerging::kNone;
  bool is_removed = false;
  bool has_replayed_loss = false;  // See RepairSpace::add_released_blocks.
  RepairSpace repair_space;        // Changed through MapUpdater::update_repair_space.

  // State of the MapUpdater.
  bool is_queued = false;
  bool needs_another_pass = false;
  std::uint64_t merge_cursor = 0;
  // Its pages minus the most that a complete map of its data needs, and the sum of that over the
  // maps of its replica.
  std::int64_t page_balance = 0;
  std::shared_ptr<std::int64_t> replica_page_balance;
  // The end of each range whose merge is not deferred, by its first block.
  absl::btree_map<std::uint64_t, std::uint64_t> requested_ranges;
  std::weak_ptr<OverlaySnapshot> snapshot;  // While a checkpoint lists the overlay.
  // Pages that may fit into their predecessor, or whose tombstones may be merged.
  absl::btree_set<std::uint32_t> sparse_pages;

  // Returns the page whose range contains `block`. Requires a page.
  Directory::iterator find_page(std::uint64_t block) {
    return std::prev(pages.upper_bound(static_cast<std::uint32_t>(block)));
  }
  [[nodiscard]] Interval get_page_range(Directory::const_iterator page) const;
  [[nodiscard]] bool is_covered_by_overlay(Interval range) const;
  // Returns whether the current entry of `block` is in an unreadable page.
  [[nodiscard]] bool is_unreadable(std::uint64_t block);
  // Returns the position of the gap.
  Overlay::iterator erase_lowered_entries(Interval range);
  // Returns at most `max_count` lost entries for the blocks of a damaged page that have no entry in
  // the overlay. For an unreadable page it covers only the blocks from written_end on.
  [[nodiscard]] std::vector<MapEntry> list_lost_entries(std::uint32_t page_key,
                                                        std::size_t max_count) const;

  // Appends the entries in `range` with a version of at least `lookup.min_version`. Returns the
  // block at which it stopped, which is above range.begin unless the range is empty.
  std::uint64_t look_up(Interval range, MapLookup& lookup);

 private:
  std::uint64_t look_up_page(Interval range, MapLookup& lookup);
  [[nodiscard]] MapEntry make_substitute_entry(const PageSummary& summary, Interval range) const;
};

// Removes `range` from the sorted container `entries`, in which `first` is the first entry that
// ends above range.begin, and reports each removed data entry. Returns the position of the gap.
template <typename Entries>
Entries::iterator erase_range(Entries& entries, typename Entries::iterator first, Interval range,
                              auto handle_removed_data) {
  auto last = first;
  for (; last != entries.end() && last->get_begin() < range.end; ++last) {
    if (last->is_data()) {
      handle_removed_data(*last);
    }
  }
  if (first == last) {
    return first;
  }
  const MapEntry head = *first;
  const MapEntry tail = *std::prev(last);
  auto position = entries.erase(first, last);
  if (tail.get_end() > range.end) {
    position = entries.insert(position, tail.clip({range.end, tail.get_end()}));
  }
  if (head.get_begin() < range.begin) {
    position = std::next(entries.insert(position, head.clip({head.get_begin(), range.begin})));
  }
  return position;
}

// Joins the pieces of each range, and merges the tombstones that `merging` allows.
void compact_tombstones(std::vector<MapEntry>& entries, TombstoneMerging merging);

}  // namespace catena
