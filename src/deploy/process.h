#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "io/file_descriptor.h"

// Background processes that outlive the command that started them, tracked by pid files.
namespace catena {

// Creates `directory` if necessary, and excludes other callers until the result is destroyed.
Result<FileDescriptor> wait_for_directory_lock(const std::filesystem::path& directory);

// Starts this program with `arguments` in a new session, and appends its output to `log_file`.
Status spawn_process(const std::vector<std::string>& arguments,
                     const std::filesystem::path& log_file, const std::filesystem::path& pid_file);

// Returns the process that spawn_process recorded in `pid_file`, or nullopt if it has ended, also
// if another process now has its pid or the file is a copy.
std::optional<pid_t> find_process(const std::filesystem::path& pid_file);

// Returns whether the process `pid` is about to end because it has received SIGKILL.
bool is_process_killed(pid_t pid);

}  // namespace catena
