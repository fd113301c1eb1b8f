#include "store/layer_merger.h"

#include <algorithm>

#include "base/probe.h"

namespace catena {
namespace {

// A lookup ends with a page, so a step moves one full page, or a few sparse ones.
constexpr std::size_t kStepEntryCount = kMaxPageEntries / 2;
constexpr std::size_t kStepPageCount = 8;
// Moved entries that may wait for their pages in the lowest map.
constexpr std::size_t kMaxWaitingEntryCount = 1024;
constexpr Duration kRetryDelay = 1s;
constexpr int kBurstEntryCount = 2048;  // So a small layer is freed at once.
constexpr Duration kGuestActivityWindow = 100ms;

// Returns each sequence of entries between lost ones, after a hole that erases it from its map.
std::vector<MapEntry> plan_move(std::span<const MapEntry> entries) {
  std::vector<MapEntry> plan;
  for (auto first = std::ranges::find_if_not(entries, &MapEntry::is_lost);
       first != entries.end();) {
    const auto last = std::ranges::find_if(first, entries.end(), &MapEntry::is_lost);
    plan.push_back(
        MapEntry::for_range({first->get_begin(), std::prev(last)->get_end()}, 0, EntryKind::kHole));
    std::copy_if(first, last, std::back_inserter(plan),
                 [](const MapEntry& entry) { return entry.get_version() != 0; });
    first = std::ranges::find_if_not(last, entries.end(), &MapEntry::is_lost);
  }
  return plan;
}

bool has_no_entry(const BlockMap& map) {
  return std::ranges::all_of(map.pages,
                             [](const auto& page) {
                               return page.second.entry_count == 0 && !page.second.is_damaged;
                             }) &&
         std::ranges::all_of(map.overlay,
                             [](const MapEntry& entry) { return entry.get_version() == 0; });
}

}  // namespace

void LayerMerger::add_replica(const std::shared_ptr<LayerStack>& layers) {
  if (layers->find_upper_map(0) != nullptr && merging_replicas_.insert(layers.get()).second) {
    tasks_.push_back({layers});
    state_.io.request_progress();
  }
}

bool LayerMerger::make_progress() {
  if (tasks_.empty() || is_fetching_ || is_paused_ ||
      !(state_.maps.can_merge() || state_.maps.can_free_pages())) {
    return false;
  }
  const std::uint64_t used_blocks = state_.maps.get_used_blocks();
  const Outcome outcome = run_step(tasks_.front());
  if (outcome == Outcome::kWaiting) {
    return false;
  }
  has_turn_advanced_ = outcome == Outcome::kAdvanced;
  if (!has_turn_advanced_) {
    end_turn(outcome);
  }
  state_.io.request_progress_after_poll();
  return state_.maps.get_used_blocks() < used_blocks;
}

void LayerMerger::end_turn(Outcome outcome) {
  Task task = std::move(tasks_.front());
  tasks_.pop_front();
  pins_.clear();
  if (outcome == Outcome::kYielded) {
    tasks_.push_back(std::move(task));
  } else if (outcome == Outcome::kFinished) {
    merging_replicas_.erase(task.layers.get());
  } else {
    count_probe("store.layer_merge_blocked");
    // Another deletion may make the destination an upper map, which must then move first.
    if (state_.maps.is_exhausted()) {
      task = {task.layers};
    }
    state_.io.start_timer(kRetryDelay, [this, task = std::move(task)] {
      tasks_.push_back(task);
      state_.io.request_progress();
    });
  }
}

LayerMerger::Outcome LayerMerger::run_step(Task& task) {
  BlockMap* source = task.layers->find_upper_map(task.first_version);
  if (source == nullptr) {
    const bool has_progress = task.has_progress;
    task = {task.layers};
    if (task.layers->find_upper_map(0) == nullptr) {
      return Outcome::kFinished;
    }
    return has_progress ? Outcome::kAdvanced : Outcome::kBlocked;
  }
  if (std::exchange(task.first_version, source->first_version) != source->first_version) {
    task.next_block = 0;
  }
  return task.next_block == kMaxVolumeBlockCount ? finish_map(task, *source)
                                                 : move_next_entries(task, *source);
}

LayerMerger::Outcome LayerMerger::move_next_entries(Task& task, BlockMap& source) {
  LayerStack& layers = *task.layers;
  if (!has_overlay_space(*layers.get_layer(source.first_version).maps.front())) {
    return state_.maps.is_busy() ? Outcome::kWaiting : Outcome::kBlocked;
  }
  MapLookup lookup{.max_entry_count = kStepEntryCount,
                   .max_page_count = kStepPageCount,
                   .remaining_steps = 4 * kMaxPageEntries};
  const std::uint64_t end = source.look_up({task.next_block, kMaxVolumeBlockCount}, lookup);
  if (lookup.needs_fetch && has_turn_advanced_) {
    return Outcome::kYielded;
  }
  if (lookup.needs_fetch) {
    is_fetching_ = true;
    state_.cache.fetch(source, lookup.page_keys, [this](PageCache::Pins pins) {
      pins_ = std::move(pins);
      is_fetching_ = false;
    });
    return Outcome::kWaiting;
  }
  const std::vector<MapEntry> plan = plan_move(lookup.entries);
  const ByteSpan plan_bytes = std::as_bytes(std::span(plan));
  if (!journal_.has_free_space(0, sizeof(LogIndex) + plan_bytes.size())) {
    return Outcome::kWaiting;
  }
  task.next_block = end;
  if (plan.empty()) {
    return Outcome::kAdvanced;
  }
  for (const MapEntry& entry : plan) {
    layers.check_index(source, entry);
    // The hole releases the reference of `source`.
    if (entry.is_data() && !journal_.get_allocator().add_reference(entry.get_location())) {
      state_.io.fail(describe_unallocated_block(source, entry));
      return Outcome::kWaiting;
    }
    task.has_progress |= entry.get_version() != 0;
  }
  count_probe("store.entries_moved");
  journal_.get_open_group().add_entry(EntryType::kMove, source.volume,
                                      get_object_bytes(source.first_version), plan_bytes);
  layers.move_entries(source, plan);
  const LogIndex first_version = layers.get_layer(source.first_version).bounds.begin;
  checkpoints_.add_replay_work(plan.size() *
                               layers.get_maps({first_version, source.first_version}).size());
  journal_.finish_mutation();
  pause_for_guests(plan.size());
  return Outcome::kAdvanced;
}

void LayerMerger::pause_for_guests(std::size_t entry_count) {
  const TimePoint now = state_.io.get_loop().get_time();
  if (std::exchange(has_guest_request_, false)) {
    guest_request_time_ = now;
  }
  if (now >= guest_request_time_ + kGuestActivityWindow ||
      state_.maps.get_policy().is_nearly_full(state_.maps.get_used_blocks())) {
    return;
  }
  const Duration entry_time = state_.options.merge_time_per_entry;
  resume_time_ = std::max(resume_time_, now - (entry_time * kBurstEntryCount)) +
                 (entry_time * static_cast<int>(entry_count));
  is_paused_ = resume_time_ > now;
  if (is_paused_) {
    count_probe("store.layer_merge_paused");
    state_.io.start_timer(resume_time_ - now, [this] {
      is_paused_ = false;
      state_.io.request_progress();
    });
  }
}

// A lost entry may have made an install skip its block, so the lowest map must not show through.
LayerMerger::Outcome LayerMerger::finish_map(Task& task, BlockMap& source) {
  if (!journal_.has_free_space(0, sizeof(LogIndex))) {
    return Outcome::kWaiting;
  }
  if (has_no_entry(source)) {
    count_probe("store.layer_merged");
    journal_.get_open_group().add_entry(EntryType::kRemoveMap, source.volume,
                                        get_object_bytes(source.first_version));
    state_.replicas.remove_merged_map(source);
    journal_.finish_mutation();
    task.has_progress = true;
  }
  ++task.first_version;
  task.next_block = 0;
  return Outcome::kAdvanced;
}

// Appends wait while the overlays are full, so a merge leaves them a margin.
bool LayerMerger::has_overlay_space(const BlockMap& destination) {
  // Only a move can then free a page. Its entries take the checkpoint's space for records.
  // A destination that keeps its tombstones may need more pages than the move frees, so it leaves
  // half of that space to a later merge.
  if (state_.maps.is_exhausted()) {
    const StoreGeometry& geometry = state_.superblock.geometry;
    const bool can_compact = destination.tombstone_merging == TombstoneMerging::kAcrossUnwritten;
    return (state_.maps.get_overlay_size() * sizeof(MapEntry)) +
               state_.replicas.get_record_bytes() <
           geometry.get_max_record_bytes() / (can_compact ? 1 : 2);
  }
  const MergePolicy& policy = state_.maps.get_policy();
  return destination.overlay.size() <=
             policy.get_deferral_limit(destination) + kMaxWaitingEntryCount &&
         state_.maps.get_overlay_size() <=
             policy.get_overlay_limit(state_.maps.get_used_blocks()) * 3 / 4;
}

}  // namespace catena
