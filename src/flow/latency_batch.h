#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/clock.h"

namespace catena {

struct LatencyQuantiles {
  Duration p90{};
  Duration p99{};
};

// Groups latency samples into batches, and returns the quantiles of each.
class LatencyBatch {
 public:
  void add_sample(Duration latency, TimePoint now) {
    if (samples_.empty()) {
      start_time_ = now;
    }
    if (samples_.size() < kMaxSampleCount) {
      samples_.push_back(latency);
    }
  }

  // Returns when the first sample of the current or just completed batch was added.
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

  // Returns nullopt until the batch is complete.
  std::optional<LatencyQuantiles> take_quantiles(TimePoint now) {
    if (samples_.empty() ||
        now < start_time_ + (samples_.size() >= kSampleCount ? kMinDuration : kMaxDuration)) {
      return std::nullopt;
    }
    std::ranges::sort(samples_);
    const LatencyQuantiles quantiles{samples_[samples_.size() * 9 / 10],
                                     samples_[samples_.size() * 99 / 100]};
    samples_.clear();
    return quantiles;
  }

 private:
  static constexpr std::size_t kSampleCount = 64;
  static constexpr std::size_t kMaxSampleCount = 256;
  static constexpr Duration kMinDuration = 20ms;
  static constexpr Duration kMaxDuration = 250ms;

  std::vector<Duration> samples_;
  TimePoint start_time_;
};

}  // namespace catena
