#include "storage/status_batch.h"

#include <algorithm>
#include <utility>

#include "health/report_timing.h"
#include "wire/message_type.h"

namespace catena {

void StatusBatch::add_statuses(const proto::ServerReports& reports) {
  auto& statuses = *reports_.mutable_statuses();
  for (const proto::ReplicaStatus& status : reports.statuses()) {
    const auto earlier =
        std::ranges::find(statuses, status.volume_id(), &proto::ReplicaStatus::volume_id);
    *(earlier != statuses.end() ? &*earlier : statuses.Add()) = status;
  }
  if (!timer_.is_running()) {
    timer_.start(kMaxStatusDelay, [this] { send_statuses(); });
  }
}

void StatusBatch::send_statuses() {
  timer_.cancel();
  if (!reports_.statuses().empty()) {
    reports_.set_incarnation(config_link_.get_incarnation());
    config_link_.send_to_leader(MessageType::kServerReports, std::exchange(reports_, {}));
  }
}

}  // namespace catena
