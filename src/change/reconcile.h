#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "wire/client_messages.h"
#include "wire/server.pb.h"

// The safety decisions of a chain change, as pure functions of the seal reports.

namespace catena {

inline constexpr int kMinRestartedWitnessCount = 2;

// What the operator has decided about a witness, while the witnesses do not suffice.
enum class Confirmation : std::uint8_t {
  kNone,
  kIfFresh,     // The change need not wait for missing members if some witness is fresh.
  kAcceptLoss,  // It continues from the longest log in any case.
};

// A server that takes part in the change from the last active epoch to a new one.
struct Participant {
  NodeId server = NodeId::kNone;
  bool was_member = false;  // Of the last active epoch.
  // The disk that it had as a member is gone: it reports a new one, or was removed. A failed disk
  // is not gone, because it may work at the next start.
  bool is_disk_lost = false;
  bool is_removed = false;  // Its disk counts as lost only because of `server remove`.
  bool is_skipped = false;  // Two fresh witnesses need not wait for its report.
  Confirmation confirmation = Confirmation::kNone;
  bool is_divergent = false;  // Its report describes a history that the volume has discarded.
  std::optional<proto::SealReport> report;
  TimePoint report_time;
  std::uint64_t incarnation = 0;  // Of the process that is sent the Seal; 0 while there is none.
  proto::Member member;
  bool is_prepared = false;
  bool is_full = false;  // After its Prepare.
};

struct Reconciliation {
  LogIndex base_index = 0;
  LogIndex last_index = 0;
  NodeId source = NodeId::kNone;  // Holds the records up to last_index.
};

// Returns whether `participant` is the report of a member of `last_epoch` that still has its log.
bool is_witness(const Participant& participant, Epoch last_epoch);

// Returns whether `participant` is a member of the last epoch that has not reported, and whose disk
// may still exist.
bool is_missing_member(const Participant& participant);

// Returns whether `participant` has damaged or unverified records that lie above `last_index`.
bool has_dropped_records_above(const Participant& participant, LogIndex last_index);

// Returns whether some witness has run since it prepared `last_epoch`. Its log is then current.
bool has_running_witness(std::span<const Participant> participants, Epoch last_epoch);

// Returns the number of witnesses, without those whose dropped records the longest log lacks.
int count_intact_witnesses(std::span<const Participant> participants, Epoch last_epoch);

// Returns the number of those that are fresh.
int count_fresh_witnesses(std::span<const Participant> participants, Epoch last_epoch);

// Returns whether an intact witness is fresh, and the longest log reaches `known_commit_index`.
bool has_fresh_log(std::span<const Participant> participants, Epoch last_epoch,
                   LogIndex known_commit_index);

// Returns whether the reports contain every write that `last_epoch` acknowledged, without an
// operator's confirmation. `participants` includes every member of `last_epoch`, which is known to
// have committed `known_commit_index`.
bool has_enough_witnesses(std::span<const Participant> participants, Epoch last_epoch,
                          LogIndex known_commit_index);

// Returns the same, with kIfFresh in place of the missing members. An operator who accepts a loss
// may know that a fresh witness is a recent copy.
bool has_complete_log(std::span<const Participant> participants, Epoch last_epoch,
                      LogIndex known_commit_index);

// Returns the last index of `status` that belongs to the log of `last_epoch`.
LogIndex get_usable_index(const proto::ReplicaStatus& status, Epoch last_epoch);

// Returns the longest log among the reports, without checking that it is the latest.
Reconciliation find_longest_log(std::span<const Participant> participants, Epoch last_epoch);

// Returns the log of the new epoch, or nullopt unless it is complete or the operator has accepted
// the loss. Among equally good sources the first is chosen.
std::optional<Reconciliation> reconcile_logs(std::span<const Participant> participants,
                                             Epoch last_epoch, LogIndex known_commit_index = 0);

// Returns the leases that the witnesses have granted to the unsealed members of `last_epoch`.
std::vector<proto::LeaseExpiry> list_unsealed_leases(std::span<const Participant> participants,
                                                     Epoch last_epoch);

// Removes the leases from the reports whose client has confirmed `revocation`.
void erase_revoked_leases(std::span<Participant> participants, const LeaseRevocation& revocation);

// Returns the time from which no client accepts a read from an unsealed member of `last_epoch`.
// Without a witness, the operator has declared that none does.
TimePoint get_lease_expiry(std::span<const Participant> participants, Epoch last_epoch);

}  // namespace catena
