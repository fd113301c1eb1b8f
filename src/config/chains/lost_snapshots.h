#pragma once

#include <span>
#include <string>
#include <vector>

#include "change/coordinator.h"
#include "config/catalog/catalog.h"
#include "wire/snapshot.pb.h"

// Which snapshots a rollback loses. Only the chain stores the table, so the volume's record keeps
// the index of each snapshot. A rollback always loses the newest ones, so one name identifies them.

namespace catena::config {

// Writes the record of the volume if `table`, the head's latest, has other snapshots.
void record_snapshots(Catalog& catalog, VolumeId id, const proto::SnapshotTable& table);

// Returns the snapshots that are discarded or incomplete if the volume continues with `log`.
// `first_gap_index` is the first index that no replica covers, or 0.
proto::LostSnapshots find_lost_snapshots(const Catalog& catalog, const proto::VolumeRecord& record,
                                         std::span<const Participant> participants,
                                         const Reconciliation& log, LogIndex first_gap_index);
// Does nothing if `lost` is empty.
void record_lost_snapshots(proto::VolumeRecord& record, const proto::LostSnapshots& lost);
// A rebuild forgets the lost snapshots. Returns whether volume `id` has a clone whose snapshot its
// record neither lists nor knows as lost.
bool has_unlisted_parent_snapshot(const Catalog& catalog, VolumeId id);
// Records those of them as lost that `table`, the head's latest, lacks.
void record_missing_parent_snapshots(Catalog& catalog, VolumeId id,
                                     const proto::SnapshotTable& table);

// Returns for example "snapshot 'tue' and the 2 before it", or an empty string if there is none.
std::string describe_lost_snapshots(const proto::LostSnapshots& lost);
// Returns a sentence about the volume's lost snapshots, and one about its lost parent, if it has
// any.
std::vector<std::string> list_snapshot_losses(const MetadataState& metadata, VolumeId id);
// Returns whether the clone `spec` reads a snapshot that is gone or lacks writes.
bool is_parent_lost(const MetadataState& metadata, const proto::VolumeSpec& spec);

}  // namespace catena::config
