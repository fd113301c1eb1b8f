#include "store/block_map.h"

#include <algorithm>

#include "base/probe.h"

namespace catena {
namespace {

void add_if_selected(const MapEntry& entry, Interval range, MapLookup& lookup) {
  if (lookup.needs_only_allocation) {
    if (entry.is_data() || entry.is_lost()) {
      lookup.allocated.add(entry.clip(range).get_range());
    }
  } else if (entry.get_version() >= lookup.min_version && entry.get_kind() != EntryKind::kHole) {
    lookup.entries.push_back(entry.clip(range));
  }
}

}  // namespace

// Returns the entry for a prefix of `range` of a damaged page. With max_version=0 the page held no
// write, so nothing is lost. No scan would select a lost entry of that version for repair.
MapEntry BlockMap::make_substitute_entry(const PageSummary& summary, Interval range) const {
  if (range.begin >= written_end) {
    return MapEntry::for_range(range, 0, EntryKind::kTombstone);
  }
  range.end = std::min(range.end, written_end);
  if (const auto entry = lowered_entries.lower_bound(range.begin); entry != lowered_entries.end()) {
    if (entry->get_begin() <= range.begin) {
      return entry->clip(range);
    }
    range.end = std::min(range.end, entry->get_begin());
  }
  return MapEntry::for_range(range, summary.max_version,
                             summary.max_version == 0 ? EntryKind::kTombstone : EntryKind::kLost);
}

bool BlockMap::is_unreadable(std::uint64_t block) {
  return !pages.empty() && find_page(block)->second.is_unreadable && !overlay.contains(block);
}

BlockMap::Overlay::iterator BlockMap::erase_lowered_entries(Interval range) {
  return erase_range(lowered_entries, lowered_entries.lower_bound(range.begin), range,
                     [](const MapEntry&) {});
}

Interval BlockMap::get_page_range(Directory::const_iterator page) const {
  const auto next = std::next(page);
  return {page->first, next == pages.end() ? kMaxVolumeBlockCount : next->first};
}

bool BlockMap::is_covered_by_overlay(Interval range) const {
  for (auto entry = overlay.lower_bound(range.begin);
       range.begin < range.end && entry != overlay.end() && entry->get_begin() <= range.begin;
       ++entry) {
    range.begin = entry->get_end();
  }
  return range.begin >= range.end;
}

std::vector<MapEntry> BlockMap::list_lost_entries(std::uint32_t page_key,
                                                  std::size_t max_count) const {
  std::vector<MapEntry> entries;
  const auto page = pages.find(page_key);
  if (page == pages.end() || !page->second.is_damaged) {
    return entries;
  }
  Interval range = get_page_range(page);
  if (page->second.is_unreadable) {
    range.begin = std::max(range.begin, written_end);
  }
  for (auto newer = overlay.lower_bound(range.begin);
       range.begin < range.end && entries.size() < max_count;) {
    const std::uint64_t end =
        newer == overlay.end() ? range.end : std::min(range.end, newer->get_begin());
    if (range.begin < end) {
      entries.push_back(make_substitute_entry(page->second, {range.begin, end}));
      range.begin = entries.back().get_end();
    } else {
      range.begin = (newer++)->get_end();
    }
  }
  return entries;
}

std::uint64_t BlockMap::look_up(Interval range, MapLookup& lookup) {
  const std::uint64_t end = std::min(range.end, kMaxVolumeBlockCount);
  auto newer = overlay.lower_bound(range.begin);
  for (std::uint64_t block = range.begin; block < end;) {
    if (lookup.remaining_steps == 0 ||
        lookup.entries.size() + lookup.allocated.get_intervals().size() >= lookup.max_entry_count ||
        lookup.page_keys.size() >= lookup.max_page_count) {
      return block;
    }
    --lookup.remaining_steps;
    const std::uint64_t gap_end = newer == overlay.end() ? end : std::min(end, newer->get_begin());
    if (block < gap_end) {
      block = pages.empty() ? gap_end : look_up_page({block, gap_end}, lookup);
    } else {
      add_if_selected(*newer, range, lookup);
      block = (newer++)->get_end();
    }
  }
  return range.end;
}

// Handles the part of `range` in the page that contains range.begin, and returns the end of it.
std::uint64_t BlockMap::look_up_page(Interval range, MapLookup& lookup) {
  const auto page = find_page(range.begin);
  const PageSummary& summary = page->second;
  const Interval page_range = get_page_range(page);
  range.end = std::min(range.end, page_range.end);
  if (lookup.needs_only_allocation && !summary.is_damaged && summary.lost_count == 0 &&
      (summary.data_count == 0 || summary.data_count == page_range.end - page_range.begin)) {
    if (summary.data_count != 0) {
      lookup.allocated.add(range);
    }
    return range.end;
  }
  // A scan of all versions also reads the pages without any write, so that a scrub verifies them.
  if (summary.max_version < lookup.min_version && lookup.min_version > 1) {
    return range.end;
  }
  if (summary.is_damaged) {
    const MapEntry entry = make_substitute_entry(summary, range);
    add_if_selected(entry, range, lookup);
    return entry.get_end();
  }
  if (lookup.page_keys.empty() || lookup.page_keys.back() != page->first) {
    lookup.page_keys.push_back(page->first);
  }
  if (!summary.is_loaded()) {
    lookup.needs_fetch = true;
    return range.end;
  }
  summary.cached->is_referenced = true;
  const std::vector<MapEntry>& entries = summary.cached->entries;
  for (auto entry = std::lower_bound(entries.begin(), entries.end(), range.begin, EntryOrder());
       entry != entries.end() && entry->get_begin() < range.end; ++entry) {
    add_if_selected(*entry, range, lookup);
  }
  return range.end;
}

void compact_tombstones(std::vector<MapEntry>& entries, TombstoneMerging merging) {
  std::size_t count = 0;
  for (const MapEntry entry : entries) {
    if (merging == TombstoneMerging::kAdjacent && entry.get_version() == 0 && !entry.is_data()) {
      continue;  // It stands for unwritten blocks.
    }
    if (count != 0 && !entry.is_data() && !entries[count - 1].is_data()) {
      MapEntry& previous = entries[count - 1];
      const bool is_adjacent = previous.get_end() == entry.get_begin();
      const bool may_merge = merging == TombstoneMerging::kAcrossUnwritten ||
                             (merging == TombstoneMerging::kAdjacent && is_adjacent);
      const bool is_same_tombstone = is_adjacent && previous.get_version() == entry.get_version() &&
                                     previous.get_kind() == entry.get_kind();
      if (is_same_tombstone || (may_merge && !entry.is_lost() && !previous.is_lost())) {
        previous =
            MapEntry::for_range({previous.get_begin(), entry.get_end()},
                                std::max(previous.get_version(), entry.get_version()),
                                is_same_tombstone ? entry.get_kind() : EntryKind::kMergedTombstone);
        continue;
      }
    }
    entries[count++] = entry;
  }
  if (count < entries.size()) {
    count_probe("store.tombstones_compacted");
    entries.resize(count);
  }
}

}  // namespace catena
