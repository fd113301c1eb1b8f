#pragma once

#include <filesystem>
#include <set>

#include "base/ids.h"

// The servers that `catena server remove` has removed, as empty files in the directory of
// `catena init`, which reads them if the cluster does not answer. They are no complete list: the
// command may run with another directory, or with one that it cannot write.
namespace catena {

inline constexpr std::string_view kAssignmentsFileName = "nodes.toml";

// Does nothing unless `directory` is one of `catena init`.
void record_server_removal(const std::filesystem::path& directory, NodeId server);
void erase_server_removal(const std::filesystem::path& directory, NodeId server);
std::set<NodeId> load_server_removals(const std::filesystem::path& directory);
std::filesystem::path get_removal_path(const std::filesystem::path& directory, NodeId server);

}  // namespace catena
