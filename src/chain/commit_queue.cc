#include "chain/commit_queue.h"

#include <algorithm>

#include "base/probe.h"
#include "wire/message_type.h"

namespace catena {
namespace {

// Batches that are due within this time are sent together, if possible in a wake-up that has
// another cause.
constexpr Duration kTimerSlack = 25ms;

}  // namespace

void CommitQueue::add(NodeId peer, const Commit& commit, Duration max_delay) {
  Batch& batch = batches_[peer];
  const auto entry = std::ranges::find(batch.commits, commit.volume, &Commit::volume);
  if (entry == batch.commits.end()) {
    batch.commits.push_back(commit);
  } else {
    *entry = commit;
  }
  if (max_delay == 0ns) {
    flush(peer);
  } else {
    batch.deadline = std::min(batch.deadline, loop_.get_time() + max_delay);
    start_timer(batch.deadline);
  }
}

void CommitQueue::flush(NodeId peer) {
  if (const auto entry = batches_.find(peer); entry != batches_.end()) {
    send_batch(peer, entry->second);
    batches_.erase(entry);
  }
}

void CommitQueue::send_batch(NodeId peer, const Batch& batch) {
  for (const Commit& commit : batch.commits) {
    transport_.send(peer, Lane::kData, MessageType::kCommit, get_object_bytes(commit));
  }
}

void CommitQueue::start_timer(TimePoint deadline) {
  if (deadline < timer_deadline_) {
    timer_deadline_ = deadline;
    const Duration delay = deadline - loop_.get_time();
    timer_.start_deferrable(delay - kTimerSlack, delay, [this] { send_due_batches(); });
  }
}

void CommitQueue::send_due_batches() {
  const TimePoint due_time = loop_.get_time() + kTimerSlack;
  TimePoint next_deadline = TimePoint::max();
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    if (entry->second.deadline <= due_time) {
      count_probe("chain.commit_delay_expired");
      send_batch(entry->first, entry->second);
      entry = batches_.erase(entry);
    } else {
      next_deadline = std::min(next_deadline, entry->second.deadline);
      ++entry;
    }
  }
  timer_deadline_ = TimePoint::max();
  start_timer(next_deadline);
}

}  // namespace catena
