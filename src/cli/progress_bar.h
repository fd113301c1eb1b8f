#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"

namespace catena {

// Shows the progress of a transfer on one line of stderr.
class ProgressBar {
 public:
  ProgressBar(std::uint64_t total_bytes, bool is_visible)
      : total_bytes_(total_bytes), is_visible_(is_visible) {}
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  void set_fraction(double fraction);

 private:
  std::uint64_t total_bytes_;
  bool is_visible_;
  bool is_drawn_ = false;
  TimePoint start_time_ = BootClock::now();
};

}  // namespace catena
