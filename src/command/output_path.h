#pragma once

#include <filesystem>

#include "base/error.h"

namespace catena {

// Other programs take the path "-" for standard output. No command of this one writes a file there.
inline Status check_not_standard_output(const std::filesystem::path& path) {
  if (path == "-") {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot write to standard output: pass the name of a file instead of '-'");
  }
  return {};
}

}  // namespace catena
