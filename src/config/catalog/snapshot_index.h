#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "base/ids.h"
#include "wire/server.pb.h"

namespace catena::config {

inline constexpr int kMaxCloneDepth = 8;  // The ancestors of a clone.

// Returns whether the volume is a clone that keeps its parent from being removed.
inline bool reads_parent(const proto::VolumeSpec& spec) {
  return spec.has_parent() && !spec.parent().is_released();
}

// What the catalog knows about snapshots. Only the Catalog changes it.
class SnapshotIndex {
 public:
  // The latest that a full member has reported. It is empty for a volume that never had a snapshot,
  // and has only the recorded snapshot_bytes before the first report.
  [[nodiscard]] const proto::SnapshotSummary& get_summary(VolumeId id) const;
  [[nodiscard]] bool has_summary(VolumeId id) const { return summaries_.contains(id); }

  // A clone counts from its creation until its deletion, or its parent's release, is committed.
  [[nodiscard]] bool has_clones(VolumeId id, std::uint64_t snapshot_id) const;
  [[nodiscard]] std::uint64_t count_clones(VolumeId id, std::uint64_t snapshot_id) const;
  [[nodiscard]] std::uint64_t count_cloned_snapshots(VolumeId id) const;
  // The ids of the parent, of its snapshot and of the clone.
  [[nodiscard]] const auto& get_clones() const { return clones_; }
  // Each has what it waits for, or an empty string.
  [[nodiscard]] const auto& get_flattening_volumes() const { return flattening_volumes_; }

 private:
  friend class Catalog;

  using CloneKey = std::tuple<VolumeId, std::uint64_t, VolumeId>;  // Parent, snapshot and clone.
  struct Summary {
    Epoch epoch = 0;
    proto::SnapshotSummary message;
  };

  absl::flat_hash_map<VolumeId, Summary> summaries_;  // Never iterated: it has no fixed order.
  absl::btree_set<CloneKey> clones_;
  std::map<VolumeId, std::string> flattening_volumes_;
  std::vector<VolumeId> cleanup_candidates_;
};

}  // namespace catena::config
