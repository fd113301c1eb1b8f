#include "config/gateways/usage_meter.h"

#include <algorithm>

#include "base/block.h"

namespace catena::config {
namespace {

constexpr std::size_t kVolumesPerTick = 2000;
constexpr std::size_t kUsageRecordsPerTick = 200;
constexpr std::size_t kTenantsPerTick = 1000;

}  // namespace

void UsageMeter::advance() {
  sum_used_bytes();
  write_usage_records();
}

// Uses each server's own clock, so that the timing of its heartbeats does not skew the rate.
double UsageMeter::measure_copy_bandwidth() {
  double bandwidth = 0;
  for (const auto& [id, server] : catalog_.get_servers()) {
    const proto::Heartbeat& heartbeat = source_.get_heartbeat(id);
    const CopyCounter current{heartbeat.clock_ns(), heartbeat.sent_recovery_bytes()};
    const CopyCounter previous = std::exchange(copy_counters_[id], current);
    if (previous.clock_ns != 0 && current.clock_ns > previous.clock_ns &&
        current.sent_bytes > previous.sent_bytes) {
      bandwidth += static_cast<double>(current.sent_bytes - previous.sent_bytes) /
                   to_seconds(Duration(current.clock_ns - previous.clock_ns));
    }
  }
  return bandwidth;
}

void UsageMeter::sum_used_bytes() {
  auto named = catalog_.get_volume_names().upper_bound(volume_cursor_);
  for (std::size_t count = 0; named != catalog_.get_volume_names().end() && count < kVolumesPerTick;
       ++named, ++count) {
    partial_used_bytes_[catalog_.get_volume(named->second).volume().spec().tenant()] +=
        source_.get_used_bytes(named->second);
    volume_cursor_ = named->first;
  }
  if (named == catalog_.get_volume_names().end()) {
    used_bytes_ = std::exchange(partial_used_bytes_, {});
    volume_cursor_.clear();
  }
}

void UsageMeter::write_usage_records() {
  std::size_t record_count = 0;
  auto tenant = catalog_.get_tenants().upper_bound(tenant_cursor_);
  for (std::size_t count = 0; tenant != catalog_.get_tenants().end() && count < kTenantsPerTick &&
                              record_count < kUsageRecordsPerTick;
       ++tenant, ++count) {
    record_count += write_usage_record(tenant->first, tenant->second) ? 1 : 0;
    tenant_cursor_ = tenant->first;
  }
  if (tenant != catalog_.get_tenants().end()) {
    return;
  }
  tenant_cursor_.clear();
  // The record of a deleted tenant stays for its last bill, and stops growing.
  for (const auto& [name, usage] : usage_records_) {
    if (usage.volume_count() != 0 && !catalog_.get_tenants().contains(name)) {
      write_usage_record(name, {});
    }
  }
}

bool UsageMeter::write_usage_record(const std::string& name, const TenantState& tenant) {
  GuestMonitor::Tenant& monitored = guests_.tenants[name];
  // At most one record of a tenant is uncommitted, so that list_usage() can stop at its time.
  if (const auto committed = catalog_.committed.get_usage_records().find(name);
      committed != catalog_.committed.get_usage_records().end()
          ? committed->second.time() < monitored.usage_time
          : monitored.usage_time != 0) {
    return false;
  }
  const GuestMonitor::RequestTotals totals = std::exchange(monitored.unbilled, {});
  admin::TenantUsage& usage = usage_records_[name];
  std::uint64_t used_bytes = used_bytes_ ? (*used_bytes_)[name] : usage.used_bytes();
  used_bytes = tenant.volume_count == 0 ? 0 : used_bytes;
  if (totals.read_count + totals.write_count == 0 && used_bytes == usage.used_bytes() &&
      tenant.provisioned_bytes == usage.provisioned_bytes() &&
      tenant.volume_count == usage.volume_count()) {
    return false;
  }
  accrue_usage(usage, catalog_.options.get_unix_time());
  monitored.usage_time = usage.time();
  usage.set_name(name);
  usage.set_volume_count(tenant.volume_count);
  usage.set_provisioned_bytes(tenant.provisioned_bytes);
  usage.set_used_bytes(used_bytes);
  usage.set_read_requests(usage.read_requests() + totals.read_count);
  usage.set_write_requests(usage.write_requests() + totals.write_count);
  usage.set_read_bytes(usage.read_bytes() + totals.read_bytes);
  usage.set_written_bytes(usage.written_bytes() + totals.written_bytes);
  catalog_.write_usage(usage);
  return true;
}

void accrue_usage(admin::TenantUsage& usage, double unix_time) {
  const double gib_hours_per_byte = std::max(unix_time - usage.time(), 0.0) / 3600 / kGiB;
  usage.set_provisioned_gib_hours(
      usage.provisioned_gib_hours() +
      (gib_hours_per_byte * static_cast<double>(usage.provisioned_bytes())));
  usage.set_used_gib_hours(usage.used_gib_hours() +
                           (gib_hours_per_byte * static_cast<double>(usage.used_bytes())));
  usage.set_time(std::max(unix_time, usage.time()));
}

}  // namespace catena::config
