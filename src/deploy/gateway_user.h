#pragma once

#include <filesystem>
#include <string>

#include "base/error.h"

namespace catena {

// Lets `user_name` run the gateway of `config_file`, and read nothing of any other node. Needs
// root.
//
// The owner of the configuration keeps it, and the user's group may read it. The data directory
// passes to the user, and the owner's group may open the NBD socket in it.
Status grant_gateway_files(const std::filesystem::path& config_file, const std::string& user_name);

}  // namespace catena
