#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <utility>

#include "base/error.h"

namespace catena {

// Names the node and cluster that use a data directory.
inline constexpr std::string_view kOwnerFileName = "owner";

// Fails if the recorded owner is another cluster or node, and with kNotFound if there is none.
Status check_data_directory_owner(const std::filesystem::path& directory, std::uint64_t cluster_id,
                                  std::string_view node_name);

// Exclusive use of a node's data directory, until destruction or the end of the process.
class DataDirectoryLock {
 public:
  // Creates `directory` if necessary and records its owner in it on first use. Fails if another
  // process holds the lock, or if the recorded owner is another cluster or node.
  static Result<DataDirectoryLock> acquire(const std::filesystem::path& directory,
                                           std::uint64_t cluster_id, std::string_view node_name);

  DataDirectoryLock(DataDirectoryLock&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  DataDirectoryLock& operator=(DataDirectoryLock&&) = delete;
  ~DataDirectoryLock();

  // Makes the lock survive exec().
  void keep_across_exec() const;

 private:
  explicit DataDirectoryLock(int descriptor) : descriptor_(descriptor) {}

  int descriptor_;
};

}  // namespace catena
