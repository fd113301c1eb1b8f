#pragma once

#include <optional>
#include <span>
#include <vector>

#include "change/reconcile.h"

namespace catena {

// Takes a volume from its last active epoch to a decision on the next: seals the participants,
// checks the witnesses, chooses the log, and has every new member prepare it.
//
// It performs no I/O and reads no clock. Its host, the config leader or the head of a working
// chain, sends the commands, passes it the reports, gives up when a participant fails, and makes
// the decision durable before any member is activated.
class ChangeCoordinator {
 public:
  // `record` is that of the last active epoch, and must outlive the coordinator. `is_rebuilt` says
  // that it may lack a later epoch.
  ChangeCoordinator(const proto::Volume& record, Epoch epoch, bool is_rebuilt = false);

  // Adds the next member of the new chain, whose process has `incarnation`.
  void add_member(proto::Member member, std::uint64_t incarnation);
  // Adds the other members of the last active epoch, without a process. Follows every add_member.
  void add_leaving_members();

  // Makes the decision grow the volume to `size_bytes`. Precedes the first seal.
  void set_size_bytes(std::uint64_t size_bytes) { size_bytes_ = size_bytes; }

  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  // The members of the new chain come first. The host keeps the facts about their servers current.
  [[nodiscard]] std::span<Participant> get_participants() { return participants_; }
  [[nodiscard]] std::span<const Participant> get_participants() const { return participants_; }
  [[nodiscard]] std::span<const Participant> get_members() const {
    return get_participants().first(member_count_);
  }
  [[nodiscard]] Participant* find_participant(NodeId server);
  [[nodiscard]] bool is_member(const Participant& participant) const {
    return &participant < participants_.data() + member_count_;
  }

  // Returns whether the current phase still needs a report from `participant`.
  [[nodiscard]] bool is_awaited(const Participant& participant) const;
  [[nodiscard]] bool is_any_awaited(std::span<const Participant> participants) const;

  [[nodiscard]] proto::Seal make_seal(const Participant& participant) const;
  // Returns false if the server has refused the seal.
  [[nodiscard]] bool handle_seal_report(Participant& participant, const proto::SealReport& report,
                                        TimePoint now) const;

  // Starts the prepare phase, and returns true, if the reports so far contain every acknowledged
  // write, or the operator has accepted the loss. The last active epoch is known to have
  // committed `known_commit_index`.
  bool reconcile(LogIndex known_commit_index = 0);
  // Returns whether the log was chosen only because the operator has accepted a loss.
  [[nodiscard]] bool is_loss_accepted() const { return is_loss_accepted_; }
  // Starts it with a log that the operator has accepted.
  void impose_log(const Reconciliation& log, LogIndex last_valid_index, NodeId salvaged_server);
  // Both are decided once, at the start of the prepare phase.
  [[nodiscard]] const std::optional<Reconciliation>& get_log() const { return log_; }
  [[nodiscard]] const std::optional<proto::Rollback>& get_rollback() const { return rollback_; }

  // Returns, with their gateways, one for each client that an unsealed member may still answer.
  [[nodiscard]] std::vector<std::pair<NodeId, LeaseRevocation>> list_lease_revocations() const;

  [[nodiscard]] proto::Prepare make_prepare() const;
  static void handle_prepared(Participant& participant, bool is_full);

  // Requires that every member has prepared. No member may be activated before the leases of the
  // unsealed ones have expired or are revoked.
  [[nodiscard]] proto::ChainDecision make_decision() const;

  // The owner's gateway has kept running, and the known commit index includes all of its writes.
  void handle_writer_answer() { has_writer_answered_ = true; }

 private:
  [[nodiscard]] Reconciliation choose_log(const Reconciliation& longest_log) const;
  void require_seal_phase() const;
  proto::Rollback& set_rollback(LogIndex last_valid_index);

  const proto::Volume* record_;
  Epoch epoch_;
  std::uint64_t size_bytes_ = 0;
  bool is_rebuilt_;
  bool has_writer_answered_ = false;
  bool is_loss_accepted_ = false;
  std::vector<Participant> participants_;
  std::size_t member_count_ = 0;
  std::optional<Reconciliation> log_;
  std::optional<proto::Rollback> rollback_;
};

}  // namespace catena
