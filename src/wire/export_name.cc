#include "wire/export_name.h"

#include <charconv>

namespace catena {

std::string format_export_name(std::string_view volume_name, VolumeId volume_id,
                               std::uint64_t start_id) {
  return start_id == 0 ? fmt::format("{}:{}", volume_name, volume_id)
                       : fmt::format("{}:{}:{:016x}", volume_name, volume_id, start_id);
}

ExportName parse_export_name(std::string_view text) {
  if (const std::size_t separator = text.find(':'); separator != std::string_view::npos) {
    std::uint64_t id = 0;
    std::uint64_t start_id = 0;
    auto result = std::from_chars(text.begin() + separator + 1, text.end(), id);
    if (result.ptr != text.end() && *result.ptr == ':') {
      result = std::from_chars(result.ptr + 1, text.end(), start_id, 16);
    }
    if (result.ptr == text.end() && result.ec == std::errc() && id != 0) {
      return {std::string(text.substr(0, separator)), id, start_id};
    }
  }
  return {std::string(text)};
}

}  // namespace catena
