#include "io/poll_policy.h"

#include <fcntl.h>
#include <sched.h>

#include <array>
#include <cstdio>

namespace catena {
namespace {

constexpr double kAverageWeight = 1.0 / 32;
constexpr double kMinShortWaitShare = 0.9;
constexpr Duration kLoadCheckInterval = 10ms;

int count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 0;
}

}  // namespace

PollPolicy::PollPolicy(Duration max_duration)
    : max_duration_(max_duration), load_file_(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC)) {}

Duration PollPolicy::get_poll_duration(TimePoint now) {
  if (short_wait_share_ < kMinShortWaitShare) {
    return 0ns;
  }
  if (now >= next_load_check_time_) {
    next_load_check_time_ = now + kLoadCheckInterval;
    had_idle_cores_ = has_idle_cores();
  }
  return had_idle_cores_ ? max_duration_ : 0ns;
}

void PollPolicy::record_wait(Duration duration) {
  short_wait_share_ += kAverageWeight * ((duration < max_duration_ ? 1 : 0) - short_wait_share_);
}

// Polling threads count as runnable, so together they never take the last quarter of the cores.
bool PollPolicy::has_idle_cores() const {
  std::array<char, 128> text{};
  int runnable_count = 0;
  return ::pread(load_file_.get(), text.data(), text.size() - 1, 0) > 0 &&
         std::sscanf(text.data(), "%*s %*s %*s %d", &runnable_count) == 1 &&
         4 * runnable_count <= 3 * count_usable_cores();
}

}  // namespace catena
