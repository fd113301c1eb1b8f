#pragma once

#include "wire/snapshot.pb.h"

// A backfill omits the blocks that only a deleted snapshot had. A destination with an older table
// still lists that snapshot, and does so for good if a rollback discards the deletion. The source
// therefore sends its deletions with the blocks.

namespace catena {

[[nodiscard]] proto::SnapshotDeletions make_deletions(const proto::SnapshotTable& table);
[[nodiscard]] bool is_deleted(const proto::SnapshotDeletions& deletions,
                              const proto::Snapshot& snapshot);
// Returns the deletions of both, which may belong to different histories of the volume.
[[nodiscard]] proto::SnapshotDeletions merge_deletions(const proto::SnapshotDeletions& first,
                                                       const proto::SnapshotDeletions& second);
// Returns whether neither `table` nor a successor of it lists one of the deleted snapshots.
[[nodiscard]] bool has_applied_deletions(const proto::SnapshotTable& table,
                                         const proto::SnapshotDeletions& deletions);

}  // namespace catena
