#pragma once

#include <filesystem>
#include <fstream>
#include <string>

#include "base/error.h"

namespace catena {

// Fails if `file`, which is at `path` and whose header qemu-img has accepted, is truncated or
// damaged. qemu-img reads zeroes beyond the end of a file, both for data and for the tables that
// locate it.
Status check_complete(std::ifstream& file, const std::filesystem::path& path,
                      const std::string& format);

}  // namespace catena
