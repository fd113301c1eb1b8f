// Chooses the servers that fail, and derives what their failure means for each volume.
#pragma once

#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "config/admin.pb.h"
#include "drill/options.h"

namespace catena::drill {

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
// Updates label i for the failure of `victims`, which are servers or racks, if `volumes` includes
// the volume that is named `prefix` and i. Temporary and partial members count too. The group only
// rises, and the block weight becomes the number of replicas that will miss a write.
void update_labels(VolumeInfos volumes, std::string_view prefix, const NodeNames& victims,
                   std::vector<bench::VolumeLabel>& labels);

}  // namespace catena::drill
