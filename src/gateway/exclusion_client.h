#pragma once

#include "gateway/server_monitor.h"
#include "wire/exclusion.h"

namespace catena {

// The last exclusion that the config leader has announced. A volume whose requests wait for an
// excluded member asks the first survivor for the successor, in place of its first stall report.
class ExclusionClient {
 public:
  ExclusionClient(EventLoop& loop, Transport& transport, ServerMonitor& monitor)
      : transport_(transport), monitor_(monitor), expiry_timer_(loop) {}

  void handle_notice(proto::ExclusionNotice notice);
  // Asks for the successor of `volume`, whose oldest request has `age`. Returns false if that is
  // not due, or was done before: `requested_epoch` holds the exclusion that was last asked for.
  bool try_request_change(const proto::Volume& volume, Duration age, Epoch& requested_epoch);
  // Returns whether a confirmed exclusion that is later than the epoch of `volume` omits `server`.
  [[nodiscard]] bool is_member_lost(const proto::Volume& volume, NodeId server) const;

 private:
  Transport& transport_;
  ServerMonitor& monitor_;
  proto::ExclusionNotice notice_;
  Timer expiry_timer_;
};

}  // namespace catena
