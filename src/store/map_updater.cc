#include "store/map_updater.h"

#include <algorithm>
#include <ranges>

#include "base/arithmetic.h"
#include "base/probe.h"
#include "store/overlay_snapshot.h"

namespace catena {
namespace {

// Page loads in flight. Work that arrives in bulk (a replayed log, a large trim, a removed replica)
// gets few, so that it does not delay foreground requests. New commits earn credit for more.
constexpr std::size_t kBulkLoadCount = 8;
constexpr std::size_t kMaxLoadCount = 64;
constexpr std::size_t kMaxMergeBatchPages = 16;
constexpr std::size_t kCreditPerEntry = 2;
constexpr std::size_t kMaxLoadCredit = 4096;
constexpr std::size_t kStepsPerIteration = 512;  // About 100 microseconds.
// The most space in the pages of a complete map per data block, in entries. Two neighbours that
// can_join and can_compact leave alone have at least 179 entries, of which 83 are data. The page
// area has one page per 32 blocks, so a fifth of it remains for excess pages.
constexpr std::uint64_t kMaxEntrySlotsPerBlock = 5;
constexpr std::uint64_t kExcessPageDivisor = 5;
// A checkpoint slot has 24 bytes per overlay entry of 20, and a page needs 24.
constexpr std::uint64_t kOverlayEntriesPerOverflowPage = 8;
// Up to these, a store gives data blocks to the excess pages of trims and of recovery.
constexpr std::uint64_t kMaxUsedPercentForTrims = 90;
constexpr std::uint64_t kMaxUsedPercentForRecovery = 95;
// The most blocks that repairs store twice without free space. A batch may span two pages.
constexpr std::uint64_t kMaxDuplicateBlocks = 2 * kMaxPageEntries;
constexpr std::uint64_t kMaxUsedPercentWithDuplicates = 99;  // Of any more than that.

void summarize_page(PageSummary& summary) {
  const std::vector<MapEntry>& entries = summary.cached->entries;
  summary.entry_count = entries.size();
  summary.data_count = std::ranges::count_if(entries, &MapEntry::is_data);
  summary.lost_count = std::ranges::count_if(entries, &MapEntry::is_lost);
  summary.max_version = 0;
  for (const MapEntry& entry : entries) {
    summary.max_version = std::max(summary.max_version, entry.get_version());
  }
}

// A checkpoint lists the entries in ascending order, so restoring it needs no search.
BlockMap::Overlay::iterator find_in_overlay(BlockMap& map, std::uint64_t block) {
  return map.overlay.empty() || map.overlay.rbegin()->get_end() <= block
             ? map.overlay.end()
             : map.overlay.lower_bound(block);
}

auto list_overlay_entries(const BlockMap& map, Interval range) {
  return std::ranges::subrange(map.overlay.lower_bound(range.begin),
                               map.overlay.upper_bound(range.end - 1));
}

std::uint64_t count_excess_pages(const BlockMap& map) {
  return std::max<std::int64_t>(*map.replica_page_balance, 0);
}

}  // namespace

Error describe_unallocated_block(const BlockMap& map, const MapEntry& entry) {
  return {ErrorCode::kCorruption,
          fmt::format("block {} of volume={} is at location {}, which is not allocated",
                      entry.get_begin(), map.volume, entry.get_location())};
}

MapUpdater::MapUpdater(StoreIo& io, PageCache& cache, ReleaseQueue& releases,
                       const StoreGeometry& geometry, const StoreOptions& options)
    : io_(io),
      cache_(cache),
      releases_(releases),
      max_page_entries_(options.max_page_entries),
      geometry_(geometry),
      policy_(io, cache, geometry, options.blocks_per_deferred_entry),
      mapped_(geometry.get_data_blocks(), releases) {
  cache_.set_load_handler([this](BlockMap& map, Page page) { handle_page_load(map, page); });
}

std::shared_ptr<BlockMap> MapUpdater::create_map(VolumeId volume, LogIndex first_version,
                                                 const BlockMap* base_map) {
  auto map = std::make_shared<BlockMap>();
  map->replica_page_balance =
      base_map == nullptr ? std::make_shared<std::int64_t>() : base_map->replica_page_balance;
  map->id = next_map_id_++;
  map->volume = volume;
  map->first_version = first_version;
  maps_.emplace(map->id, map);
  return map;
}

void MapUpdater::remove_map(BlockMap& map) {
  map.is_removed = true;
  update_repair_space(map, &RepairSpace::set_damaged_block_count, 0);
  replace_in_overlay(map, MapEntry::for_range({0, kMaxVolumeBlockCount}, 0, EntryKind::kHole));
}

void MapUpdater::put(BlockMap& map, const MapEntry& entry) {
  map.used_blocks += entry.is_data() ? 1 : 0;
  policy_.record_put();
  const bool is_deferred = can_defer(map, entry);
  const auto newer = find_in_overlay(map, entry.get_begin());
  if (can_merge() && (newer == map.overlay.end() || newer->get_begin() >= entry.get_end())) {
    const auto page = find_or_create_page(map, entry.get_begin());
    if (page->second.is_loaded() &&
        (!is_deferred || page->second.cached->state == CachedPage::State::kDirty) &&
        (entry.is_data() || entry.get_end() <= map.get_page_range(page).end)) {
      apply_to_page(map, page, entry);
      return;
    }
  }
  load_credit_ = std::min(load_credit_ + kCreditPerEntry, kMaxLoadCredit);
  replace_in_overlay(map, entry);
  if (!entry.is_data() || (policy_.is_deferring() && !is_deferred)) {
    request_merge(map, entry.get_range());
  }
}

void MapUpdater::erase_entries(BlockMap& map, Interval range) {
  put(map, MapEntry::for_range(range, 0, EntryKind::kHole));
  remaining_steps_ = kStepsPerIteration;
  if (can_free_pages()) {
    free_covered_pages(map, range);
  }
  merge_range(map, range);
}

// Entries of the last page are merged in the order of arrival, so that a sequential fill leaves
// full pages.
bool MapUpdater::can_defer(const BlockMap& map, const MapEntry& entry) const {
  return entry.is_data() && policy_.get_deferral_limit(map) != 0 && !map.pages.empty() &&
         entry.get_begin() < map.pages.rbegin()->first;
}

void MapUpdater::request_merge(BlockMap& map, Interval range) {
  std::uint64_t& end = map.requested_ranges[range.begin];
  end = std::max(end, range.end);
  enqueue(map);
}

void MapUpdater::set_tombstone_merging(BlockMap& map, TombstoneMerging merging) {
  CATENA_CHECK(merging != TombstoneMerging::kAcrossUnwritten || map.first_version == kBaseVersion,
               "volume={} first_version={}", map.volume, map.first_version);
  if (std::exchange(map.tombstone_merging, merging) != merging &&
      merging == TombstoneMerging::kAcrossUnwritten) {
    find_sparse_pages(map);
  }
}

void MapUpdater::update_repair_space(BlockMap& map, void (RepairSpace::*update)(std::uint64_t),
                                     std::uint64_t block_count) {
  const std::uint64_t previous_blocks = map.repair_space.count_reserved_blocks();
  (map.repair_space.*update)(block_count);
  const std::uint64_t reserved_blocks = map.repair_space.count_reserved_blocks();
  reserved_blocks_ += reserved_blocks - previous_blocks;
  has_background_release_ |= reserved_blocks < previous_blocks;
  has_unswept_blocks_ |= map.repair_space.get_unswept_blocks() != 0;
}

// The sweep frees the old locations only when every damaged page of the store has been replaced, so
// duplicates are allowed only if they suffice for that.
std::uint64_t MapUpdater::count_replaceable_blocks(const BlockMap& map) const {
  if (map.repair_space.get_unrepaired_blocks() == 0) {
    return 0;
  }
  std::uint64_t page_blocks = 0;
  for (const auto& [id, other] : maps_) {
    page_blocks += other->repair_space.get_page_blocks();
  }
  return map.repair_space.count_reserved_blocks() +
         (page_blocks <= kMaxDuplicateBlocks ? map.repair_space.count_unreplaced_blocks() : 0);
}

void MapUpdater::make_progress() {
  const std::uint64_t used_blocks = get_used_blocks();
  cache_.set_overlay_memory(overlay_size_ * MergePolicy::kBytesPerEntry);
  if (policy_.update(used_blocks, overlay_size_)) {
    count_probe("store.deferral_ended");
    for (const auto& [id, map] : maps_) {
      if (!map->overlay.empty()) {
        map->needs_another_pass = true;
        enqueue(*map);
      }
    }
  }
  remaining_steps_ = kStepsPerIteration;
  while (!is_frozen_ && mapped_.is_sweeping() && remaining_steps_ > kStepsPerIteration / 2 &&
         mapped_.advance_sweep(maps_, cache_)) {
    remaining_steps_ -= kStepsPerIteration / 32;
    io_.request_progress_after_poll();
  }
  if (!mapped_.is_sweep_pending() && std::exchange(has_unswept_blocks_, false)) {
    for (const auto& [id, map] : maps_) {
      update_repair_space(*map, &RepairSpace::record_sweep, map->repair_space.get_unswept_blocks());
    }
  }
  if (can_free_pages()) {
    for (const auto& [id, map] : maps_) {
      if (map->is_removed) {
        free_removed_pages(*map);
      }
    }
  }
  while (!queue_.empty() && can_start_load() && consume_step()) {
    const std::shared_ptr<BlockMap> map = std::move(queue_.front());
    queue_.pop_front();
    if (!work_on_map(*map)) {
      queue_.push_back(map);
      continue;
    }
    map->is_queued = false;
    if (map->is_removed && map->pages.empty()) {
      set_page_balance(*map, 0);
      maps_.erase(map->id);
    }
  }
  has_background_release_ |= get_used_blocks() < used_blocks;
  if (remaining_steps_ == 0) {
    io_.request_progress_after_poll();
  }
}

bool MapUpdater::is_busy() const {
  return !is_exhausted_ && (!queue_.empty() || load_count_ != 0 || mapped_.is_sweeping());
}

void MapUpdater::set_exhausted(bool is_exhausted) {
  if (std::exchange(is_exhausted_, is_exhausted) != is_exhausted && is_exhausted) {
    count_probe("store.map_exhausted");
    io_.request_progress();
  }
}

void MapUpdater::find_sparse_pages(BlockMap& map) {
  for (auto page = map.pages.begin(); page != map.pages.end(); ++page) {
    check_density(map, page);
  }
}

void MapUpdater::enqueue(BlockMap& map) {
  if (!std::exchange(map.is_queued, true)) {
    queue_.push_back(maps_.at(map.id));
    io_.request_progress();
  }
}

void MapUpdater::replace_in_overlay(BlockMap& map, const MapEntry& entry) {
  if (const std::shared_ptr<OverlaySnapshot> snapshot = map.snapshot.lock()) {
    snapshot->prepare_replacement(entry.get_range());
  }
  overlay_size_ -= map.overlay.size();
  const auto position = erase_range(map.overlay, find_in_overlay(map, entry.get_begin()),
                                    entry.get_range(), [&](const MapEntry& removed) {
                                      releases_.release(removed.get_location());
                                      --map.used_blocks;
                                      --map.overlay_data_count;
                                      --overlay_data_count_;
                                      keep_repair_space(map, entry);
                                    });
  map.overlay.insert(position, entry);
  overlay_size_ += map.overlay.size();
  map.overlay_data_count += entry.is_data() ? 1 : 0;
  overlay_data_count_ += entry.is_data() ? 1 : 0;
  map.needs_another_pass |= entry.get_begin() < map.merge_cursor;
  if (map.overlay.size() > policy_.get_deferral_limit(map)) {
    enqueue(map);
  }
}

void MapUpdater::remove_from_overlay(BlockMap& map, BlockMap::Overlay::iterator first,
                                     Interval range) {
  overlay_size_ -= map.overlay.size();
  erase_range(map.overlay, first, range, [&](const MapEntry&) {
    --map.overlay_data_count;
    --overlay_data_count_;
  });
  overlay_size_ += map.overlay.size();
}

MapUpdater::Page MapUpdater::find_or_create_page(BlockMap& map, std::uint64_t block) {
  if (map.pages.empty()) {
    cache_.create_page(map, map.pages.try_emplace(0).first);
  }
  return map.find_page(block);
}

void MapUpdater::apply_to_page(BlockMap& map, Page page, const MapEntry& entry) {
  PageSummary& summary = page->second;
  std::vector<MapEntry>& entries = summary.cached->entries;
  cache_.mark_dirty(summary);
  summary.max_version = std::max(summary.max_version, entry.get_version());
  if (entry.get_version() != 0) {
    map.written_end = std::max(map.written_end, entry.get_end());
  }
  const auto handle_removed = [&](const MapEntry& removed) {
    release_data_entry(map, removed);
    keep_repair_space(map, entry);
    --summary.data_count;
  };
  if (entry.is_data()) {
    mapped_.add(map, entry);
    ++summary.data_count;
  }

  auto position = std::lower_bound(entries.begin(), entries.end(), entry.get_begin(), EntryOrder());
  if (position != entries.end() && entry.is_data() && position->is_data() &&
      position->get_begin() == entry.get_begin()) {
    handle_removed(std::exchange(*position, entry));
    return;
  }
  if (entries.capacity() < entries.size() + 2) {
    const auto offset = position - entries.begin();
    entries.reserve(entries.size() + 16);  // Doubling would waste up to half of the cache.
    position = entries.begin() + offset;
  }
  position = erase_range(entries, position, entry.get_range(), handle_removed);
  const std::size_t index = position - entries.begin();
  if (entry.get_kind() != EntryKind::kHole) {
    entries.insert(position, entry);
  }
  if (summary.lost_count != 0 || entry.is_lost()) {
    summary.lost_count = std::ranges::count_if(entries, &MapEntry::is_lost);
  }
  const std::size_t previous_count = std::exchange(summary.entry_count, entries.size());
  // A summary does not show whether tombstones are adjacent, so those merge only to avoid a split.
  if (can_compact(map, summary) || (map.tombstone_merging == TombstoneMerging::kAdjacent &&
                                    entries.size() > max_page_entries_)) {
    compact_tombstones(entries, map.tombstone_merging);
    summary.entry_count = entries.size();
    summary.lost_count = std::ranges::count_if(entries, &MapEntry::is_lost);
  }
  if (entries.size() > max_page_entries_) {
    split_page(map, page, index);
  } else if (entries.size() < previous_count || entries.empty()) {
    check_density(map, page);
  } else {
    update_excess_pages(map);
  }
}

void MapUpdater::split_page(BlockMap& map, Page page, std::size_t changed_index) {
  std::vector<MapEntry>& entries = page->second.cached->entries;
  // A change at the end is probably sequential, so it leaves a full page behind.
  const std::size_t left_count = changed_index + 2 >= entries.size()
                                     ? std::min(entries.size() - 1, max_page_entries_)
                                     : entries.size() / 2;
  const auto right = map.pages.try_emplace(entries[left_count].get_begin()).first;
  const auto left = std::prev(right);
  cache_.create_page(map, right);
  right->second.cached->entries.assign(entries.begin() + left_count, entries.end());
  entries.resize(left_count);
  entries.shrink_to_fit();
  for (const Page half : {left, right}) {
    summarize_page(half->second);
  }
  for (const Page half : {left, right}) {
    check_density(map, half);
  }
}

void MapUpdater::update_excess_pages(BlockMap& map) {
  const std::uint64_t merged_blocks = map.used_blocks - map.overlay_data_count;
  const std::uint64_t max_count = (merged_blocks * kMaxEntrySlotsPerBlock / max_page_entries_) + 1;
  set_page_balance(map, std::ssize(map.pages) - static_cast<std::int64_t>(max_count));
}

void MapUpdater::set_page_balance(BlockMap& map, std::int64_t balance) {
  excess_page_count_ -= count_excess_pages(map);
  *map.replica_page_balance += balance - std::exchange(map.page_balance, balance);
  excess_page_count_ += count_excess_pages(map);
}

void MapUpdater::check_density(BlockMap& map, Page page) {
  update_excess_pages(map);
  const auto next = std::next(page);
  if (can_join(map, page) || can_compact(map, page->second) || page->second.entry_count == 0) {
    map.sparse_pages.insert(page->first);
    enqueue(map);
  }
  if (next != map.pages.end() && can_join(map, next)) {
    map.sparse_pages.insert(next->first);
    enqueue(map);
  }
}

bool MapUpdater::can_join(const BlockMap& map, Page right) const {
  if (right == map.pages.begin()) {
    return false;
  }
  const PageSummary& left = std::prev(right)->second;
  return std::size_t{left.entry_count} + right->second.entry_count <= max_page_entries_ * 7 / 8 &&
         !left.is_damaged && !right->second.is_damaged;
}

bool MapUpdater::can_compact(const BlockMap& map, const PageSummary& summary) const {
  return map.tombstone_merging == TombstoneMerging::kAcrossUnwritten && !summary.is_damaged &&
         std::cmp_greater(summary.count_excess_tombstones(), max_page_entries_ / 32);
}

// Returns false if work remains that no page load will resume.
bool MapUpdater::work_on_map(BlockMap& map) {
  if (!shrink_sparse_pages(map) || !merge_requested_ranges(map)) {
    return false;
  }
  if (const std::uint64_t limit = policy_.get_deferral_limit(map); limit != 0) {
    return merge_excess_entries(map, limit) && shrink_sparse_pages(map);
  }
  Interval range{map.merge_cursor, kMaxVolumeBlockCount};
  const bool is_pass_finished = merge_range(map, range);
  map.merge_cursor = is_pass_finished ? 0 : range.begin;
  if (!is_pass_finished || std::exchange(map.needs_another_pass, false) ||
      !shrink_sparse_pages(map)) {
    return false;
  }
  remove_empty_page(map);
  return true;
}

// Returns false if it had to stop.
bool MapUpdater::merge_requested_ranges(BlockMap& map) {
  while (!map.requested_ranges.empty()) {
    if (!consume_step()) {
      return false;
    }
    const auto request = map.requested_ranges.extract(map.requested_ranges.begin());
    if (Interval range{request.key(), request.mapped()}; !merge_range(map, range)) {
      request_merge(map, range);
      return false;
    }
  }
  return true;
}

// Merges whole pages from the cursor on. Returns false if it had to stop. Each load in flight will
// merge at least one entry, so the number of loads follows the excess.
bool MapUpdater::merge_excess_entries(BlockMap& map, std::uint64_t limit) {
  while (map.overlay.size() > limit + load_count_) {
    const auto entry = map.overlay.lower_bound(map.merge_cursor);
    if (entry == map.overlay.end()) {
      map.merge_cursor = 0;  // The next put continues, so that damaged pages cause no endless loop.
      break;
    }
    if (!consume_step()) {
      return false;
    }
    count_probe("store.deferred_merge");
    const std::uint64_t begin = std::max(map.merge_cursor, entry->get_begin());
    const auto page = find_or_create_page(map, begin);
    if (page->second.cached == nullptr && !page->second.is_damaged && can_start_load()) {
      map.merge_cursor = load_pages_to_merge(map, page);
      continue;
    }
    Interval range{begin, map.get_page_range(page).end};
    const bool is_finished = merge_range(map, range);
    map.merge_cursor = is_finished ? range.end : range.begin;
    if (!is_finished) {
      return false;
    }
  }
  return true;
}

// Loads the page `first` and the next ones that have overlay entries, up to a page that is cached
// or damaged. Returns the end of the last one.
std::uint64_t MapUpdater::load_pages_to_merge(BlockMap& map, Page first) {
  const std::size_t max_count = std::min(kMaxMergeBatchPages, cache_.get_max_page_count() / 4);
  PageKeys keys{first->first};
  std::uint64_t end = map.get_page_range(first).end;
  for (auto entry = map.overlay.lower_bound(end);
       entry != map.overlay.end() && keys.size() < max_count;
       entry = map.overlay.lower_bound(end)) {
    const auto page = map.find_page(std::max(end, entry->get_begin()));
    if (page->second.cached != nullptr || page->second.is_damaged) {
      break;
    }
    keys.push_back(page->first);
    end = map.get_page_range(page).end;
  }
  count_load(keys.size());
  cache_.fetch(map, keys,
               [this, count = keys.size()](const PageCache::Pins&) { load_count_ -= count; });
  for (const std::uint32_t key : keys) {
    map.pages.at(key).cached->is_merge_requested = true;
  }
  return end;
}

// Merges the overlay entries in `range` or starts loading their pages, and advances range.begin.
// Returns false if it had to stop.
bool MapUpdater::merge_range(BlockMap& map, Interval& range) {
  while (range.begin < range.end) {
    const auto entry = map.overlay.lower_bound(range.begin);
    if (entry == map.overlay.end() || entry->get_begin() >= range.end) {
      break;
    }
    if (!consume_step()) {
      return false;
    }
    range.begin = std::max(range.begin, entry->get_begin());
    const auto page = find_or_create_page(map, range.begin);
    const Interval page_range = map.get_page_range(page);
    if (page->second.is_damaged && map.is_covered_by_overlay(page_range)) {
      drop_page(map, page);
      range.begin = page_range.begin;
    } else if (page->second.is_loaded()) {
      const MapEntry piece = entry->clip(page_range);
      remove_from_overlay(map, entry, piece.get_range());
      apply_to_page(map, page, piece);
      range.begin = piece.get_end();
    } else if (page->second.is_damaged) {
      range.begin = page_range.end;
    } else if (page->second.cached == nullptr && can_start_load() &&
               policy_.is_nearly_full(get_used_blocks())) {
      // Such a store defers no merge, and does not finish opening until these pages are merged.
      range.begin = load_pages_to_merge(map, page);
    } else if (page->second.cached != nullptr || can_start_load()) {
      if (page->second.cached == nullptr) {
        count_load();
        cache_.fetch(map, {page->first}, [this](const PageCache::Pins&) { --load_count_; });
      }
      page->second.cached->is_merge_requested = true;
      range.begin = page_range.end;
    } else {
      return false;
    }
  }
  return true;
}

// Returns false if it had to stop.
bool MapUpdater::shrink_sparse_pages(BlockMap& map) {
  while (!map.sparse_pages.empty()) {
    if (!can_start_load() || !consume_step()) {
      return false;
    }
    shrink_page(map, map.sparse_pages.extract(map.sparse_pages.begin()).value());
  }
  return true;
}

void MapUpdater::shrink_page(BlockMap& map, std::uint32_t key) {
  const auto page = map.pages.find(key);
  if (page == map.pages.end()) {
    return;
  }
  if (can_join(map, page)) {
    if (require_pages(map, {std::prev(page)->first, key})) {
      join_pages(map, page);
    }
  } else if (can_compact(map, page->second) && require_pages(map, {key})) {
    cache_.mark_dirty(page->second);
    compact_tombstones(page->second.cached->entries, map.tombstone_merging);
    summarize_page(page->second);
    check_density(map, page);
  }
}

// Returns whether the pages are loaded. If not, it loads them and shrinks the last one while they
// are pinned. By the next turn of `map`, the other maps' pages might have evicted them.
bool MapUpdater::require_pages(BlockMap& map, const PageKeys& keys) {
  if (std::ranges::all_of(keys, [&](std::uint32_t key) { return map.pages.at(key).is_loaded(); })) {
    return true;
  }
  count_load();
  cache_.fetch(map, keys,
               [this, key = keys.back(), owner = maps_.at(map.id)](const PageCache::Pins&) {
                 --load_count_;
                 if (!owner->pages.contains(key)) {
                   return;
                 }
                 if (can_merge()) {
                   shrink_page(*owner, key);
                 } else {
                   owner->sparse_pages.insert(key);
                 }
                 enqueue(*owner);
               });
  return false;
}

void MapUpdater::join_pages(BlockMap& map, Page right) {
  count_probe("store.pages_joined");
  PageSummary& left = std::prev(right)->second;
  std::vector<MapEntry>& entries = left.cached->entries;
  const std::vector<MapEntry>& moved = right->second.cached->entries;
  entries.insert(entries.end(), moved.begin(), moved.end());
  compact_tombstones(entries, TombstoneMerging::kNone);
  cache_.mark_dirty(left);
  summarize_page(left);
  cache_.remove_page(right->second);
  check_density(map, std::prev(map.pages.erase(right)));
}

// Excess pages last only where tombstones cannot merge: in an incomplete replica, between lost
// entries, or above another map or a parent. Trims get half of them, and one replica at most half
// as many as that leaves to the others.
bool MapUpdater::has_share_for_trims(const BlockMap& map) {
  const std::uint64_t count = count_excess_pages(map);
  // The pages that a replica's data entitles it to become excess ones when it frees that data.
  if (count == 0) {
    return excess_page_count_ < get_max_excess_pages() * 5 / 8;
  }
  return excess_page_count_ + (2 * count) < get_max_excess_pages() / 2 &&
         has_overflow_space(kMaxUsedPercentForTrims);
}

// The source of a copy bounds its tombstones. Nothing bounds those of records, so for these one
// replica gets at most twice as many pages as remain.
bool MapUpdater::has_share_for_recovery(const BlockMap& map, MapDemand demand) {
  const std::uint64_t count = count_excess_pages(map);
  const std::uint64_t margin = demand == MapDemand::kRecord ? count / 2 : 0;
  return count == 0 || (excess_page_count_ + margin < get_max_excess_pages() &&
                        has_overflow_space(kMaxUsedPercentForRecovery));
}

std::uint64_t MapUpdater::get_max_excess_pages() const {
  return (geometry_.page_blocks / kExcessPageDivisor) +
         (geometry_.get_overlay_limit() / kOverlayEntriesPerOverflowPage);
}

bool MapUpdater::has_overflow_space(std::uint64_t max_used_percent) {
  const std::uint64_t count = count_overflow_pages();
  return count == 0 ||
         (get_used_blocks() + count) * 100 < geometry_.capacity_blocks * max_used_percent;
}

// The entries above an unreadable page stay in the overlay, which must fit into a checkpoint, and
// the blocks that they replace stay allocated.
bool MapUpdater::is_blocked_by_unreadable_pages(const BlockMap& map) {
  return (overlay_size_ > policy_.get_overlay_limit(get_used_blocks()) * 3 / 4 ||
          (map.repair_space.get_page_blocks() != 0 && is_filled_by_duplicates())) &&
         std::ranges::any_of(map.pages, [](const auto& page) { return page.second.is_unreadable; });
}

// A store that is this full defers no merge, so the overlay of a damaged map is above such pages.
bool MapUpdater::is_filled_by_duplicates() {
  if (get_used_blocks() * 100 <= geometry_.capacity_blocks * kMaxUsedPercentWithDuplicates) {
    return false;
  }
  std::uint64_t duplicate_blocks = 0;
  for (const auto& [id, map] : maps_) {
    if (map->repair_space.get_page_blocks() != 0) {
      duplicate_blocks += map->repair_space.get_unswept_blocks() + map->overlay_data_count;
    }
  }
  return duplicate_blocks > kMaxDuplicateBlocks;
}

std::uint64_t MapUpdater::count_overflow_pages() const {
  return subtract_saturating(excess_page_count_, geometry_.page_blocks / kExcessPageDivisor);
}

void MapUpdater::restore_page(BlockMap& map, Interval range) {
  count_probe("store.page_restored");
  const auto page = map.find_page(range.begin);
  page->second.is_damaged = false;
  page->second.is_unreadable = false;
  const auto replaced_count =
      std::ranges::count_if(list_overlay_entries(map, range), &MapEntry::is_data);
  update_repair_space(map, &RepairSpace::record_repair,
                      subtract_saturating(page->second.data_count, replaced_count));
  update_repair_space(map, &RepairSpace::restore_page, page->second.data_count);
  map.erase_lowered_entries(range);
  request_merge(map, range);
  check_density(map, page);
  if (mapped_.is_sweep_pending() && !mapped_.is_sweeping()) {
    mapped_.request_sweep();
  }
}

// Frees the only page of a map that has no entries.
void MapUpdater::remove_empty_page(BlockMap& map) {
  if (map.pages.size() != 1) {
    return;
  }
  PageSummary& summary = map.pages.begin()->second;
  if (summary.entry_count != 0 || summary.is_damaged ||
      (summary.cached != nullptr && !summary.is_loaded())) {
    return;
  }
  cache_.remove_page(summary);
  map.pages.clear();
}

// Frees the last pages of a removed map without writing one, which a merge of its hole would need.
// A checkpoint then makes their locations available. Only the first page may begin at block 0.
void MapUpdater::free_removed_pages(BlockMap& map) {
  for (auto page = map.pages.end(); page != map.pages.begin() && remaining_steps_ != 0;) {
    --page;
    PageSummary& summary = page->second;
    if (summary.is_damaged || (page->first == 0 && map.pages.size() > 1)) {
      continue;
    }
    if (!summary.is_loaded()) {
      if (summary.cached == nullptr && can_start_load()) {
        count_load();
        cache_.fetch(map, {page->first}, [this, owner = maps_.at(map.id)](const PageCache::Pins&) {
          --load_count_;
          if (can_free_pages()) {  // While the page is pinned.
            free_removed_pages(*owner);
          }
        });
      }
      return;
    }
    --remaining_steps_;
    page = free_page(map, page);
  }
}

// The same for the loaded pages in `range` of which the overlay replaces every entry.
void MapUpdater::free_covered_pages(BlockMap& map, Interval range) {
  if (map.pages.empty()) {
    return;
  }
  const auto is_covered = [&](const MapEntry& entry) {
    return map.is_covered_by_overlay(entry.get_range());
  };
  for (auto page = map.find_page(range.begin);
       page != map.pages.end() && page->first < range.end;) {
    const bool can_free = page->first != 0 && page->second.is_loaded() &&
                          !std::prev(page)->second.is_damaged &&
                          std::ranges::all_of(page->second.cached->entries, is_covered);
    page = can_free ? free_page(map, page) : std::next(page);
  }
}

// Requires a loaded page. Returns the next one.
MapUpdater::Page MapUpdater::free_page(BlockMap& map, Page page) {
  count_probe("store.page_freed_without_a_write");
  for (const MapEntry& entry : page->second.cached->entries) {
    if (entry.is_data()) {
      release_data_entry(map, entry);
    }
  }
  cache_.remove_page(page->second);
  page = map.pages.erase(page);
  update_excess_pages(map);
  return page;
}

void MapUpdater::release_data_entry(BlockMap& map, const MapEntry& entry) {
  if (!mapped_.remove(map, entry)) {
    io_.fail(describe_unallocated_block(map, entry));
  }
  --map.used_blocks;
}

// Call for each data block that `entry` replaces.
void MapUpdater::keep_repair_space(BlockMap& map, const MapEntry& entry) {
  if (entry.is_lost() && map.has_replayed_loss) {
    update_repair_space(map, &RepairSpace::add_released_blocks, 1);
  }
}

void MapUpdater::drop_page(BlockMap& map, Page page) {
  count_probe("store.page_dropped");
  map.used_blocks -= page->second.data_count;
  update_repair_space(map, &RepairSpace::drop_page, page->second.data_count);
  map.erase_lowered_entries(map.get_page_range(page));
  cache_.create_page(map, page);
  mapped_.request_sweep();
  io_.request_progress();
  check_density(map, page);
}

void MapUpdater::handle_page_load(BlockMap& map, Page page) {
  if (page->second.is_damaged) {
    update_repair_space(map, &RepairSpace::add_damaged_page, page->second.data_count);
    if (!map.is_removed) {
      damage_handler_(map, page);
    }
  }
  if (page->second.is_loaded() && std::next(page) == map.pages.end()) {
    const std::vector<MapEntry>& entries = page->second.cached->entries;
    map.written_end =
        std::min(map.written_end, entries.empty() ? page->first : entries.back().get_end());
  }
  if (policy_.get_deferral_limit(map) != 0 && !page->second.is_damaged &&
      !page->second.cached->is_merge_requested) {
    return;  // A merge after each read would write as many pages as no deferral.
  }
  Interval range = map.get_page_range(page);
  if (page->second.is_damaged && !map.is_removed && !map.is_covered_by_overlay(range)) {
    report_damage(map, range);
  }
  const std::uint64_t used_blocks = get_used_blocks();
  remaining_steps_ = kStepsPerIteration;
  if (page->second.is_damaged && map.is_removed) {
    replace_in_overlay(map, MapEntry::for_range(range, 0, EntryKind::kHole));
  } else if (!merge_range(map, range) || map.is_removed) {
    request_merge(map, range);
  }
  has_background_release_ |= get_used_blocks() < used_blocks;
}

bool MapUpdater::can_start_load() const {
  return load_count_ < (load_credit_ != 0 ? kMaxLoadCount : kBulkLoadCount);
}

void MapUpdater::count_load(std::size_t count) {
  load_credit_ -= std::min(load_credit_, count);
  load_count_ += count;
}

bool MapUpdater::consume_step() {
  if (remaining_steps_ == 0 || !can_merge()) {
    return false;
  }
  --remaining_steps_;
  return true;
}

}  // namespace catena
