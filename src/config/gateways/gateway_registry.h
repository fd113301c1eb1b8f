#pragma once

#include <optional>

#include "config/catalog/catalog.h"
#include "config/common/task.h"
#include "config/gateways/guest_monitor.h"
#include "config/gateways/usage_meter.h"

namespace catena::config {

// The gateways of the zone as the leader knows them, and what they report about their guests. It
// commits which gateways exist, and each tenant's usage.
class GatewayRegistry {
 public:
  GatewayRegistry(EventLoop& loop, Catalog& catalog, const UsageSource& source);

  // Takes each request of `shard`, with or without volumes in `report`.
  void handle_report(NodeId shard, proto::GuestReport report, bool has_report = true);
  // Forgets a gateway that was retired, so that status no longer reports it.
  Status remove_gateway(NodeId gateway);

  // Returns since when the leader has not heard `gateway`, if that is long enough to report and
  // the gateway is not removed.
  [[nodiscard]] std::optional<TimePoint> find_outage(NodeId gateway) const;
  [[nodiscard]] const GuestMonitor& get_guests() const { return guests_; }

 private:
  void handle_tick();
  void write_new_gateways();

  Catalog& catalog_;
  const UsageSource& source_;
  GuestMonitor guests_;
  UsageMeter usage_meter_{catalog_, guests_, source_};
  PeriodicTask tick_task_;
};

}  // namespace catena::config
