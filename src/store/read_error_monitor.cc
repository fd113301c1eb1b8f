#include "store/read_error_monitor.h"

#include <algorithm>

#include "base/probe.h"

namespace catena {
namespace {

// A series of failed read-backs fails the store when it has this length and duration. It ends with
// a success or after kMaxFailureInterval.
constexpr int kMaxFailureCount = 3;
constexpr Duration kMaxFailureDuration = 10s;
constexpr Duration kMaxFailureInterval = 10min;

const PageSummary* find_unreadable_page(const DamagedPage& page) {
  const auto found = page.map->pages.find(page.range.begin);
  return found != page.map->pages.end() && found->second.is_unreadable ? &found->second : nullptr;
}

}  // namespace

void ReadErrorMonitor::watch_page(const DamagedPage& page, Backoff backoff) {
  const Duration delay = backoff.take_delay(state_.io.get_loop().get_random());
  const auto handle_read = [this, page, backoff](const Status& status) {
    if (!status) {
      watch_page(page, backoff);
    } else if (find_unreadable_page(page) != nullptr) {
      state_.maps.restore_page(*page.map, page.range);
      report_readable_blocks(*page.map);
    }
  };
  state_.io.start_timer(delay, [this, page, handle_read] {
    if (const PageSummary* summary = find_unreadable_page(page)) {
      state_.io.read(
          state_.superblock.geometry.get_page_offset() + (summary->stored.location * kBlockSize),
          Buffer::allocate_aligned(kBlockSize), handle_read);
    }
  });
}

void ReadErrorMonitor::watch_block(const std::shared_ptr<BlockMap>& map, std::uint64_t block) {
  if (watched_map_ids_.insert(map->id).second) {
    poll_block(map, block, kBackoff);
  }
}

void ReadErrorMonitor::poll_block(const std::shared_ptr<BlockMap>& map, std::uint64_t block,
                                  Backoff backoff) {
  const Duration delay = backoff.take_delay(state_.io.get_loop().get_random());
  const auto handle_scan = [=, this](const Result<ScanResult>& result) {
    if (result &&
        std::ranges::count(result->batch.extents, ExtentKind::kLost, &Extent::kind) != 0) {
      poll_block(map, block, backoff);
    } else {
      watched_map_ids_.erase(map->id);
      report_readable_blocks(*map);
    }
  };
  state_.io.start_timer(delay, [this, map, block, handle_scan] {
    if (map->is_removed) {
      watched_map_ids_.erase(map->id);
      report_readable_blocks(*map);
      return;
    }
    reader_.scan(state_.replicas.find(map->volume)->layers,
                 {.range = {block, block + 1},
                  .versions = {kVersionRange},
                  .layer_versions = {{map->first_version, map->first_version + 1}},
                  .layout_index = kLiveView},
                 handle_scan);
  });
}

void ReadErrorMonitor::report_readable_blocks(const BlockMap& map) {
  if (listener_ != nullptr && state_.replicas.find(map.volume) != nullptr) {
    listener_->handle_readable_blocks(map.volume);
  }
}

void ReadErrorMonitor::verify_repair(const std::shared_ptr<BlockMap>& map,
                                     std::vector<MapEntry> entries, std::uint64_t position) {
  std::erase_if(entries, std::not_fn(&MapEntry::is_data));
  repairs_.push_back({map, std::move(entries), position, state_.releases.protect_blocks()});
}

void ReadErrorMonitor::make_progress() {
  for (; !repairs_.empty() && repairs_.front().position <= state_.data.get_flushed_position();
       repairs_.pop_front()) {
    DataReferences blocks;
    for (const MapEntry& entry : repairs_.front().entries) {
      state_.io.evict_cached_block(state_.superblock.geometry.get_data_offset() +
                                   (entry.get_location() * kBlockSize));
      blocks.push_back(entry.get_data_reference());
    }
    load_blocks(state_, blocks,
                [this, repair = std::move(repairs_.front())](const LoadedBlocks& loaded) {
                  handle_read_back(repair, loaded);
                });
  }
}

void ReadErrorMonitor::handle_read_back(const Repair& repair, const LoadedBlocks& loaded) {
  if (loaded.damaged_indexes.empty()) {
    failure_count_ = 0;
    return;
  }
  count_probe("store.read_back_failed");
  const TimePoint now = state_.io.get_loop().get_time();
  if (failure_count_ == 0 || now - last_failure_time_ > kMaxFailureInterval) {
    failure_count_ = 0;
    first_failure_time_ = now;
  }
  last_failure_time_ = now;
  if (++failure_count_ >= kMaxFailureCount && now - first_failure_time_ >= kMaxFailureDuration) {
    state_.io.fail(
        {ErrorCode::kIo,
         fmt::format("disk did not return the blocks of {} consecutive repairs: {}", failure_count_,
                     loaded.io_status ? "checksum mismatch" : loaded.io_status.error().message)});
  } else if (listener_ != nullptr && !repair.map->is_removed) {
    listener_->handle_map_damage(repair.map->volume, repair.map->first_version,
                                 {repair.entries[loaded.damaged_indexes.front()].get_begin(),
                                  repair.entries[loaded.damaged_indexes.back()].get_end()});
  }
}

}  // namespace catena
