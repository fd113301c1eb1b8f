#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/error.h"

// Checks of disk image files. `format` is the value of --format, and may be empty.
namespace catena {

// Returns `format`, or else the format that the extension of `path` implies.
std::string get_image_format(const std::filesystem::path& path, const std::string& format);
// Returns whether the extension of `path` is that of a compressed file or an archive.
bool has_container_extension(const std::filesystem::path& path);

// Returns the size of the disk in the image at the absolute `path`. Fails unless the file holds the
// whole disk: it is not compressed, archived, truncated or damaged, and refers to no other file.
Result<std::uint64_t> inspect_image(const std::filesystem::path& path, const std::string& format);

}  // namespace catena
