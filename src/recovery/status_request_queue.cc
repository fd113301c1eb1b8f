#include "recovery/status_request_queue.h"

#include <utility>

namespace catena::recovery {

std::vector<StatusRequest> StatusRequestQueue::take_due_requests(TimePoint now) {
  absl::erase_if(batches_, [now](const auto& entry) {
    return now >= entry.second.due_time && entry.second.volume_ids.empty();
  });
  std::vector<StatusRequest> requests;
  for (auto& [server, batch] : batches_) {
    if (now >= batch.due_time) {
      batch.due_time = now + kBatchInterval;
      for (const VolumeId id : std::exchange(batch.volume_ids, {})) {
        requests.push_back({id, server});
      }
    }
  }
  return requests;
}

}  // namespace catena::recovery
