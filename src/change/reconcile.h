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

// A server that takes part in the change from the last active epoch to a new one.
struct Participant {
  NodeId server = NodeId::kNone;
  bool was_member = false;  // Of the last active epoch.
  // The disk that it had as a member is gone: it reports a new or failed one, or was removed.
  bool is_disk_lost = false;
  bool is_confirmed = false;  // The operator accepts it as the only witness.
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

// Returns the number of witnesses if all of them have restarted and some member is none, and
// otherwise 0. Unless it is 0, the reports lack the latest writes if each witness has an old disk.
int count_unproven_witnesses(std::span<const Participant> participants, Epoch last_epoch);

// Returns the last index of `status` that belongs to the log of `last_epoch`.
LogIndex get_usable_index(const proto::ReplicaStatus& status, Epoch last_epoch);

// Returns the longest log among the reports, without checking that it is the latest.
Reconciliation find_longest_log(std::span<const Participant> participants, Epoch last_epoch);

// Returns the log of the new epoch, or nullopt if the reports do not prove that they contain every
// write that `last_epoch` acknowledged. `participants` includes every member of `last_epoch`. Among
// equally good sources the first is chosen.
std::optional<Reconciliation> reconcile_logs(std::span<const Participant> participants,
                                             Epoch last_epoch);

// Returns the leases that the witnesses have granted to the unsealed members of `last_epoch`.
std::vector<proto::LeaseExpiry> list_unsealed_leases(std::span<const Participant> participants,
                                                     Epoch last_epoch);

// Removes the leases from the reports whose client has confirmed `revocation`.
void erase_revoked_leases(std::span<Participant> participants, const LeaseRevocation& revocation);

// Returns the time from which no client accepts a read from an unsealed member of `last_epoch`.
// Without a witness, the operator has declared that none does.
TimePoint get_lease_expiry(std::span<const Participant> participants, Epoch last_epoch);

}  // namespace catena
