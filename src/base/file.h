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
// Replaces the file atomically and durably.
Status write_file_durably(const std::filesystem::path& path, std::string_view content, mode_t mode);
// Replaces the file atomically, and leaves flushing to the caller.
Status write_file(const std::filesystem::path& path, std::string_view content, mode_t mode);
// Flushes `source` and then replaces `destination` with it.
Status rename_file_durably(const std::filesystem::path& source,
                           const std::filesystem::path& destination);
// Creates `path` and its missing parents. If `path` is new, only its owner can access it.
Status create_private_directory(const std::filesystem::path& path);

}  // namespace catena
