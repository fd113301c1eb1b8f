#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"
#include "wire/codec.h"
#include "wire/server.pb.h"

// What the leader, the servers and the gateways share of an exclusion. See docs/exclusions.md.

namespace catena {

// From a gateway whose requests wait for an excluded member, to the first survivor, on Lane::kData.
// The answer is the successor in a kChainUpdate, or this message as a refusal.
struct ExclusionRequest {
  VolumeId volume = 0;
  Epoch base_epoch = 0;
  Epoch epoch = 0;  // Of the exclusion.
};
static_assert(sizeof(ExclusionRequest) == 24);

// Returns the term of `volume` in ExclusionNotice.epoch_digest.
inline std::uint64_t hash_volume_epoch(VolumeId volume, Epoch epoch) {
  return hash_volume_id(hash_volume_id(volume) + epoch);
}

inline bool is_excluded(const proto::ExclusionNotice& notice, std::uint32_t server) {
  return std::ranges::binary_search(notice.excluded_servers(), server);
}

// Returns the member that runs the change of `volume`, or kNone if `notice` omits none or all.
inline NodeId find_first_survivor(const proto::ExclusionNotice& notice,
                                  const proto::Volume& volume) {
  if (volume.epoch() == 0 || volume.epoch() >= notice.epoch()) {
    return NodeId::kNone;
  }
  const auto is_omitted = [&](const proto::Member& member) {
    return is_excluded(notice, member.server());
  };
  const auto survivor = std::ranges::find_if_not(volume.members(), is_omitted);
  return survivor != volume.members().end() && std::ranges::any_of(volume.members(), is_omitted)
             ? NodeId{survivor->server()}
             : NodeId::kNone;
}

}  // namespace catena
