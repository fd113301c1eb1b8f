#pragma once

#include <algorithm>

#include "wire/server.pb.h"

// A chain change that cannot prove that it has the latest log reuses the indexes of the writes that
// it lacks. The volume's record lists these rollbacks, so that a replica with such a write is never
// taken for one that is merely behind.

namespace catena {

using Rollbacks = google::protobuf::RepeatedPtrField<proto::Rollback>;

// What places a replica's log in the history of its volume.
struct LogPosition {
  std::uint64_t prepared_epoch = 0;
  std::uint64_t known_epoch = 0;  // The highest that the replica knows to be committed.
  std::uint64_t commit_index = 0;
};

// An `activated_epoch` that rests only on a head's `decision` does not count, because the config
// service may skip it. Its log extends that of every member of `previous_epoch`, so the commit
// index alone shows whether it has a discarded write.
std::uint64_t get_known_epoch(std::uint64_t previous_epoch, std::uint64_t activated_epoch,
                              const proto::ChainDecision& decision);
LogPosition get_log_position(const proto::ReplicaStatus& status);

// Returns the first of `rollbacks` that may have discarded a write of the replica, or null.
const proto::Rollback* find_discarding_rollback(const LogPosition& position,
                                                const Rollbacks& rollbacks);
// Returns the rollback that has certainly discarded a write of the replica, or null. An assumed
// one proves nothing, and a merged one only through its ends, if it has kept them.
const proto::Rollback* find_proven_rollback(const LogPosition& position,
                                            const Rollbacks& rollbacks);
// Returns the unverified rollback that has discarded uncommitted records of the replica, whose log
// ends at `last_index`, or null. Nothing tells whether they were acknowledged. Also returns one
// that would prove a loss, unless version 0.3.0 has merged it.
const proto::Rollback* find_unverified_rollback(const LogPosition& position,
                                                std::uint64_t last_index,
                                                const Rollbacks& rollbacks);
// Returns whether find_discarding_rollback finds one.
bool is_divergent(const LogPosition& position, const Rollbacks& rollbacks);
// Also true if the replica belongs to a successor of the volume's epoch that a rebuild has missed.
bool is_divergent(const proto::ReplicaStatus& status, const proto::Volume& volume);

// Returns the epoch through which the operator has accepted what the rollbacks have lost.
inline std::uint64_t get_accepted_loss_epoch(const proto::Volume& volume) {
  const proto::DataLoss& loss = volume.data_loss();
  return loss.cause() == proto::DataLoss::DIVERGENT_REPLICA && !loss.is_accepted() ? 0
                                                                                   : loss.epoch();
}

// The same for what unverified rollbacks may have lost.
inline std::uint64_t get_accepted_possible_loss_epoch(const proto::Volume& volume) {
  const proto::DataLoss& loss = volume.possible_loss();
  return std::max(get_accepted_loss_epoch(volume), loss.is_accepted() ? loss.epoch() : 0);
}

inline bool has_unaccepted_possible_loss(const proto::Volume& volume) {
  return volume.possible_loss().epoch() > get_accepted_possible_loss_epoch(volume);
}

// Returns whether a replica has revealed a loss or a possible one that the operator has not
// accepted.
inline bool has_unaccepted_loss(const proto::Volume& volume) {
  return volume.data_loss().epoch() > get_accepted_loss_epoch(volume) ||
         has_unaccepted_possible_loss(volume);
}

// Adds `rollback` in the order of the epochs. Beyond a limit it merges two neighbors, which makes
// no replica less divergent, and only one whose last epoch lies between them more so. It therefore
// prefers two with none of the `retained` replicas between them. See list_former_replicas.
void append_rollback(
    Rollbacks& rollbacks, const proto::Rollback& rollback,
    const google::protobuf::RepeatedPtrField<proto::RetainedReplica>& retained = {});

}  // namespace catena
