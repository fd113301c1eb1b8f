#pragma once

#include <algorithm>
#include <cstdint>

#include "base/block.h"
#include "base/clock.h"

namespace catena {

// Limits the bytes of one volume's large writes in flight to about twice what its chain needs to
// stay busy. Any more would only wait in the queues that other volumes share. The limit grows while
// the latency is near its minimum and shrinks otherwise (journal/gateway-flow-control.md).
class CongestionWindow {
 public:
  static constexpr std::uint64_t kMinLimit = kMaxTransferBlockCount * kBlockSize;
  static constexpr std::uint64_t kMaxLimit = 4 * kMiB;

  // Smaller writes are neither counted nor held.
  static constexpr bool is_large(std::uint64_t byte_count) { return byte_count > 64 * kKiB; }

  [[nodiscard]] bool has_capacity() const { return sent_bytes_ < limit_; }
  [[nodiscard]] bool is_empty() const { return sent_bytes_ == 0; }
  void add_write(std::uint64_t byte_count) { sent_bytes_ += byte_count; }
  void remove_write(std::uint64_t byte_count) { sent_bytes_ -= byte_count; }

  void reset_limit() { limit_ = kMinLimit; }
  // Called for each write that has succeeded while the limit is enforced.
  void adjust_limit(std::uint64_t byte_count, TimePoint start_time, TimePoint now) {
    const Duration latency = now - start_time;
    if (latency <= minimum_latency_ || now >= minimum_expiry_time_) {
      minimum_latency_ = latency;
      minimum_expiry_time_ = now + kMinimumLifetime;
    }
    const std::uint64_t step = byte_count / kStepDivisor;
    const bool is_congested = latency > kLatencyFactor * minimum_latency_;
    limit_ = std::clamp(is_congested ? limit_ - step : limit_ + step, kMinLimit, kMaxLimit);
  }

 private:
  static constexpr int kLatencyFactor = 2;
  static constexpr std::uint64_t kStepDivisor = 4;
  static constexpr Duration kMinimumLifetime = 1min;  // The chain or its disks may have changed.

  std::uint64_t sent_bytes_ = 0;
  std::uint64_t limit_ = kMinLimit;
  Duration minimum_latency_ = Duration::max();
  TimePoint minimum_expiry_time_;
};

}  // namespace catena
