#include "wire/export_name.h"

#include <charconv>

namespace catena {

std::string format_export_name(std::string_view volume_name, VolumeId volume_id) {
  return fmt::format("{}:{}", volume_name, volume_id);
}

ExportName parse_export_name(std::string_view text) {
  if (const std::size_t separator = text.find(':'); separator != std::string_view::npos) {
    std::uint64_t id = 0;
    const auto result = std::from_chars(text.begin() + separator + 1, text.end(), id);
    if (result.ptr == text.end() && result.ec == std::errc() && id != 0) {
      return {std::string(text.substr(0, separator)), id};
    }
  }
  return {std::string(text)};
}

std::string format_snapshot_name(std::string_view volume, std::string_view snapshot) {
  return fmt::format("{}@{}", volume, snapshot);
}

SnapshotName parse_snapshot_name(std::string_view text) {
  const std::size_t separator = text.find('@');
  return {std::string(text.substr(0, separator)),
          separator == std::string_view::npos ? "" : std::string(text.substr(separator + 1))};
}

}  // namespace catena
