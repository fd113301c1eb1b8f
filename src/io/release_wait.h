#pragma once

#include <cerrno>
#include <thread>

#include "base/clock.h"

namespace catena {

// The kernel tears down the io_uring of an exited process asynchronously, so its ports and file
// locks outlive it briefly. Repeats `attempt`, a system call, while it fails with
// `busy_error_number`, for at most two seconds. Returns its last result and leaves errno set.
template <typename Attempt>
int retry_until_released(int busy_error_number, Attempt attempt) {
  constexpr int kMaxAttemptCount = 200;
  int result = attempt();
  for (int count = 1; result < 0 && errno == busy_error_number && count < kMaxAttemptCount;
       ++count) {
    std::this_thread::sleep_for(10ms);
    result = attempt();
  }
  return result;
}

}  // namespace catena
