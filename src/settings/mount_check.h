#pragma once

#include <filesystem>

#include "base/error.h"

namespace catena {

// Fails if `data_directory` is blank because its file system is not mounted: either /etc/fstab
// lists a mount point above it, or it was on one at an earlier call. Otherwise records its current
// mount point beside the node's `config_file`. An emptied directory on a mounted file system
// passes.
Status check_data_directory_mounted(const std::filesystem::path& data_directory,
                                    const std::filesystem::path& config_file);

}  // namespace catena
