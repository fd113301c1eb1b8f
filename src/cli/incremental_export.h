#pragma once

#include <filesystem>
#include <string>

#include "cli/progress_bar.h"
#include "config/admin.pb.h"
#include "io/socket.h"

namespace catena {

struct IncrementalExport {
  SocketAddress gateway;
  admin::SnapshotInfo older;
  admin::SnapshotInfo newer;
  std::string backing_name;  // May be empty.
  std::string backing_format;
  Duration reconnect_timeout{};
};

// Returns the export name that refers to no later snapshot of the same name.
std::string get_pinned_name(const admin::SnapshotInfo& snapshot);

// Replaces the file at `path` with a qcow2 overlay, which makes an image of the older snapshot one
// of the newer. Returns the number of bytes that it has read.
Result<std::uint64_t> write_incremental_image(const IncrementalExport& source,
                                              const std::filesystem::path& path,
                                              ProgressBar& progress);

}  // namespace catena
