#include "config/status/size_warning.h"

#include <algorithm>
#include <vector>

#include "base/units.h"

namespace catena::config {

std::string describe_size_risk(const ZoneView& zone, std::uint64_t size_bytes) {
  std::vector<std::uint64_t> capacities;
  for (const auto& [id, server] : zone.catalog.get_servers()) {
    if (server.record.mode() == proto::ServerRecord::ACTIVE ||
        server.record.mode() == proto::ServerRecord::MAINTENANCE) {
      capacities.push_back(server.record.capacity_bytes());
    }
  }
  if (capacities.size() < kCopyCount) {
    return {};
  }
  const auto limit = capacities.begin() + kCopyCount - 1;
  std::ranges::nth_element(capacities, limit, std::greater());
  return size_bytes <= *limit
             ? ""
             : fmt::format(
                   "a volume of {} cannot be filled: each copy is on one server, and no three "
                   "servers hold more than {} each, so writes beyond that get ENOSPC",
                   format_size(size_bytes), format_size(*limit));
}

}  // namespace catena::config
