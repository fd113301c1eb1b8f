#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace catena {

void abort_on_failed_check(const char* file, int line, const char* condition,
                           const std::string& message) {
  fmt::print(stderr, "{}:{}: check '{}' failed: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace catena
