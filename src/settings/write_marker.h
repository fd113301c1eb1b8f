#pragma once

#include <filesystem>

#include "base/error.h"
#include "io/file_descriptor.h"

namespace catena {

// The time of the last durable change of a file, in shared memory. It outlasts the process but not
// the boot, and no restore of the file's disk sets it back.
class WriteMarker {
 public:
  // Fails if another user owns the marker.
  static Result<WriteMarker> open(const std::filesystem::path& path);
  // For a file that no running client depends on.
  static void remove(const std::filesystem::path& path);

  // Both use seconds since the boot. The time is 0 before the first change of this boot.
  [[nodiscard]] double read_time() const;
  Status write_time(double time);

 private:
  explicit WriteMarker(FileDescriptor memory) : memory_(std::move(memory)) {}

  FileDescriptor memory_;
};

inline std::filesystem::path get_client_file_path(const std::filesystem::path& data_directory) {
  return data_directory / "clients";
}

}  // namespace catena
