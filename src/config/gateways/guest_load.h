#pragma once

#include <array>
#include <cstdint>

#include "base/latency_histogram.h"
#include "config/activity.pb.h"
#include "wire/guest_report.pb.h"

namespace catena::config {

std::uint64_t count_requests(const proto::RequestCounts& counts);

// The sum of the current rates of a set of volumes. It holds integers, so that removing a report
// restores the previous sum exactly.
class GuestLoad {
 public:
  // The wait for a limit or a share is part of a guest's latency, but says nothing about servers or
  // the zone, whose p99 it would dominate.
  enum class ThrottledLatency : std::uint8_t { kIncluded, kOmitted };

  // `sign` is 1 to add the report, and -1 to remove it.
  void add_activity(const proto::VolumeActivity& activity, int sign,
                    ThrottledLatency throttled_latency = ThrottledLatency::kIncluded);

  [[nodiscard]] bool is_empty() const { return report_count_ == 0; }
  [[nodiscard]] std::int64_t get_report_count() const { return report_count_; }
  [[nodiscard]] admin::IoStatistics describe() const;
  [[nodiscard]] const LatencyHistogram& get_write_latencies() const {
    return requests_[1].latency_rates;
  }

 private:
  // Each rate is in thousandths per second.
  struct Requests {
    std::int64_t request_rate = 0;
    std::int64_t byte_rate = 0;
    std::int64_t latency_microsecond_rate = 0;
    LatencyHistogram latency_rates;
  };

  std::int64_t report_count_ = 0;
  std::array<Requests, 2> requests_;  // Reads, and writes.
  std::int64_t error_rate_ = 0;
  std::int64_t throttled_microsecond_rate_ = 0;
  std::int64_t share_wait_microsecond_rate_ = 0;
};

}  // namespace catena::config
