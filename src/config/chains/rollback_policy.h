#pragma once

#include "config/chains/chain_table.h"

// What the record of a volume keeps of a rollback (wire/rollback.h).

namespace catena::config {

// Returns the highest index that a replica has reported as committed in the volume's last epoch.
LogIndex get_known_commit_index(const VolumeState& volume);

// Returns what the operator must know if the running change, which has chosen its log, rests on
// an accepted loss.
std::optional<proto::DataLoss> find_possible_data_loss(const ChainTable& chains,
                                                       const VolumeState& volume);
proto::DataLoss make_data_loss(const ChainTable& chains, proto::DataLoss::Cause cause,
                               NodeId server);

// Adds the rollback of the change that has just finished to the record. The caller writes it.
void record_rollback(ChainTable& chains, VolumeState& volume, const proto::Rollback& rollback,
                     const std::optional<proto::DataLoss>& data_loss);

// Updates the record if the `status` of `server` shows a rollback or a loss that the record lacks.
void check_replica_history(ChainTable& chains, VolumeState& volume, NodeId server,
                           const proto::ReplicaStatus& status);

// Returns a server whose replica of format 1 may hold discarded writes, if no member is full.
// Otherwise it returns NodeId::kNone.
NodeId find_unverified_replica(const VolumeState& volume);
// Lets the volume use that replica.
void confirm_unverified_replica(ChainTable& chains, VolumeState& volume, NodeId server);

// Returns whether the volume has released a parent that the table of `summary` needs. A rollback
// can discard the end of a flattening.
bool needs_released_parent(const proto::VolumeSpec& spec, const proto::SnapshotSummary& summary);

// Accepts the loss that they have revealed, so that they can be emptied or deleted.
void release_preserved_replicas(ChainTable& chains, VolumeState& volume);

// Returns whether the head may lack a rollback, and would then let a divergent replica join.
bool has_undelivered_rollbacks(const ChainTable& chains, const VolumeState& volume);

// Each returns a sentence for the operator.
std::string describe_possible_loss(const proto::DataLoss& loss);
std::string describe_data_loss(const proto::DataLoss& loss);

}  // namespace catena::config
