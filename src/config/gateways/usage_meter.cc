#include <algorithm>

#include "base/assign_or_return.h"
#include "base/block.h"
#include "config/gateways/guest_accounting.h"

namespace catena::config {
namespace {

constexpr std::size_t kVolumesPerTick = 2000;
constexpr std::size_t kUsageRecordsPerTick = 200;
constexpr std::size_t kTenantsPerTick = 1000;
constexpr Duration kGatewayTimeout = 5s;
constexpr Duration kMinReportPeriod = 1ms;

// Advances the totals of `usage` to `unix_time` at its recorded sizes.
void accrue_usage(admin::TenantUsage& usage, double unix_time) {
  const double gib_hours_per_byte = std::max(unix_time - usage.time(), 0.0) / 3600 / kGiB;
  usage.set_provisioned_gib_hours(
      usage.provisioned_gib_hours() +
      (gib_hours_per_byte * static_cast<double>(usage.provisioned_bytes())));
  usage.set_used_gib_hours(usage.used_gib_hours() +
                           (gib_hours_per_byte * static_cast<double>(usage.used_bytes())));
  usage.set_time(std::max(unix_time, usage.time()));
}

}  // namespace

GuestAccounting::GuestAccounting(Zone& zone)
    : zone_(zone),
      usage_records_(zone.committed.get_usage_records()),
      tick_task_(zone.loop, 1s, [this] { handle_tick(); }) {}

void GuestAccounting::handle_report(NodeId gateway, proto::GuestReport report, bool has_report) {
  const TimePoint now = zone_.get_time();
  zone_.guests.record_contact(strip_shard(gateway), report, now);
  if (has_report) {
    zone_.guests.gateways[strip_shard(gateway)].reported_shards.insert(gateway);
  }
  for (proto::VolumeActivity& activity : *report.mutable_volumes()) {
    const VolumeState* volume = zone_.find_volume(activity.volume_id());
    if (volume != nullptr && Duration(activity.period_ns()) >= kMinReportPeriod) {
      zone_.guests.add_activity(strip_shard(gateway), volume->record.volume(), std::move(activity),
                                now);
    }
  }
}

void GuestAccounting::handle_tick() {
  zone_.guests.expire_reports(zone_.get_time());
  zone_.guests.add_sample(zone_.options.get_unix_time(), measure_copy_bandwidth());
  if (zone_.phase == LeaderPhase::kActive && !zone_.queue.is_backlogged() &&
      !zone_.committer.is_stalled()) {
    write_new_gateways();
    sum_used_bytes();
    write_usage_records();
  }
}

// Uses each server's own clock, so that the timing of its heartbeats does not skew the rate.
double GuestAccounting::measure_copy_bandwidth() {
  double bandwidth = 0;
  for (const auto& [id, server] : zone_.servers) {
    const CopyCounter current{server.heartbeat.clock_ns(), server.heartbeat.sent_recovery_bytes()};
    const CopyCounter previous = std::exchange(copy_counters_[id], current);
    if (previous.clock_ns != 0 && current.clock_ns > previous.clock_ns &&
        current.sent_bytes > previous.sent_bytes) {
      bandwidth += static_cast<double>(current.sent_bytes - previous.sent_bytes) /
                   to_seconds(Duration(current.clock_ns - previous.clock_ns));
    }
  }
  return bandwidth;
}

void GuestAccounting::write_new_gateways() {
  for (const auto& [id, gateway] : zone_.guests.gateways) {
    if (!zone_.committed.get_gateways().contains(id) && gateway.contact_time != kDistantPast) {
      proto::GatewayRecord record;
      record.set_id(std::to_underlying(id));
      zone_.committer.write(make_gateway_key(id), record, CommitPriority::kBackground);
    }
  }
}

void GuestAccounting::sum_used_bytes() {
  auto named = zone_.volume_names.upper_bound(volume_cursor_);
  for (std::size_t count = 0; named != zone_.volume_names.end() && count < kVolumesPerTick;
       ++named, ++count) {
    const VolumeState& volume = zone_.get_volume(named->second);
    std::uint64_t used_bytes = 0;
    for (const ReplicaState& replica : volume.replicas) {
      if (find_member(volume.record.volume(), replica.server) != nullptr) {
        used_bytes = std::max(used_bytes, replica.used_bytes);
      }
    }
    partial_used_bytes_[volume.record.volume().spec().tenant()] += used_bytes;
    volume_cursor_ = named->first;
  }
  if (named == zone_.volume_names.end()) {
    used_bytes_ = std::exchange(partial_used_bytes_, {});
    volume_cursor_.clear();
  }
}

void GuestAccounting::write_usage_records() {
  std::size_t record_count = 0;
  auto tenant = zone_.tenants.upper_bound(tenant_cursor_);
  for (std::size_t count = 0; tenant != zone_.tenants.end() && count < kTenantsPerTick &&
                              record_count < kUsageRecordsPerTick;
       ++tenant, ++count) {
    record_count += write_usage_record(tenant->first, tenant->second) ? 1 : 0;
    tenant_cursor_ = tenant->first;
  }
  if (tenant != zone_.tenants.end()) {
    return;
  }
  tenant_cursor_.clear();
  // The record of a deleted tenant stays for its last bill, and stops growing.
  for (const auto& [name, usage] : usage_records_) {
    if (usage.volume_count() != 0 && !zone_.tenants.contains(name)) {
      write_usage_record(name, {});
    }
  }
}

bool GuestAccounting::write_usage_record(const std::string& name, const TenantState& tenant) {
  GuestMonitor::Tenant& monitored = zone_.guests.tenants[name];
  // At most one record of a tenant is uncommitted, so that list_usage() can stop at its time.
  if (const auto committed = zone_.committed.get_usage_records().find(name);
      committed != zone_.committed.get_usage_records().end()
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
  accrue_usage(usage, zone_.options.get_unix_time());
  monitored.usage_time = usage.time();
  usage.set_name(name);
  usage.set_volume_count(tenant.volume_count);
  usage.set_provisioned_bytes(tenant.provisioned_bytes);
  usage.set_used_bytes(used_bytes);
  usage.set_read_requests(usage.read_requests() + totals.read_count);
  usage.set_write_requests(usage.write_requests() + totals.write_count);
  usage.set_read_bytes(usage.read_bytes() + totals.read_bytes);
  usage.set_written_bytes(usage.written_bytes() + totals.written_bytes);
  zone_.committer.write(make_usage_key(name), usage, CommitPriority::kBackground);
  return true;
}

admin::Response list_usage(const ReplicaContext& replica, const GuestMonitor* guests) {
  admin::Response response;
  admin::UsageList& list = *response.mutable_usage_list();
  for (const auto& [name, usage] : replica.committed.get_usage_records()) {
    double end_time = replica.options.get_unix_time();
    if (guests != nullptr) {
      if (const auto tenant = guests->tenants.find(name);
          tenant != guests->tenants.end() && tenant->second.usage_time > usage.time()) {
        end_time = tenant->second.usage_time;
      }
    }
    accrue_usage(*list.add_tenants() = usage, end_time);
  }
  return response;
}

AdminResult remove_gateway(Zone& zone, const admin::GatewayName& request) {
  CATENA_ASSIGN_OR_RETURN(const NodeId id, parse_node_id(request.gateway()));
  if (!zone.committed.get_gateways().contains(id)) {
    return make_error(ErrorCode::kNotFound, "{} is not a gateway of the cluster", id);
  }
  if (!find_gateway_outage(zone, id)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has been heard in the last {} s: stop it first", id,
                      kGatewayTimeout / 1s);
  }
  zone.guests.gateways.erase(id);
  zone.committer.erase(make_gateway_key(id));
  return make_empty_response();
}

std::optional<TimePoint> find_gateway_outage(const Zone& zone, NodeId gateway) {
  const auto entry = zone.guests.gateways.find(gateway);
  const TimePoint contact_time =
      std::max(zone.start_time,
               entry == zone.guests.gateways.end() ? kDistantPast : entry->second.contact_time);
  return zone.get_time() - contact_time >= kGatewayTimeout ? std::optional(contact_time)
                                                           : std::nullopt;
}

}  // namespace catena::config
