#pragma once

#include <filesystem>
#include <string>

#include "base/error.h"
#include "io/file_descriptor.h"

namespace catena {

// The time of the last durable change of a file, in shared memory. It outlasts the process but not
// the boot, and no restore of the file's disk sets it back.
class WriteMarker {
 public:
  static Result<WriteMarker> open(const std::filesystem::path& path);
  // Returns the name of the shared memory object for the file `path`.
  static std::string get_name(const std::filesystem::path& path);

  // Both use the clock of get_boot_time. The time is 0 before the first change of this boot.
  [[nodiscard]] double read_time() const;
  Status write_time(double time);

 private:
  explicit WriteMarker(FileDescriptor memory) : memory_(std::move(memory)) {}

  FileDescriptor memory_;
};

}  // namespace catena
