#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "base/token_bucket.h"
#include "config/common/task.h"
#include "config/metadata/metadata_store.h"
#include "config/metadata/records.pb.h"
#include "wire/zone_format.h"

namespace catena::config {

// A kBackground change waits up to 100 ms for others. So does a chain change that follows it.
enum class CommitPriority : std::uint8_t { kBackground, kPrompt };

// A successful commit proves that no successor was elected before its start. The leader relies on
// that for this long, and its successor waits for it where that matters.
inline constexpr Duration kAuthorityDuration = 1s;

// Group commit for one leadership. Changes are committed in the order in which their keys were
// first queued, with one commit in flight. A queued change is replaced by a later one to its key.
class Committer {
 public:
  // Receives each committed batch, or the error after which nothing more is committed.
  using Listener = std::move_only_function<void(Result<MetadataBatch>)>;

  Committer(EventLoop& loop, MetadataStore& store, proto::ClusterRecord cluster, Listener listener);

  // Nothing is committed before this call.
  void start();
  // Drops the queued changes and their callbacks.
  void discard_queued_changes();

  // The cluster record is part of every commit. A change to it causes no commit by itself.
  [[nodiscard]] proto::ClusterRecord& get_cluster() { return cluster_; }
  [[nodiscard]] const proto::ClusterRecord& get_cluster() const { return cluster_; }
  void write_cluster();
  // Both concern the cluster record, so the format may be uncommitted.
  [[nodiscard]] Format get_format() const { return to_format(cluster_.format_version()); }
  void raise_format(Format format);
  std::uint64_t allocate_revision();

  void write(std::string key, const google::protobuf::MessageLite& record,
             CommitPriority priority = CommitPriority::kPrompt);
  void erase(std::string key);
  void run_step(absl::FunctionRef<void()> step);
  // Like `write`, but inside run_step the record is committed atomically with the last of that
  // step's changes, even if that has an earlier position in the queue or ends a full batch.
  void write_outcome(std::string key, const google::protobuf::MessageLite& record);

  // Runs `callback` once the changes queued so far are committed. It commits the cluster record if
  // there are none, which confirms the leadership.
  void call_after_commit(Callback callback);

  // Returns whether a successful commit started within kAuthorityDuration. Queues a commit if less
  // than half of that time is left.
  bool renew_authority();

  [[nodiscard]] std::size_t get_queue_length() const { return queue_.size(); }
  // Returns whether the commit in flight is overdue.
  [[nodiscard]] bool is_stalled() const;

 private:
  struct Barrier {
    std::uint64_t change_count;
    Callback callback;
  };

  struct QueuedChange {
    MetadataChange* change = nullptr;
    std::uint64_t position = 0;  // The dequeued_count_ at which it is dequeued.
  };

  void enqueue(MetadataChange change, CommitPriority priority = CommitPriority::kPrompt);
  bool try_admit_commit();
  std::string serialize_cluster(const MetadataBatch& batch);
  void commit_batch();
  void finish_commit(std::uint64_t change_count);

  EventLoop& loop_;
  MetadataStore& store_;
  proto::ClusterRecord cluster_;
  VolumeId committed_volume_id_ = cluster_.last_volume_id();  // With the commit in flight.
  Listener listener_;
  std::deque<MetadataChange> queue_;
  std::multimap<std::uint64_t, MetadataChange> outcomes_;  // By the position that they follow.
  absl::flat_hash_map<std::string, QueuedChange> queued_changes_;  // Of both.
  bool is_in_step_ = false;
  std::optional<std::uint64_t> step_position_;  // The highest that the running step has written.
  MetadataBatch committing_batch_;
  TimePoint commit_start_time_ = TimePoint::max();  // Of the commit in flight.
  TimePoint authority_end_time_ = TimePoint::min();
  TimePoint next_background_time_ = TimePoint::min();
  bool has_prompt_change_ = false;  // Since the queue was last empty.
  std::deque<Barrier> barriers_;
  std::uint64_t dequeued_count_ = 0;
  bool may_commit_ = false;  // Started, with no commit in flight and none failed.
  bool is_started_ = false;
  TokenBucket commit_tokens_;
  Timer pacing_timer_;
  Task commit_task_;
  Lifetime lifetime_;
};

}  // namespace catena::config
