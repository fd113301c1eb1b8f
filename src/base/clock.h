#pragma once

#include <chrono>
#include <cstdint>

namespace catena {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::nanoseconds;
// A reading of one process's monotonic clock. Readings of different processes are not comparable.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// The clock of each process is assumed to run at most this share faster or slower than real time.
inline constexpr double kMaxClockDrift = 0.05;

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace catena
