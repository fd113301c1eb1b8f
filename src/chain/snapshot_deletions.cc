#include "chain/snapshot_deletions.h"

#include <algorithm>

namespace catena {
namespace {

bool is_kept(const proto::SnapshotDeletions& deletions, std::uint64_t id) {
  return std::ranges::count(deletions.kept(), id, &proto::Snapshot::id) != 0;
}

void add_kept_snapshot(proto::SnapshotDeletions& deletions, const proto::Snapshot& snapshot) {
  proto::Snapshot& kept = *deletions.add_kept();
  kept.set_id(snapshot.id());
  kept.set_index(snapshot.index());
}

}  // namespace

proto::SnapshotDeletions make_deletions(const proto::SnapshotTable& table) {
  proto::SnapshotDeletions deletions;
  deletions.set_table_index(table.index());
  deletions.set_last_snapshot_id(table.last_snapshot_id());
  for (const proto::Snapshot& snapshot : table.snapshots()) {
    add_kept_snapshot(deletions, snapshot);
  }
  return deletions;
}

// A rollback reuses indexes, and ids rest on a clock, so neither bound is used alone.
bool is_deleted(const proto::SnapshotDeletions& deletions, const proto::Snapshot& snapshot) {
  return snapshot.id() <= deletions.last_snapshot_id() &&
         snapshot.index() <= deletions.table_index() && !is_kept(deletions, snapshot.id());
}

proto::SnapshotDeletions merge_deletions(const proto::SnapshotDeletions& first,
                                         const proto::SnapshotDeletions& second) {
  proto::SnapshotDeletions merged;
  merged.set_table_index(std::max(first.table_index(), second.table_index()));
  merged.set_last_snapshot_id(std::max(first.last_snapshot_id(), second.last_snapshot_id()));
  for (const proto::SnapshotDeletions* deletions : {&first, &second}) {
    for (const proto::Snapshot& snapshot : deletions->kept()) {
      if (!is_deleted(first, snapshot) && !is_deleted(second, snapshot) &&
          !is_kept(merged, snapshot.id())) {
        add_kept_snapshot(merged, snapshot);
      }
    }
  }
  return merged;
}

bool has_applied_deletions(const proto::SnapshotTable& table,
                           const proto::SnapshotDeletions& deletions) {
  return table.index() >= deletions.table_index() &&
         std::ranges::none_of(table.snapshots(), [&](const proto::Snapshot& snapshot) {
           return is_deleted(deletions, snapshot);
         });
}

}  // namespace catena
