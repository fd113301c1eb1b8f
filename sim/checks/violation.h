#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>
#include <utility>

namespace catena::sim {

// Unless `condition` holds, prints the message and aborts, as a failed CATENA_CHECK in the
// production code does. The message starts with the name of the property.
template <typename... Arguments>
void require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) [[unlikely]] {
    std::fflush(stdout);
    fmt::print(stderr, "violation of {}\n",
               fmt::format(format, std::forward<Arguments>(arguments)...));
    std::abort();
  }
}

}  // namespace catena::sim
