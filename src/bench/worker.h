#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <queue>
#include <random>
#include <vector>

#include "bench/access_picker.h"
#include "bench/volume_driver.h"

namespace catena::bench {

// Drives a share of the volumes on one thread. Each function that takes `finish` starts a step and
// calls it when the step is complete or has timed out.
class Worker final : private VolumeDriverHandler {
 public:
  using Finish = std::function<void()>;

  Worker(UringLoop& loop, std::uint64_t working_set_size, Duration timeout);

  // `index` is the volume's position among the targets of all workers.
  void add_volume(const ServerAddress& address, const VolumeTarget& target, std::size_t index);
  void open_volumes(Finish finish);
  void close_volumes(Finish finish);
  void prefill(Finish finish);
  void age(Finish finish);
  void read_back(Finish finish);
  // `total_weight` is the sum of get_volume_weight over the volumes of all workers.
  void start_load(const Workload& workload, double total_weight, TimePoint start_time);
  void stop_load(Finish finish);

  // Returns the outcome of the steps since the previous call.
  Report take_report();
  // Both vectors are indexed like the targets.
  void set_labels(const std::vector<VolumeLabel>& labels);
  void get_states(std::vector<VolumeState>& states) const;

  static double get_volume_weight(const Workload& workload, std::size_t index);

 private:
  struct Volume {
    std::size_t index = 0;
    std::unique_ptr<VolumeDriver> driver;
    VolumeReport report;
    bool logs_writes = false;
    std::uint64_t cursor = 0;  // The next offset of a pass or of a sequential workload.
    std::vector<std::uint32_t> unaged_blocks;
    std::queue<TimePoint, std::list<TimePoint>> waiting_arrivals;
  };
  // Returns the next request of a pass over a volume, or nullopt at its end.
  using Pass = std::function<std::optional<Access>(Volume& volume)>;

  void handle_open_or_close(VolumeDriver& driver, const Status& status) override;
  void handle_completion(VolumeDriver& driver, const Access& access,
                         TimePoint arrival_time) override;

  [[nodiscard]] std::uint64_t get_working_set_size(const Volume& volume) const;
  void start_pass(Pass pass, Finish finish, std::size_t depth);
  void continue_pass();
  void generate_arrivals();
  void fill_depth(Volume& volume);
  void submit(Volume& volume, Access access, TimePoint arrival_time);
  void record_latency(Volume& volume, const Access& access, TimePoint arrival_time);
  void log_write(Volume& volume, const Access& access);
  void begin_step(Finish finish);
  void record_progress();
  void check_timeout();
  void abandon_step();

  UringLoop& loop_;
  std::uint64_t working_set_size_;
  Duration timeout_;
  Report report_;
  std::vector<Volume> volumes_;
  absl::flat_hash_map<const VolumeDriver*, std::size_t> volume_positions_;

  Finish finish_;                      // Of the current step.
  std::size_t outstanding_count_ = 0;  // Requests, opens or closes in flight.
  TimePoint progress_time_;
  Timer timeout_timer_;
  std::size_t next_open_position_ = 0;

  Pass pass_;
  std::size_t pass_depth_ = 0;
  std::queue<Volume*> pass_queue_;  // Volumes whose pass has not ended, in round-robin order.

  Workload workload_;
  std::optional<AccessPicker> picker_;  // Present from start_load until its requests have finished.
  bool is_closed_loop_running_ = false;
  double arrival_rate_ = 0;
  TimePoint next_arrival_time_;
  std::discrete_distribution<std::size_t> volume_distribution_;
  std::mt19937_64 random_;
  Timer arrival_timer_;
};

}  // namespace catena::bench
