#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <vector>

#include "recovery/placement.h"
#include "recovery/zone.h"

namespace catena::recovery {

inline constexpr std::size_t kMaxMoveCount = 256;
inline constexpr std::size_t kMaxServerMoveCount = 8;
// No replica moves to a server that has returned more recently.
inline constexpr Duration kMinDestinationUptime = 10s;

// Starts moves, by setting Replica::move, and knows the effect that Server does not show yet. The
// planner treats a moving replica like one on a draining server.
class MoveTable {
 public:
  explicit MoveTable(Zone& zone) : zone_(zone) {}

  // Forgets finished moves. Call it before the functions below.
  void update();
  // Replaces the replica's move, if it has one.
  void start_move(Volume& volume, ServerIndex source, const Move& move);

  // Returns the request for a server to take over from `source`.
  [[nodiscard]] PlacementRequest make_request(const Volume& volume, ServerIndex source) const;
  // These three limit the moves that can wait.
  [[nodiscard]] bool is_movable(const Volume& volume, ServerIndex source) const;
  [[nodiscard]] bool has_capacity(ServerIndex server) const {
    return get_volume_count() < kMaxMoveCount && get_move_count(server) < kMaxServerMoveCount;
  }
  [[nodiscard]] bool can_receive(const Server& server, const Volume& volume) const;
  // Returns whether the volume has moved too often for another move that can wait.
  [[nodiscard]] bool is_rate_limited(VolumeId id) const;
  [[nodiscard]] std::size_t get_volume_count() const { return volume_ids_.size(); }
  // Counts the moves from and to `server`.
  [[nodiscard]] std::size_t get_move_count(ServerIndex server) const {
    return projections_[server].move_count;
  }
  // The following describe `server` after the moves.
  [[nodiscard]] double get_projected_ratio(const Server& server, int added_member_count = 0) const;
  [[nodiscard]] double get_projected_usage(const Server& server, double added_bytes = 0) const;
  // Adds the growth within kGrowthHorizon, and relies on no replica's departure.
  [[nodiscard]] double get_forecast_usage(const Server& server, double added_bytes = 0) const;

 private:
  struct Projection {
    double departing_bytes = 0;
    double arriving_bytes = 0;
    double arriving_growth_bytes = 0;
    int member_count = 0;
    std::size_t move_count = 0;
  };

  void project_move(const Volume& volume, const Replica& source, int sign);

  Zone& zone_;
  absl::btree_set<VolumeId> volume_ids_;  // Those with a move.
  // Each move of MoveKind::kBalance adds kMoveInterval to its volume's time.
  absl::btree_map<VolumeId, TimePoint> rate_limit_times_;
  std::vector<Projection> projections_;  // By server.
};

}  // namespace catena::recovery
