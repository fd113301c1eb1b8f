#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <optional>
#include <thread>

#include "sim/campaign/campaign.h"
#include "sim/campaign/seed_run.h"

int main(int argument_count, char** arguments) {
  catena::sim::CampaignOptions options{.job_count =
                                           std::max(1U, std::thread::hardware_concurrency())};
  std::optional<std::uint64_t> replayed_seed;
  bool prints_probes = false;

  CLI::App program("Runs Catena's protocol code under simulated faults");
  program.option_defaults()->always_capture_default();
  program.add_option("--first", options.first_seed, "First seed of the campaign");
  program.add_option("--count", options.seed_count, "Number of seeds");
  program.add_option("--jobs", options.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  program.add_option("--max-failures", options.max_failure_count, "Stop after this many failures");
  program.add_flag("--probes", prints_probes, "Print how often each rare path ran");
  program.add_flag("--full-disks", options.seed_options.has_full_disks,
                   "Give every seed disks that are too small for its volumes");
  program
      .add_flag("--reserve", options.seed_options.checks_reserve,
                "Let every seed lose servers in a zone that is nearly full")
      ->excludes("--full-disks");
  auto* seed = program.add_option("--seed", replayed_seed, "Replay one seed in this process");
  program
      .add_flag("--trace", options.seed_options.is_tracing,
                "Print every fault, operation and message")
      ->needs(seed);
  CLI11_PARSE(program, argument_count, arguments);

  if (replayed_seed) {
    const std::uint64_t digest = catena::sim::run_seed(*replayed_seed, options.seed_options);
    fmt::print("seed {} passed with digest {:016x}\n", *replayed_seed, digest);
    return 0;
  }
  const catena::sim::CampaignResult result = catena::sim::run_campaign(options);
  if (prints_probes) {
    for (const auto& [name, count] : result.probe_counts) {
      fmt::print("{:>14} {}\n", count, name);
    }
  }
  fmt::print("{} seeds passed, {} failed\n", result.passed_count, result.failed_count);
  return result.failed_count == 0 ? 0 : 1;
}
