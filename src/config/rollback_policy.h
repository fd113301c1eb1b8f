#pragma once

#include "config/zone.h"

// Which chain changes are rollbacks (wire/rollback.h), and what the record keeps of them.

namespace catena::config {

// Marks the running change, which has just been reconciled, as a rollback unless its reports prove
// that no replica has a later write.
void plan_rollback(Zone& zone, VolumeState& volume);
// Marks the running change as a rollback to `last_index`.
proto::Rollback& set_rollback(VolumeState& volume, LogIndex last_index);
proto::DataLoss make_data_loss(const Zone& zone, proto::DataLoss::Cause cause, NodeId server);

// A divergent replica is emptied only while a member holds the whole volume, or in a salvage.
bool may_discard_divergent_replicas(const ChainChange& change);

// Adds the rollback of the change that has just finished to the record. The caller writes it.
void record_rollback(VolumeState& volume, const proto::Rollback& rollback,
                     const std::optional<proto::DataLoss>& data_loss);

// Returns a sentence for the operator.
std::string describe_data_loss(const proto::DataLoss& loss);

}  // namespace catena::config
