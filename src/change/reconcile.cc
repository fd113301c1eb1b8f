#include "change/reconcile.h"

#include <algorithm>
#include <tuple>

#include "wire/repeated_field.h"

namespace catena {
namespace {

bool is_sealed_member(const Participant& participant) {
  return participant.was_member && !participant.is_disk_lost && participant.report.has_value();
}

bool has_restarted(const proto::SealReport& report, Epoch last_epoch) {
  return report.first_prepared_epoch() == 0 || report.first_prepared_epoch() > last_epoch;
}

// Returns the time at which the last lease that `witness` granted to `reader` expires, for the
// client with `client_id`, or without an id for a client that the report does not name.
TimePoint get_grant_expiry(const proto::SealReport& report, TimePoint report_time, NodeId reader,
                           std::optional<std::uint64_t> client_id) {
  std::uint64_t remaining_ns = report.inherited_lease_ns();
  for (const proto::LeaseExpiry& lease : report.leases()) {
    if (NodeId{lease.server()} == reader && lease.client_id() == client_id) {
      remaining_ns = std::max(remaining_ns, lease.remaining_ns());
    }
  }
  return report_time + Duration(remaining_ns);
}

// A reader needs a lease from every other member, so the first expiry stops it. Of the restarted
// witnesses only the last expiry counts, since the earlier process of one may still grant leases.
TimePoint get_reader_expiry(std::span<const Participant> participants, Epoch last_epoch,
                            NodeId reader, std::optional<std::uint64_t> client_id) {
  TimePoint running_expiry = TimePoint::max();
  TimePoint restarted_expiry = TimePoint::min();
  for (const Participant& witness : participants) {
    if (witness.server == reader || !witness.report || !is_witness(witness, last_epoch)) {
      continue;
    }
    const TimePoint expiry =
        get_grant_expiry(*witness.report, witness.report_time, reader, client_id);
    if (has_restarted(*witness.report, last_epoch)) {
      restarted_expiry = std::max(restarted_expiry, expiry);
    } else {
      running_expiry = std::min(running_expiry, expiry);
    }
  }
  return running_expiry == TimePoint::max() ? restarted_expiry : running_expiry;
}

// The earlier process of a restarted member may still run, on the original of a copied disk.
bool is_unsealed_reader(const Participant& participant, Epoch last_epoch) {
  return participant.was_member && (!participant.report || !is_sealed_member(participant) ||
                                    has_restarted(*participant.report, last_epoch));
}

// An acknowledged record is intact on every member. So one whose data no other witness has may be
// torn, and the log of `holder` ends before it, unless the operator has confirmed `holder`.
LogIndex get_verified_index(std::span<const Participant> participants, const Participant& holder,
                            Epoch last_epoch, LogIndex base_index) {
  LogIndex last_index = get_usable_index(holder.report->status(), last_epoch);
  for (const auto& record : holder.report->unverified_records()) {
    const auto has_same_record = [&](const Participant& other) {
      if (&other == &holder || !is_witness(other, last_epoch)) {
        return false;
      }
      const auto found = other.report->unverified_records().find(record.first);
      return found != other.report->unverified_records().end() && found->second == record.second;
    };
    if (record.first > base_index && holder.confirmation != Confirmation::kAcceptLoss &&
        std::ranges::none_of(participants, has_same_record)) {
      last_index = std::min<LogIndex>(last_index, record.first - 1);
    }
  }
  return last_index;
}

// Counts those with `freshness`, or all.
int count_intact_witnesses(std::span<const Participant> participants, Epoch last_epoch,
                           std::optional<proto::Freshness> freshness) {
  const LogIndex last_index = find_longest_log(participants, last_epoch).last_index;
  return static_cast<int>(std::ranges::count_if(participants, [&](const Participant& participant) {
    return participant.report && is_witness(participant, last_epoch) &&
           !has_dropped_records_above(participant, last_index) &&
           (!freshness || participant.report->status().freshness() == freshness);
  }));
}

Confirmation get_confirmation(std::span<const Participant> participants, Epoch last_epoch) {
  Confirmation confirmation = Confirmation::kNone;
  for (const Participant& participant : participants) {
    if (is_witness(participant, last_epoch)) {
      confirmation = std::max(confirmation, participant.confirmation);
    }
  }
  return confirmation;
}

}  // namespace

bool is_witness(const Participant& participant, Epoch last_epoch) {
  return participant.report && is_sealed_member(participant) && !participant.is_divergent &&
         participant.report->status().prepared_epoch() >= last_epoch;
}

bool is_missing_member(const Participant& participant) {
  return participant.was_member && !participant.is_disk_lost && !participant.report;
}

bool has_dropped_records_above(const Participant& participant, LogIndex last_index) {
  return participant.report && std::max(participant.report->status().dropped_last_index(),
                                        participant.report->status().last_index()) > last_index;
}

bool has_running_witness(std::span<const Participant> participants, Epoch last_epoch) {
  return std::ranges::any_of(participants, [&](const Participant& participant) {
    return participant.report && is_witness(participant, last_epoch) &&
           !has_restarted(*participant.report, last_epoch);
  });
}

int count_intact_witnesses(std::span<const Participant> participants, Epoch last_epoch) {
  return count_intact_witnesses(participants, last_epoch, std::nullopt);
}

int count_fresh_witnesses(std::span<const Participant> participants, Epoch last_epoch) {
  return count_intact_witnesses(participants, last_epoch, proto::FRESH);
}

bool has_fresh_log(std::span<const Participant> participants, Epoch last_epoch,
                   LogIndex known_commit_index) {
  return count_fresh_witnesses(participants, last_epoch) != 0 &&
         find_longest_log(participants, last_epoch).last_index >= known_commit_index;
}

// A restarted witness may run on an old copy of its disk, and a very recent copy passes for fresh.
// So no number of them suffices while another member might know more, unless that one is skipped
// and two are fresh. Without stamps, two must agree, and a removal is no evidence about the third.
bool has_enough_witnesses(std::span<const Participant> participants, Epoch last_epoch,
                          LogIndex known_commit_index) {
  if (last_epoch == 0 || has_running_witness(participants, last_epoch)) {
    return true;
  }
  const bool has_unstamped_witnesses =
      count_intact_witnesses(participants, last_epoch, proto::FRESHNESS_UNKNOWN) >=
          kMinRestartedWitnessCount &&
      std::ranges::none_of(participants, &Participant::is_removed) &&
      find_longest_log(participants, last_epoch).last_index >= known_commit_index;
  const bool may_skip =
      count_fresh_witnesses(participants, last_epoch) >= kMinRestartedWitnessCount;
  const auto is_awaited = [may_skip](const Participant& participant) {
    return is_missing_member(participant) && !(may_skip && participant.is_skipped);
  };
  return std::ranges::none_of(participants, is_awaited) &&
         (has_unstamped_witnesses || has_fresh_log(participants, last_epoch, known_commit_index));
}

bool has_complete_log(std::span<const Participant> participants, Epoch last_epoch,
                      LogIndex known_commit_index) {
  return has_enough_witnesses(participants, last_epoch, known_commit_index) ||
         (get_confirmation(participants, last_epoch) == Confirmation::kIfFresh &&
          has_fresh_log(participants, last_epoch, known_commit_index));
}

// Uncommitted records of an older epoch may have been replaced by others with the same index.
LogIndex get_usable_index(const proto::ReplicaStatus& status, Epoch last_epoch) {
  return status.prepared_epoch() >= last_epoch ? status.last_index() : status.commit_index();
}

std::optional<Reconciliation> reconcile_logs(std::span<const Participant> participants,
                                             Epoch last_epoch, LogIndex known_commit_index) {
  if (!has_complete_log(participants, last_epoch, known_commit_index) &&
      get_confirmation(participants, last_epoch) != Confirmation::kAcceptLoss) {
    return std::nullopt;
  }
  return find_longest_log(participants, last_epoch);
}

Reconciliation find_longest_log(std::span<const Participant> participants, Epoch last_epoch) {
  Reconciliation result;
  for (const Participant& participant : participants) {
    if (participant.report && !participant.is_divergent) {
      result.base_index =
          std::max<LogIndex>(result.base_index, participant.report->status().commit_index());
    }
  }
  std::tuple<LogIndex, bool, LogIndex> source_rank;
  for (const Participant& participant : participants) {
    if (!participant.report || participant.is_divergent) {
      continue;
    }
    const proto::ReplicaStatus& status = participant.report->status();
    const LogIndex usable_index =
        get_verified_index(participants, participant, last_epoch, result.base_index);
    const std::tuple rank(usable_index, is_witness(participant, last_epoch), status.commit_index());
    if (result.source == NodeId::kNone || rank > source_rank) {
      source_rank = rank;
      result.source = participant.server;
      result.last_index = usable_index;
    }
  }
  return result;
}

std::vector<proto::LeaseExpiry> list_unsealed_leases(std::span<const Participant> participants,
                                                     Epoch last_epoch) {
  std::vector<proto::LeaseExpiry> leases;
  for (const Participant& witness : participants) {
    if (!witness.report || !is_witness(witness, last_epoch)) {
      continue;
    }
    for (const proto::LeaseExpiry& lease : witness.report->leases()) {
      const auto reader =
          std::ranges::find(participants, NodeId{lease.server()}, &Participant::server);
      if (reader != participants.end() && is_unsealed_reader(*reader, last_epoch)) {
        leases.push_back(lease);
      }
    }
  }
  return leases;
}

void erase_revoked_leases(std::span<Participant> participants, const LeaseRevocation& revocation) {
  for (Participant& participant : participants) {
    if (participant.report) {
      erase_elements(*participant.report->mutable_leases(), [&](const proto::LeaseExpiry& lease) {
        return lease.client_id() == revocation.client_id && lease.epoch() <= revocation.epoch;
      });
    }
  }
}

TimePoint get_lease_expiry(std::span<const Participant> participants, Epoch last_epoch) {
  TimePoint expiry = TimePoint::min();
  for (const Participant& reader : participants) {
    if (is_unsealed_reader(reader, last_epoch)) {
      expiry = std::max(expiry,
                        get_reader_expiry(participants, last_epoch, reader.server, std::nullopt));
    }
  }
  for (const proto::LeaseExpiry& lease : list_unsealed_leases(participants, last_epoch)) {
    expiry = std::max(expiry, get_reader_expiry(participants, last_epoch, NodeId{lease.server()},
                                                lease.client_id()));
  }
  return expiry;
}

}  // namespace catena
