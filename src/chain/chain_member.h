#pragma once

#include <memory>
#include <optional>

#include "chain/read_forwarder.h"
#include "chain/reader.h"
#include "chain/replicator.h"
#include "chain/sequencer.h"
#include "wire/chain_read.h"

namespace catena {

// Notices that work is waiting while a progress counter stands still.
class StallDetector {
 public:
  // Records the start or the end of a wait. Returns whether the same wait continues.
  bool observe_wait(bool is_waiting, std::uint64_t progress, TimePoint now);
  // Call once per tick. Returns whether the stalled work should be retried in this tick; the
  // retries of one stall become less frequent.
  bool update(bool is_waiting, std::uint64_t progress, TimePoint now, Duration min_retry_interval);
  // Returns when the wait will have lasted for `timeout`, or TimePoint::max() without a wait.
  [[nodiscard]] TimePoint get_deadline(Duration timeout) const {
    return tick_count_ == 0 ? TimePoint::max() : start_time_ + timeout;
  }
  // Returns zero unless a tick has followed the start of the wait.
  [[nodiscard]] Duration get_stall_duration(TimePoint now) const {
    return tick_count_ > 1 ? now - start_time_ : 0ns;
  }

 private:
  std::uint64_t progress_ = 0;
  std::uint64_t tick_count_ = 0;
  TimePoint start_time_;
  TimePoint retry_time_;
};

// A replica's service in one active epoch. It exists from the activation to the next seal, and is
// not restored after a restart. Requests that it has not answered by then are resent by gateways.
class ChainMember {
 public:
  ChainMember(ChainContext& context, ChainPosition position, ReplicaLog& log,
              BlockRepairer& repairer);

  [[nodiscard]] const ChainPosition& get_position() const { return position_; }
  // Returns the gateway whose write the head received last, or kNone.
  [[nodiscard]] NodeId get_last_writer() const { return last_writer_; }

  // From then on it stores and commits no record, and must get only reads and lease grants.
  void close();
  [[nodiscard]] bool is_closed() const { return replicator_.is_stopped(); }

  // The caller has checked the epoch of each message.
  void handle_write(NodeId sender, WriteRequest request, Buffer payload);
  void handle_ownership_request(NodeId sender, OwnershipHandler::Request request);
  void handle_owner_answer(const proto::OwnerQuery& answer);
  // The head has answered a request that this member relayed.
  void handle_relayed_reply() { unanswered_relay_time_.reset(); }
  void handle_read(NodeId gateway, const ReadRequest& request, std::optional<ReadView> view);
  void handle_chain_read(NodeId sender, const ChainRead& read, std::optional<ReadView> view);
  void handle_snapshot_request(NodeId sender, proto::SnapshotRequest request);
  void handle_progress(NodeId sender, const Progress& progress, std::optional<Record> record);
  void handle_commit(NodeId sender, const Commit& commit);
  void handle_lease_grant(NodeId sender, const Lease& lease);
  // Reports that the log's activation was replaced by a later record of the same epoch.
  void handle_volume_update();
  // Repeats what the connection may have lost. Only `peer` is sent anything, so while it stays
  // unreachable the messages never leave this server.
  void handle_connection_closed(NodeId peer, Lane lane);

  // Retries stalled work and releases idle credit. Returns whether more ticks are needed.
  bool handle_tick(TimePoint now);
  [[nodiscard]] Duration get_stall_duration(TimePoint now) const;
  // Returns whether this partial member should be replaced for lack of space.
  [[nodiscard]] bool is_out_of_space(TimePoint now) const;
  [[nodiscard]] std::uint64_t get_refused_blocks() const {
    return replicator_.get_refused_blocks();
  }

 private:
  [[nodiscard]] bool is_map_full() const { return log_.is_map_full(); }
  [[nodiscard]] bool is_short_of_space() const {
    return (!log_.is_full() && get_refused_blocks() != 0) || is_map_full();
  }
  [[nodiscard]] bool has_waiting_writes() const;
  [[nodiscard]] bool is_waiting(TimePoint now) const;
  [[nodiscard]] bool has_idle_credit(bool is_waiting) const;
  [[nodiscard]] bool has_unreachable_member() const;
  [[nodiscard]] Duration get_allowed_commit_delay() const;
  [[nodiscard]] Duration get_write_stall_duration(TimePoint now) const;
  // Returns when the first of the current waits needs ticks, or TimePoint::max().
  [[nodiscard]] TimePoint get_tick_deadline() const;
  // Call it when a wait may have started or ended. Only an overdue wait causes ticks, so work that
  // completes in time never wakes the server.
  void schedule_ticks();
  // Returns whether a request from `sender` may be relayed to the head now.
  bool start_relay(NodeId sender);

  ChainContext& context_;
  ChainPosition position_;
  ReplicaLog& log_;
  Replicator replicator_;
  Reader reader_;
  ReadForwarder read_forwarder_{context_};
  // Only on the head.
  std::unique_ptr<OwnershipHandler> ownership_;
  std::unique_ptr<SnapshotHandler> snapshots_;
  std::unique_ptr<Sequencer> sequencer_;

  NodeId last_writer_ = NodeId::kNone;
  bool is_ticking_ = false;
  Timer tick_timer_{context_.loop};             // Starts the ticks.
  TimePoint tick_deadline_ = TimePoint::max();  // Of `tick_timer_`.
  // A member without records still waits for the head to act on a relayed write, and for its
  // successor to answer a probe. It may be the only one that can tell which link is broken.
  std::optional<TimePoint> unanswered_relay_time_;
  std::optional<TimePoint> unanswered_probe_time_;
  StallDetector write_stall_;
  StallDetector lease_stall_;
  StallDetector idle_credit_;
};

}  // namespace catena
