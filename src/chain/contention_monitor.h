#pragma once

#include <algorithm>

#include "base/minimum_latency.h"
#include "wire/contention.h"

namespace catena {

// Tells whether large requests on one server delay the small requests of other volumes. Gateways
// receive the result with each reply (journal/design/gateway-flow-control.md).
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
    add_large_sample(large_sync_latency_, byte_count, latency, now);
  }

  // `byte_count` is 0 if the read found no stored block.
  void record_read(std::uint64_t byte_count, Duration latency, TimePoint now) {
    add_large_sample(large_read_latency_, byte_count, latency, now);
  }

  // Servers may share a device or a link, so all yield while any has small requests.
  void set_zone_shared(bool is_shared) { is_zone_shared_ = is_shared; }

  // Returns whether a volume without large requests has recently used this server.
  [[nodiscard]] bool has_small_requests(TimePoint now) const {
    return last_small_time_ >= now - kRequestMemory;
  }

  // These rate a sync or read that has just finished after `latency`. A large transfer that has the
  // disk to itself must never count as congestion.
  [[nodiscard]] Contention get_contention(Duration latency, TimePoint now) const {
    return rate_latency(latency,
                        std::max({kMinSyncTarget, 4 * sync_latency_.get_value(),
                                  2 * large_sync_latency_.get_value()}),
                        now);
  }
  [[nodiscard]] Contention get_read_contention(Duration latency, std::uint32_t disk_request_count,
                                               TimePoint now) const {
    const Duration min_target = kMinReadTarget + (disk_request_count * kReadRequestTime);
    return rate_latency(latency, std::max(min_target, 2 * large_read_latency_.get_value()), now);
  }

 private:
  static constexpr Duration kRequestMemory = 1s;
  static constexpr Duration kMinSyncTarget = 1250us;
  // A read waits in the disk's queue once, and a sync twice: for its write and for its flush.
  static constexpr Duration kMinReadTarget = 750us;
  // A fragmented read also waits for its own disk requests.
  static constexpr Duration kReadRequestTime = 4us;

  // Scales `latency` to the largest transfer.
  static void add_large_sample(MinimumLatency& minimum, std::uint64_t byte_count, Duration latency,
                               TimePoint now) {
    if (is_large_transfer(byte_count)) {
      minimum.add_sample(latency * kMaxTransferBlockCount / count_blocks(byte_count), now);
    }
  }

  [[nodiscard]] Contention rate_latency(Duration latency, Duration target, TimePoint now) const {
    if (!is_zone_shared_ && !has_small_requests(now)) {
      return Contention::kNone;
    }
    return latency > target ? Contention::kCongested : Contention::kShared;
  }

  TimePoint last_small_time_ = TimePoint::min();
  bool is_zone_shared_ = false;
  MinimumLatency sync_latency_;
  MinimumLatency large_sync_latency_;
  MinimumLatency large_read_latency_;
};

}  // namespace catena
