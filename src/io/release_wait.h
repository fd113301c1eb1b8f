#pragma once

#include <cerrno>
#include <thread>

#include "base/clock.h"

namespace catena {

// The ports and file locks of a killed process are released only when its last thread has exited
// and its last disk request has completed. Repeats `attempt`, a system call, while it fails with
// `busy_error_number`, for about `timeout`. Returns its last result and leaves errno set.
template <typename Attempt>
int retry_until_released(int busy_error_number, Attempt attempt, Duration timeout = 2s) {
  constexpr Duration kRetryDelay = 10ms;
  int result = attempt();
  for (; result < 0 && errno == busy_error_number && timeout > 0ns; timeout -= kRetryDelay) {
    std::this_thread::sleep_for(kRetryDelay);
    result = attempt();
  }
  return result;
}

}  // namespace catena
