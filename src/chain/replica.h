#pragma once

#include <memory>
#include <optional>

#include "chain/block_repairer.h"
#include "chain/chain_member.h"
#include "chain/change_runner.h"
#include "chain/damage.h"
#include "chain/granted_leases.h"
#include "chain/granted_task.h"
#include "chain/held_requests.h"
#include "chain/log_transfer.h"

namespace catena {

// One volume on one server: its part in chain changes, and the owner of everything that works on
// its stored state. A Replica without a log stores nothing and only remembers a seal or a deletion.
//
// A seal is not persisted. That is safe because a process serves an epoch only after it has itself
// been sealed for it and has prepared it, and it refuses a seal for an epoch that is already
// prepared on its disk.
class Replica {
 public:
  // See LiveBlockCounter.
  struct LiveBlocks {
    LogIndex commit_index = 0;  // When the count began. 0 without a count.
    std::uint64_t count = 0;
  };

  Replica(ChainContext& context, VolumeId volume, std::optional<ReplicaLog> log = std::nullopt);

  // Commands of the config leader. Each is idempotent and adds its report to the host's.
  void handle_seal(const proto::Seal& seal);
  void handle_prepare(const proto::Prepare& prepare);
  void handle_activation(const proto::Volume& volume);
  void handle_delegated_change(const proto::DelegatedChange& change);
  void handle_delete_order(const proto::DeleteOrder& order);
  void handle_grant(const proto::Grant& grant);  // Of which this server is the destination.

  // The change of an exclusion, which tells `gateway` the successor. Starting it requires a member
  // that serves the previous epoch. Joining it returns false unless it runs.
  void start_exclusion_change(const proto::DelegatedChange& change, Epoch reversion_epoch,
                              NodeId gateway);
  bool join_exclusion_change(NodeId gateway);
  void stop_exclusion_change();
  void handle_lease_revocation_reply(const LeaseRevocation& revocation);

  // The caller has checked the request's incarnation, or its exclusion.
  void handle_change_request(NodeId sender, const proto::ChangeRequest& request);
  void handle_change_reply(NodeId sender, const proto::ChangeReply& reply);
  void handle_log_request(NodeId sender, const LogRequest& request);
  void handle_log_reply(NodeId sender, const LogReply& reply, Buffer body);
  void handle_lease_request(NodeId sender, Lease lease);
  // `version` selects the layer.
  void handle_damage(LogIndex version, const IntervalSet& blocks);
  // Takes the verdict on the disk, which says nothing about an epoch that this process has served.
  void lower_freshness(proto::Freshness verdict);
  void handle_readable_blocks() {
    if (log_) {
      request_damage_check(context_, *log_);
    }
  }
  // Commits the records that the chain committed when it dropped this replica, so that they can
  // repair a member. They may be the only other copy of an acknowledged write.
  void commit_retained_records(const proto::RetainedReplica& retained);
  void handle_connection_closed(NodeId peer, Lane lane);

  // Runs `handler` after the activation of `epoch`; see HeldRequests. Returns false unless `epoch`
  // is prepared and not active yet, and the request fits.
  bool try_hold_request(Epoch epoch, const HeldRequests::Key& key, std::uint64_t payload_bytes,
                        Callback handler);

  // Returns null unless the replica serves `epoch`.
  [[nodiscard]] ChainMember* find_member(Epoch epoch) const {
    return is_active() ? find_snapshot_member(epoch) : nullptr;
  }
  // Also returns a member that a closure has limited to the reads of snapshots.
  [[nodiscard]] ChainMember* find_snapshot_member(Epoch epoch) const {
    return member_ && member_->get_position().epoch == epoch ? member_.get() : nullptr;
  }
  [[nodiscard]] bool is_active() const { return member_ && !member_->is_closed(); }
  [[nodiscard]] Epoch get_sealed_epoch() const { return sealed_epoch_; }
  // Returns null if nothing is stored.
  [[nodiscard]] const ReplicaLog* find_log() const { return log_ ? &*log_ : nullptr; }
  // The caller sends the status to the config leader.
  [[nodiscard]] proto::ReplicaStatus make_status();
  // Returns whether the used space, the snapshots or the damage differ from the last status.
  [[nodiscard]] bool has_unreported_usage() const;
  // Returns whether it is full, has snapshots, and has changed since the last count.
  [[nodiscard]] bool needs_live_block_count() const;
  void set_live_blocks(const LiveBlocks& blocks);
  // Returns whether the object can be dropped: it stores nothing and had no recent command.
  [[nodiscard]] bool is_obsolete(TimePoint now) const;

