#include "sim/capacity/sharing.h"

#include <algorithm>
#include <deque>

#include "sim/capacity/redundancy_monitor.h"
#include "sim/cluster/trace.h"

namespace catena::sim {
namespace {

constexpr Duration kStartDuration = 3s;
constexpr std::uint32_t kBaselineSeconds = 4;

}  // namespace

SharingResult run_sharing(const SharingOptions& options) {
  World world(options.seed);
  const TraceLog trace_log(world, false);
  CapacityZone zone(world, options.zone);
  RedundancyMonitor redundancy(zone);
  world.run_for(kStartDuration);
  OpenLoop load(zone, options.load);
  std::deque<ClosedLoop> neighbours;
  for (const ClosedLoopOptions& neighbour : options.neighbours) {
    neighbours.emplace_back(zone, neighbours.size(), neighbour);
  }
  redundancy.reset_report();

  SharingResult result;
  const auto measure_bandwidth = [&](std::uint32_t seconds) {
    std::ranges::for_each(neighbours, &ClosedLoop::start_requests);
    world.run_for(1s);
    std::ranges::for_each(neighbours, &ClosedLoop::take_counts);
    world.run_for(std::chrono::seconds(seconds));
    std::uint64_t byte_count = 0;
    std::vector<double> shares;
    for (std::size_t index = 0; index < neighbours.size(); ++index) {
      const ClosedLoopCounts counts = neighbours[index].take_counts();
      const std::uint64_t request_bytes = options.neighbours[index].request_bytes;
      byte_count += counts.request_count * request_bytes;
      shares.push_back(static_cast<double>(counts.request_count * (request_bytes + kBlockSize)));
      result.longest_request = std::max(result.longest_request, counts.longest_request);
    }
    result.share_ratio = std::ranges::max(shares) / std::ranges::min(shares);
    return static_cast<double>(byte_count) / seconds;
  };
  result.alone_bytes_per_second = measure_bandwidth(1);
  std::ranges::for_each(neighbours, &ClosedLoop::stop_requests);

  load.start_arrivals();
  world.run_for(std::chrono::seconds(kBaselineSeconds));
  result.shared_bytes_per_second = measure_bandwidth(options.seconds);
  const std::size_t end = kBaselineSeconds + 1 + options.seconds;
  result.alone_p99 = load.summarize_seconds(1, kBaselineSeconds).p99;
  result.p99_ratio = to_seconds(load.summarize_seconds(kBaselineSeconds + 1, end).p99) /
                     to_seconds(result.alone_p99);
  result.change_count = redundancy.get_report().change_count;
  for (std::size_t second = 0; options.prints_seconds && second < end; ++second) {
    const LatencySummary summary = load.summarize_seconds(second, second + 1);
    fmt::print(stderr, "second={} p50_ms={:.2f} p99_ms={:.2f}\n", second,
               1000 * to_seconds(summary.p50), 1000 * to_seconds(summary.p99));
  }
  return result;
}

}  // namespace catena::sim
