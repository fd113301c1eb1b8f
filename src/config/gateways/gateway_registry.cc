#include "config/gateways/gateway_registry.h"

#include <algorithm>

namespace catena::config {
namespace {

constexpr Duration kGatewayTimeout = 5s;
constexpr Duration kShardLifetime = 60s;
constexpr Duration kMinReportPeriod = 1ms;
// Every server stores them, and every commit has them.
constexpr int kMaxRemovedGatewayCount = 256;

}  // namespace

GatewayRegistry::GatewayRegistry(EventLoop& loop, Catalog& catalog, const UsageSource& source)
    : catalog_(catalog), source_(source), tick_task_(loop, 1s, [this] { handle_tick(); }) {}

void GatewayRegistry::handle_report(NodeId shard, proto::GuestReport report, bool has_report) {
  const TimePoint now = catalog_.get_time();
  const NodeId gateway = strip_shard(shard);
  guests_.record_contact(gateway, report, now);
  if (has_report) {
    GuestMonitor::Gateway& entry = guests_.gateways[gateway];
    entry.version = report.version();
    entry.reported_shards[shard] = {now, std::move(*report.mutable_credential_uses())};
    // The gateway may have restarted with fewer threads.
    std::erase_if(entry.reported_shards,
                  [now](const auto& other) { return now - other.second.time > kShardLifetime; });
  }
  for (proto::VolumeActivity& activity : *report.mutable_volumes()) {
    const proto::VolumeRecord* record = catalog_.find_volume(activity.volume_id());
    if (record != nullptr && Duration(activity.period_ns()) >= kMinReportPeriod) {
      guests_.add_activity(gateway, record->volume(), std::move(activity), now);
    }
  }
}

Status GatewayRegistry::remove_gateway(NodeId gateway) {
  if (!catalog_.committed.get_gateways().contains(gateway)) {
    return make_error(ErrorCode::kNotFound, "{} is not a gateway of the cluster", gateway);
  }
  if (!find_outage(gateway)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has been heard in the last {} s: stop it first", gateway,
                      kGatewayTimeout / 1s);
  }
  guests_.gateways.erase(gateway);
  // A leader of version 0.3.0 would keep the entry of a gateway that returns.
  if (catalog_.is_format_4_enabled()) {
    catalog_.change_cluster([gateway](proto::ClusterRecord& cluster) {
      auto& gateways = *cluster.mutable_removed_gateways();
      gateways.Add(std::to_underlying(gateway));
      gateways.erase(gateways.begin(),
                     gateways.end() - std::min(gateways.size(), kMaxRemovedGatewayCount));
    });
  }
  catalog_.erase_gateway(gateway);
  return {};
}

std::optional<TimePoint> GatewayRegistry::find_outage(NodeId gateway) const {
  const auto entry = guests_.gateways.find(gateway);
  const TimePoint contact_time =
      std::max(catalog_.start_time,
               entry == guests_.gateways.end() ? kDistantPast : entry->second.contact_time);
  if (catalog_.get_time() - contact_time < kGatewayTimeout ||
      !catalog_.committed.get_gateways().contains(gateway)) {
    return std::nullopt;
  }
  return contact_time;
}

void GatewayRegistry::handle_tick() {
  guests_.expire_reports(catalog_.get_time());
  guests_.add_sample(catalog_.options.get_unix_time(), usage_meter_.measure_copy_bandwidth());
  if (catalog_.get_phase() == LeaderPhase::kActive && !source_.is_backlogged() &&
      !catalog_.is_commit_stalled()) {
    write_new_gateways();
    usage_meter_.advance();
  }
}

void GatewayRegistry::write_new_gateways() {
  for (const auto& [id, gateway] : guests_.gateways) {
    const auto& records = catalog_.committed.get_gateways();
    const auto record = records.find(id);
    if (gateway.contact_time != kDistantPast &&
        (record == records.end() ||
         (!gateway.host.empty() && gateway.host != record->second.host()))) {
      catalog_.change_cluster([id](proto::ClusterRecord& cluster) {
        auto& gateways = *cluster.mutable_removed_gateways();
        gateways.erase(std::ranges::remove(gateways, std::to_underlying(id)).begin(),
                       gateways.end());
      });
      catalog_.write_gateway(id, gateway.host, CommitPriority::kBackground);
    }
  }
}

}  // namespace catena::config
