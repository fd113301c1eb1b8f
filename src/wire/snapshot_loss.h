#pragma once

#include <algorithm>

#include "wire/volume.pb.h"

namespace catena {

inline bool is_snapshot_lost(const proto::SnapshotLoss& loss, std::uint64_t snapshot_id,
                             std::uint64_t snapshot_index) {
  return snapshot_id <= loss.max_snapshot_id() && snapshot_index >= loss.first_lost_index();
}

// Returns whether a salvage has lost writes of the snapshot. The members would return older data in
// their place, so nobody reads such a snapshot.
inline bool is_snapshot_lost(const proto::Volume& volume, std::uint64_t snapshot_id,
                             std::uint64_t snapshot_index) {
  return std::ranges::any_of(volume.snapshot_losses(), [=](const proto::SnapshotLoss& loss) {
    return is_snapshot_lost(loss, snapshot_id, snapshot_index);
  });
}

}  // namespace catena
