#pragma once

#include <filesystem>
#include <string_view>

#include "base/error.h"
#include "deploy/cluster_secrets.h"

namespace catena {

// Adds the step `step_name` of the NBD CA's rotation to `rotation`. Unless `is_forced`, it asks the
// cluster for its credentials, and refuses to finish while one from before the beginning remains.
Status plan_nbd_rotation(const std::filesystem::path& directory, std::string_view step_name,
                         bool is_forced, Rotation& rotation);

}  // namespace catena
