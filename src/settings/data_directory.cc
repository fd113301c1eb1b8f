#include "settings/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "io/release_wait.h"

namespace catena {
namespace {

std::string format_owner(std::uint64_t cluster_id, std::string_view node_name) {
  return fmt::format("{} of cluster {:016x}", node_name, cluster_id);
}

Status lock_directory(int descriptor, const std::filesystem::path& directory) {
  if (retry_until_released(EWOULDBLOCK, [=] { return flock(descriptor, LOCK_EX | LOCK_NB); }) ==
      0) {
    return {};
  }
  if (errno == EWOULDBLOCK) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "data directory '{}' is in use by another process", directory.string());
  }
  return make_file_error("lock data directory", directory);
}

}  // namespace

Status check_data_directory_owner(const std::filesystem::path& directory, std::uint64_t cluster_id,
                                  std::string_view node_name) {
  CATENA_ASSIGN_OR_RETURN(const std::string content, read_file(directory / kOwnerFileName));
  const std::string owner = content.substr(0, content.find('\n'));
  if (const std::string expected_owner = format_owner(cluster_id, node_name);
      owner != expected_owner) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "data directory '{}' belongs to {}, not to {}", directory.string(), owner,
                      expected_owner);
  }
  return {};
}

Result<DataDirectoryLock> DataDirectoryLock::acquire(const std::filesystem::path& directory,
                                                     std::uint64_t cluster_id,
                                                     std::string_view node_name) {
  CATENA_RETURN_IF_ERROR(create_private_directory(directory));
  DataDirectoryLock lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.descriptor_ < 0) {
    return make_file_error("open data directory", directory);
  }
  CATENA_RETURN_IF_ERROR(lock_directory(lock.descriptor_, directory));
  Status status = check_data_directory_owner(directory, cluster_id, node_name);
  if (!status && status.error().code == ErrorCode::kNotFound) {
    status = write_file_durably(directory / kOwnerFileName,
                                format_owner(cluster_id, node_name) + "\n", kPublicFileMode);
  }
  CATENA_RETURN_IF_ERROR(status);
  return lock;
}

DataDirectoryLock::~DataDirectoryLock() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

void DataDirectoryLock::keep_across_exec() const { fcntl(descriptor_, F_SETFD, 0); }

}  // namespace catena
