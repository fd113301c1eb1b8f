#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "recovery/types.h"

namespace catena::recovery {

// Batches the status requests to each server. The servers of a cut return one by one, and each
// would otherwise cost a command and a report for every neighbor.
class StatusRequestQueue {
 public:
  static constexpr Duration kBatchInterval = 500ms;

  void add_request(const StatusRequest& request) {
    batches_[request.server].volume_ids.push_back(request.volume_id);
  }
  // Returns the requests to the servers that have had none within kBatchInterval before `now`.
  std::vector<StatusRequest> take_due_requests(TimePoint now);

 private:
  struct Batch {
    std::vector<VolumeId> volume_ids;
    TimePoint due_time = TimePoint::min();
  };

  absl::btree_map<NodeId, Batch> batches_;
};

}  // namespace catena::recovery
