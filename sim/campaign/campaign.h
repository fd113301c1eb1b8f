#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "sim/campaign/seed_run.h"

namespace catena::sim {

struct CampaignOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  unsigned job_count = 1;
  std::uint64_t max_failure_count = 20;  // No further seed starts after this many failures.
  SeedOptions seed_options;
};

struct CampaignResult {
  std::uint64_t passed_count = 0;
  std::uint64_t failed_count = 0;
  std::map<std::string, std::uint64_t> probe_counts;  // Of the passed seeds.
};

// Runs the seeds in child processes, so that one that aborts or hangs does not end the campaign.
// Prints a line for each failure, and the progress once a minute.
CampaignResult run_campaign(const CampaignOptions& options);

}  // namespace catena::sim
