#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace catena {

// Decides whether one server forwards a record at once or after its own sync.
//
// Forwarding after the sync saves the Progress message that would follow the record, but adds the
// sync to the write's latency. It is chosen while syncs are faster than round trips to successors,
// which is also when the network is the scarcer resource (journal/design/lone-write-cost.md).
class ForwardingPolicy {
 public:
  // `is_forced` selects forwarding after the sync whatever is measured.
  explicit ForwardingPolicy(bool is_forced) : is_forced_(is_forced) {}

  // A larger batch of `record_count` unforwarded records shares one Progress message anyway.
  [[nodiscard]] bool forwards_after_sync(std::uint64_t record_count) const {
    return is_forced_ || (score_ > kMaxScore / 2 && record_count <= kMaxHeldRecordCount);
  }

  // Returns whether the caller should measure a round trip now.
  bool take_sample(TimePoint now) {
    if (is_forced_ || now < next_sample_time_) {
      return false;
    }
    next_sample_time_ = now + kSampleInterval;
    return true;
  }
  void record_sync(Duration duration) { last_sync_duration_ = duration; }
  // Each sample is one vote, so that a stall of the disk or of a peer has little weight.
  void record_round_trip(Duration duration) {
    score_ = std::clamp(
        score_ + (duration > last_sync_duration_.value_or(Duration::max()) ? 1 : -1), 0, kMaxScore);
    hop_latency_ = duration + last_sync_duration_.value_or(0ns);
  }
  // Returns the last round trip plus a sync, or 0 if it has been taken.
  Duration take_hop_latency() { return std::exchange(hop_latency_, 0ns); }

 private:
  static constexpr std::uint64_t kMaxHeldRecordCount = 4;
  static constexpr int kMaxScore = 8;
  static constexpr Duration kSampleInterval = 250ms;

  bool is_forced_;
  int score_ = 0;
  std::optional<Duration> last_sync_duration_;
  Duration hop_latency_{};
  TimePoint next_sample_time_ = TimePoint::min();
};

}  // namespace catena
