#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/error.h"
#include "bench/report.h"
#include "bench/workload.h"

namespace catena::bench {

class Worker;
struct WorkerThread;

struct LoadGeneratorOptions {
  std::vector<VolumeTarget> volumes;  // Each takes one connection and so one file descriptor.
  // Only this many bytes at the start of each volume are used. 0 means the whole volume.
  std::uint64_t working_set_size = 0;
  std::uint32_t thread_count = 4;
  // A step fails when requests are outstanding and none completes for this long. Under load, this
  // applies only after `stop_load`.
  Duration timeout = 60s;
  // Keeps the generator's own wake-ups out of the latency. See UringLoop::create.
  Duration max_poll_duration = 1ms;
};

// Drives volumes from its own threads and checks every read against the writes that it may
// return under per-sector linearizability. It must be the only writer of the volumes, which may
// hold zeros or data of earlier runs. Like QEMU, it reconnects and resends unanswered requests.
//
// Call the functions from one thread. All block, but the load runs between start_load and
// stop_load, which may be repeated with different workloads.
class LoadGenerator {
 public:
  // Opens every volume.
  static Result<std::unique_ptr<LoadGenerator>> connect(const LoadGeneratorOptions& options);
  ~LoadGenerator();

  // Writes the whole working set once.
  Failures prefill();
  // Overwrites each block of the working set once, in random order.
  Failures age();
  // The report counts its times from `origin`, which must not be in the future.
  Status start_load(const Workload& workload, TimePoint origin = BootClock::now());
  // Stops the arrivals and waits for the outstanding requests.
  Report stop_load();
  // Reads and checks every block that was written or trimmed.
  Failures read_back();

  // Both vectors are indexed like the targets. Labels apply to requests that complete from now on.
  void set_labels(const std::vector<VolumeLabel>& labels);
  std::vector<VolumeState> get_states();

 private:
  using Step = void (Worker::*)(std::function<void()> finish);
  using Visitor = std::function<void(Worker& worker, std::size_t thread_index)>;

  explicit LoadGenerator(std::size_t volume_count);

  // Starts `step` on every worker and waits until each has called `finish`.
  void run_step(Step step);
  // Runs `visitor` on every worker's thread and waits until it has returned.
  void visit_workers(const Visitor& visitor);
  Report collect_reports();

  std::size_t volume_count_;
  std::vector<std::unique_ptr<WorkerThread>> threads_;  // Volume i belongs to thread i % size.
};

}  // namespace catena::bench
