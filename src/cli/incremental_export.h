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
  Duration reconnect_timeout{};
};

// Returns the export name that refers to no later snapshot of the same name.
std::string get_pinned_name(const admin::SnapshotInfo& snapshot);

// Replaces the file at `path` with a qcow2 overlay, which makes an image of the older snapshot one
// of the newer, and reads it back. It has no backing file yet. Returns the number of bytes that it
// has read from the snapshot.
Result<std::uint64_t> write_incremental_image(const IncrementalExport& source,
                                              const std::filesystem::path& path,
                                              ProgressBar& progress);

}  // namespace catena
