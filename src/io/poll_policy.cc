#include "io/poll_policy.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/sysinfo.h>

#include <array>
#include <cinttypes>
#include <cstdio>
#include <utility>

namespace catena {
namespace {

constexpr double kAverageWeight = 1.0 / 32;
constexpr double kMinShortWaitShare = 0.9;
constexpr Duration kLoadCheckInterval = 10ms;
constexpr int kMaxRunQueueDelayPercent = 10;
// A polling thread that yields to a busy one loses a whole time slice, so it seldom tries again.
constexpr Duration kContentionPause = 1s;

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
  if (now >= load_check_time_ + kLoadCheckInterval) {
    // The machine's load says nothing about the cores of a pinned process.
    static const int kCoreCount = get_nprocs();
    const bool is_pinned = count_usable_cores() < kCoreCount;
    may_poll_ = is_pinned ? is_core_uncontended(now) : has_idle_cores();
    load_check_time_ = now;
  }
  return may_poll_ ? max_duration_ : 0ns;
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

bool PollPolicy::is_core_uncontended(TimePoint now) {
  if (!scheduler_file_.is_valid()) {  // The constructor may have run on another thread.
    scheduler_file_ = FileDescriptor(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  }
  std::array<char, 128> text{};
  std::int64_t delay_ns = 0;
  if (::pread(scheduler_file_.get(), text.data(), text.size() - 1, 0) <= 0 ||
      std::sscanf(text.data(), "%*s %" SCNd64, &delay_ns) != 1) {
    return false;
  }
  const Duration new_delay =
      Duration(delay_ns) - std::exchange(run_queue_delay_, Duration(delay_ns));
  if (new_delay > (now - load_check_time_) / 100 * kMaxRunQueueDelayPercent) {
    contention_end_time_ = now + kContentionPause;
  }
  return now >= contention_end_time_;
}

}  // namespace catena
