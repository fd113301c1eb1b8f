#include "settings/runtime_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/checksum.h"
#include "base/file.h"

namespace catena {

std::filesystem::path get_runtime_directory(const NodeConfig& config) {
  const std::string data_directory = absolute(config.data_directory).lexically_normal().string();
  return fmt::format("/dev/shm/catena-{}-{:016x}/{}-{:08x}", ::geteuid(), config.cluster_id,
                     format_node_id(config.id), compute_crc32c(to_bytes(data_directory)));
}

Status create_runtime_directory(const std::filesystem::path& directory) {
  for (const std::filesystem::path& path : {directory.parent_path(), directory}) {
    struct stat status{};
    if ((::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) ||
        ::lstat(path.c_str(), &status) != 0) {
      return make_file_error("create directory", path);
    }
    if (status.st_uid != ::geteuid()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "{} belongs to user {}, expected {}; delete it", path.string(),
                        status.st_uid, ::geteuid());
    }
  }
  return {};
}

void remove_runtime_directory(const std::filesystem::path& directory) {
  // Another user could have made the parent a link to any directory.
  if (struct stat status{};
      ::lstat(directory.parent_path().c_str(), &status) == 0 && status.st_uid == ::geteuid()) {
    std::error_code ignored;
    remove_all(directory, ignored);
    ::rmdir(directory.parent_path().c_str());
  }
}

}  // namespace catena
