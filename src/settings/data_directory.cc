#include "settings/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/file.h"
#include "io/release_wait.h"

namespace catena {
namespace {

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

Status check_owner(const std::filesystem::path& directory, const std::string& expected_owner) {
  const std::filesystem::path path = directory / kOwnerFileName;
  Result<std::string> content = read_file(path);
  if (!content && content.error().code == ErrorCode::kNotFound) {
    return write_file_durably(path, expected_owner + "\n", kSecretFileMode);
  }
  CATENA_RETURN_IF_ERROR(content);
  const std::string owner = content->substr(0, content->find('\n'));
  if (owner != expected_owner) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "data directory '{}' belongs to {}, not to {}", directory.string(), owner,
                      expected_owner);
  }
  return {};
}

}  // namespace

Result<DataDirectoryLock> DataDirectoryLock::acquire(const std::filesystem::path& directory,
                                                     std::uint64_t cluster_id,
                                                     std::string_view node_name) {
  CATENA_RETURN_IF_ERROR(create_private_directory(directory));
  DataDirectoryLock lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.descriptor_ < 0) {
    return make_file_error("open data directory", directory);
  }
  CATENA_RETURN_IF_ERROR(lock_directory(lock.descriptor_, directory));
  CATENA_RETURN_IF_ERROR(
      check_owner(directory, fmt::format("{} of cluster {:016x}", node_name, cluster_id)));
  return lock;
}

DataDirectoryLock::~DataDirectoryLock() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

void DataDirectoryLock::keep_across_exec() const { fcntl(descriptor_, F_SETFD, 0); }

}  // namespace catena
