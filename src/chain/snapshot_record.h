// The log records that change a SnapshotTable.
#pragma once

#include "chain/record.h"
#include "wire/snapshot.pb.h"

namespace catena {

// Only a creation has a payload, of one block, so every other change fits into a full store. The
// caller assigns the index. Requires that SnapshotTable::validate_change accepts `change`.
Record make_snapshot_record(const proto::SnapshotChange& change);
// Requires is_snapshot_record. A malformed record yields a change that the table refuses.
proto::SnapshotChange parse_snapshot_record(const Record& record);

inline bool is_snapshot_record(const Record& record) {
  return record.block_count == 0 && get_tag(record).kind == RecordKind::kSnapshotChange;
}

}  // namespace catena
