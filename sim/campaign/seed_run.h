#pragma once

#include <cstdint>

namespace catena::sim {

// Each seed completes at least this many guest operations successfully.
inline constexpr std::uint64_t kMinOperationCount = 1000;

struct SeedOptions {
  bool is_tracing = false;
  bool has_full_disks = false;  // Otherwise in one seed of ten.
  bool checks_reserve = false;  // Runs only check_space_reserve. Otherwise one seed of 32 does.
};

// Derives a cluster, a workload and faults from `seed`, runs them and checks the healed cluster.
// Aborts on a violation. Returns a digest of the run, which is equal whenever the seed is.
std::uint64_t run_seed(std::uint64_t seed, SeedOptions options = {});

}  // namespace catena::sim
