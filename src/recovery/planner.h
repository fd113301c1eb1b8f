#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "recovery/placement.h"
#include "recovery/zone.h"

namespace catena::recovery {

using ReplicaList = absl::InlinedVector<const Replica*, 4>;

// What one volume needs. The pointers are valid until the volume changes.
struct VolumePlan {
  ReplicaList targets;  // Reachable replicas that are or will become the volume's copies.
  ReplicaList awaited;  // Copies on servers that are in their hold-down.
  ReplicaList members;  // The targets, and the leaving and temporary members that are still needed.
  std::optional<ChangeReason> change;  // Set if the chain should become `members` now.
  std::size_t new_copy_count = 0;
  ReplicaList backfills;  // Partial replicas that can be filled without a chain change.
  ReplicaList deletions;
  const Replica* verification = nullptr;  // The member for whose scrub further deletions wait.
};

// Has no side effects. Requires volume.epoch != 0.
VolumePlan plan_volume(const Zone& zone, const Volume& volume);

// Returns whether `replica` is retained and reachable, but has no space for what it has missed.
bool lacks_space_to_rejoin(const Zone& zone, const Volume& volume, const Replica& replica);

// Returns the member whose replica can grow largest above the reserve. Requires a member.
const Replica& find_member_with_most_space(const Zone& zone, const Volume& volume,
                                           const ReplicaList& members);

// Returns the replicas that must close a gap before they can take part in a chain change.
ReplicaList find_backfills_at_gap_limit(const Zone& zone, const Volume& volume);

// Returns the replicas that hold some of what `destination` lacks.
ReplicaList find_backfill_sources(const Zone& zone, const Volume& volume,
                                  const Replica& destination);

// Returns the request for the destination of a new copy.
PlacementRequest make_new_copy_request(const Volume& volume, const VolumePlan& plan);

// Returns the chain of `members`, the full ones first.
PlannedChain make_chain(const Zone& zone, const Volume& volume, ReplicaList members);

// See RecoveryScheduler::plan_urgent_chain.
Result<PlannedChain> plan_urgent_chain(const Zone& zone, const Placement& placement,
                                       const Volume& volume, std::span<const NodeId> survivors,
                                       std::span<const NodeId> excluded,
                                       const SpaceDemand& demand = {});

}  // namespace catena::recovery
