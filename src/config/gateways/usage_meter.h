#pragma once

#include <map>
#include <optional>
#include <string>

#include "config/catalog/catalog.h"
#include "config/gateways/guest_monitor.h"

namespace catena::config {

// What only the storage servers can tell about the guests' usage.
class UsageSource {
 public:
  virtual ~UsageSource() = default;
  // Returns the latest heartbeat of a server of the catalog.
  [[nodiscard]] virtual const proto::Heartbeat& get_heartbeat(NodeId server) const = 0;
  // Returns the highest that a member of the volume has reported.
  [[nodiscard]] virtual std::uint64_t get_used_bytes(VolumeId id) const = 0;
  // Returns whether many stalled volumes wait for the leader, whose other work then pauses.
  [[nodiscard]] virtual bool is_backlogged() const = 0;
};

// Commits each tenant's usage. The work of one call does not grow with the number of volumes.
class UsageMeter {
 public:
  UsageMeter(Catalog& catalog, GuestMonitor& guests, const UsageSource& source)
      : catalog_(catalog), guests_(guests), source_(source) {}

  // Continues with the next volumes and tenants.
  void advance();
  // Returns the bytes per second of recovery since the previous call.
  double measure_copy_bandwidth();

 private:
  struct CopyCounter {
    std::uint64_t clock_ns = 0;
    std::uint64_t sent_bytes = 0;
  };

  void sum_used_bytes();
  void write_usage_records();
  // Returns whether it queued a commit.
  bool write_usage_record(const std::string& name, const TenantState& tenant);

  Catalog& catalog_;
  GuestMonitor& guests_;
  const UsageSource& source_;
  std::map<NodeId, CopyCounter> copy_counters_;
  std::string volume_cursor_;
  std::map<std::string, std::uint64_t> partial_used_bytes_;  // Of the volumes up to the cursor.
  std::optional<std::map<std::string, std::uint64_t>> used_bytes_;
  std::string tenant_cursor_;
  // Includes the uncommitted ones.
  std::map<std::string, admin::TenantUsage> usage_records_ = catalog_.committed.get_usage_records();
};

// Advances the totals of `usage` to `unix_time` at its recorded sizes.
void accrue_usage(admin::TenantUsage& usage, double unix_time);

}  // namespace catena::config
