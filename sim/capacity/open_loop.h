#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "sim/capacity/capacity_zone.h"

namespace catena::sim {

struct LoadOptions {
  std::uint32_t volumes_per_server = 67;
  std::uint32_t volume_blocks = 16;
  double requests_per_server = 640;  // Per second. With `write_share` it is the zone's peak load.
  double write_share = 0.7;
  double zipf_exponent = 0.8;  // Of the volumes' request rates.
};

// The latencies of the requests that were scheduled in one period.
struct LatencySummary {
  std::uint64_t request_count = 0;
  Duration p50{0};
  Duration p99{0};
  Duration maximum{0};
};

// Poisson arrivals of 4 KiB requests on skewed volumes. Latency counts from the scheduled arrival,
// and each read is checked against the acknowledged writes. It must be destroyed before its zone.
class OpenLoop {
 public:
  // Runs the world until the volumes are created, attached and filled.
  OpenLoop(CapacityZone& zone, const LoadOptions& options);

  [[nodiscard]] VolumeId get_busiest_volume() const { return volumes_.front().id; }
  using Observer = std::function<void(VolumeId volume, Duration arrival_time, Duration latency)>;
  // `observer` is called for each request that finishes.
  void set_observer(Observer observer) { observer_ = std::move(observer); }
  // Starts the arrivals and second 0.
  void start_arrivals();
  // Multiplies the rate of all arrivals. 0 stops them for good.
  void set_load_factor(double factor) { load_factor_ = factor; }
  // Adds arrivals on the busiest volume until `end_time`.
  void add_hot_load(double requests_per_second, Duration end_time);

  [[nodiscard]] std::uint64_t get_pending_count() const { return pending_count_; }
  // An unfinished request counts with the time since the end of its second.
  [[nodiscard]] LatencySummary summarize_seconds(std::size_t begin, std::size_t end) const;

 private:
  // A read must return at least `min_version`. Overlapping writes may take effect in any order.
  struct BlockState {
    std::uint32_t min_version = 0;
    std::uint32_t first_overlapping_version = 0;
    std::uint32_t pending_write_count = 0;
  };
  struct Volume {
    VolumeId id = 0;
    NodeId gateway = NodeId::kNone;
    std::unique_ptr<Attachment> attachment;
    std::vector<BlockState> blocks;
    std::uint32_t last_version = 0;
    std::uint32_t queue_depth = 0;
    std::vector<Duration> waiting_times;  // A queue of arrivals that starts at `waiting_index`.
    std::size_t waiting_index = 0;
  };
  // One Poisson process on one gateway.
  struct Source {
    std::vector<Volume*> volumes;
    std::vector<double> cumulative_rates;
    Duration next_time{0};
    Duration end_time = Duration::max();
  };
  struct Second {
    std::uint64_t scheduled_count = 0;
    std::vector<Duration> latencies;
  };

  void fill_volume(Source& source, std::size_t index);
  void generate_arrivals(Source& source);
  void submit_requests(Volume& volume);
  void submit_write(Volume& volume, std::size_t block_index, Duration arrival_time);
  void submit_read(Volume& volume, std::size_t block_index, Duration arrival_time);
  void finish_request(Volume& volume, Duration arrival_time, IoStatus status);
  Second& get_second(Duration arrival_time);

  CapacityZone& zone_;
  LoadOptions options_;
  Observer observer_;
  Random random_;
  std::vector<Volume> volumes_;  // By falling rate.
  std::deque<Source> sources_;
  std::vector<Second> seconds_;
  Duration start_time_{0};
  double load_factor_ = 1;
  std::uint64_t pending_count_ = 0;
};

}  // namespace catena::sim
