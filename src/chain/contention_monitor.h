#pragma once

#include <algorithm>

#include "base/minimum_latency.h"
#include "wire/contention.h"

namespace catena {

// Tells whether large requests on one server delay the small requests of other volumes. Gateways
// receive the result with each reply (journal/gateway-flow-control.md).
class ContentionMonitor {
 public:
  // `last_large_time` is the state of the request's volume, and starts as TimePoint::min().
  void record_request(std::uint64_t byte_count, TimePoint& last_large_time, TimePoint now) {
    if (is_large_transfer(byte_count)) {
      last_large_time = now;
    } else if (last_large_time < now - kRequestMemory) {
      last_small_time_ = now;
    }
  }

  // `byte_count` is the size of the largest record that the sync covered.
  void record_sync(std::uint64_t byte_count, Duration latency, TimePoint now) {
    sync_latency_.add_sample(latency, now);
    if (is_large_transfer(byte_count)) {
      large_sync_latency_.add_sample(latency * kMaxTransferBlockCount / count_blocks(byte_count),
                                     now);
    }
  }

  // Servers may share a device or a link, so all yield while any has small requests.
  void set_zone_shared(bool is_shared) { is_zone_shared_ = is_shared; }

  // Returns whether a volume without large requests has recently used this server.
  [[nodiscard]] bool has_small_requests(TimePoint now) const {
    return last_small_time_ >= now - kRequestMemory;
  }

  // Rates a read or sync that has just finished after `disk_latency`.
  [[nodiscard]] Contention get_contention(Duration disk_latency, TimePoint now) const {
    if (!is_zone_shared_ && !has_small_requests(now)) {
      return Contention::kNone;
    }
    // A large transfer that has the disk to itself must never count as congestion.
    const Duration target =
        std::max({kMinTarget, 4 * sync_latency_.get_value(), 2 * large_sync_latency_.get_value()});
    return disk_latency > target ? Contention::kCongested : Contention::kShared;
  }

 private:
  static constexpr Duration kRequestMemory = 1s;
  static constexpr Duration kMinTarget = 2ms;

  TimePoint last_small_time_ = TimePoint::min();
  bool is_zone_shared_ = false;
  MinimumLatency sync_latency_;
  MinimumLatency large_sync_latency_;  // Scaled to the largest transfer.
};

}  // namespace catena
