#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/error.h"

// Blocking helpers for small files. Not for the I/O path.
namespace catena {

inline constexpr mode_t kSecretFileMode = 0600;
inline constexpr mode_t kPublicFileMode = 0644;

// Returns the error "cannot <action> '<path>': <cause>", with the code that matches `error_number`.
std::unexpected<Error> make_file_error(std::string_view action, const std::filesystem::path& path,
                                       int error_number = errno);

// Returns the content of a file of at most 16 MiB. Fails with kNotFound if it does not exist.
Result<std::string> read_file(const std::filesystem::path& path);
// Returns the path to which the symbolic link `path` leads, which need not exist, or else `path`.
Result<std::filesystem::path> follow_symlinks(std::filesystem::path path);
// Replaces the regular file, or the target of the symbolic link, atomically and durably.
Status write_file_durably(const std::filesystem::path& path, std::string_view content, mode_t mode);
// Like write_file_durably, but leaves flushing to the caller.
Status write_file(const std::filesystem::path& path, std::string_view content, mode_t mode);
// Flushes `source` and then replaces `destination` with it.
Status rename_file_durably(const std::filesystem::path& source,
                           const std::filesystem::path& destination);
// Like rename_file_durably, but fails with kAlreadyExists if `destination` exists.
Status rename_to_new_file_durably(const std::filesystem::path& source,
                                  const std::filesystem::path& destination);
// Creates `path` and its missing parents. If `path` is new, only its owner can access it.
Status create_private_directory(const std::filesystem::path& path);

}  // namespace catena
