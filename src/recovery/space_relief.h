#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "recovery/move_table.h"
#include "recovery/placement.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Moves replicas off a server that tenants are about to fill, early enough for the copies to finish
// first (journal/design/space-pressure.md). It waits neither for other volumes nor for the end of a
// fault.
class SpaceRelief {
 public:
  SpaceRelief(Zone& zone, Placement& placement, MoveTable& moves)
      : zone_(zone), placement_(placement), moves_(moves) {}

  // Does a bounded amount of work, and continues with the next server in the next call.
  void relieve_servers();

 private:
  struct Candidate {
    Volume* volume = nullptr;
    double bytes = 0;
    double growth_bytes = 0;
  };
  struct Forecast {
    // By the time that further moves could free space, without the replicas that are leaving.
    double usage = 0;
    double max_timely_bytes = 0;  // The largest copy that ends well before the server is full.
    std::vector<Candidate> candidates;  // The smallest first.
  };

  [[nodiscard]] bool may_be_under_pressure(const Server& server) const;
  [[nodiscard]] Forecast make_forecast(const Server& server);
  void move_replicas(const Server& server, Forecast& forecast, bool may_reduce_spread);
  ServerIndex choose_destination(const Server& server, const Forecast& forecast,
                                 const Candidate& candidate, bool may_reduce_spread);

  Zone& zone_;
  Placement& placement_;
  MoveTable& moves_;
  std::size_t server_cursor_ = 0;
  // For each server under pressure, the time at which that began.
  absl::flat_hash_map<ServerIndex, TimePoint> pressure_times_;
  std::size_t work_count_ = 0;  // The volumes and servers that this call has examined.
};

}  // namespace catena::recovery
