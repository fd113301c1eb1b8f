#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>

#include "config/chains/volume_state.h"

// The leader's state of the committed exclusion, and what it means for one volume. The successor
// of a volume is *open* while it may have served, or may yet serve, without the leader's knowledge.
// See docs/exclusions.md and spec/exclusion.pml.

namespace catena::config {

class ChainTable;

struct Exclusion {
  // Of the process that the record names.
  enum class Progress : std::uint8_t { kOpen, kReported, kClosing, kClosed };

  struct Participant {
    proto::ExclusionRecord::Participant record;
    Progress progress = Progress::kOpen;
    // Of the later process that has reported, and whether it vouches for the disk.
    std::uint64_t restarted_incarnation = 0;
    bool is_disk_fresh = false;
    TimePoint command_time = kDistantPast;
  };

  Epoch epoch = 0;  // 0 if there is none.
  // Never iterated: it has no fixed order.
  absl::flat_hash_map<NodeId, Participant> participants;
  absl::flat_hash_set<VolumeId> unsettled_volumes;  // This leader's notices have excepted them.
  std::deque<std::pair<TimePoint, VolumeId>> decided_volumes;  // To be adopted, oldest first.
  absl::btree_set<VolumeId> waiting_volumes;                   // To be evaluated after a closure.
};

// Returns the members of the successor of `volume` if that is open, and otherwise none.
ServerList list_open_successor(const ChainTable& chains, const VolumeState& volume);

// Returns whether the successor is open, and the leader expects a report or a commit that tells
// whether it has served. No change of the volume may start before.
bool is_successor_awaited(const ChainTable& chains, const VolumeState& volume);

// Returns whether a reported decision of the exclusion may be committed. After a closure it may
// not, because the leader's own change may have prepared another log.
bool is_successor_adoptable(const ChainTable& chains, const VolumeState& volume);

// Returns the members of the open successor that may still report a decision, but are unreachable.
ServerList list_missing_successor_members(const ChainTable& chains, const VolumeState& volume);

// Returns nullopt unless the successor is open or was given up without a running member, and is not
// awaited. A running witness then proves nothing, and none is fresher than the result. A missing
// member that is skipped is never awaited.
std::optional<proto::Freshness> find_freshness_limit(const ChainTable& chains,
                                                     const VolumeState& volume,
                                                     bool awaits_missing_members);

// Returns `report` as it counts under such a limit.
proto::SealReport limit_freshness(proto::SealReport report, proto::Freshness limit);

}  // namespace catena::config
