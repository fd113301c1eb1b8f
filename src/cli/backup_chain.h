#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "config/admin.pb.h"

// The files from which a snapshot is restored. Each qcow2 image that an export has checked has a
// *backup record*: its snapshot, that of its backing file, and a checksum of the sizes, formats,
// modification times and records of the chain. See journal/design/backup-chains.md.
namespace catena {

struct ChainFile {
  std::filesystem::path path;
  std::string format;
  std::uint64_t size_bytes = 0;
  std::filesystem::file_time_type modification_time;
  std::string record;  // Empty if it has none.

  bool operator==(const ChainFile&) const = default;
};

// Returns a text that no other snapshot of any cluster has.
std::string format_snapshot_identity(std::uint64_t cluster_id, const admin::SnapshotInfo& snapshot);

// Returns the name under which the increment `path` records the value of --backing. `link_path` is
// FILE, which may be a symbolic link to `path`. Both are absolute.
Result<std::string> resolve_backing_name(const std::filesystem::path& link_path,
                                         const std::filesystem::path& path,
                                         const std::string& backing_file);
// Returns the formats in which the file may be an image of `size_bytes`.
Result<std::vector<std::string>> list_possible_formats(const std::filesystem::path& path,
                                                       std::uint64_t size_bytes);
// Returns the image at `path`, and then its backing files. Fails if they include `output_path`.
Result<std::vector<ChainFile>> list_chain_files(const std::filesystem::path& path,
                                                const std::string& format,
                                                const std::filesystem::path& output_path);

// Returns whether `chain` was exported as the snapshot `identity`, and is unchanged since.
bool is_recorded_image(std::span<const ChainFile> chain, const std::string& identity);
// Completes the qcow2 image at `path`. An increment has the `base` that is `base_identity`'s image.
Status write_backup_record(const std::filesystem::path& path, const std::string& identity,
                           std::span<const ChainFile> base = {},
                           const std::string& base_identity = "",
                           const std::string& backing_name = "");

// Fails if an increment beside `path` or `link_path` names it as its backing file, also if it does
// not exist, unless an image of the snapshot `identity` in `format` serves that increment too.
Status check_no_dependent_increment(const std::filesystem::path& link_path,
                                    const std::filesystem::path& path, const std::string& identity,
                                    const std::string& format);

}  // namespace catena
