#pragma once

#include <string>
#include <vector>

#include "config/api/request_target.h"
#include "config/catalog/catalog.h"

namespace catena::config {

// The names that a request with `name` and `count` refers to.
struct NameRange {
  std::string name;
  std::uint64_t count = 0;

  [[nodiscard]] std::uint64_t get_size() const { return std::max<std::uint64_t>(count, 1); }
  [[nodiscard]] std::string get_name(std::uint64_t index) const {
    return count == 0 ? name : fmt::format("{}{}", name, index);
  }
};

Result<NameRange> make_name_range(const std::string& name, std::uint64_t count);

// Returns those that exist.
std::vector<VolumeId> list_target_volumes(const Catalog& catalog, const RequestTarget& target);

}  // namespace catena::config
