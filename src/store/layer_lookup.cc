#include "store/layer_lookup.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace catena {
namespace {

// With one page, a lookup would stop at the first overlay entry.
constexpr std::size_t kMinPageCount = 2;

void add_pages(BlockMap& map, const MapLookup& part, LayerLookup& lookup) {
  lookup.needs_fetch |= part.needs_fetch;
  if (part.page_keys.empty()) {
    return;
  }
  auto* request = std::ranges::find(lookup.pages, &map, &PageCache::Request::map);
  PageKeys& keys = request == lookup.pages.end()
                       ? lookup.pages.emplace_back(PageCache::Request{&map, {}}).keys
                       : request->keys;
  for (const std::uint32_t key : part.page_keys) {
    if (keys.empty() || keys.back() != key) {
      keys.push_back(key);
    }
  }
}

// Passes the blocks for which no lower map is needed now to `resolve`.
void look_up_blocks(BlockMap& map, Interval range, bool is_only_map, LayerLookup& lookup,
                    auto resolve) {
  MapLookup part;
  map.look_up(range, part);
  if (part.needs_fetch || !is_only_map) {  // Another map's fetch must not evict these pages.
    add_pages(map, part, lookup);
  }
  if (part.needs_fetch) {
    resolve(range);
  }
  for (const MapEntry& entry : part.entries) {
    if (entry.get_version() != 0) {
      lookup.entries.push_back({entry, &map});
      resolve(entry.get_range());
    }
  }
}

// Puts the entries of the next higher `map` on top of `entries`, and drops everything from `end`
// on.
void add_upper_entries(BlockMap& map, const MapLookup& part, std::uint64_t end,
                       LayerEntries& entries) {
  LayerEntries lower_entries;
  lower_entries.swap(entries);
  const auto* lower = lower_entries.begin();
  const auto add_lower_entries = [&](Interval gap) {
    for (; gap.begin < gap.end && lower != lower_entries.end() && lower->get_begin() < gap.end;
         ++lower) {
      if (lower->get_end() > gap.begin) {
        entries.push_back({lower->clip(gap), lower->map});
      }
      if (lower->get_end() > gap.end) {
        break;
      }
    }
  };
  std::uint64_t block = 0;
  for (const MapEntry& entry : part.entries) {
    if (entry.get_version() != 0) {
      add_lower_entries({block, entry.get_begin()});
      entries.push_back({entry, &map});
      block = entry.get_end();
    }
  }
  add_lower_entries({block, end});
}

void add_upper_allocation(const MapLookup& part, std::uint64_t end, IntervalSet& allocated) {
  for (const MapEntry& entry : part.entries) {
    if (entry.is_data() || entry.is_lost()) {
      allocated.add(entry.get_range());
    } else if (entry.get_version() != 0) {
      allocated.remove(entry.get_range());
    }
  }
  allocated.remove({end, kMaxVolumeBlockCount});
}

// Lowers `end` so that the work for each further map stays bounded.
void truncate_lookup(LayerLookup& lookup, std::size_t max_count, std::uint64_t& end) {
  if (lookup.entries.size() > max_count) {
    end = lookup.entries[max_count].get_begin();
    lookup.entries.resize(max_count);
  }
  if (const auto& intervals = lookup.allocated.get_intervals(); intervals.size() > max_count) {
    end = intervals[max_count].begin;
    lookup.allocated.remove({end, kMaxVolumeBlockCount});
  }
}

}  // namespace

std::uint64_t look_up_range(MapSpan maps, Interval range, const MapLookup& limits,
                            LayerLookup& lookup) {
  lookup.entries.clear();
  if (maps.empty()) {
    return range.end;
  }
  // Only the lowest map may skip entries, since those of the others hide older ones.
  MapLookup lowest = limits;
  range.end = maps.front()->look_up(range, lowest);
  add_pages(*maps.front(), lowest, lookup);
  lookup.allocated = std::move(lowest.allocated);
  for (const MapEntry& entry : lowest.entries) {
    lookup.entries.push_back({entry, maps.front().get()});
  }
  const std::size_t max_entry_count = std::max(limits.max_entry_count, kMaxPageEntries);
  for (const auto& map : maps.subspan(1)) {
    MapLookup part{.min_version = 0,
                   .max_entry_count = max_entry_count,
                   .max_page_count = std::max(limits.max_page_count / maps.size(), kMinPageCount),
                   .remaining_steps = limits.remaining_steps};
    range.end = map->look_up(range, part);
    add_pages(*map, part, lookup);
    limits.needs_only_allocation ? add_upper_allocation(part, range.end, lookup.allocated)
                                 : add_upper_entries(*map, part, range.end, lookup.entries);
    truncate_lookup(lookup, max_entry_count, range.end);
  }
  return range.end;
}

void look_up_view(const LayerStack& layers, LogIndex view_index, Interval range,
                  LayerLookup& lookup) {
  if (layers.get_maps().size() == 1 || range.begin == range.end) {
    look_up_blocks(*layers.get_maps().front(), range, true, lookup, [](Interval) {});
    return;
  }
  // Each block has its bound until it is resolved, or waits for a page, and then 0.
  std::array<LogIndex, kMaxTransferBlockCount> bound_array;
  const std::span bounds = std::span(bound_array).first(range.end - range.begin);
  for (std::size_t index = 0; index < bounds.size(); ++index) {
    bounds[index] = std::min(view_index, layers.get_index().get_bound(range.begin + index));
  }
  const auto resolve = [&](Interval blocks) {
    std::ranges::fill(bounds.subspan(blocks.begin - range.begin, blocks.end - blocks.begin), 0);
  };
  for (LogIndex bound = std::ranges::max(bounds); bound != 0; bound = std::ranges::max(bounds)) {
    BlockMap& map = *layers.get_maps({0, bound + 1}).back();
    const auto is_candidate = [&](LogIndex other) { return other >= map.first_version; };
    for (auto first = std::ranges::find_if(bounds, is_candidate); first != bounds.end();) {
      const auto last = std::find_if_not(first, bounds.end(), is_candidate);
      std::fill(first, last, map.first_version - 1);
      const std::uint64_t begin = range.begin + (first - bounds.begin());
      look_up_blocks(map, {begin, begin + (last - first)}, false, lookup, resolve);
      first = std::find_if(last, bounds.end(), is_candidate);
    }
  }
  std::ranges::sort(lookup.entries, EntryOrder());
}

}  // namespace catena
