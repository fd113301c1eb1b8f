#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <initializer_list>
#include <string>

#include "base/probe.h"

namespace catena {

inline std::uint64_t get_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// Calls `run_seed` for each seed until one fails, and expects that they reach `expected_probes`.
// CATENA_FIRST_SEED and CATENA_SEED_COUNT select other seeds.
void run_seeds(std::uint64_t default_count, std::initializer_list<const char*> expected_probes,
               auto run_seed) {
  const std::uint64_t first_seed = get_environment_number("CATENA_FIRST_SEED", 0);
  const std::uint64_t seed_count = get_environment_number("CATENA_SEED_COUNT", default_count);
  for (std::uint64_t seed = first_seed;
       seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_seed(seed);
  }
  for (const char* probe : expected_probes) {
    EXPECT_TRUE(seed_count < default_count / 2 || testing::Test::HasFailure() ||
                get_probe_counts()[probe] > 0)
        << probe;
  }
}

}  // namespace catena
