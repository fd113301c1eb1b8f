#include "store/block_reader.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"

namespace catena {
namespace {

constexpr std::size_t kMaxScanPageCount = 16;
constexpr std::size_t kMaxScanStepCount = 4096;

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
void select_entries(LayerEntries& entries, const ScanRequest& request, std::uint64_t& next_block) {
  std::size_t count = 0;
  std::size_t data_count = 0;
  for (const LayerEntry entry : entries) {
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

// Returns a result with the lost and the unwritten blocks, and no data.
ReadResult describe_range(const LayerEntries& entries, Interval range, bool has_parent) {
  ReadResult result;
  if (has_parent) {
    result.unwritten_blocks.add(range);
  }
  for (const LayerEntry& entry : entries) {
    if (has_parent) {
      result.unwritten_blocks.remove(entry.get_range());
    }
    for (std::uint64_t block = entry.get_begin(); entry.is_lost() && block < entry.get_end();
         ++block) {
      result.damaged_blocks.push_back(block);
      result.damaged_versions.push_back(entry.get_version());
    }
  }
  return result;
}

MapLookup make_interval_limits(std::size_t max_interval_count) {
  // The start of one more interval shows where the last requested one ends.
  return {.max_entry_count = std::min(max_interval_count, kMaxBatchExtentCount) + 1,
          .max_page_count = kMaxScanPageCount,
          .remaining_steps = kMaxScanStepCount};
}

AllocatedBlocks keep_first_intervals(IntervalSet blocks, std::uint64_t next_block,
                                     std::size_t max_interval_count) {
  max_interval_count = std::min(max_interval_count, kMaxBatchExtentCount);
  if (const auto& intervals = blocks.get_intervals(); intervals.size() > max_interval_count) {
    next_block = intervals[max_interval_count].begin;
  }
  blocks.remove({next_block, kMaxVolumeBlockCount});
  return {std::move(blocks), next_block};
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

// Adds the extents and blocks to `result`.
ScanResult fill_scan_result(ScanResult result, const LayerEntries& entries, LoadedBlocks loaded) {
  result.batch.blocks = std::move(loaded.blocks);
  result.has_read_error |= !loaded.io_status;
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

Status check_view_exists(const LayerStack& layers, LogIndex view_index) {
  if (layers.is_removed()) {
    return make_error(ErrorCode::kNotFound, "replica of volume={} was removed",
                      layers.get_volume());
  }
  if (!layers.get_layout().has_view(view_index)) {
    return make_error(ErrorCode::kNotFound, "replica of volume={} has no snapshot with index={}",
                      layers.get_volume(), view_index);
  }
  return {};
}

template <typename Value>
bool BlockReader::require_success(Status status, Store::Completion<Value>& completion) {
  if (status) {
    return true;
  }
  complete_later(state_.io, std::move(completion), std::unexpected(std::move(status.error())));
  return false;
}

template <typename Value, typename Retry>
void BlockReader::fetch_pages(const LayerLookup& lookup, Store::Completion<Value> completion,
                              Retry retry) {
  state_.cache.fetch(lookup.pages,
                     [retry = std::move(retry), completion = std::move(completion)](
                         const PageCache::Pins&) mutable { retry(std::move(completion)); });
}

void BlockReader::read(const Layers& layers, LogIndex view_index, Interval range,
                       Store::Completion<ReadResult> completion) {
  if (!require_success(check_view_exists(*layers, view_index), completion)) {
    return;
  }
  LayerLookup lookup;
  look_up_view(*layers, view_index, range, lookup);
  if (lookup.needs_fetch) {
    fetch_pages(lookup, std::move(completion),
                [=, this](auto done) { read(layers, view_index, range, std::move(done)); });
    return;
  }
  ReadResult result = describe_range(lookup.entries, range, layers->get_layout().has_parent);
  if (!result.damaged_blocks.empty() || std::ranges::none_of(lookup.entries, &MapEntry::is_data)) {
    complete_later(state_.io, std::move(completion), std::move(result));
    return;
  }
  DataReferences blocks(range.end - range.begin);
  absl::InlinedVector<LogIndex, 1> versions(blocks.size());
  for (const MapEntry& entry : lookup.entries) {
    if (entry.is_data()) {
      blocks[entry.get_begin() - range.begin] = entry.get_data_reference();
      versions[entry.get_begin() - range.begin] = entry.get_version();
    }
  }
  auto finish = [first_block = range.begin, versions = std::move(versions),
                 unwritten_blocks = std::move(result.unwritten_blocks),
                 completion = std::move(completion)](LoadedBlocks loaded) mutable {
    ReadResult final_result{.blocks = std::move(loaded.blocks),
                            .disk_request_count = loaded.disk_request_count,
                            .unwritten_blocks = std::move(unwritten_blocks)};
    for (const std::size_t index : loaded.damaged_indexes) {
      final_result.damaged_blocks.push_back(first_block + index);
      final_result.damaged_versions.push_back(versions[index]);
    }
    completion(std::move(final_result));
  };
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

void BlockReader::scan(const Layers& layers, const ScanRequest& request,
                       Store::Completion<ScanResult> completion) {
  Status status = check_view_exists(*layers);
  // A later deletion or revert may have removed versions that the requester's layer needs.
  if (const LogIndex index = layers->get_layout().index; status && index > request.layout_index) {
    status =
        make_error(ErrorCode::kFailedPrecondition,
                   "scan has layout_index={}, but the replica of volume={} has layout_index={}",
                   request.layout_index, layers->get_volume(), index);
  }
  if (!require_success(std::move(status), completion)) {
    return;
  }
  ScanResult result{
      .batch = {.layer_versions = request.layer_versions, .layout_index = request.layout_index},
      .next_block = request.range.end};
  const MapList maps = layers->list_maps(request.layer_versions);
  LayerLookup lookup;
  if (!request.versions.empty()) {
    result.next_block =
        look_up_range(maps, request.range,
                      {.min_version = request.versions.get_intervals().front().begin,
                       .max_entry_count = std::clamp<std::size_t>(
                           request.max_block_count, kMaxPageEntries * 2, kMaxBatchExtentCount),
                       .max_page_count = kMaxScanPageCount,
                       .remaining_steps = kMaxScanStepCount},
                      lookup);
  }
  if (lookup.needs_fetch) {
    fetch_pages(lookup, std::move(completion),
                [=, this](auto done) { scan(layers, request, std::move(done)); });
    return;
  }
  select_entries(lookup.entries, request, result.next_block);
  DataReferences blocks;
  for (const LayerEntry& entry : lookup.entries) {
    layers->check_index(*entry.map, entry);
    result.has_read_error |= entry.is_unreadable();
    if (entry.is_data()) {
      blocks.push_back(entry.get_data_reference());
    }
  }
  if (!request.include_data || blocks.empty()) {
    complete_later(state_.io, std::move(completion),
                   fill_scan_result(std::move(result), lookup.entries, {}));
    return;
  }
  load_blocks(state_, blocks,
              [this, maps, entries = std::move(lookup.entries), result = std::move(result),
               completion = std::move(completion)](LoadedBlocks loaded) mutable {
                if (!loaded.io_status) {
                  auto data_entries = entries | std::views::filter(&MapEntry::is_data);
                  const LayerEntry& entry =
                      *std::ranges::next(data_entries.begin(), loaded.unreadable_index);
                  error_handler_(
                      *std::ranges::find(maps, entry.map, &std::shared_ptr<BlockMap>::get),
                      entry.get_begin());
                }
                completion(fill_scan_result(std::move(result), entries, std::move(loaded)));
              });
}

void BlockReader::find_allocated(const Layers& layers, LogIndex view_index, Interval range,
                                 std::size_t max_interval_count,
                                 Store::Completion<AllocatedBlocks> completion) {
  if (!require_success(check_view_exists(*layers, view_index), completion)) {
    return;
  }
  MapLookup limits = make_interval_limits(max_interval_count);
  limits.needs_only_allocation = true;
  LayerLookup lookup;
  const std::uint64_t next_block =
      look_up_range(layers->get_maps({0, view_index + 1}), range, limits, lookup);
  if (lookup.needs_fetch) {
    fetch_pages(lookup, std::move(completion), [=, this](auto done) {
      find_allocated(layers, view_index, range, max_interval_count, std::move(done));
    });
    return;
  }
  complete_later(state_.io, std::move(completion),
                 keep_first_intervals(std::move(lookup.allocated), next_block, max_interval_count));
}

void BlockReader::find_changes(const Layers& layers, Interval versions, Interval range,
                               std::size_t max_interval_count,
                               Store::Completion<AllocatedBlocks> completion) {
  if (!require_success(check_view_exists(*layers, versions.end - 1), completion) ||
      (versions.begin != kBaseVersion &&
       !require_success(check_view_exists(*layers, versions.begin - 1), completion))) {
    return;
  }
  LayerLookup lookup;
  const std::uint64_t next_block = look_up_range(
      layers->get_maps(versions), range, make_interval_limits(kMaxBatchExtentCount), lookup);
  if (lookup.needs_fetch) {
    fetch_pages(lookup, std::move(completion), [=, this](auto done) {
      find_changes(layers, versions, range, max_interval_count, std::move(done));
    });
    return;
  }
  IntervalSet blocks;
  for (const MapEntry& entry : lookup.entries) {
    if (entry.get_version() != 0) {
      blocks.add(entry.get_range());
    }
  }
  AllocatedBlocks result = keep_first_intervals(std::move(blocks), next_block, max_interval_count);
  if (const auto* lost = std::ranges::find_if(lookup.entries, &MapEntry::is_lost);
      lost != lookup.entries.end()) {
    result.first_lost_block = lost->get_begin();
  }
  complete_later(state_.io, std::move(completion), std::move(result));
}

}  // namespace catena
