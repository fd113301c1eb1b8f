#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

namespace catena {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::nanoseconds;

// Unlike std::chrono::steady_clock it runs while the host is suspended, so leases expire then too.
// NOLINTBEGIN(readability-identifier-naming): the names of a standard clock.
struct BootClock {
  using duration = Duration;
  using rep = Duration::rep;
  using period = Duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() noexcept {
    timespec time{};
    ::clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
};
// NOLINTEND(readability-identifier-naming)

// A reading of one process's monotonic clock. Readings of different processes are not comparable.
using TimePoint = BootClock::time_point;

// The clock of each process is assumed to run at most this share faster or slower than real time.
inline constexpr double kMaxClockDrift = 0.05;

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace catena
