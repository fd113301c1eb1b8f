#pragma once

#include <optional>
#include <string>

#include "base/error.h"
#include "io/file_descriptor.h"

// Names the clients that are absent from /proc: those in an outer PID namespace, and those that
// hidepid hides. The name has the inode of the process's pidfd, which is unique within one boot
// since Linux 6.9. Thread-safe.
namespace catena {

// `socket` is a Unix socket. Returns nullopt if the kernel has no such inodes.
Result<std::optional<std::string>> identify_hidden_process(const FileDescriptor& socket,
                                                           const std::string& boot_id);

bool is_hidden_process(const std::string& process);

// A process of this boot that has not connected to this gateway process counts as running.
bool is_hidden_process_running(const std::string& process, const std::string& boot_id);

}  // namespace catena
