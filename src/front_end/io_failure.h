#pragma once

#include <string_view>

#include "gateway/attachment.h"

namespace catena {

struct IoFailure {
  int error_number = 0;  // A value of errno.
  std::string_view cause;
};

// The cause may refer to `result`.
IoFailure describe_failure(const IoResult& result, Access access);

}  // namespace catena
