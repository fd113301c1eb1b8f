#pragma once

#include <string>
#include <string_view>

#include "config/status/problem.h"

// A clone is only as healthy as the ancestors from which its live blocks are read.
namespace catena::config {

// Returns whether the chain serves I/O only after a change that the leader cannot make.
bool is_chain_blocked(const ZoneView& zone, const VolumeState& volume);

// Returns the health of the volume's own chain.
std::string_view get_chain_health(const ZoneView& zone, const VolumeState& volume);
// Returns the least healthy ancestor, or null unless its health is worse than the volume's own.
const VolumeState* find_limiting_ancestor(const ZoneView& zone, const VolumeState& volume);

// Moves the clones that have such an ancestor to its count, and adds a problem for those that it
// makes unavailable.
void add_ancestor_health(const ZoneView& zone, admin::ClusterStatus& status);

// Returns a problem for the clones whose parent snapshot is gone or lacks writes.
std::optional<Problem> find_lost_parents(const ZoneView& zone);

// Returns VOLUME@SNAPSHOT with the volume's present name. A snapshot that is deleted or lost has
// the suffix "+deleted-ID", because its name may be in use again. `snapshots` may be null.
std::string format_parent_name(const MetadataState& metadata, const SnapshotIndex* snapshots,
                               const proto::VolumeSpec& spec);

}  // namespace catena::config
