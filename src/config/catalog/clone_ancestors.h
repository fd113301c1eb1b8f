#pragma once

#include <vector>

#include "config/catalog/snapshot_index.h"
#include "config/metadata/records.pb.h"

namespace catena::config {

// Returns the volumes from which a view of the clone `spec` inherits blocks, nearest first. It ends
// before one that no longer exists. `Records` is the Catalog or a MetadataState.
template <typename Records>
std::vector<VolumeId> list_ancestors(const Records& records, const proto::VolumeSpec& spec) {
  std::vector<VolumeId> ancestors;
  for (const proto::VolumeSpec* clone = &spec; reads_parent(*clone);) {
    const proto::VolumeRecord* parent = records.find_volume(clone->parent().volume_id());
    if (parent == nullptr || parent->volume().is_deleted()) {
      break;
    }
    ancestors.push_back(clone->parent().volume_id());
    // The parent's spec still names its own parent while it has a snapshot from before a
    // flattening.
    if (clone->parent().is_independent()) {
      break;
    }
    clone = &parent->volume().spec();
  }
  return ancestors;
}

}  // namespace catena::config
