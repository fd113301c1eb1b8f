#include "recovery/topology.h"

#include <algorithm>

#include "base/arithmetic.h"

namespace catena::recovery {
namespace {

template <typename Map>
void add_to_count(Map& counts, const typename Map::key_type& key, int amount) {
  const auto entry = counts.try_emplace(key).first;
  entry->second += amount;
  if (entry->second == 0) {
    counts.erase(entry);
  }
}

}  // namespace

Spread get_spread(std::span<const Location> locations) {
  Spread spread{};
  for (std::size_t level = 0; level < kLevelCount; ++level) {
    for (std::size_t index = 0; index < locations.size() && spread[level] < kCopyCount; ++index) {
      const bool is_distinct = std::ranges::none_of(
          locations.first(index),
          [&](const Location& other) { return other[level] == locations[index][level]; });
      spread[level] += is_distinct ? 1 : 0;
    }
  }
  return spread;
}

Location Topology::get_location(const ServerView& server) {
  const std::array names{server.row, server.rack,
                         server.host.empty() ? format_node_id(server.id) : server.host};
  Location location{};
  for (std::size_t level = 0; level < kLevelCount; ++level) {
    location[level] =
        indexes_[level].try_emplace(names[level], indexes_[level].size()).first->second;
  }
  return location;
}

void Topology::count_server(const Location& location, bool is_available, int sign) {
  for (std::size_t level = 0; level < kLevelCount; ++level) {
    add_to_count(server_counts_[level], location[level], sign);
    add_to_count(available_server_counts_[level], location[level], is_available ? sign : 0);
  }
}

void Topology::count_volume(const Spread& spread, std::size_t copy_count, int sign) {
  add_to_count(volume_counts_, {std::min(copy_count, kCopyCount), spread}, sign);
}

Spread Topology::get_best_spread() const {
  Spread spread{};
  for (std::size_t level = 0; level < kLevelCount; ++level) {
    spread[level] = std::min(server_counts_[level].size(), kCopyCount);
  }
  return spread;
}

Conflicts Topology::get_unavoidable_conflicts(std::size_t peer_count) const {
  Conflicts conflicts{};
  for (std::size_t level = 0; level < kLevelCount; ++level) {
    conflicts[level] =
        peer_count / std::max<std::size_t>(available_server_counts_[level].size(), 1);
  }
  return conflicts;
}

SpreadStatus Topology::get_status() const {
  const Spread best_spread = get_best_spread();
  Spread worst_spread = best_spread;
  std::size_t lowest_copy_count = kCopyCount;
  SpreadStatus status;
  for (const auto& [key, volume_count] : volume_counts_) {
    const auto& [copy_count, spread] = key;
    lowest_copy_count = std::min(lowest_copy_count, copy_count);
    for (std::size_t level = 0; level < kLevelCount; ++level) {
      worst_spread[level] = std::min(worst_spread[level], spread[level]);
    }
    status.underspread_volume_count +=
        copy_count == kCopyCount && spread < best_spread ? volume_count : 0;
    status.single_host_volume_count += copy_count > 1 && spread[kHostLevel] == 1 ? volume_count : 0;
  }
  status.survivable_row_count = subtract_saturating(worst_spread[kRowLevel], 1);
  status.survivable_rack_count = subtract_saturating(worst_spread[kRackLevel], 1);
  status.survivable_host_count = subtract_saturating(worst_spread[kHostLevel], 1);
  status.survivable_server_count = subtract_saturating(lowest_copy_count, 1);
  return status;
}

}  // namespace catena::recovery
