#include "settings/mount_check.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <mntent.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/file.h"
#include "settings/data_directory.h"

namespace catena {
namespace {

namespace fs = std::filesystem;

bool is_within(const fs::path& path, const fs::path& directory) {
  return std::ranges::mismatch(path, directory).in2 == directory.end();
}

// Returns 0 if `path` does not exist.
dev_t get_device(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_dev : 0;
}

// Compares devices, because systemd's sandbox makes ordinary directories bind mounts.
fs::path find_mount_point(fs::path path) {
  while (path.has_relative_path() &&
         (get_device(path) == 0 || get_device(path) == get_device(path.parent_path()))) {
    path = path.parent_path();
  }
  return path;
}

bool is_mounted(const fs::path& path) {
  struct statx status{};
  return statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

Status check_fstab(const fs::path& directory) {
  FILE* table = setmntent(_PATH_MNTTAB, "re");
  const absl::Cleanup closer = [table] { endmntent(table); };
  while (const mntent* entry = table != nullptr ? getmntent(table) : nullptr) {
    std::error_code ignored;
    const fs::path mount_point = fs::weakly_canonical(entry->mnt_dir, ignored);
    if (mount_point.is_absolute() && mount_point.has_relative_path() &&
        (directory / "").native().starts_with((mount_point / "").native()) &&
        !is_mounted(mount_point)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "data directory '{}' is below '{}' of {}, which is not mounted",
                        directory.string(), entry->mnt_dir, _PATH_MNTTAB);
    }
  }
  return {};
}

}  // namespace

Status check_data_directory_mounted(const fs::path& data_directory, const fs::path& config_file) {
  const fs::path record_file =
      fs::absolute(config_file).replace_filename(data_directory.filename().string() + ".mount");
  std::error_code error;
  const fs::path directory = fs::weakly_canonical(data_directory, error);
  if (error) {
    return make_file_error("resolve", data_directory, error.value());
  }
  const fs::path mount_point = find_mount_point(directory);
  const fs::path recorded = read_file(record_file).value_or("");
  if (!exists(directory / kOwnerFileName, error)) {
    CATENA_RETURN_IF_ERROR(check_fstab(directory));
    if (!recorded.empty() && is_within(directory, recorded) && !is_within(mount_point, recorded)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "data directory '{}' was on a file system at '{}', which is not mounted: "
                        "mount it, or delete '{}' to start without its data",
                        directory.string(), recorded.string(), record_file.string());
    }
  }
  // The file system that holds the record is mounted whenever the record can be read.
  const bool is_needed = mount_point.has_relative_path() &&
                         get_device(mount_point) != get_device(record_file.parent_path());
  if (mount_point != recorded && (is_needed || !recorded.empty())) {
    if (const Status status =
            write_file_durably(record_file, mount_point.native(), kPublicFileMode);
        !status) {
      spdlog::warn("the mount point of '{}' is not recorded: {}", directory.string(),
                   status.error().message);
    }
  }
  return {};
}

}  // namespace catena
