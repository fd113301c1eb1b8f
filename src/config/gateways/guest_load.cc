#include "config/gateways/guest_load.h"

#include <numeric>

namespace catena::config {
namespace {

constexpr double kRateScale = 1000;
constexpr double kMaxRate = 1e15;  // Keeps the sums from overflowing, whatever a gateway reports.

}  // namespace

std::uint64_t count_requests(const proto::RequestCounts& counts) {
  return std::reduce(counts.latency_counts().begin(), counts.latency_counts().end(),
                     std::uint64_t{0});
}

void GuestLoad::add_activity(const proto::VolumeActivity& activity, int sign,
                             ThrottledLatency throttled_latency) {
  const double factor = kRateScale * 1e9 / static_cast<double>(activity.period_ns());
  const auto get_rate = [=](std::uint64_t count) {
    return sign *
           static_cast<std::int64_t>(std::min(factor * static_cast<double>(count), kMaxRate));
  };
  const auto add_requests = [&](const proto::RequestCounts& counts, Requests& requests) {
    requests.request_rate += get_rate(count_requests(counts));
    requests.byte_rate += get_rate(counts.byte_count());
    if ((activity.throttled_ns() != 0 || activity.share_wait_ns() != 0) &&
        throttled_latency == ThrottledLatency::kOmitted) {
      return;
    }
    requests.latency_microsecond_rate += get_rate(counts.total_latency_ns() / 1000);
    std::size_t bucket = counts.first_bucket();
    for (const std::uint32_t count : counts.latency_counts()) {
      requests.latency_rates.counts[std::min(bucket++, LatencyHistogram::kBucketCount - 1)] +=
          get_rate(count);
    }
  };
  report_count_ += sign;
  add_requests(activity.reads(), requests_[0]);
  add_requests(activity.writes(), requests_[1]);
  const proto::ErrorCounts& errors = activity.errors();
  error_rate_ += get_rate(errors.no_space() + errors.io() + errors.fenced() + errors.refused());
  throttled_microsecond_rate_ += get_rate(activity.throttled_ns() / 1000);
  share_wait_microsecond_rate_ += get_rate(activity.share_wait_ns() / 1000);
}

admin::IoStatistics GuestLoad::describe() const {
  const auto to_rate = [](std::int64_t value) { return static_cast<double>(value) / kRateScale; };
  const auto& [reads, writes] = requests_;
  admin::IoStatistics statistics;
  statistics.set_read_iops(to_rate(reads.request_rate));
  statistics.set_write_iops(to_rate(writes.request_rate));
  statistics.set_read_bandwidth(to_rate(reads.byte_rate));
  statistics.set_write_bandwidth(to_rate(writes.byte_rate));
  statistics.set_read_p50_seconds(to_seconds(reads.latency_rates.get_quantile(0.5)));
  statistics.set_read_p99_seconds(to_seconds(reads.latency_rates.get_quantile(0.99)));
  statistics.set_write_p50_seconds(to_seconds(writes.latency_rates.get_quantile(0.5)));
  statistics.set_write_p99_seconds(to_seconds(writes.latency_rates.get_quantile(0.99)));
  statistics.set_queue_depth(
      to_rate(reads.latency_microsecond_rate + writes.latency_microsecond_rate) / 1e6);
  statistics.set_errors_per_second(to_rate(error_rate_));
  statistics.set_throttled_seconds_per_second(to_rate(throttled_microsecond_rate_) / 1e6);
  statistics.set_share_wait_seconds_per_second(to_rate(share_wait_microsecond_rate_) / 1e6);
  return statistics;
}

}  // namespace catena::config
