#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/access_picker.h"
#include "bench/histogram.h"
#include "io/uring_loop.h"
#include "store/store.h"

namespace catena::bench {

// One phase of the store benchmark.
struct StorePhase {
  std::string name;
  Workload workload;  // `depth` is the total over all volumes.
  Duration duration = Duration::max();
  double pass_count = 0;  // If not 0, the phase ends after this multiple of the working set.
  // Large writes in flight beside the workload, which then uses only the first volume.
  std::uint32_t bulk_depth = 0;
};

// Parses "KIND[,KEY=VALUE]...". See the help text of store_bench.
Result<StorePhase> parse_store_phase(const std::string& text);

struct PhaseResult {
  Histogram latency;
  std::uint64_t block_count = 0;
  std::uint64_t bulk_block_count = 0;
};

// A load that uses the store as a chain member does: append, sync, then commit.
class StoreLoad {
 public:
  // Writes zeroes if `has_random_data` is false.
  StoreLoad(UringLoop& loop, std::uint64_t volume_count, std::uint64_t volume_size,
            bool has_random_data);

  // Creates the replicas or continues with the recovered ones.
  void attach(Store& store);
  PhaseResult run_phase(const StorePhase& phase);

 private:
  struct Volume {
    LogIndex last_index = 0;
    std::uint64_t cursor = 0;
  };

  [[nodiscard]] bool is_finished(TimePoint now) const;
  void start_due_requests(TimePoint arrival_time);
  void start_request(TimePoint start_time);
  void finish_request(TimePoint start_time);
  void start_bulk_write();
  void write_blocks(VolumeId volume, Interval range, Callback callback);
  void end_activity();

  UringLoop& loop_;
  Store* store_ = nullptr;
  std::uint64_t volume_size_;
  std::vector<Volume> volumes_;
  BlockData source_;
  std::uint64_t request_count_ = 0;

  std::optional<AccessPicker> picker_;
  std::mt19937_64 random_{loop_.get_random()};
  double rate_ = 0;  // Poisson arrivals per second, or 0 for a closed loop.
  bool has_bulk_writes_ = false;
  TimePoint end_time_;
  std::uint64_t max_block_count_ = 0;
  std::uint32_t active_count_ = 0;
  PhaseResult result_;
};

}  // namespace catena::bench
