#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <vector>

#include "recovery/heal_deadline.h"
#include "recovery/placement.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Chooses replicas of healthy volumes to move, by setting Volume::move_source. The planner then
// treats them like the replicas of a draining server.
class Rebalancer {
 public:
  Rebalancer(Zone& zone, Placement& placement) : zone_(zone), placement_(placement) {}

  // Forgets finished moves. Call it before the functions below.
  void update();
  // Moves replicas to servers with too few, and off servers with less than 8% free.
  void balance_servers();
  // Moves replicas that share a failure domain with another of their volume, if a different domain
  // has space.
  void restore_spread();
  // Moves small replicas off a server until it can take a copy that fits on no server.
  void free_space_for_copies(const BlockedVolumes& blocked_volumes);

 private:
  struct Move {
    ServerIndex source = kNoServer;
    ServerIndex destination = kNoServer;
    std::uint64_t bytes = 0;
  };
  // The effect of the moves in progress that Server does not show yet.
  struct Projection {
    std::int64_t bytes = 0;
    int member_count = 0;
    std::size_t move_count = 0;
  };

  [[nodiscard]] double get_projected_usage(const Server& server,
                                           std::int64_t added_bytes = 0) const;
  [[nodiscard]] double get_projected_ratio(const Server& server, int added_member_count = 0) const;
  [[nodiscard]] bool is_movable(const Volume& volume, const Server& source) const;
  [[nodiscard]] bool is_improvement(const Volume& volume, const Server& source,
                                    const Server& destination) const;
  void move_one_replica(const Server& source, const Server& destination);
  // Returns whether `volume` uses fewer failure domains than it could.
  bool separate_members(Volume& volume);
  void reserve_server(const Volume& volume, std::uint64_t bytes);
  void empty_server(Server& server, std::uint64_t needed_bytes);
  void start_move(Volume& volume, ServerIndex source, ServerIndex destination);

  Zone& zone_;
  Placement& placement_;
  absl::btree_map<VolumeId, Move> moves_;
  absl::btree_map<VolumeId, TimePoint> next_move_times_;
  std::vector<Projection> projections_;            // By server.
  std::vector<TimePoint> next_reservation_times_;  // By server.
  VolumeId blocked_cursor_ = 0;
  VolumeId spread_cursor_ = 0;
};

}  // namespace catena::recovery
