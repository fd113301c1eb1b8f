#pragma once

#include <array>
#include <cstdint>

#include "base/ids.h"
#include "base/latency_histogram.h"
#include "gateway/attachment.h"
#include "wire/guest_report.pb.h"

namespace catena {

// Counts what the clients of one volume experience between two reports.
class ActivityMeter {
 public:
  explicit ActivityMeter(TimePoint now) : period_start_(now) {}

  void add_request(bool is_write, std::uint64_t byte_count, Duration latency, IoStatus status);
  // A request waits for the volume's limits from `now` for `delay`.
  void add_throttling(TimePoint now, Duration delay);
  // Requests have waited for the volume's share for `duration`.
  void add_share_wait(Duration duration);

  // Adds the period to `report` and starts the next, if it has lasted for `interval`, errors have
  // begun, or a stall or hold has begun or ended. `waiting_time` is the age of the oldest
  // unanswered request, and `held_time` the longest wait for another owner.
  void finish_period(VolumeId volume, TimePoint now, Duration interval, Duration waiting_time,
                     Duration held_time, proto::GuestReport& report);

 private:
  struct Requests {
    std::uint64_t byte_count = 0;
    LatencyHistogram latencies;
  };

  static void encode_requests(const Requests& requests, proto::RequestCounts& counts);

  TimePoint period_start_;
  bool has_request_ = false;
  bool has_reported_error_ = false;  // In the previous period.
  bool is_stalled_ = false;
  bool is_held_ = false;
  std::array<Requests, 2> requests_;  // Reads, and writes.
  proto::ErrorCounts errors_;
  Duration throttled_time_{};  // Until throttling_end_, which may lie in the future.
  TimePoint throttling_end_;
  Duration share_wait_{};
};

}  // namespace catena
