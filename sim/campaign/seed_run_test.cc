#include "sim/campaign/seed_run.h"

#include <gtest/gtest.h>

#include <set>

namespace catena::sim {
namespace {

TEST(SeedRunTest, SeedReplaysExactlyAndSeedsDiffer) {
  constexpr std::uint64_t kSeedCount = 50;
  std::set<std::uint64_t> digests;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const std::uint64_t digest = run_seed(seed);
    EXPECT_EQ(run_seed(seed), digest) << "seed=" << seed;
    digests.insert(digest);
  }
  EXPECT_EQ(digests.size(), kSeedCount);
}

}  // namespace
}  // namespace catena::sim
