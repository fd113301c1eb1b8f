#include "config/volume_queue.h"

namespace catena::config {
namespace {

// Per priority and loop iteration. Every priority gets a share, so that none starves. Smaller
// limits put fewer commands in each message, and sending dominates (journal/config-throughput.md).
constexpr std::array<std::size_t, 3> kEvaluationLimits = {4096, 2048, 1024};
constexpr Duration kStallReportLifetime = 1500ms;

}  // namespace

bool is_stalled(const VolumeState& volume, TimePoint now) {
  return now < volume.stall.report_time + kStallReportLifetime;
}

VolumeQueue::VolumeQueue(EventLoop& loop, Lookup lookup, Handler handler)
    : loop_(loop),
      lookup_(std::move(lookup)),
      handler_(std::move(handler)),
      evaluation_task_(loop, [this] { evaluate_volumes(); }),
      wakeup_timer_(loop) {}

void VolumeQueue::start() {
  is_started_ = true;
  evaluation_task_.schedule();
}

void VolumeQueue::push(VolumeState& volume) {
  VolumePriority priority = VolumePriority::kBackground;
  if (volume.change || volume.is_changing_for_scheduler) {
    priority = VolumePriority::kChanging;
  } else if (is_stalled(volume, loop_.get_time())) {
    priority = VolumePriority::kStalled;
  }
  if (priority < volume.queued_priority) {
    volume.queued_priority = priority;
    queues_[std::to_underlying(priority)].push_back(volume.id);
    evaluation_task_.schedule();
  }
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

std::size_t VolumeQueue::get_stalled_count() const {
  return queues_[std::to_underlying(VolumePriority::kStalled)].size();
}

void VolumeQueue::evaluate_volumes() {
  for (std::size_t priority = 0; is_started_ && priority < queues_.size(); ++priority) {
    std::deque<VolumeId>& queue = queues_[priority];
    for (std::size_t count = 0; count < kEvaluationLimits[priority] && !queue.empty(); ++count) {
      VolumeState* volume = lookup_(queue.front());
      queue.pop_front();
      // An entry is obsolete if the volume was queued again with a higher priority.
      if (volume != nullptr && std::to_underlying(volume->queued_priority) == priority) {
        volume->queued_priority = VolumePriority::kNotQueued;
        handler_(*volume);
      }
    }
    if (!queue.empty()) {
      evaluation_task_.schedule();
    }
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
