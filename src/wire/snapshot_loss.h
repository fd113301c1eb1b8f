#pragma once

#include <algorithm>

#include "wire/volume.pb.h"

namespace catena {

// Returns whether a salvage has lost writes of the snapshot. The members would return older data in
// their place, so nobody reads such a snapshot.
inline bool is_snapshot_lost(const proto::Volume& volume, std::uint64_t snapshot_id,
                             std::uint64_t snapshot_index) {
  return std::ranges::any_of(volume.snapshot_losses(), [=](const proto::SnapshotLoss& loss) {
    return snapshot_id <= loss.max_snapshot_id() && snapshot_index >= loss.first_lost_index();
  });
}

}  // namespace catena
