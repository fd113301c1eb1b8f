#pragma once

#include <fmt/core.h>

#include <string>

namespace catena {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        const std::string& message);

}  // namespace catena

// Aborts with a formatted message when `condition` is false, in every build type. Only for program
// bugs: invalid input from a client, a peer or a disk returns an Error.
#define CATENA_CHECK(condition, ...)                                                             \
  do {                                                                                           \
    if (!(condition)) [[unlikely]] {                                                             \
      ::catena::abort_on_failed_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                            \
  } while (false)
