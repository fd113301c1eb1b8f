// Chooses the servers that fail, and derives what their failure means for each volume.
#pragma once

#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "bench/report.h"
#include "config/admin.pb.h"
#include "drill/options.h"
#include "drill/written_blocks.h"

namespace catena::drill {

using VolumeInfos = std::span<const admin::VolumeInfo>;

enum class TargetChoice : std::uint8_t {
  kRandom,
  kWholeRacks,
  kKeepOneCopy,  // At random, but every volume keeps a full member.
};

// Returns the active servers in random order; only those in `allowed_servers` unless it is empty.
NodeNames shuffle_servers(const admin::ClusterStatus& status, const NodeNames& allowed_servers,
                          TargetChoice choice, std::mt19937_64& random);
// Returns at least one and at most `count` of `candidates`, preferring the first.
Result<NodeNames> select_targets(const NodeNames& candidates, VolumeInfos volumes,
                                 std::size_t count, TargetChoice choice);
// Updates label i for the failure of `targets`, which are servers or racks, if `volumes` includes
// the volume that is named `prefix` and i. Temporary and partial members count too. The group only
// rises, and the writes of a volume with a failing member are logged.
void update_labels(VolumeInfos volumes, std::string_view prefix, const NodeNames& targets,
                   std::vector<bench::VolumeLabel>& labels);
// Returns the blocks in the logs of `load` that needed a copy, once for every replica on `targets`,
// and clears the logs. `load` started at Unix time `origin`.
WrittenBlocks take_missed_blocks(bench::Report& load, std::int64_t origin, VolumeInfos volumes,
                                 const NodeNames& targets);

}  // namespace catena::drill
