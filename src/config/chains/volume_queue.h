#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <functional>
#include <span>

#include "config/chains/volume_state.h"
#include "config/common/task.h"
#include "config/metadata/record_prefetch.h"

namespace catena::config {

// The volumes that the leader must evaluate, now or at a later time. Volumes in the middle of a
// change go first. Those with waiting I/O are next, the older and the busier stalls first.
// Each loop iteration does a bounded amount of work.
class VolumeQueue {
 public:
  using Lookup = std::move_only_function<VolumeState*(VolumeId)>;
  using Prefetcher = std::move_only_function<void(std::span<const VolumeId>)>;
  using Handler = std::move_only_function<void(VolumeState&)>;  // May erase the volume.

  VolumeQueue(EventLoop& loop, Lookup lookup, Prefetcher prefetcher, Handler handler);

  // No volume is evaluated before `start` or after `stop`.
  void start();
  void stop() { is_started_ = false; }

  void push(VolumeState& volume);
  // For an evaluation that no I/O waits for.
  void push_background(VolumeState& volume) { enqueue(volume, VolumePriority::kBackground); }
  // Has no effect if an earlier wakeup is pending, whose evaluation must ask again.
  void push_at(VolumeState& volume, TimePoint time);

  void cancel_wakeup(VolumeState& volume);

  [[nodiscard]] std::size_t get_stalled_count() const { return stalled_.size(); }
  // Returns whether the last evaluation left stalled volumes. A report of this iteration is not yet
  // evaluated when a timer runs, and the iterations of a busy leader nearly all have one.
  [[nodiscard]] bool has_postponed_stalls() const { return has_postponed_stalls_; }
  // While this holds, stall reports are not repeated, since they would only delay the changes.
  [[nodiscard]] bool is_backlogged() const;

 private:
  void enqueue(VolumeState& volume, VolumePriority priority);
  void evaluate_volumes();
  std::size_t evaluate_batch(const VolumeBatch& ids, VolumePriority priority);
  bool evaluate_entry(VolumeId id, VolumePriority priority);
  void evaluate_queue(std::deque<VolumeId>& queue, VolumePriority priority, std::size_t limit);
  void push_due_volumes();
  void start_wakeup_timer();

  EventLoop& loop_;
  Lookup lookup_;
  Prefetcher prefetcher_;
  Handler handler_;
  bool is_started_ = false;
  bool has_postponed_stalls_ = false;
  std::deque<VolumeId> changing_;
  absl::btree_set<std::pair<TimePoint, VolumeId>> stalled_;
  std::deque<VolumeId> background_;
  absl::btree_set<std::pair<TimePoint, VolumeId>> wakeups_;
  Task evaluation_task_;
  Timer wakeup_timer_;
};

// Returns whether guest I/O was recently reported to wait for `volume`.
bool is_stalled(const VolumeState& volume, TimePoint now);

}  // namespace catena::config
