#pragma once

#include "io/event_loop.h"
#include "storage/config_link.h"
#include "wire/server.pb.h"

namespace catena {

// The durable statuses for which no guest waits, such as those of a change that the members run.
// They share one message to the config leader, and a later one replaces that of the same volume.
class StatusBatch {
 public:
  StatusBatch(EventLoop& loop, ConfigLink& config_link) : config_link_(config_link), timer_(loop) {}

  // Sends the statuses of `reports` within kMaxStatusDelay.
  void add_statuses(const proto::ServerReports& reports);
  // Must precede every other report, so that the leader receives all of them in order.
  void send_statuses();

 private:
  ConfigLink& config_link_;
  proto::ServerReports reports_;
  Timer timer_;
};

}  // namespace catena
