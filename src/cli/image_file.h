#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/error.h"

// Checks of disk image files. `format` is the value of --format, and may be empty.
namespace catena {

// Returns `format`, or else the format that the extension of `path` implies.
std::string get_image_format(const std::filesystem::path& path, const std::string& format);
// Fails if the name of an export's FILE suggests an output that the export does not produce.
Status check_output_name(const std::filesystem::path& path, const std::string& format);

// Returns the size of the disk in the image at the absolute `path`. Fails unless the file holds the
// whole disk: it is not compressed, archived, truncated or damaged, and refers to no other file.
Result<std::uint64_t> inspect_image(const std::filesystem::path& path, const std::string& format);

}  // namespace catena
