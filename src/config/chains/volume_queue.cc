#include "config/chains/volume_queue.h"

#include <algorithm>
#include <bit>

namespace catena::config {
namespace {

// Per loop iteration. Every priority gets a share, so that none starves.
constexpr std::size_t kMaxChangingCount = 4096;
constexpr std::size_t kMaxStalledCount = 8192;
constexpr std::size_t kMaxBackgroundCount = 1024;
// Of the stalled volumes. A higher limit puts more commands in each message, but delays the busy
// volumes' changes behind those of the others (journal/design/storm-latency.md).
constexpr std::size_t kMaxStartedChangeCount = 768;
// A stall with twice as many waiting requests counts as this much older.
constexpr Duration kAdvancePerDoubling = 250ms;
constexpr std::size_t kMinBacklogCount = 1024;
constexpr Duration kStallReportLifetime = 1500ms;

}  // namespace

bool is_stalled(const VolumeState& volume, TimePoint now) {
  return now < volume.stall.report_time + kStallReportLifetime;
}

VolumeQueue::VolumeQueue(EventLoop& loop, Lookup lookup, Prefetcher prefetcher, Handler handler)
    : loop_(loop),
      lookup_(std::move(lookup)),
      prefetcher_(std::move(prefetcher)),
      handler_(std::move(handler)),
      evaluation_task_(loop, [this] { evaluate_volumes(); }),
      wakeup_timer_(loop) {}

void VolumeQueue::start() {
  is_started_ = true;
  evaluation_task_.schedule();
}

void VolumeQueue::push(VolumeState& volume) {
  VolumePriority priority = VolumePriority::kBackground;
  if (volume.phase != VolumePhase::kSettled && volume.phase != VolumePhase::kDeleting) {
    priority = VolumePriority::kChanging;
  } else if (is_stalled(volume, loop_.get_time())) {
    priority = VolumePriority::kStalled;
  }
  enqueue(volume, priority);
}

void VolumeQueue::enqueue(VolumeState& volume, VolumePriority priority) {
  if (priority >= volume.queued_priority) {
    return;
  }
  volume.queued_priority = priority;
  if (priority == VolumePriority::kStalled) {
    const int doubling_count = std::bit_width(volume.stall.waiting_request_count);
    stalled_.emplace(volume.stall.start_time - (doubling_count * kAdvancePerDoubling), volume.id);
  } else {
    (priority == VolumePriority::kChanging ? changing_ : background_).push_back(volume.id);
  }
  evaluation_task_.schedule();
}

void VolumeQueue::push_at(VolumeState& volume, TimePoint time) {
  if (time >= volume.wakeup_time) {
    return;
  }
  cancel_wakeup(volume);
  volume.wakeup_time = time;
  wakeups_.emplace(time, volume.id);
  if (wakeups_.begin()->first == time) {
    start_wakeup_timer();
  }
}

void VolumeQueue::cancel_wakeup(VolumeState& volume) {
  if (volume.wakeup_time != kNever) {
    wakeups_.erase({std::exchange(volume.wakeup_time, kNever), volume.id});
  }
}

bool VolumeQueue::is_backlogged() const { return stalled_.size() >= kMinBacklogCount; }

void VolumeQueue::evaluate_volumes() {
  if (!is_started_) {
    return;
  }
  evaluate_queue(changing_, VolumePriority::kChanging, kMaxChangingCount);
  std::size_t started_count = 0;
  for (std::size_t count = 0;
       count < kMaxStalledCount && started_count < kMaxStartedChangeCount && !stalled_.empty();
       count += kPrefetchBatchSize) {
    VolumeBatch ids;
    while (!stalled_.empty() && ids.size() < kPrefetchBatchSize) {
      ids.push_back(stalled_.extract(stalled_.begin()).value().second);
    }
    started_count += evaluate_batch(ids, VolumePriority::kStalled);
  }
  has_postponed_stalls_ = !stalled_.empty();
  evaluate_queue(background_, VolumePriority::kBackground,
                 is_backlogged() ? kPrefetchBatchSize : kMaxBackgroundCount);
  if (!changing_.empty() || !stalled_.empty() || !background_.empty()) {
    evaluation_task_.schedule();
  }
}

// Returns the number of evaluated volumes that have a proposal.
std::size_t VolumeQueue::evaluate_batch(const VolumeBatch& ids, VolumePriority priority) {
  prefetcher_(ids);
  return std::ranges::count_if(ids, [&](VolumeId id) { return evaluate_entry(id, priority); });
}

// Returns whether the volume was evaluated and has a proposal.
bool VolumeQueue::evaluate_entry(VolumeId id, VolumePriority priority) {
  VolumeState* volume = lookup_(id);
  // An entry is obsolete if the volume was queued again with a higher priority.
  if (volume == nullptr || volume->queued_priority != priority) {
    return false;
  }
  volume->queued_priority = VolumePriority::kNotQueued;
  // A report does not expire in the queue, because a backlog stops its repetition.
  if (priority == VolumePriority::kStalled && volume->stall.report_time != kDistantPast &&
      !is_stalled(*volume, loop_.get_time())) {
    volume->stall.report_time = loop_.get_time();
  }
  handler_(*volume);
  volume = lookup_(id);
  return volume != nullptr && volume->change != nullptr;
}

void VolumeQueue::evaluate_queue(std::deque<VolumeId>& queue, VolumePriority priority,
                                 std::size_t limit) {
  for (std::size_t count = 0; count < limit && !queue.empty(); count += kPrefetchBatchSize) {
    VolumeBatch ids;
    for (; !queue.empty() && ids.size() < kPrefetchBatchSize; queue.pop_front()) {
      ids.push_back(queue.front());
    }
    evaluate_batch(ids, priority);
  }
}

void VolumeQueue::push_due_volumes() {
  const TimePoint now = loop_.get_time();
  while (!wakeups_.empty() && wakeups_.begin()->first <= now) {
    if (VolumeState* volume = lookup_(wakeups_.begin()->second)) {
      volume->wakeup_time = kNever;
      push(*volume);
    }
    wakeups_.erase(wakeups_.begin());
  }
  start_wakeup_timer();
}

void VolumeQueue::start_wakeup_timer() {
  if (!wakeups_.empty()) {
    wakeup_timer_.start(std::max<Duration>(wakeups_.begin()->first - loop_.get_time(), 1us),
                        [this] { push_due_volumes(); });
  }
}

}  // namespace catena::config
