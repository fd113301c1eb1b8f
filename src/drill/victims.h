// Chooses the servers that fail, and derives what their failure means for each volume.
#pragma once

#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "config/admin.pb.h"
#include "drill/faults.h"

namespace catena::drill {

// Volume i of the main load has this prefix and the number i as its name.
inline constexpr const char* kLoadPrefix = "drill-";

using VolumeInfos = std::span<const admin::VolumeInfo>;

enum class VictimChoice : std::uint8_t {
  kRandom,
  kWholeRacks,
  kKeepOneCopy,  // At random, but every volume keeps a full member.
};

// Returns the active servers in random order; only those in `allowed_servers` unless it is empty.
NodeNames shuffle_servers(const admin::ClusterStatus& status, const NodeNames& allowed_servers,
                          VictimChoice choice, std::mt19937_64& random);
// Returns at least one and at most `count` of `candidates`, preferring the first.
Result<NodeNames> select_victims(const NodeNames& candidates, VolumeInfos volumes,
                                 std::size_t count, VictimChoice choice);
// Raises the VolumeGroup of each volume of the main load that has a member on `servers`.
void update_groups(VolumeInfos volumes, const NodeNames& servers,
                   std::vector<std::uint32_t>& groups);
// Sums `block_counts` once for each member on `servers`.
std::uint64_t count_missed_blocks(VolumeInfos volumes, const NodeNames& servers,
                                  const std::vector<std::uint64_t>& block_counts);

}  // namespace catena::drill
