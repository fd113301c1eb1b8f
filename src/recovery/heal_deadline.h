#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "recovery/copy_queue.h"
#include "recovery/hold_down.h"
#include "recovery/unplaced_copies.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Volumes that need a copy for which no server has space, with the bytes of that copy.
using BlockedVolumes = absl::btree_map<VolumeId, std::uint64_t>;

// Volumes that wait for an operator's command, or with two copies for a server in maintenance. They
// have no deadline.
struct PostponedWork {
  std::size_t volume_count = 0;
  std::size_t operator_wait_count = 0;  // A part of volume_count.
  std::uint64_t byte_count = 0;
};

// Publishes 30 s + the remaining hold-down + 1.25 x the transfer time at the binding budget. The
// estimate is made over several calls to `update`: once per change of servers or settings, and
// repeatedly until the hold-downs have ended.
class HealDeadline {
 public:
  HealDeadline(const Zone& zone, const HoldDown& hold_down, const CopyQueue& copies,
               const BlockedVolumes& blocked_volumes)
      : zone_(zone), hold_down_(hold_down), copies_(copies), blocked_volumes_(blocked_volumes) {}

  void set_operator_wait_source(OperatorWaitSource source) {
    operator_wait_source_ = std::move(source);
  }
  void update();
  // Trims are not reported unasked, so the gaps of a copy that has just started may show more of
  // them than the estimate has counted. It is then repeated.
  void check_targets(const Volume& volume, const ReplicaList& destinations);
  void reset();
  // Call periodically: after the estimate, a volume can regain its second copy, or be resumed.
  void count_postponed_work();
  [[nodiscard]] bool awaits_operator(VolumeId id) const;
  [[nodiscard]] const PostponedWork& get_postponed_work() const { return postponed_work_; }
  [[nodiscard]] std::optional<TimePoint> get_deadline() const;
  // Returns the end of the last hold-down that the deadline includes.
  [[nodiscard]] TimePoint get_hold_down_end() const { return hold_down_end_; }
  // Returns the share of each grant that its source must use, even under congestion, for the
  // deadline to be met.
  [[nodiscard]] double get_required_share() const;

 private:
  struct Estimate {
    UnplacedCopies unplaced_copies;
    VolumeId cursor = 0;
    std::vector<double> outbound_bytes;  // By server.
    std::vector<double> inbound_bytes;
    double largest_copy_bytes = 0;
    double reclaimable_bytes = 0;
    std::uint64_t change_count = 0;
    std::vector<VolumeId> maintenance_volumes;
    TimePoint hold_down_end;
    absl::flat_hash_map<VolumeId, std::uint64_t> tombstone_bytes;  // Of one copy, unless 0.
  };

  [[nodiscard]] bool has_work() const;
  void add_volume(const Volume& volume, Estimate& estimate) const;
  static void add_verification(const Volume& volume, const VolumePlan& plan, Estimate& estimate);
  [[nodiscard]] double get_budget_seconds(Estimate& estimate) const;

  const Zone& zone_;
  const HoldDown& hold_down_;
  const CopyQueue& copies_;
  const BlockedVolumes& blocked_volumes_;

  std::optional<TimePoint> deadline_;
  TimePoint estimate_time_;  // When the last estimate began.
  TimePoint hold_down_end_;
  double transfer_seconds_ = 0;                // Of the estimate behind deadline_.
  std::vector<VolumeId> maintenance_volumes_;  // They await a server in maintenance.
  OperatorWaitSource operator_wait_source_ = [] { return std::vector<VolumeId>(); };
  std::vector<VolumeId> operator_waits_;  // Its last result.
  PostponedWork postponed_work_;
  absl::flat_hash_map<VolumeId, std::uint64_t> tombstone_bytes_;  // As in the last estimate.
  std::optional<Estimate> estimate_;
  bool is_outdated_ = false;
  std::uint64_t topology_version_ = 0;
  TimePoint topology_time_;
  std::optional<TimePoint> outdated_time_;
};

}  // namespace catena::recovery
