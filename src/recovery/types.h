// What the config leader tells the recovery scheduler, and what the scheduler decides.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/interval_set.h"
#include "wire/replica_limits.h"
#include "wire/server.pb.h"

namespace catena {

inline constexpr std::size_t kCopyCount = 3;
inline constexpr std::size_t kMinMemberCount = 2;

// A new copy leaves at least this share of its server's capacity free.
inline constexpr std::uint64_t kNewCopyFloorPercent = 8;

// Each issue or renewal of a grant is valid for this long after the receiver's latest heartbeat.
inline constexpr Duration kGrantDuration = 3s;

struct ServerView {
  NodeId id = NodeId::kNone;
  std::string row;  // Empty in a zone without rows.
  std::string rack;
  std::string host;           // If empty, the server has a host of its own.
  std::uint64_t disk_id = 0;  // A replica recorded with another disk_id is lost. 0 if unknown.
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t reserved_bytes = 0;  // See proto::SpaceStatus for this and the next.
  std::uint64_t pending_bytes = 0;
  std::uint64_t max_replica_count = 0;  // That its store can hold; 0 if unknown.
  std::uint64_t slot_count = 0;         // For replicas and snapshots; 0 if unknown.
  std::uint64_t used_slot_count = 0;
  // Registered with this leader and sending heartbeats. The scheduler times the hold-down from the
  // call that first reports false.
  bool is_reachable = false;
  bool is_lost = false;  // Removed by the operator, or its disk failed: replaced without hold-down.
  bool is_draining = false;
  bool is_in_maintenance = false;  // Not replaced while unreachable, and the last choice of a copy.
  bool is_held_down = false;       // Flapping, slow or stopping: joins no chain for now.
};

// The current requests of a volume's guests.
struct VolumeLoad {
  double requests_per_second = 0;
  double bytes_per_second = 0;
};
using VolumeLoadSource = std::function<VolumeLoad(VolumeId)>;

// Returns the volumes whose chain cannot change without an operator's command, in ascending order.
using OperatorWaitSource = std::function<std::vector<VolumeId>()>;

// What a new leader continues from, so that elections postpone neither replacements nor the scrub.
struct RecoveryProgress {
  std::vector<std::pair<NodeId, Duration>> outage_durations;
  std::optional<Duration> correlation_age;  // Since a fault was last correlated.
  VolumeId scrub_cursor = 0;
  double scrub_credit = 0;  // In volumes.
};

// What a stalled volume needs of a server that joins it. Both are 0 unless a member has reported
// them.
struct SpaceDemand {
  std::uint64_t uncommitted_bytes = 0;  // To join at all.
  std::uint64_t write_bytes = 0;        // For the write that waits behind those.
};

struct PlannedMember {
  NodeId server = NodeId::kNone;
  bool is_temporary = false;

  bool operator==(const PlannedMember&) const = default;
};

// Head first. Members that are expected to be full precede the others.
using PlannedChain = absl::InlinedVector<PlannedMember, 4>;

enum class ChangeReason : std::uint8_t {
  kReactivate,  // The same servers: a member restarted, or their order must change.
  kRejoin,      // Adds retained replicas.
  kNewCopy,     // Adds an empty member, or converts a temporary one.
  kDropMember,
};

// A chain change of a volume without waiting I/O. It has 2 to kMaxMemberCount reachable members.
struct ChainRequest {
  VolumeId volume_id = 0;
  PlannedChain members;
  ChangeReason reason = ChangeReason::kReactivate;
};

// A retained or unrecorded replica that is no longer needed. Two members of the active epoch have
// reported that they are full, and no chain change is in progress.
struct ReplicaDeletion {
  VolumeId volume_id = 0;
  NodeId server = NodeId::kNone;
};

struct StatusRequest {
  VolumeId volume_id = 0;
  NodeId server = NodeId::kNone;
};

struct RecoveryDecisions {
  std::vector<ChainRequest> chain_requests;
  std::vector<ReplicaDeletion> deletions;
  // New, renewed and cancelled grants, each for its source and its destination. The caller sets
  // source_address, and expiry_clock_ns from kGrantDuration.
  std::vector<proto::Grant> grants;
  std::vector<StatusRequest> status_requests;
};

struct SpreadStatus {
  // The number of whole domains that can be lost at once, whichever they are, while every volume
  // keeps a reachable copy.
  std::uint64_t survivable_row_count = 0;
  std::uint64_t survivable_rack_count = 0;
  std::uint64_t survivable_host_count = 0;
  std::uint64_t survivable_server_count = 0;
  std::uint64_t underspread_volume_count = 0;  // Three copies in fewer domains than the zone has.
  std::uint64_t single_host_volume_count = 0;  // Several reachable copies, all on one host.
};

// The counters start at 0 with each leader.
struct RecoveryStatus {
  std::uint64_t volume_count = 0;  // Excludes deleted volumes.
  // Exactly three members, all full, reachable and active, and no other replica on a server that
  // is not lost.
  std::uint64_t healthy_volume_count = 0;
  // Indexed by the number of full, reachable members; the last element counts three or more.
  std::array<std::uint64_t, kCopyCount + 1> volume_counts_by_copies{};
  SpreadStatus spread;
  std::uint64_t temporary_member_count = 0;
  std::uint64_t blocked_volume_count = 0;  // They need a copy for which no server has space.
  std::uint64_t blocked_bytes = 0;

  bool is_correlated_fault = false;
  std::uint64_t running_grant_count = 0;
  std::uint64_t granted_bytes_per_second = 0;
  // The budget of which the grants use the largest share: "zone", "rack R",
  // "host of storage-N" or a server's id.
  std::string binding_budget;
  std::uint64_t binding_bytes_per_second = 0;
  // By then, each volume with one copy gets a second. Empty if none waits for that.
  std::optional<TimePoint> second_copy_time;

  std::uint64_t remaining_bytes = 0;  // Upper bound, including the copies that have not started.
  std::uint64_t sourceless_volume_count = 0;  // No full copy is reachable.
  std::uint64_t operator_wait_count = 0;      // Other volumes that await an operator's command.
  std::uint64_t awaited_server_count = 0;     // Unreachable, and not being replaced yet.
  // When every volume will be healthy that is neither blocked nor awaits the operator. Empty if
  // there is nothing to heal, recovery is paused, or the deadline is withdrawn.
  std::optional<TimePoint> heal_deadline;
  // Takes the place of heal_deadline while the measured rate of recovery would miss it.
  std::optional<TimePoint> withdrawn_heal_deadline;

  std::uint64_t copied_bytes = 0;        // Backfill payload.
  std::uint64_t new_copies_started = 0;  // Includes moves; excludes temporary members.
};

// A problem and its remedy, for an operator.
struct Advice {
  VolumeId volume_id = 0;  // 0 for a problem of a server.
  std::string reason;
  std::string command;  // Empty if the problem ends by itself.
};

// The blocks that the full members of a volume have found unreadable.
struct VolumeDamage {
  std::vector<std::pair<NodeId, IntervalSet>> members;  // Only those with such blocks.
  // Damaged on every full member, and no other holder is left to ask.
  IntervalSet lost_blocks;
  // Damaged on every full member. Only unreachable holders, such as `unasked_server`, may have
  // them.
  IntervalSet unavailable_blocks;
  NodeId unasked_server = NodeId::kNone;
};

struct BlockedVolume {
  VolumeId volume_id = 0;
  std::uint64_t needed_bytes = 0;
};

// The last return of a replica to its chain.
struct RejoinTimes {
  TimePoint rejoin_time;
  std::optional<TimePoint> catch_up_time;  // When it was full again.
};

}  // namespace catena
