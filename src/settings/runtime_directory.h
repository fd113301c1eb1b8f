#pragma once

#include <filesystem>

#include "base/error.h"
#include "settings/node_config.h"

// What a gateway keeps in /dev/shm. Like the processes of its clients, that outlasts the gateway
// and its disk, but not the boot. The gateways of one cluster and user share the parent directory.
namespace catena {

std::filesystem::path get_runtime_directory(const NodeConfig& config);
// Fails if another user owns the parent of `directory`.
Status create_runtime_directory(const std::filesystem::path& directory);
// For a gateway that no running client depends on.
void remove_runtime_directory(const std::filesystem::path& directory);

inline std::filesystem::path get_client_file_path(const std::filesystem::path& directory) {
  return directory / "clients";
}

}  // namespace catena
