#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>

#include "store/checkpoint.h"
#include "store/layer_lookup.h"

namespace catena {

// Merges the layers of deleted snapshots in the background. It moves the entries of each upper map
// into the lowest map of its layer, which releases what they replace, and then removes that map.
// Every step is logged. It copies no data, so it needs no free block.
//
// While guests use the store, it keeps to a fixed rate, unless the store is nearly full.
//
// Lost entries stay, because the blocks that they hide let a repair proceed without free space. The
// merge of such a map ends when they are repaired or overwritten.
class LayerMerger {
 public:
  LayerMerger(StoreState& state, Journal& journal, CheckpointWriter& checkpoints)
      : state_(state), journal_(journal), checkpoints_(checkpoints) {}

  // Call when `layers` may have a new upper map.
  void add_replica(const std::shared_ptr<LayerStack>& layers);
  // Runs at most one step, and returns whether it has freed blocks. A replica keeps its turn until
  // it has used the pages of one fetch.
  bool make_progress();
  void record_guest_request() { has_guest_request_ = true; }

 private:
  struct Task {
    std::shared_ptr<LayerStack> layers;
    LogIndex first_version = 0;  // The current round has passed the maps below this.
    std::uint64_t next_block = 0;
    bool has_progress = false;  // In the current round.
  };
  enum class Outcome : std::uint8_t { kAdvanced, kYielded, kWaiting, kBlocked, kFinished };

  void end_turn(Outcome outcome);
  void pause_for_guests(std::size_t entry_count);
  Outcome run_step(Task& task);
  Outcome move_next_entries(Task& task, BlockMap& source);
  Outcome finish_map(Task& task, BlockMap& source);
  [[nodiscard]] bool has_overlay_space(const BlockMap& destination);

  StoreState& state_;
  Journal& journal_;
  CheckpointWriter& checkpoints_;
  std::deque<Task> tasks_;
  absl::flat_hash_set<const LayerStack*> merging_replicas_;  // Also those that wait for a timer.
  PageCache::Pins pins_;
  bool is_fetching_ = false;
  bool is_paused_ = false;
  TimePoint resume_time_ = TimePoint::min();
  bool has_guest_request_ = false;                   // Since the last step.
  TimePoint guest_request_time_ = TimePoint::min();  // Of the last step that found one.
  bool has_turn_advanced_ = false;
};

}  // namespace catena
