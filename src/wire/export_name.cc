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

}  // namespace catena
