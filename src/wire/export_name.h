#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"

namespace catena {

// An NBD export name: "NAME", or the pinned name "NAME:ID", which never refers to a later volume of
// that name.
struct ExportName {
  std::string volume_name;
  VolumeId volume_id = 0;  // 0 if the export name has none.
};

std::string format_export_name(std::string_view volume_name, VolumeId volume_id);
// Without a valid id, all of `text` is the volume's name.
ExportName parse_export_name(std::string_view text);

// "VOLUME@SNAPSHOT". It can be the NAME of an export, whose ID is then that of the snapshot.
struct SnapshotName {
  std::string volume;
  std::string snapshot;  // Empty if the text has no '@'.
};

inline bool is_snapshot_name(std::string_view text) { return text.contains('@'); }
std::string format_snapshot_name(std::string_view volume, std::string_view snapshot);
SnapshotName parse_snapshot_name(std::string_view text);

}  // namespace catena
