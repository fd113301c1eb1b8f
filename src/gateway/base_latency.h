#pragma once

#include <cstdint>
#include <vector>

#include "gateway/zone_sharing.h"

namespace catena {

// The latency of a heavy volume's single blocks while no heavy volume sends more than that. It
// includes every delay that heavy volumes do not cause, such as a foreign writer's. They all
// measure it at the start of a period of the ZoneSharing.
class BaseLatency {
 public:
  // Returns 0 until the first measurement has finished.
  [[nodiscard]] double get_seconds() const { return seconds_; }
  // The volume must then drain its queue, and send one block at a time.
  [[nodiscard]] bool is_measuring() const { return is_measuring_; }

  // Called for each event of a heavy volume. Starts a measurement if one is due.
  void update_schedule(std::int64_t period_number, TimePoint now);
  // Called while the volume is not heavy.
  void cancel_schedule();
  // The credit has delayed a request, so the base is worth measuring in each period.
  void record_wait() { has_waited_ |= !is_measuring_; }
  // Called for each answer during a measurement.
  void add_sample(TimePoint send_time, TimePoint now);

 private:
  void finish_measurement(TimePoint now);

  double seconds_ = 0;
  TimePoint aligned_time_ = TimePoint::min();  // Of the last measurement that began with a period.
  std::int64_t period_number_ = -1;
  std::int64_t period_stride_ = 1;  // A power of two, so that volumes with other strides take part.
  bool has_waited_ = false;

  bool is_measuring_ = false;
  bool is_aligned_ = false;
  TimePoint start_time_;
  TimePoint end_time_;     // The earliest.
  TimePoint sample_time_;  // Of the last sample, or start_time_.
  std::vector<double> samples_;
};

}  // namespace catena
