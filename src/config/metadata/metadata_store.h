#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/block.h"
#include "base/clock.h"
#include "base/error.h"
#include "base/ids.h"

namespace catena {

struct MetadataChange {
  std::string key;                   // Printable ASCII.
  std::optional<std::string> value;  // Arbitrary bytes, never empty; nullopt deletes the key.
};
using MetadataBatch = std::vector<MetadataChange>;

// Limits of one commit. No key occurs twice in it.
inline constexpr std::size_t kMaxCommitChangeCount = 8192;
inline constexpr std::size_t kMaxCommitBytes = 4 * kMiB;

// Every method runs on the thread of the observer's EventLoop, and never from inside a call to the
// MetadataStore.
class MetadataObserver {
 public:
  virtual ~MetadataObserver() = default;

  // Replaces the observer's copy with the whole content of the store. Precedes the first
  // handle_changes and handle_elected, and is repeated whenever a watch cannot be resumed.
  virtual void handle_snapshot(MetadataBatch entries) = 0;
  // Delivers one or more whole commits, in commit order and without a gap. It may include this
  // replica's own commits. Between handle_elected and the end of that leadership the observer
  // ignores this method and handle_snapshot; the commits that it missed are its own.
  virtual void handle_changes(MetadataBatch changes) = 0;

  // This replica is the leader. Every commit of every earlier leadership, including this
  // replica's own, has been delivered, and none can take effect any more.
  virtual void handle_elected() = 0;
  // Another replica is the leader, or none is known (kNone). Ends this replica's leadership.
  // Never names this replica.
  virtual void handle_leader_changed(NodeId leader) = 0;
};

// A replicated key-value store with leader election: etcd in production.
//
// Safety depends only on the fencing of `commit`. An election may be wrong, and a deposed leader
// may learn of it late. A leader that crashes or is partitioned should be replaced within 2 s.
class MetadataStore {
 public:
  using CommitCallback = std::move_only_function<void(Status)>;

  virtual ~MetadataStore() = default;

  // Loads the content, watches it and campaigns for the leadership, for as long as the store
  // exists. The store is destroyed before `observer`, or runs no callback afterwards.
  virtual void start(MetadataObserver* observer) = 0;

  // Applies `changes` atomically, provided that the leadership of the last handle_elected still
  // lasts. At most one commit per leadership is in flight. `callback` always runs, within about
  // 15 s. After an error the commit may or may not take effect, and the caller resigns.
  virtual void commit(const MetadataBatch& changes, CommitCallback callback) = 0;

  // Ends the leadership, fences its commits and campaigns again. The observer then gets a new
  // handle_snapshot before any handle_changes or handle_elected, because it has discarded its copy.
  // The observer also calls this when handle_leader_changed has ended its leadership.
  // It does not campaign for `campaign_delay`, so that another replica wins.
  virtual void resign(Duration campaign_delay) = 0;

  // Hints that the connection to `leader` was closed or refused, so that the store may start an
  // election without waiting for a timeout.
  virtual void suspect_leader(NodeId /*leader*/) {}
  // Hints that `leader` runs and still leads, so that the store may postpone an election.
  virtual void record_leader_contact(NodeId /*leader*/) {}
};

}  // namespace catena
