#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "config/snapshots/table_jobs.h"

namespace catena::config {

// Fails if a member of the volume is too full for a snapshot or a flattening.
Status check_member_space(const ChainTable& chains, VolumeId id);

// What the leader knows about snapshots, and the removal of what only clones have kept alive. It
// stores no record of its own: the chains have the tables, and each clone's spec names its parent.
class SnapshotCatalog {
 public:
  // Counts as a clone of a snapshot for as long as it exists.
  using Pin = std::shared_ptr<const void>;

  SnapshotCatalog(EventLoop& loop, Transport& transport, Catalog& catalog, ChainController& chains);

  // Takes the statuses of a registration or of a report.
  void handle_statuses(const google::protobuf::RepeatedPtrField<proto::ReplicaStatus>& statuses);
  void handle_report(const proto::SnapshotReport& report);

  // See TableJobs.
  [[nodiscard]] std::shared_ptr<const TableJobs::Job> start_job(VolumeId id,
                                                                TableJobs::Planner planner) {
    return jobs_.start_job(id, std::move(planner));
  }

  // Only inside a planner, whose table has the snapshot.
  [[nodiscard]] Pin pin_snapshot(VolumeId id, std::uint64_t snapshot_id);
  // Returns whether no clone can read the snapshot, now or later.
  [[nodiscard]] bool is_removable(VolumeId id, std::uint64_t snapshot_id) const;
  // Fails if a member lacks the space or the replica slots for another snapshot.
  Status admit_snapshot(VolumeId id);
  // Returns false while a server that has yet to register may report snapshots with unknown clones.
  [[nodiscard]] bool can_decide_deletion(VolumeId id) const;
  [[nodiscard]] bool may_have_readers(VolumeId id) const;
  // Deletes the volume, or hides it while clones may read its snapshots. A hidden volume keeps its
  // name until its members know that it is hidden.
  void delete_volume(VolumeId id);

 private:
  using SnapshotKey = std::pair<VolumeId, std::uint64_t>;
  struct Cleanup {
    std::shared_ptr<const TableJobs::Job> job;
    TimePoint retry_time = kDistantPast;
    bool needs_table = false;  // See unrecorded_volumes_.
  };

  void apply_summary(VolumeId id, Epoch epoch, const proto::SnapshotSummary& summary);
  [[nodiscard]] bool has_unrecorded_snapshots(VolumeId id) const;
  // Sets VolumeParent::is_independent in the clones that version 0.3.0 has created.
  void mark_independent_parents(const proto::SnapshotReport& report);
  [[nodiscard]] bool may_have_unknown_clones() const;
  [[nodiscard]] bool may_have_snapshots(VolumeId id) const;
  [[nodiscard]] bool has_readers(VolumeId id) const;
  Status check_slots(const ServerState& server);

  // In snapshot_cleanup.cc.
  void run_cleanups();
  // Returns whether a rebuild has adopted the chains, and has heard every server.
  [[nodiscard]] bool is_rebuild_complete() const;
  // Returns false once the volume needs nothing more.
  bool advance_cleanup(VolumeId id, Cleanup& cleanup);
  [[nodiscard]] bool has_removable_snapshot(VolumeId id) const;
  [[nodiscard]] TableJobs::Planner make_cleanup_planner(VolumeId id);

  Catalog& catalog_;
  ChainController& chains_;
  TableJobs jobs_;
  absl::btree_multiset<SnapshotKey> pins_;
  std::map<NodeId, std::deque<TimePoint>> creation_times_;  // The recent ones, by member.
  std::map<VolumeId, Cleanup> cleanups_;
  // Their records lack snapshots, as after a leader of version 0.3.0, until a job reads their
  // tables.
  std::set<VolumeId> unrecorded_volumes_;
  std::uint64_t checked_rebuild_time_ =
      0;  // Of the last rebuild whose parents were added to those.
  PeriodicTask cleanup_task_;
  Lifetime lifetime_;
};

}  // namespace catena::config
