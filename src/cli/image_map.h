#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/interval_set.h"

namespace catena {

struct ImageExtent {
  Interval range;
  std::size_t depth = 0;                     // The index of its file in the backing chain.
  std::optional<std::uint64_t> file_offset;  // Absent if the file marks the range as zero.
};

// Returns the allocated parts of a raw or qcow2 image and its backing files as QEMU reads them, in
// ascending order. Returns nullopt if one is compressed or encrypted.
Result<std::optional<std::vector<ImageExtent>>> map_image(const std::filesystem::path& path,
                                                          const std::string& format);

}  // namespace catena
