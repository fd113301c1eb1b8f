#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"

namespace catena {

// An NBD export name: "NAME", or "NAME:ID", which never refers to a later volume of that name, or
// "NAME:ID:START_ID". The start id is hexadecimal, and tells the starts of a virtual machine apart.
struct ExportName {
  std::string volume_name;
  VolumeId volume_id = 0;      // 0 if the export name has none.
  std::uint64_t start_id = 0;  // The same.
};

std::string format_export_name(std::string_view volume_name, VolumeId volume_id,
                               std::uint64_t start_id = 0);
// Without valid ids, all of `text` is the volume's name.
ExportName parse_export_name(std::string_view text);

}  // namespace catena
