#pragma once

#include <map>

#include "base/backoff.h"
#include "config/snapshots/snapshot_catalog.h"
#include "wire/gateway.pb.h"

namespace catena::config {

// Has gateways copy what the flattening clones inherit, one proto::FlattenStep at a time, and then
// detaches each from its parent. A step takes bandwidth that no repair needs. A new leader starts
// at offset 0, and the steps skip what is already copied.
//
// Only a clone whose last step has succeeded gets bandwidth. Any other gets a step that
// may copy nothing, so a stalled one keeps nothing from the others.
class Flattener {
 public:
  Flattener(EventLoop& loop, Transport& transport, Catalog& catalog, ChainController& chains,
            SnapshotCatalog& snapshots);

  void handle_reply(const proto::FlattenStep& reply);

 private:
  struct Progress {
    // The volume's reverts and rollbacks when `offset` was 0. Either may discard copied blocks.
    std::optional<std::string> history;
    std::uint64_t offset = 0;
    std::shared_ptr<const TableJobs::Job> job;
    std::uint64_t first_request_id = 0;  // Of the steps that start at `offset`.
    std::uint32_t timeout_count = 0;     // Selects the gateway.
    Backoff retry_backoff{100ms, 5s};

    bool has_succeeded = false;  // The last step.
    bool is_unanswered = false;
    TimePoint next_time = kDistantPast;
  };
  struct Reservation {
    IdleBandwidth bandwidth;
    TimePoint start_time;
    TimePoint expiry_time;
  };

  void advance_volumes();
  void release_expired_reservations();
  void advance_volume(VolumeId id, Progress& progress);
  TableJobs::Plan plan_detachment(const proto::SnapshotReport& report);
  // Returns what the step waits for, or an empty string once it is sent.
  std::string send_step(VolumeId id, Progress& progress);

  EventLoop& loop_;
  Transport& transport_;
  Catalog& catalog_;
  ChainController& chains_;
  SnapshotCatalog& snapshots_;
  std::map<VolumeId, Progress> volumes_;
  VolumeId last_visited_id_ = 0;
  std::map<std::uint64_t, Reservation> reservations_;  // By request id.
  std::uint64_t next_request_id_;
  PeriodicTask task_;
};

}  // namespace catena::config
