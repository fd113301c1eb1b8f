#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <vector>

#include "config/metadata/metadata_state.h"
#include "sim/capacity/capacity_zone.h"

namespace catena::sim {

// What the committed chains have lost since the last reset. A copy is a full member.
struct RedundancyReport {
  double degraded_volume_seconds = 0;   // Below three copies.
  std::uint64_t single_copy_count = 0;  // How often a volume fell below two copies.
  std::uint64_t change_count = 0;
  std::set<NodeId> dropped_servers;  // They left a chain that then had fewer than three copies.
};

// Follows the commits of a zone's metadata. It must be created before the first one.
class RedundancyMonitor {
 public:
  explicit RedundancyMonitor(CapacityZone& zone);

  [[nodiscard]] const MetadataState& get_metadata() const { return metadata_; }
  // Returns the members of the volume's committed chain, head first.
  [[nodiscard]] std::vector<NodeId> list_members(VolumeId volume) const;
  [[nodiscard]] std::uint64_t get_degraded_count() const { return degraded_count_; }
  const RedundancyReport& get_report();
  void reset_report();

 private:
  struct Chain {
    Epoch epoch = 0;
    std::vector<NodeId> members;
    std::size_t copy_count = 3;
  };

  void update_chain(VolumeId volume);

  World& world_;
  MetadataState metadata_;
  absl::flat_hash_map<VolumeId, Chain> chains_;
  std::uint64_t degraded_count_ = 0;
  Duration update_time_{0};
  RedundancyReport report_;
};

}  // namespace catena::sim
