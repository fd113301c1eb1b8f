#pragma once

#include <cstdint>
#include <vector>

#include "recovery/heal_deadline.h"
#include "recovery/move_table.h"
#include "recovery/placement.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Chooses replicas of healthy volumes to move.
class Rebalancer {
 public:
  Rebalancer(Zone& zone, Placement& placement, MoveTable& moves)
      : zone_(zone), placement_(placement), moves_(moves) {}

  // Moves replicas to servers with too few, and off servers with less than 8% free.
  void balance_servers();
  // Moves replicas that share a failure domain with another of their volume, if a different domain
  // has space.
  void restore_spread();
  // Moves small replicas off a server until it can take a copy that fits on no server.
  void free_space_for_copies(const BlockedVolumes& blocked_volumes);

 private:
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
  MoveTable& moves_;
  std::vector<TimePoint> next_reservation_times_;  // By server.
  VolumeId blocked_cursor_ = 0;
  VolumeId spread_cursor_ = 0;
};

}  // namespace catena::recovery
