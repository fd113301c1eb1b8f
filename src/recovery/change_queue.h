#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "recovery/change_window.h"
#include "recovery/copy_queue.h"
#include "recovery/heal_deadline.h"
#include "recovery/hold_down.h"
#include "recovery/placement.h"
#include "recovery/planner.h"
#include "recovery/priority.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Requests the chain changes that plans call for, within the in-flight limit. A new copy is placed
// only shortly before there is bandwidth for it.
class ChangeQueue {
 public:
  ChangeQueue(Zone& zone, Placement& placement, HoldDown& hold_down, const CopyQueue& copies)
      : zone_(zone), placement_(placement), hold_down_(hold_down), copies_(copies) {}

  void update_volume(const Volume& volume, const VolumePlan& plan);
  void remove_volume(VolumeId id);
  // Frees the volume's share of the in-flight limit.
  void finish_change(VolumeId id);
  // Queues the blocked volumes for which a server may now have space.
  void retry_blocked_volumes();
  void record_guest_write() { window_.record_guest_write(); }
  std::vector<ChainRequest> schedule();

  [[nodiscard]] const BlockedVolumes& get_blocked_volumes() const { return blocked_volumes_; }

  void add_to_status(RecoveryStatus& status) const;

 private:
  struct InFlightChange {
    TimePoint start_time;
    std::uint64_t window_bytes = 0;
  };
  enum class AdmissionResult : std::uint8_t { kDone, kBlocked, kBusy };

  [[nodiscard]] std::vector<VolumeId> list_batch(const VolumeQueue::Entry& entry) const;
  void start_queued_changes(Rank last_rank);
  void start_queued_change(VolumeId id);
  void unblock_queued_volumes();
  void admit_new_copies();
  AdmissionResult admit_new_copy(Volume& volume);
  ServerIndex choose_destination(const Volume& volume, const VolumePlan& plan);
  ServerIndex choose_merge_destination(const Volume& volume, const VolumePlan& plan,
                                       PlacementRequest request);
  void request_change(Volume& volume, PlannedChain members, ChangeReason reason);
  void set_blocked(VolumeId id, std::optional<std::uint64_t> bytes);
  [[nodiscard]] bool has_capacity() const { return window_.has_capacity(in_flight_.size()); }

  Zone& zone_;
  Placement& placement_;
  HoldDown& hold_down_;
  const CopyQueue& copies_;

  ChangeWindow window_{zone_};
  bool is_limited_ = false;  // The last call to schedule has used up the window.
  VolumeQueue changes_;
  VolumeQueue new_copies_;
  BlockedVolumes blocked_volumes_;
  std::uint64_t blocked_bytes_ = 0;
  absl::btree_map<VolumeId, InFlightChange> in_flight_;
  std::uint64_t in_flight_window_bytes_ = 0;
  std::vector<ChainRequest> requests_;
  TimePoint next_admission_time_;
  std::uint64_t new_copy_count_ = 0;
};

}  // namespace catena::recovery
