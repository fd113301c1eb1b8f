#include "cli/progress_bar.h"

#include <algorithm>

#include "base/units.h"

namespace catena {

ProgressBar::~ProgressBar() {
  if (is_drawn_) {
    std::fputc('\n', stderr);
  }
}

void ProgressBar::set_fraction(double fraction) {
  constexpr std::size_t kWidth = 30;
  if (!is_visible_) {
    return;
  }
  fraction = std::clamp(fraction, 0.0, 1.0);
  const double elapsed_seconds = to_seconds(BootClock::now() - start_time_);
  const double byte_count = fraction * static_cast<double>(total_bytes_);
  std::string estimate;
  if (fraction > 0 && fraction < 1) {
    const Duration remaining = from_seconds(elapsed_seconds * (1 - fraction) / fraction);
    estimate = fmt::format(", {}/s, {} left",
                           format_size(static_cast<std::uint64_t>(byte_count / elapsed_seconds)),
                           format_duration(std::chrono::ceil<std::chrono::seconds>(remaining)));
  }
  fmt::print(stderr, "\r[{:<{}}] {:3.0f}% of {}{:<28}",
             std::string(static_cast<std::size_t>(fraction * kWidth), '#'), kWidth, 100 * fraction,
             format_size(total_bytes_), estimate);
  is_drawn_ = true;
}

}  // namespace catena
