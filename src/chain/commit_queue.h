#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "io/event_loop.h"
#include "io/transport.h"
#include "wire/chain_messages.h"

namespace catena {

// The longest that the members of a chain together delay a commit on its way to the head.
inline constexpr Duration kMaxCommitDelay = 300ms;

// The Commit messages of one server that nobody waits for. They share the packet of the next
// message to the same peer, and a later one replaces that of the same volume.
class CommitQueue {
 public:
  CommitQueue(EventLoop& loop, Transport& transport)
      : loop_(loop), transport_(transport), timer_(loop) {}

  // Sends `commit` within `max_delay`.
  void add(NodeId peer, const Commit& commit, Duration max_delay);
  // Sends the commits that are queued for `peer`.
  void flush(NodeId peer);

 private:
  struct Batch {
    TimePoint deadline = TimePoint::max();
    std::vector<Commit> commits;
  };

  void send_batch(NodeId peer, const Batch& batch);
  void start_timer(TimePoint deadline);
  void send_due_batches();

  EventLoop& loop_;
  Transport& transport_;
  absl::btree_map<NodeId, Batch> batches_;
  Timer timer_;
  TimePoint timer_deadline_ = TimePoint::max();
};

}  // namespace catena
