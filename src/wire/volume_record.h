#pragma once

#include <limits>

#include "base/ids.h"
#include "wire/server.pb.h"

namespace catena {

// An epoch is its leader's term times this, plus a counter.
inline constexpr Epoch kEpochsPerTerm = 1'000'000;
// DeleteOrder.epoch for a replica of a deleted volume.
inline constexpr Epoch kDeletedVolumeEpoch = std::numeric_limits<Epoch>::max();

// Makes `decision` the last active epoch of `volume`, and retains the members that it drops.
void apply_decision(proto::Volume& volume, proto::ChainDecision decision);

// Returns the retained replicas of `volume`, followed by those whose delete order may still be
// withdrawn. Each may hold a block that the members cannot read.
google::protobuf::RepeatedPtrField<proto::RetainedReplica> list_former_replicas(
    const proto::Volume& volume);

// Appends `member` to `decision` as a full or a partial member. The first full one becomes the
// head. No other moves, so that coordinators who see a backfill end at different times agree on the
// order.
void add_decided_member(proto::ChainDecision& decision, proto::Member member, bool is_full);

}  // namespace catena
