#include "admin/removal_records.h"

#include "base/file.h"

namespace catena {
namespace {

constexpr std::string_view kRemovalsDirectoryName = "removed";

}  // namespace

std::filesystem::path get_removal_path(const std::filesystem::path& directory, NodeId server) {
  return directory / kRemovalsDirectoryName / format_node_id(server);
}

void record_server_removal(const std::filesystem::path& directory, NodeId server) {
  std::error_code ignored;
  if (exists(directory / kAssignmentsFileName, ignored)) {
    create_directory(directory / kRemovalsDirectoryName, ignored);
    std::ignore = write_file_durably(get_removal_path(directory, server), "", kPublicFileMode);
  }
}

void erase_server_removal(const std::filesystem::path& directory, NodeId server) {
  std::error_code ignored;
  remove(get_removal_path(directory, server), ignored);
}

std::set<NodeId> load_server_removals(const std::filesystem::path& directory) {
  std::set<NodeId> servers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory / kRemovalsDirectoryName, error), end;
       !error && entry != end; entry.increment(error)) {
    if (const Result<NodeId> id = parse_node_id(entry->path().filename().string());
        id && get_role(*id) == Role::kStorage) {
      servers.insert(*id);
    }
  }
  return servers;
}

}  // namespace catena