  // Records that `gateway` has asked for the snapshot table, as it does to open a snapshot.
  void record_snapshot_lookup(NodeId gateway);
  // Records that a request for the stored epoch could not be served, which is reported as a stall.
  void record_refusal();
  // Returns whether more ticks are needed.
  bool handle_tick(TimePoint now);
  // Returns nullopt unless guest I/O has been waiting. Does not set unreachable_servers.
  [[nodiscard]] std::optional<proto::StalledVolume> find_stall(TimePoint now) const;

 private:
  void create_log(ReplicaLog log);
  void stop_service();
  [[nodiscard]] std::unique_ptr<ChangeRunner> make_change_runner(
      const proto::DelegatedChange& change);
  void apply_seal(const proto::Seal& seal);
  [[nodiscard]] proto::SealReport make_seal_report(Epoch epoch);
  // Does not run `completion` if an earlier call is still fetching records.
  void apply_prepare(const proto::Prepare& command, bool is_log_announced,
                     LogFetcher::Completion completion);
  void apply_activation(const proto::Volume& volume, const proto::ChainDecision* decision);
  static void end_task(std::unique_ptr<GrantedTask>& task);
  void complete_prepare(Epoch epoch, Epoch previous_epoch);
  void remove_log();
  // Returns the last index in the log that the chain had committed when it dropped this replica.
  [[nodiscard]] LogIndex get_retained_index(const proto::RetainedReplica& retained) const;
  [[nodiscard]] Epoch get_prepared_epoch() const {
    return log_ ? log_->get_prepared_epoch() : Epoch{0};
  }
  void answer_probe(NodeId head, proto::ChangeRequest probe, int remaining_poll_count);
  void send_change_reply(NodeId head, Epoch epoch, proto::ChangeRequest::Step step,
                         const Status& status);
  void report_prepare(Epoch epoch, const Status& status);
  void report_grant(std::uint64_t grant_id, GrantedTask::State state, std::uint64_t copied_bytes);

  ChainContext& context_;
  VolumeId volume_;
  std::optional<ReplicaLog> log_;
  std::optional<BlockRepairer> repairer_;

  Epoch sealed_epoch_ = 0;
  Epoch deleted_epoch_ = 0;
  Epoch first_prepared_epoch_ = 0;
  std::uint64_t reported_used_blocks_ = 0;
  LogIndex reported_table_index_ = 0;
  IntervalSet reported_damaged_blocks_;
  LiveBlocks live_blocks_;
  TimePoint last_command_time_;
  GrantedLeases leases_;
  std::vector<std::pair<NodeId, TimePoint>> snapshot_lookups_;    // See ReplicaStatus.
  std::optional<std::pair<TimePoint, TimePoint>> refusal_times_;  // First and last.

  // Of the first fetch since the seal. The leader and a standby runner may choose different base
  // indexes, and a late LogReply does not name its own.
  std::unique_ptr<proto::Prepare> fetched_prepare_;
  std::unique_ptr<LogFetcher> log_fetcher_;
  std::unique_ptr<ChainMember> member_;
  std::unique_ptr<ChangeRunner> change_runner_;
  std::unique_ptr<GrantedTask> task_;
  std::unique_ptr<GrantedTask> repair_task_;  // Does not wait for a scrub, which may take hours.
  HeldRequests held_requests_{context_.request_memory};
  Timer probe_timer_;
  Lifetime seal_lifetime_;  // Ends with the next seal or deletion.
};

}  // namespace catena
