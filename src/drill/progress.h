#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <string_view>

namespace catena::drill {

// Prints a line at once, also if the output is a file or a pipe.
inline void print_progress(std::string_view line) {
  fmt::print("{}\n", line);
  static_cast<void>(std::fflush(stdout));
}

}  // namespace catena::drill
