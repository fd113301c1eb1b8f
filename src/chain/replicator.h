#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>

#include "base/backoff.h"
#include "base/lifetime.h"
#include "chain/chain_position.h"
#include "chain/context.h"
#include "chain/replica_log.h"
#include "chain/tombstone_fetcher.h"

namespace catena {

// One member's part in cut-through replication during one epoch.
//
// A record is forwarded at once and persisted in parallel, unless the ForwardingPolicy prefers to
// persist it first. `durable_index` follows it down the chain, the tail commits up to that index,
// and the commit index and space credit return upwards, through the CommitQueue unless awaited.
// Each loop iteration starts one sync and sends one message of each other kind, however many
// records it handled.
class Replicator {
 public:
  // `on_progress` runs after the commit index or the credit may have changed.
  Replicator(ChainContext& context, const ChainPosition& position, ReplicaLog& log,
             Callback on_progress);

  void handle_progress(const Progress& progress, std::optional<Record> record);
  void handle_commit(const Commit& commit);
  // Ends all commits and messages. The caller delivers no further one, and appends nothing.
  void stop() { is_stopped_ = true; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  // Asks the later members for their state, which also reveals and repairs lost messages.
  void probe_chain();
  // Asks the later members not to delay the commit of `index`.
  void await_commit(LogIndex index);
  // Runs `callback` once `index` is committed, at once if it already is.
  void wait_for_commit(LogIndex index, Callback callback);
  // Returns whether the later members may be delaying the commit of every uncommitted record.
  [[nodiscard]] bool is_commit_delayable() const {
    return awaited_index_ <= log_.get_commit_index() && !position_.is_tail();
  }
  // Returns the blocks of the write for which this member lacks the space, or 0.
  [[nodiscard]] std::uint64_t get_refused_blocks() const {
    return refill_timer_.is_running() && credit_.get_unused() < credit_minimum_ ? credit_minimum_
                                                                                : 0;
  }
  [[nodiscard]] bool may_fit_refused_write_later() const {
    return account_.may_fit_later(credit_minimum_);
  }
  // Returns whether the store can take another uncommitted record of this volume.
  [[nodiscard]] bool has_record_space() const;

  // The remaining functions are for the head.

  // Returns whether a record without data may be appended. No request is answered before that: an
  // answer from a chain that was never complete could precede a member's durable activation.
  [[nodiscard]] bool can_append() const { return has_credit(0) && has_record_space(); }
  // Persists and forwards the next record. Requires has_record_space, and has_credit for its data
  // blocks.
  void append(Record record);
  // Returns whether every member is active and has reserved space for `block_count` more blocks.
  [[nodiscard]] bool has_credit(std::uint64_t block_count) const;
  // Asks the members for credit for the records in flight and `queued_blocks` more, of which
  // the next write needs `block_count`.
  void request_credit(std::uint64_t block_count, std::uint64_t queued_blocks);
  [[nodiscard]] bool has_requested_credit() const { return credit_demand_ > 0; }
  // Returns whether the later members have not yet answered the last request for more credit.
  [[nodiscard]] bool is_credit_request_pending() const {
    return !successor_state_ || successor_state_->probe_number < probe_number_;
  }
  // Lets the members release all but their standing credit. Requires no uncommitted record.
  void release_credit();
  // Returns whether every member had free capacity when it last answered.
  [[nodiscard]] bool may_allocate() const;
  // The same for whether no member's credit extended into its reserve.
  [[nodiscard]] bool is_credit_above_reserve() const;
  // The same for whether any member had no space for another trim; see ReplicaLog::refuses_trims.
  [[nodiscard]] bool refuses_trims() const {
    return log_.refuses_trims() || (successor_state_ && successor_state_->refuses_trims != 0);
  }
  // The same for whether any member could not even take a trim that replaces other tombstones.
  [[nodiscard]] bool refuses_shrinking_trims() const;
  // Returns whether a member is full, and recovery will free space on each such member.
  [[nodiscard]] bool is_space_expected() const;
  // Returns a number for is_space_known, which tells when may_allocate is newer than this call.
  [[nodiscard]] std::uint32_t get_space_probe() const { return probe_number_ + 1; }
  // Sends the probe if that has not happened yet.
  [[nodiscard]] bool is_space_known(std::uint32_t probe_number);

 private:
  enum class CommitNeed : std::uint8_t { kNone, kDelayable, kSample, kUrgent };

  [[nodiscard]] Progress make_progress() const;
  [[nodiscard]] bool may_allocate_locally() const;
  [[nodiscard]] bool may_successors_allocate() const {
    return !successor_state_ || successor_state_->may_allocate != 0;
  }
  [[nodiscard]] std::uint64_t get_remaining_credit() const;
  [[nodiscard]] bool needs_new_credit_round() const;
  [[nodiscard]] bool is_credit_low() const;
  [[nodiscard]] bool needs_prompt_commit(const Record& record) const;
  void grow_credit_window();
  void start_credit_round(std::uint32_t round);
  void start_sync();
  // Returns whether it forwarded a record.
  bool forward_new_records();
  void forward(const Record& record);
  void commit_through(LogIndex index);
  void refill_credit();
  void request_commit_message(bool is_urgent);
  void schedule_flush();
  void flush();
  void send_progress(std::uint8_t needs_reply);
  void send_commit(CommitNeed need);

  ChainContext& context_;
  const ChainPosition& position_;
  ReplicaLog& log_;
  Callback on_progress_;

  LogIndex forwarded_index_;
  LogIndex syncing_index_;  // The last record for which a sync has started.
  LogIndex local_durable_index_;
  LogIndex predecessor_durable_index_;
  LogIndex sent_durable_index_;
  LogIndex awaited_index_ = 0;  // The last record whose commit this or an earlier member needs.
  std::multimap<LogIndex, Callback> commit_waiters_;

  std::optional<TimePoint> sample_time_;  // Of the probe that measures a round trip.
  std::uint16_t resend_count_ = 0;
  // Set while the predecessor must be told to resend: the resend_count of its last message.
  std::optional<std::uint16_t> missing_record_resend_count_;

  RecoveryAccount& account_;
  SpaceCredit credit_;
  std::uint32_t credit_round_ = 0;
  std::uint16_t credit_demand_ = 0;
  std::uint16_t credit_minimum_ = 0;
  TimePoint low_credit_time_ = TimePoint::min();  // Of the last write that left the credit low.
  bool has_overwrite_credit_ = false;             // In this round, a member has been full.
  std::uint32_t probe_number_ = 0;
  std::optional<Commit> successor_state_;  // Its latest answer in this round.
  TombstoneFetcher tombstone_fetcher_;
  Timer refill_timer_;
  Backoff refill_backoff_{1ms, 100ms};

  bool is_stopped_ = false;
  bool is_flush_scheduled_ = false;
  bool must_probe_successor_ = false;
  CommitNeed commit_need_ = CommitNeed::kUrgent;  // Each epoch starts with an unrequested Commit.
  Lifetime lifetime_;
};

}  // namespace catena
