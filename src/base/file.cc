#include "base/file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/assign_or_return.h"
#include "base/block.h"

namespace catena {
namespace {

constexpr std::size_t kMaxFileSize = 16 * kMiB;
constexpr int kMaxLinkCount = 40;

Status flush_path(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return make_file_error("open", path);
  }
  const absl::Cleanup closer = [descriptor] { close(descriptor); };
  if (fsync(descriptor) != 0) {
    return make_file_error("flush", path);
  }
  return {};
}

// Writes a sibling of `path` and returns its name.
Result<std::string> write_temporary_file(const std::filesystem::path& path,
                                         std::string_view content, mode_t mode) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    return make_file_error("create", path);
  }
  const absl::Cleanup closer = [descriptor] { close(descriptor); };
  absl::Cleanup remover = [temporary_path] { unlink(temporary_path.c_str()); };
  if (fchmod(descriptor, mode) != 0) {
    return make_file_error("set the mode of", path);
  }
  while (!content.empty()) {
    const ssize_t byte_count = write(descriptor, content.data(), content.size());
    if (byte_count < 0) {
      return make_file_error("write", path);
    }
    content.remove_prefix(byte_count);
  }
  std::move(remover).Cancel();
  return temporary_path;
}

Status rename_file(const std::filesystem::path& source, const std::filesystem::path& destination) {
  if (rename(source.c_str(), destination.c_str()) != 0) {
    return make_file_error("replace", destination);
  }
  return {};
}

Status replace_file(const std::filesystem::path& path, std::string_view content, mode_t mode,
                    decltype(rename_file)& rename_function) {
  CATENA_ASSIGN_OR_RETURN(const std::filesystem::path target, follow_symlinks(path));
  if (std::error_code error; exists(target, error) && !is_regular_file(target, error)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a regular file", path.string());
  }
  CATENA_ASSIGN_OR_RETURN(const std::string temporary_path,
                          write_temporary_file(target, content, mode));
  return rename_function(temporary_path, target);
}

}  // namespace

std::unexpected<Error> make_file_error(std::string_view action, const std::filesystem::path& path,
                                       int error_number) {
  auto error =
      make_system_error(fmt::format("cannot {} '{}'", action, path.string()), error_number);
  if (error_number == ENOENT) {
    error.error().code = ErrorCode::kNotFound;
  } else if (error_number == EEXIST) {
    error.error().code = ErrorCode::kAlreadyExists;
  } else if (error_number == EACCES) {
    error.error().code = ErrorCode::kPermissionDenied;
  } else if (error_number == ENOSPC) {
    error.error().code = ErrorCode::kNoSpace;
  }
  return error;
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return make_file_error("open", path);
  }
  const absl::Cleanup closer = [descriptor] { close(descriptor); };
  std::string content;
  std::array<char, 16 * kKiB> chunk{};
  while (content.size() <= kMaxFileSize) {
    const ssize_t byte_count = read(descriptor, chunk.data(), chunk.size());
    if (byte_count < 0) {
      return make_file_error("read", path);
    }
    if (byte_count == 0) {
      return content;
    }
    content.append(chunk.data(), byte_count);
  }
  return make_error(ErrorCode::kInvalidArgument, "file '{}' exceeds the limit of {} MiB",
                    path.string(), kMaxFileSize / kMiB);
}

Result<std::filesystem::path> follow_symlinks(std::filesystem::path path) {
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    std::error_code error;
    const std::filesystem::path target = std::filesystem::read_symlink(path, error);
    if (error) {
      return path;
    }
    // Lets the kernel refuse a link that it would not follow, as in a sticky directory.
    if (struct stat status{}; stat(path.c_str(), &status) != 0 && errno != ENOENT) {
      return make_file_error("follow", path);
    }
    path = path.parent_path() / target;
  }
  return make_file_error("follow", path, ELOOP);
}

Status write_file_durably(const std::filesystem::path& path, std::string_view content,
                          mode_t mode) {
  return replace_file(path, content, mode, rename_file_durably);
}

Status rename_file_durably(const std::filesystem::path& source,
                           const std::filesystem::path& destination) {
  CATENA_RETURN_IF_ERROR(flush_path(source));
  CATENA_RETURN_IF_ERROR(rename_file(source, destination));
  return flush_path(std::filesystem::absolute(destination).parent_path());
}

Status rename_to_new_file_durably(const std::filesystem::path& source,
                                  const std::filesystem::path& destination) {
  CATENA_RETURN_IF_ERROR(flush_path(source));
  if (renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE) == 0) {
    return flush_path(std::filesystem::absolute(destination).parent_path());
  }
  // NFS lacks RENAME_NOREPLACE and exFAT lacks hard links, so an empty file reserves the name.
  const int descriptor = open(destination.c_str(), O_CREAT | O_EXCL | O_CLOEXEC, kSecretFileMode);
  if (descriptor < 0) {
    return make_file_error("create", destination);
  }
  close(descriptor);
  const Status status = rename_file_durably(source, destination);
  if (!status) {
    unlink(destination.c_str());
  }
  return status;
}

Status write_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  return replace_file(path, content, mode, rename_file);
}

Status create_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  std::filesystem::path existing_ancestor = absolute_path;
  while (!error && !std::filesystem::exists(existing_ancestor, error)) {
    existing_ancestor = existing_ancestor.parent_path();
  }
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_file_error("create directory", path, error.value());
  }
  // A file is durable only if the entries of all directories above it are.
  for (std::filesystem::path parent = absolute_path; parent != existing_ancestor;) {
    parent = parent.parent_path();
    CATENA_RETURN_IF_ERROR(flush_path(parent));
  }
  return {};
}

}  // namespace catena
