#pragma once

#include <map>
#include <string>

#include "config/catalog/zone.h"
#include "config/common/admin_operation.h"
#include "config/common/task.h"

namespace catena::config {

// Feeds the zone's GuestMonitor, and commits what must outlast the leadership: which gateways
// exist, and each tenant's usage. Its work in one second does not grow with the zone.
class GuestAccounting {
 public:
  explicit GuestAccounting(Zone& zone);

  // Takes each request of `gateway`, with or without volumes in `report`.
  void handle_report(NodeId gateway, proto::GuestReport report, bool has_report = true);

 private:
  struct CopyCounter {
    std::uint64_t clock_ns = 0;
    std::uint64_t sent_bytes = 0;
  };

  void handle_tick();
  double measure_copy_bandwidth();
  void write_new_gateways();
  void sum_used_bytes();
  void write_usage_records();
  // Returns whether it queued a commit.
  bool write_usage_record(const std::string& name, const TenantState& tenant);

  Zone& zone_;
  std::map<NodeId, CopyCounter> copy_counters_;
  std::string volume_cursor_;
  std::map<std::string, std::uint64_t> partial_used_bytes_;  // Of the volumes up to the cursor.
  std::optional<std::map<std::string, std::uint64_t>> used_bytes_;
  std::string tenant_cursor_;
  std::map<std::string, admin::TenantUsage> usage_records_;  // Includes the uncommitted ones.
  PeriodicTask tick_task_;
};

// Advances the committed totals to now, or at the leader, which passes `guests`, to the time of a
// tenant's uncommitted record: its sizes may be smaller.
admin::Response list_usage(const ReplicaContext& replica, const GuestMonitor* guests = nullptr);
// Forgets a gateway that was retired, so that status no longer reports it.
AdminResult remove_gateway(Zone& zone, const admin::GatewayName& request);
// Returns since when the leader has not heard `gateway`, if that is long enough to report.
std::optional<TimePoint> find_gateway_outage(const Zone& zone, NodeId gateway);

}  // namespace catena::config
