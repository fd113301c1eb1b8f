#pragma once

#include "config/chains/chain_table.h"
#include "config/common/task.h"

namespace catena::config {

// Keeps a recent commit index of each written volume in the metadata store, so that a later leader
// recognizes members that run on older disks.
class CommitRecorder {
 public:
  explicit CommitRecorder(ChainTable& chains);

  void handle_report(const proto::GuestReport& report);

 private:
  void handle_tick();
  void write_position(VolumeState& volume);

  ChainTable& chains_;
  absl::btree_set<VolumeId> written_volumes_;
  VolumeId cursor_ = 0;
  std::vector<VolumeId> requested_volumes_;  // Their heads were asked in the previous tick.
  PeriodicTask tick_task_;
};

}  // namespace catena::config
