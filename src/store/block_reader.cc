#include "store/block_reader.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"

namespace catena {
namespace {

constexpr std::size_t kMaxScanPageCount = 16;
constexpr std::size_t kMaxScanStepCount = 4096;

using MapEntries = absl::InlinedVector<MapEntry, 4>;

Extent make_extent(const MapEntry& entry) {
  return {entry.get_begin(), entry.get_end() - entry.get_begin(), entry.get_version(),
          static_cast<ExtentKind>(entry.get_kind())};
}

bool is_selected(const MapEntry& entry, const IntervalSet& versions) {
  const LogIndex version = entry.get_version();
  return versions.overlaps(
      {make_extent(entry).has_version_bound() ? LogIndex{0} : version, version + 1});
}

// Removes the entries that `request` does not select or has no space for. Lowers `next_block` to
// the first of the latter.
void select_entries(MapEntries& entries, const ScanRequest& request, std::uint64_t& next_block) {
  std::size_t count = 0;
  std::size_t data_count = 0;
  for (const MapEntry entry : entries) {
    if (!is_selected(entry, request.versions)) {
      continue;
    }
    data_count += entry.is_data() ? 1 : 0;
    if (count == kMaxBatchExtentCount || data_count > std::max(request.max_block_count, 1U)) {
      next_block = entry.get_begin();
      break;
    }
    entries[count++] = entry;
  }
  entries.resize(count);
}

void add_extent(std::vector<Extent>& extents, const Extent& extent) {
  if (!extents.empty() && extents.back().version == extent.version &&
      extents.back().kind == extent.kind &&
      extents.back().first_block + extents.back().block_count == extent.first_block) {
    extents.back().block_count += extent.block_count;
  } else {
    extents.push_back(extent);
  }
}

std::vector<std::uint64_t> list_lost_blocks(const MapEntries& entries) {
  std::vector<std::uint64_t> blocks;
  for (const MapEntry& entry : entries | std::views::filter(&MapEntry::is_lost)) {
    std::ranges::copy(std::views::iota(entry.get_begin(), entry.get_end()),
                      std::back_inserter(blocks));
  }
  return blocks;
}

// Removes the elements of `element_size` bytes at the ascending `indexes`.
void erase_elements(Buffer& buffer, std::size_t element_size,
                    const std::vector<std::size_t>& indexes) {
  for (const std::size_t index : std::views::reverse(indexes)) {
    std::shift_left(buffer.data() + (index * element_size), buffer.data() + buffer.size(),
                    static_cast<std::ptrdiff_t>(element_size));
    buffer = buffer.slice(0, buffer.size() - element_size);
  }
}

ScanResult make_scan_result(const MapEntries& entries, std::uint64_t next_block,
                            bool has_unreadable_page, LoadedBlocks loaded) {
  ScanResult result{.batch = {{}, std::move(loaded.blocks)},
                    .next_block = next_block,
                    .has_read_error = has_unreadable_page || !loaded.io_status};
  std::size_t data_index = 0;
  for (const MapEntry& entry : entries) {
    Extent extent = make_extent(entry);
    if (entry.is_data() && std::ranges::binary_search(loaded.damaged_indexes, data_index++)) {
      extent.kind = ExtentKind::kLost;
    }
    add_extent(result.batch.extents, extent);
  }
  erase_elements(result.batch.blocks.checksums, kChecksumSize, loaded.damaged_indexes);
  erase_elements(result.batch.blocks.data, kBlockSize, loaded.damaged_indexes);
  return result;
}

}  // namespace

Status check_map_exists(const BlockMap& map) {
  if (map.is_removed) {
    return make_error(ErrorCode::kNotFound, "replica of volume={} was removed", map.volume);
  }
  return {};
}

template <typename Value, typename Retry>
bool BlockReader::require_complete(BlockMap& map, const MapLookup& lookup,
                                   Store::Completion<Value>& completion, Retry retry) {
  if (Status status = check_map_exists(map); !status) {
    complete_later(state_.io, std::move(completion), std::unexpected(std::move(status.error())));
    return false;
  }
  if (lookup.needs_fetch) {
    state_.cache.fetch(map, lookup.page_keys,
                       [retry = std::move(retry), completion = std::move(completion)](
                           const PageCache::Pins&) mutable { retry(std::move(completion)); });
  }
  return !lookup.needs_fetch;
}

void BlockReader::read(const std::shared_ptr<BlockMap>& map, Interval range,
                       Store::Completion<ReadResult> completion) {
  MapLookup lookup;
  map->look_up(range, lookup);
  if (!require_complete(*map, lookup, completion,
                        [this, map, range](auto done) { read(map, range, std::move(done)); })) {
    return;
  }
  if (std::vector<std::uint64_t> lost_blocks = list_lost_blocks(lookup.entries);
      !lost_blocks.empty() || std::ranges::none_of(lookup.entries, &MapEntry::is_data)) {
    complete_later(state_.io, std::move(completion),
                   ReadResult{.damaged_blocks = std::move(lost_blocks)});
    return;
  }
  auto finish = [range, completion = std::move(completion)](LoadedBlocks loaded) mutable {
    ReadResult result{std::move(loaded.blocks), {}, loaded.disk_request_count};
    for (const std::size_t index : loaded.damaged_indexes) {
      result.damaged_blocks.push_back(range.begin + index);
    }
    completion(std::move(result));
  };
  DataReferences blocks(range.end - range.begin);
  for (const MapEntry& entry : lookup.entries) {
    if (entry.is_data()) {
      blocks[entry.get_begin() - range.begin] = entry.get_data_reference();
    }
  }
  blocks.size() == 1 ? load_single_block(blocks.front(), std::move(finish))
                     : load_blocks(state_, blocks, std::move(finish));
}

void BlockReader::load_single_block(DataReference block, LoadCallback callback) {
  auto& callbacks = pending_loads_[block.location];
  callbacks.push_back(std::move(callback));
  if (callbacks.size() > 1) {
    count_probe("store.read_joined");
    return;
  }
  load_blocks(state_, {block}, [this, location = block.location](const LoadedBlocks& loaded) {
    auto pending = pending_loads_.extract(location);
    for (LoadCallback& waiter : pending.mapped()) {
      waiter(loaded);
    }
  });
}

void BlockReader::scan(const std::shared_ptr<BlockMap>& map, const ScanRequest& request,
                       Store::Completion<ScanResult> completion) {
  MapLookup lookup{.max_entry_count = std::clamp<std::size_t>(
                       request.max_block_count, kMaxPageEntries * 2, kMaxBatchExtentCount),
                   .max_page_count = kMaxScanPageCount,
                   .remaining_steps = kMaxScanStepCount};
  std::uint64_t next_block = request.range.end;
  if (!request.versions.empty()) {
    lookup.min_version = request.versions.get_intervals().front().begin;
    next_block = map->look_up(request.range, lookup);
  }
  if (!require_complete(*map, lookup, completion,
                        [this, map, request](auto done) { scan(map, request, std::move(done)); })) {
    return;
  }
  select_entries(lookup.entries, request, next_block);
  DataReferences blocks;
  bool has_unreadable_page = false;
  for (const MapEntry& entry : lookup.entries) {
    has_unreadable_page |= entry.is_lost() && map->is_unreadable(entry.get_begin());
    if (entry.is_data()) {
      blocks.push_back(entry.get_data_reference());
    }
  }
  if (!request.include_data || blocks.empty()) {
    complete_later(state_.io, std::move(completion),
                   make_scan_result(lookup.entries, next_block, has_unreadable_page, {}));
    return;
  }
  load_blocks(
      state_, blocks,
      [this, map, entries = std::move(lookup.entries), next_block, has_unreadable_page,
       completion = std::move(completion)](LoadedBlocks loaded) mutable {
        if (!loaded.io_status) {
          auto data_entries = entries | std::views::filter(&MapEntry::is_data);
          error_handler_(
              map, std::ranges::next(data_entries.begin(), loaded.unreadable_index)->get_begin());
        }
        completion(make_scan_result(entries, next_block, has_unreadable_page, std::move(loaded)));
      });
}

void BlockReader::find_allocated(const std::shared_ptr<BlockMap>& map, Interval range,
                                 std::size_t max_interval_count,
                                 Store::Completion<AllocatedBlocks> completion) {
  max_interval_count = std::min(max_interval_count, kMaxBatchExtentCount);
  // The start of one more interval shows where the last requested one ends.
  MapLookup lookup{.needs_only_allocation = true,
                   .max_entry_count = max_interval_count + 1,
                   .max_page_count = kMaxScanPageCount,
                   .remaining_steps = kMaxScanStepCount};
  std::uint64_t next_block = map->look_up(range, lookup);
  if (!require_complete(*map, lookup, completion, [=, this](auto done) {
        find_allocated(map, range, max_interval_count, std::move(done));
      })) {
    return;
  }
  if (const auto& intervals = lookup.allocated.get_intervals();
      intervals.size() > max_interval_count) {
    next_block = intervals[max_interval_count].begin;
  }
  complete_later(
      state_.io, std::move(completion),
      AllocatedBlocks{lookup.allocated.intersect({{range.begin, next_block}}), next_block});
}

}  // namespace catena
