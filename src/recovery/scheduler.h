#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "recovery/settings.h"
#include "recovery/types.h"
#include "wire/server.pb.h"

namespace catena {

// How often the leader calls RecoveryScheduler::schedule.
inline constexpr Duration kScheduleInterval = 20ms;

struct IdleBandwidth {
  std::uint64_t id = 0;
  std::uint64_t rate = 0;         // Bytes per second.
  std::uint64_t burst_bytes = 0;  // Whole blocks.
};

// The placement and recovery policy of one config leadership, and the only source of copies. It
// performs no I/O and reads no clock: the leader reports changes and executes the decisions. The
// cost of a call depends on what changed, not on the number of volumes. Not thread-safe.
class RecoveryScheduler {
 public:
  // `now` must be after the previous leader's last call to schedule. Unless `term` is 1, nothing
  // is granted until that leader's grants have expired.
  RecoveryScheduler(const RecoverySettings& settings, std::uint64_t term, TimePoint now);
  RecoveryScheduler(const RecoveryScheduler&) = delete;
  RecoveryScheduler& operator=(const RecoveryScheduler&) = delete;
  ~RecoveryScheduler();

  [[nodiscard]] RecoveryProgress get_progress() const;
  // Call it before the first call to schedule.
  void restore_progress(const RecoveryProgress& progress);

  void set_settings(const RecoverySettings& settings);
  [[nodiscard]] std::uint64_t get_ungranted_bandwidth() const;  // See proto::HeartbeatReply.

  // Adds or updates a server. Cheap enough for every heartbeat. A server that a volume names and
  // that was never reported counts as unreachable.
  void update_server(const ServerView& server, TimePoint now);
  // Takes Heartbeat.hop_latency_ns.
  void add_latency_sample(NodeId server, Duration latency);
  void set_load_source(VolumeLoadSource source);
  void set_operator_wait_source(OperatorWaitSource source);  // It is called about once a second.
  // Replaces all statuses of `server`. Call it on each registration, before update_server.
  void replace_inventory(NodeId server,
                         const google::protobuf::RepeatedPtrField<proto::ReplicaStatus>& replicas);
  // Takes every status, also from seal and prepare reports. Outdated ones are ignored.
  // A completed deletion is a status with prepared_epoch 0.
  void update_replica(NodeId server, const proto::ReplicaStatus& status);
  // Also applies report.status.
  void handle_grant_report(NodeId server, const proto::GrantReport& report, TimePoint now);
  void confirm_grant_cancellation(NodeId source, std::uint64_t grant_id, TimePoint now);

  // Adds or replaces a record. One with is_deleted is forgotten and its grants are cancelled; the
  // caller deletes its replicas. Volumes with epoch 0 are left to the caller.
  void update_volume(const proto::Volume& volume);
  // No decision is made about a volume while it is changing. A ChainRequest sets the flag. The
  // caller sets it for its own changes, and clears it when the members have confirmed the
  // activation or the change is refused or abandoned.
  void set_changing(VolumeId volume_id, bool is_changing);

  // Chooses three servers for a new volume. Call update_volume before the next placement, so that
  // it is counted. Returns kNoSpace or kUnavailable if there are no three suitable servers.
  [[nodiscard]] Result<PlannedChain> place_volume() const;
  // Plans the change of a volume whose I/O waits. Keeps the members in `survivors`, and if they are
  // fewer than two or none is full, adds reachable retained replicas or a temporary member, never
  // on a server in `excluded` or without space for `demand`. Returns kUnavailable, with the reason,
  // if it finds no two members.
  [[nodiscard]] Result<PlannedChain> plan_urgent_chain(VolumeId volume_id,
                                                       std::span<const NodeId> survivors,
                                                       std::span<const NodeId> excluded = {},
                                                       const SpaceDemand& demand = {}) const;

  // Call it only while the leadership is certain. With `may_change_chains` false, for example while
  // urgent changes are queued, it returns no chain_requests.
  RecoveryDecisions schedule(TimePoint now, bool may_change_chains = true);
  // Returns grants for the bandwidth that reports have released. Call it after such reports, under
  // the conditions of `schedule`, so that the budget is not idle until that is next due.
  std::vector<proto::Grant> reassign_bandwidth(TimePoint now);

  // Charges a part of the budgets to a transfer that is no recovery, in both directions of each of
  // `servers`, which may repeat. Fails while a copy waits for bandwidth, or recovery is paused.
  std::optional<IdleBandwidth> reserve_idle_bandwidth(std::span<const NodeId> servers,
                                                      TimePoint now);
  void release_idle_bandwidth(const IdleBandwidth& bandwidth, TimePoint now);

  [[nodiscard]] RecoveryStatus get_status() const;
  // Returns a problem if recovery is too slow for the heal deadline, with a volume that waits.
  [[nodiscard]] std::optional<Advice> find_heal_delay() const;
  // Starts to load the state of these volumes into the processor's cache.
  void prefetch_volumes(std::span<const VolumeId> ids) const;
  [[nodiscard]] bool is_healthy(VolumeId volume_id) const;
  // Returns the space that a replica on `server`, which need not exist yet, lacks to be full.
  [[nodiscard]] std::uint64_t get_allocation_bytes(VolumeId volume_id, NodeId server) const;
  // Returns when the replica on `server` last changed from retained to a member.
  [[nodiscard]] std::optional<RejoinTimes> find_rejoin_times(VolumeId volume_id,
                                                             NodeId server) const;
  // Returns when the replicas of the unreachable `server` are replaced if nothing changes.
  [[nodiscard]] TimePoint get_replacement_time(NodeId server) const;
  [[nodiscard]] std::vector<VolumeId> list_volumes_without_copy(std::size_t max_count) const;
  // Returns whether the reachable replicas of a volume without a full one can form one.
  [[nodiscard]] bool is_merging(VolumeId volume_id) const;
  // Returns whether `server` may hold a write of the volume that no other intact disk is known to.
  [[nodiscard]] bool is_sole_holder(VolumeId volume_id, NodeId server) const;
  // Returns whether the replica on `server` would be kept for a repair if it were still retained.
  [[nodiscard]] bool is_needed_for_repair(VolumeId volume_id, NodeId server) const;
  // Returns the servers whose replica has lost writes that are kept until the operator decides.
  [[nodiscard]] std::vector<NodeId> list_preserved_replicas(VolumeId volume_id) const;
  [[nodiscard]] std::vector<VolumeId> list_volumes_with_preserved_replica() const;
  [[nodiscard]] std::vector<BlockedVolume> list_blocked_volumes(std::size_t max_count) const;
  // Returns whether the server is reachable and has less than the reserve free.
  [[nodiscard]] bool is_server_full(NodeId server) const;
  [[nodiscard]] bool is_space_expected(NodeId server) const;  // See proto::HeartbeatReply.
  // Returns why writes to the volume fail or may fail for lack of space, if they do.
  [[nodiscard]] std::optional<Advice> find_space_problem(VolumeId volume_id) const;
  // Returns the volumes that outgrow the servers, and the full servers.
  [[nodiscard]] std::vector<Advice> list_space_problems(std::size_t max_count) const;
  [[nodiscard]] std::optional<Advice> find_overdue_scrub() const;
  // Returns the volumes of which a replica has reported damaged blocks, and possibly a few more.
  [[nodiscard]] std::vector<VolumeId> list_damaged_volumes() const;
  [[nodiscard]] VolumeDamage describe_damage(VolumeId volume_id) const;
  // Returns one line about what recovery does or waits for, with the command that helps.
  [[nodiscard]] std::string explain_volume(VolumeId volume_id, TimePoint now) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace catena
