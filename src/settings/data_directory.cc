#include "settings/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <thread>

#include "base/clock.h"
#include "base/file.h"

namespace catena {
namespace {

// A killed process holds its lock until the kernel has closed its descriptors.
constexpr Duration kLockTimeout = 1s;

Status lock_directory(int descriptor, const std::filesystem::path& directory) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return make_system_error(fmt::format("cannot lock data directory '{}'", directory.string()));
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "data directory '{}' is in use by another process", directory.string());
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

Status check_owner(const std::filesystem::path& directory, const std::string& expected_owner) {
  const std::filesystem::path path = directory / "owner";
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
    return make_system_error(fmt::format("cannot open data directory '{}'", directory.string()));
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
