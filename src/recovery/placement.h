#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <cstdint>
#include <functional>
#include <span>

#include "base/error.h"
#include "recovery/zone.h"

namespace catena::recovery {

// New copies are admitted this far ahead of the bandwidth that will carry them, which hides the
// latency of their chain changes.
inline constexpr Duration kAdmissionWindow = 2s;

// No copy is placed above this share of a server's capacity.
inline constexpr double kHighUsage = 1 - (static_cast<double>(kNewCopyFloorPercent) / 100);
// A smaller difference between the usages of two servers is not worth a move.
inline constexpr double kMinUsageGap = 0.1;

using ServerList = absl::InlinedVector<ServerIndex, 4>;

struct PlacementRequest {
  const Volume* volume = nullptr;  // Null for a new volume.
  ServerList peers;                // The other servers of the future chain.
  std::span<const NodeId> excluded;
  std::uint64_t bytes = 0;
  std::uint64_t floor_percent = kNewCopyFloorPercent;
  bool is_backfilled = false;      // It then replaces the blocks of a replica that the server has.
  bool is_empty_at_first = false;  // A new volume or a temporary member.
  bool is_last_resort = false;     // Guests wait, so every running server is admissible.
  std::function<bool(const Server&)> filter;  // If set, must accept the server.
};

// Whether `server` may take a replica of a volume that lacks a copy, which one in maintenance may.
[[nodiscard]] bool accepts_missing_copies(const Server& server);

// Chooses servers by, in this order: no maintenance, distinct rows, racks and hosts, an idle
// inbound budget, and the sum of load and of a penalty for links beyond
// RecoverySettings::max_neighbors. A choice is a function of the zone's state and the seed.
class Placement {
 public:
  Placement(const Zone& zone, std::uint64_t seed) : zone_(zone), seed_(seed) {}

  [[nodiscard]] Result<PlannedChain> place_volume() const;
  // Returns kNoServer if no server is eligible.
  [[nodiscard]] ServerIndex choose_server(const PlacementRequest& request) const;

  [[nodiscard]] bool is_eligible(const Server& server, const PlacementRequest& request) const;
  // Whether the server could take the replica if it had the space.
  [[nodiscard]] bool is_admissible(const Server& server, const PlacementRequest& request) const;
  // Whether copies to the server that are at least as urgent as `urgency` fill the admission
  // window.
  [[nodiscard]] bool is_busy(const Server& server, std::uint8_t urgency = kCopyCount) const;
  [[nodiscard]] Conflicts count_conflicts(const Server& server, const ServerList& peers) const;
  // Whether no available server could share fewer failure domains with `peers`.
  [[nodiscard]] bool has_best_spread(const Server& server, const ServerList& peers) const;

 private:
  struct Cost {
    bool is_in_maintenance = false;
    Conflicts conflicts{};
    bool is_busy = false;
    double load = 0;

    auto operator<=>(const Cost&) const = default;
  };

  [[nodiscard]] Cost get_cost(const Server& server, const PlacementRequest& request) const;

  [[nodiscard]] std::vector<ServerIndex> sample_candidates(const PlacementRequest& request) const;

  const Zone& zone_;
  std::uint64_t seed_;
};

}  // namespace catena::recovery
