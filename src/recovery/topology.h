// The failure domains of a zone, and how the copies of its volumes are spread over them.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <span>
#include <string>

#include "recovery/types.h"

namespace catena::recovery {

// The arrays below have one element for each level, the largest domains first.
inline constexpr std::size_t kRowLevel = 0;
inline constexpr std::size_t kRackLevel = 1;
inline constexpr std::size_t kHostLevel = 2;
inline constexpr std::size_t kLevelCount = 3;

using DomainIndex = std::uint32_t;
using Location = std::array<DomainIndex, kLevelCount>;
// The number of distinct domains of a set of servers, at most kCopyCount.
using Spread = std::array<std::uint8_t, kLevelCount>;
// The number of peers with which a server shares its domain. The lexicographically lowest is best.
using Conflicts = std::array<std::uint8_t, kLevelCount>;

Spread get_spread(std::span<const Location> locations);

class Topology {
 public:
  // Creates the domains that `server` names. Servers without a row share one.
  Location get_location(const ServerView& server);
  // Adds a server that can hold replicas, or removes it if `sign` is -1.
  void count_server(const Location& location, bool is_available, int sign);
  void count_volume(const Spread& spread, std::size_t copy_count, int sign);

  // These include the domains that have no server left.
  [[nodiscard]] std::size_t get_rack_count() const { return indexes_[kRackLevel].size(); }
  [[nodiscard]] std::size_t get_host_count() const { return indexes_[kHostLevel].size(); }
  [[nodiscard]] Spread get_best_spread() const;
  // Returns conflicts that no available server can improve on beside `peer_count` peers.
  [[nodiscard]] Conflicts get_unavoidable_conflicts(std::size_t peer_count) const;
  [[nodiscard]] SpreadStatus get_status() const;

 private:
  std::array<absl::flat_hash_map<std::string, DomainIndex>, kLevelCount> indexes_;
  // Only the domains that have a counted server.
  using ServerCounts = std::array<absl::flat_hash_map<DomainIndex, int>, kLevelCount>;
  ServerCounts server_counts_;
  ServerCounts available_server_counts_;
  // By the number of reachable copies and their spread. No value is 0.
  absl::btree_map<std::pair<std::size_t, Spread>, std::int64_t> volume_counts_;
};

}  // namespace catena::recovery
