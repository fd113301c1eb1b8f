#include "sim/campaign/campaign.h"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/block.h"
#include "base/check.h"
#include "base/clock.h"
#include "base/interval_set.h"
#include "base/probe.h"
#include "sim/campaign/seed_run.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kMaxBatchSize = 200;
constexpr unsigned kSeedTimeoutSeconds = 300;
constexpr std::string_view kPassedPrefix = "passed ";

struct Worker {
  Interval seeds;
  int output_descriptor;
};

// Prints one line with the probe counts for each seed that passes.
[[noreturn]] void run_batch(const Worker& worker, const SeedOptions& options) {
  // Otherwise each seed returns its heap to the kernel, and the next one faults it in again.
  mallopt(M_TRIM_THRESHOLD, kGiB);
  mallopt(M_MMAP_THRESHOLD, 16 * kMiB);
  const rlimit no_core_file{};
  setrlimit(RLIMIT_CORE, &no_core_file);
  dup2(worker.output_descriptor, STDOUT_FILENO);
  dup2(worker.output_descriptor, STDERR_FILENO);
  for (std::uint64_t seed = worker.seeds.begin; seed < worker.seeds.end; ++seed) {
    alarm(kSeedTimeoutSeconds);
    run_seed(seed, options);
    fmt::print("{}", kPassedPrefix);
    for (const auto& [name, count] : std::exchange(get_probe_counts(), {})) {
      fmt::print("{} {} ", name, count);
    }
    fmt::print("\n");
    std::fflush(stdout);
  }
  std::exit(0);
}

class Campaign {
 public:
  explicit Campaign(const CampaignOptions& options)
      : options_(options),
        unstarted_{{options.first_seed, options.first_seed + options.seed_count}} {}

  CampaignResult run() {
    auto report_time = std::chrono::steady_clock::now();
    for (start_workers(); !workers_.empty(); start_workers()) {
      int status = 0;
      const pid_t pid = wait(&status);
      collect_output(workers_.extract(pid).mapped(), status);
      if (const auto now = std::chrono::steady_clock::now(); now - report_time > 1min) {
        report_time = now;
        fmt::print("progress: {} passed, {} failed\n", result_.passed_count, result_.failed_count);
      }
    }
    return result_;
  }

 private:
  void start_workers() {
    const std::uint64_t batch_size =
        std::clamp<std::uint64_t>(options_.seed_count / options_.job_count / 8, 1, kMaxBatchSize);
    std::fflush(stdout);
    while (workers_.size() < options_.job_count && !unstarted_.empty() &&
           result_.failed_count < options_.max_failure_count) {
      Interval seeds = unstarted_.get_intervals().front();
      seeds.end = std::min(seeds.end, seeds.begin + batch_size);
      unstarted_.remove(seeds);
      const Worker worker{seeds, memfd_create("output", 0)};
      const pid_t pid = fork();
      CATENA_CHECK(worker.output_descriptor >= 0 && pid >= 0, "errno={}", errno);
      if (pid == 0) {
        run_batch(worker, options_.seed_options);
      }
      workers_.emplace(pid, worker);
    }
  }

  void collect_output(Worker worker, int status) {
    std::ifstream output(fmt::format("/proc/self/fd/{}", worker.output_descriptor));
    close(worker.output_descriptor);
    std::string error;
    for (std::string line; std::getline(output, line);) {
      if (!line.starts_with(kPassedPrefix)) {
        error += line + '\n';
        continue;
      }
      ++result_.passed_count;
      ++worker.seeds.begin;
      std::istringstream fields(line.substr(kPassedPrefix.size()));
      std::string name;
      for (std::uint64_t count = 0; fields >> name >> count;) {
        result_.probe_counts[name] += count;
      }
    }
    if (status != 0) {
      ++result_.failed_count;
      fmt::print("seed {} failed: {}", worker.seeds.begin,
                 error.empty() ? fmt::format("wait_status={}\n", status) : error);
      unstarted_.add({std::min(worker.seeds.begin + 1, worker.seeds.end), worker.seeds.end});
    }
  }

  CampaignOptions options_;
  IntervalSet unstarted_;
  std::map<pid_t, Worker> workers_;
  CampaignResult result_;
};

}  // namespace

CampaignResult run_campaign(const CampaignOptions& options) { return Campaign(options).run(); }

}  // namespace catena::sim
