#pragma once

#include <cstdint>

#include "gateway/base_latency.h"
#include "gateway/credit.h"

namespace catena {

// Limits the cost that one volume has in flight in one direction (docs/fair-sharing.md).
//
// A volume is heavy while it has a deep queue for most of the time, so a burst is never limited.
// Only a heavy volume draws on its Credit, which follows its latency relative to its BaseLatency.
// Each function's `byte_count` is the data that a request or message transfers.
class VolumeCredit {
 public:
  VolumeCredit(ZoneSharing& zone, TimePoint now) : zone_(zone), update_time_(now) {}

  // Returns whether the next fragment of a request may be sent. If not, the volume counts as
  // waiting until the next message finishes.
  bool check_admission(std::uint64_t byte_count, TimePoint now);
  // Returns whether a small request may be sent whatever the credit.
  [[nodiscard]] bool has_small_allowance() const;
  // Returns the most bytes of the next fragment of a large request, a multiple of kBlockSize.
  [[nodiscard]] std::uint64_t get_fragment_size() const;

  void add_message(std::uint64_t byte_count, TimePoint now);
  // Called before remove_message for a message that has succeeded.
  void record_answer(std::uint64_t byte_count, TimePoint send_time, TimePoint now);
  void remove_message(std::uint64_t byte_count, TimePoint now);

  // Returns for how long requests have waited for the credit since the last call.
  Duration take_wait_time(TimePoint now);

 private:
  [[nodiscard]] bool has_capacity(std::uint64_t byte_count) const;
  [[nodiscard]] bool is_within_guaranteed_rate() const;
  void advance_time(TimePoint now);

  ZoneSharing& zone_;
  BaseLatency base_;
  Credit credit_{Credit::kMax};
  std::uint64_t transfer_bytes_ = 0;  // In flight, as are the two costs.
  std::uint64_t small_cost_ = 0;
  std::uint64_t large_cost_ = 0;

  TimePoint update_time_;
  double excess_small_cost_ = 0;  // What small messages have cost beyond the guaranteed rate.
  Duration busy_time_{};          // With a deep queue, minus the time without, within bounds.
  TimePoint heavy_time_ = TimePoint::min();  // When the volume was last heavy.
  bool is_limited_ = false;                  // It is heavy, and credits are enforced.
  bool is_waiting_ = false;
  Duration wait_time_{};
};

}  // namespace catena
