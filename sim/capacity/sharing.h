// Unlimited volumes and the normal load of a zone, each alone and then together.
#pragma once

#include <vector>

#include "sim/capacity/closed_loop.h"
#include "sim/capacity/open_loop.h"

namespace catena::sim {

struct SharingOptions {
  std::uint64_t seed = 1;
  ZoneOptions zone{.server_count = 6,
                   .servers_per_host = 1,
                   .servers_per_gateway = 2,
                   .capacity_bytes = 2 * kGiB};
  LoadOptions load{.volumes_per_server = 8, .volume_blocks = 64};
  std::vector<ClosedLoopOptions> neighbours;
  std::uint32_t seconds = 4;  // Of both loads together, after one that is not measured.
  bool prints_seconds = false;
};

struct SharingResult {
  // Of all neighbours together.
  double alone_bytes_per_second = 0;
  double shared_bytes_per_second = 0;
  Duration longest_request{0};
  // The highest share of a neighbour over the lowest. A request counts as its bytes plus 4 KiB.
  double share_ratio = 0;
  // Of the normal load.
  Duration alone_p99{0};
  double p99_ratio = 0;
  std::uint64_t change_count = 0;
};

SharingResult run_sharing(const SharingOptions& options);

}  // namespace catena::sim
