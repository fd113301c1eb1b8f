#include "cli/image_map.h"

#include <nlohmann/json.hpp>

#include "base/assign_or_return.h"
#include "cli/qemu_img.h"

namespace catena {

Result<std::optional<std::vector<ImageExtent>>> map_image(const std::filesystem::path& path,
                                                          const std::string& format) {
  CATENA_ASSIGN_OR_RETURN(const std::string output,
                          run_qemu_img({"map", "--output=json", "-f", format, path}));
  std::vector<ImageExtent> extents;
  // Parsing the whole list at once would take 20 times the memory.
  for (std::size_t begin = 0; (begin = output.find('{', begin)) != std::string::npos; ++begin) {
    const auto entry = nlohmann::json::parse(
        output.substr(begin, output.find('}', begin) + 1 - begin), nullptr, false);
    if (!entry.is_object() || (!entry.value("zero", false) && !entry.contains("offset"))) {
      return std::nullopt;
    }
    const std::uint64_t start = entry.at("start");
    const Interval range{start, start + entry.at("length").get<std::uint64_t>()};
    if (!entry.value("zero", false)) {
      extents.push_back({range, entry.at("depth"), entry["offset"].get<std::uint64_t>()});
    } else if (entry.value("present", false)) {
      extents.push_back({range, entry.at("depth"), std::nullopt});
    }
  }
  return extents;
}

}  // namespace catena
