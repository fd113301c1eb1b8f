#pragma once

#include <deque>
#include <vector>

#include "recovery/move_table.h"
#include "recovery/placement.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Moves the busiest volumes off servers that are much slower than the others, but not slow enough,
// or too many, to leave their chains. A few volumes carry much of a server's load, and they are the
// ones that fall behind (journal/design/load-relief.md).
class LoadRelief {
 public:
  LoadRelief(Zone& zone, Placement& placement, MoveTable& moves)
      : zone_(zone), placement_(placement), moves_(moves) {}

  void set_load_source(VolumeLoadSource source) { get_load_ = std::move(source); }
  // `latency` is that of one write's step from `server` to its successor.
  void add_latency_sample(ServerIndex server, Duration latency);
  // Call it after each `interval`.
  void update_servers(Duration interval);
  void relieve_servers();

 private:
  struct ServerLatency {
    std::deque<Duration> samples;
    TimePoint sample_time;
    Duration latency{};  // 0 if there are too few recent samples.
    // Rises while the server is slow, and falls at the same rate while it is not.
    Duration slow_duration{};
  };

  void relieve_server(const Server& server);
  void move_replica(Volume& volume, const Server& source);

  Zone& zone_;
  Placement& placement_;
  MoveTable& moves_;
  VolumeLoadSource get_load_;
  std::vector<ServerLatency> servers_;
  Duration typical_latency_{};  // 0 if too few servers have a latency.
};

}  // namespace catena::recovery
