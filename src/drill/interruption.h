#pragma once

#include <functional>

#include "base/clock.h"
#include "base/error.h"

// SIGINT and SIGTERM make the drill's waits fail, so that it can stop its cluster before it exits.
namespace catena::drill {

void install_interruption_handler();
Status check_interruption();

// Fails with kTimeout, naming `description`, if `condition` does not hold within `timeout`.
Status wait_for_condition(const std::function<bool()>& condition, Duration timeout,
                          std::string_view description);
Status wait_for_duration(Duration duration);

inline TimePoint get_time() { return BootClock::now(); }

}  // namespace catena::drill
