#include "change/coordinator.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "base/check.h"
#include "wire/rollback.h"
#include "wire/volume_record.h"

namespace catena {

ChangeCoordinator::ChangeCoordinator(const proto::Volume& record, Epoch epoch, bool is_rebuilt)
    : record_(&record), epoch_(epoch), is_rebuilt_(is_rebuilt) {
  participants_.reserve(record.members_size() + 1);
}

void ChangeCoordinator::add_member(proto::Member member, std::uint64_t incarnation) {
  CATENA_CHECK(member_count_ == participants_.size() && !log_,
               "volume={} gets server={} as a member too late", record_->spec().id(),
               member.server());
  const bool was_member =
      record_->epoch() != 0 &&
      std::ranges::count(record_->members(), member.server(), &proto::Member::server) != 0;
  participants_.push_back({.server = NodeId{member.server()},
                           .was_member = was_member,
                           .incarnation = incarnation,
                           .member = std::move(member)});
  ++member_count_;
}

void ChangeCoordinator::add_leaving_members() {
  for (const proto::Member& member : record_->members()) {
    if (const NodeId server{member.server()};
        record_->epoch() != 0 && find_participant(server) == nullptr) {
      participants_.push_back({.server = server, .was_member = true, .member = member});
    }
  }
}

Participant* ChangeCoordinator::find_participant(NodeId server) {
  const auto participant = std::ranges::find(participants_, server, &Participant::server);
  return participant == participants_.end() ? nullptr : &*participant;
}

bool ChangeCoordinator::is_awaited(const Participant& participant) const {
  return log_ ? is_member(participant) && !participant.is_prepared
              : participant.incarnation != 0 && !participant.report;
}

bool ChangeCoordinator::is_any_awaited(std::span<const Participant> participants) const {
  return std::ranges::any_of(participants,
                             [this](const Participant& other) { return is_awaited(other); });
}

proto::Seal ChangeCoordinator::make_seal(const Participant& participant) const {
  proto::Seal seal;
  seal.set_volume_id(record_->spec().id());
  seal.set_epoch(epoch_);
  for (const proto::RetainedReplica& retained : record_->retained()) {
    if (NodeId{retained.server()} == participant.server &&
        retained.disk_id() == participant.member.disk_id()) {
      *seal.mutable_retained() = retained;
    }
  }
  return seal;
}

bool ChangeCoordinator::handle_seal_report(Participant& participant,
                                           const proto::SealReport& report, TimePoint now) const {
  if (participant.report) {
    return true;
  }
  if (report.status().sealed_epoch() != epoch_) {
    return false;
  }
  participant.report = report;
  participant.report_time = now;
  participant.is_divergent = is_divergent(report.status(), *record_);
  return true;
}

bool ChangeCoordinator::reconcile(LogIndex known_commit_index) {
  require_seal_phase();
  const Epoch last_epoch = record_->epoch();
  const std::optional<Reconciliation> longest_log =
      reconcile_logs(participants_, last_epoch, known_commit_index);
  if (!longest_log) {
    return false;
  }
  log_ = choose_log(*longest_log);
  is_loss_accepted_ = !has_complete_log(participants_, last_epoch, known_commit_index);
  // Every restarted witness may run on a copy of its disk, and the original may return.
  const bool is_log_proven = last_epoch == 0 || has_running_witness(participants_, last_epoch);
  if (is_rebuilt_ || is_loss_accepted_ || !is_log_proven) {
    const auto is_absent = [](const Participant& participant) {
      return participant.was_member && (!participant.report || participant.is_disk_lost);
    };
    set_rollback(log_->last_index)
        .set_is_unverified(!is_log_proven && !has_writer_answered_ &&
                           std::ranges::any_of(participants_, is_absent));
  }
  return true;
}

// A member that leaves the chain may be unreachable for the others, so it is the source only if
// it may hold an acknowledged write that they lack.
Reconciliation ChangeCoordinator::choose_log(const Reconciliation& longest_log) const {
  if (std::ranges::count(get_members(), longest_log.source, &Participant::server) != 0) {
    return longest_log;
  }
  Reconciliation of_members = find_longest_log(get_members(), record_->epoch());
  // A rollback at a lower index would take what the leaving member has committed for discarded.
  of_members.base_index = longest_log.base_index;
  const LogIndex required_index = has_running_witness(get_members(), record_->epoch())
                                      ? longest_log.base_index
                                      : longest_log.last_index;
  return of_members.source != NodeId::kNone && of_members.last_index >= required_index
             ? of_members
             : longest_log;
}

void ChangeCoordinator::impose_log(const Reconciliation& log, LogIndex last_valid_index,
                                   NodeId salvaged_server) {
  require_seal_phase();
  log_ = log;
  set_rollback(last_valid_index).set_salvaged_server(std::to_underlying(salvaged_server));
}

void ChangeCoordinator::require_seal_phase() const {
  CATENA_CHECK(!log_, "volume={} chooses the log of epoch={} twice", record_->spec().id(), epoch_);
}

proto::Rollback& ChangeCoordinator::set_rollback(LogIndex last_valid_index) {
  proto::Rollback& rollback = rollback_.emplace();
  rollback.set_epoch(epoch_);
  rollback.set_previous_epoch(record_->epoch());
  rollback.set_last_index(last_valid_index);
  for (const Participant& participant : participants_) {
    if (is_witness(participant, record_->epoch())) {
      const Epoch epoch = participant.report->status().prepared_epoch();
      if (epoch > record_->epoch() &&
          (rollback.unserved_epoch() == 0 || epoch < rollback.unserved_epoch())) {
        rollback.set_unserved_epoch(epoch);
      }
    }
  }
  return rollback;
}

std::vector<std::pair<NodeId, LeaseRevocation>> ChangeCoordinator::list_lease_revocations() const {
  std::set<std::tuple<NodeId, std::uint64_t, Epoch>> clients;
  for (const proto::LeaseExpiry& lease : list_unsealed_leases(participants_, record_->epoch())) {
    clients.emplace(NodeId{lease.gateway()}, lease.client_id(), lease.epoch());
  }
  std::vector<std::pair<NodeId, LeaseRevocation>> revocations;
  revocations.reserve(clients.size());
  for (const auto& [gateway, client_id, epoch] : clients) {
    revocations.emplace_back(gateway, LeaseRevocation{record_->spec().id(), epoch, client_id});
  }
  return revocations;
}

proto::Prepare ChangeCoordinator::make_prepare() const {
  const Reconciliation& log = log_.value();
  proto::Prepare prepare;
  prepare.set_volume_id(record_->spec().id());
  prepare.set_epoch(epoch_);
  prepare.set_previous_epoch(record_->epoch());
  prepare.set_base_index(log.base_index);
  prepare.set_last_index(log.last_index);
  prepare.set_source(std::to_underlying(log.source));
  const Participant& source = *std::ranges::find(participants_, log.source, &Participant::server);
  prepare.set_source_address(source.member.address());
  if (source.report) {
    *prepare.mutable_source_records() = source.report->unverified_records();
    TimePoint first_report_time = source.report_time;
    for (const Participant& participant : participants_) {
      if (participant.report) {
        first_report_time = std::min(first_report_time, participant.report_time);
      }
    }
    prepare.set_source_delay_ns((source.report_time - first_report_time).count());
  }
  *prepare.mutable_rollbacks() = record_->rollbacks();
  if (rollback_) {
    *prepare.add_rollbacks() = *rollback_;
  }
  for (const Participant& participant : get_members()) {
    if (participant.member.has_allocation_bytes()) {
      proto::Member& limit = *prepare.add_space_limits();
      limit.set_server(participant.member.server());
      limit.set_is_temporary(participant.member.is_temporary());
      limit.set_allocation_bytes(participant.member.allocation_bytes());
    }
  }
  // A divergent replica is emptied only while a member holds the whole volume, or in a salvage.
  const auto is_full_member = [&](const Participant& participant) {
    return participant.was_member && participant.report && !participant.is_divergent &&
           participant.report->status().gaps().empty() &&
           participant.report->status().last_index() >= log.base_index;
  };
  prepare.set_may_discard((rollback_ && rollback_->salvaged_server() != 0) ||
                          std::ranges::any_of(participants_, is_full_member));
  return prepare;
}

void ChangeCoordinator::handle_prepared(Participant& participant, bool is_full) {
  participant.is_prepared = true;
  participant.is_full = is_full;
}

proto::ChainDecision ChangeCoordinator::make_decision() const {
  proto::ChainDecision decision;
  decision.set_previous_epoch(record_->epoch());
  decision.set_epoch(epoch_);
  decision.set_size_bytes(size_bytes_);
  decision.set_base_index(log_.value().base_index);
  for (const Participant& participant : get_members()) {
    CATENA_CHECK(participant.is_prepared, "volume={} decides epoch={} before {} has prepared it",
                 record_->spec().id(), epoch_, participant.server);
    add_decided_member(decision, participant.member, participant.is_full);
  }
  return decision;
}

}  // namespace catena
