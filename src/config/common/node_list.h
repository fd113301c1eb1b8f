#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"

namespace catena::config {

// The most volumes and nodes that one message names.
inline constexpr std::size_t kMaxNamedCount = 10;

// Returns for example "storage-1, storage-2 and 5 more".
inline std::string format_nodes(const std::vector<NodeId>& nodes) {
  const std::size_t count = std::min(nodes.size(), kMaxNamedCount);
  const std::string names = fmt::format("{}", fmt::join(std::span(nodes).first(count), ", "));
  return count == nodes.size() ? names : fmt::format("{} and {} more", names, nodes.size() - count);
}

}  // namespace catena::config
