#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "recovery/planner.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Predicts which servers receive the new copies that have no destination yet. As in Placement, a
// copy goes outside the rows, or else the racks, hosts or servers, of its volume's other copies.
// Those servers share it in proportion to their headroom. Servers in maintenance come last.
class UnplacedCopies {
 public:
  explicit UnplacedCopies(const Zone& zone);

  void add_copy(std::uint64_t bytes, const ReplicaList& peers);
  // Adds to `inbound_bytes`, which has an element for each server. What exceeds the headroom and
  // `reclaimable_bytes` is blocked, and left out.
  void add_inbound_bytes(double reclaimable_bytes, std::vector<double>& inbound_bytes) const;

 private:
  static constexpr std::size_t kServerLevel = kLevelCount;
  static constexpr std::size_t kMaintenanceLevel = kServerLevel + 1;
  struct Domain {
    double headroom = 0;
    double avoiding_share = 0;  // The part of Level::share whose copies avoid this domain.
  };
  struct Level {
    absl::flat_hash_map<DomainIndex, Domain> domains;
    double headroom = 0;
    double share = 0;  // Of each server's headroom, for the copies that are placed at this level.
  };

  [[nodiscard]] DomainIndex get_domain(ServerIndex server, std::size_t level) const;
  [[nodiscard]] bool is_in_level(ServerIndex server, std::size_t level) const;

  const Zone& zone_;
  std::array<Level, kMaintenanceLevel + 1> levels_;
  std::vector<double> server_headrooms_;
  double headroom_ = 0;
  double bytes_ = 0;
};

}  // namespace catena::recovery
