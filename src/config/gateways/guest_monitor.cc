#include "config/gateways/guest_monitor.h"

#include <algorithm>

namespace catena::config {
namespace {

constexpr std::size_t kMaxReportsPerSecond = 4000;
constexpr std::size_t kHistoryLength = 3600;
// A gateway reports with its keep-alive, once a second, and retries after up to another second.
constexpr Duration kReportLateness = 2s;

void add_incident(GuestMonitor::Incidents& incidents, VolumeId volume, NodeId gateway,
                  std::uint64_t count, TimePoint now) {
  if (count != 0) {
    GuestMonitor::Incident& incident = incidents[volume];
    incident = {gateway, now, incident.count + count};
  }
}

void update_wait(GuestMonitor::Incidents& waits, VolumeId id, NodeId gateway, Duration wait,
                 TimePoint now) {
  if (wait > 0ns) {
    waits[id] = {gateway, now, static_cast<std::uint64_t>(wait / 1s)};
  } else if (const auto entry = waits.find(id);
             entry != waits.end() && entry->second.gateway == gateway) {
    waits.erase(entry);
  }
}

}  // namespace

LoadMetrics get_load_metrics(const admin::IoStatistics& io) {
  return {static_cast<float>(io.read_iops() + io.write_iops()),
          static_cast<float>(io.read_bandwidth() + io.write_bandwidth()),
          static_cast<float>(std::max(io.read_p99_seconds(), io.write_p99_seconds())),
          static_cast<float>(io.errors_per_second()),
          static_cast<float>(io.throttled_seconds_per_second())};
}

void GuestMonitor::record_contact(NodeId gateway, const proto::GuestReport& report, TimePoint now) {
  Gateway& entry = gateways[gateway];
  entry.contact_time = now;
  entry.interrupted_volumes.clear();
  std::erase_if(entry.refusal_times,
                [now](const auto& refusal) { return now - refusal.second > kIncidentLifetime; });
  for (const std::string& identity : report.refused_identities()) {
    entry.refusal_times[identity] = now;
  }
  if (!report.host().empty()) {
    entry.host = report.host();
  }
  if (report.certificate_expiry_time() != 0) {
    entry.certificate_expiry_time = report.certificate_expiry_time();
  }
}

void GuestMonitor::add_activity(NodeId gateway, const proto::Volume& volume,
                                proto::VolumeActivity activity, TimePoint now) {
  const VolumeId id = activity.volume_id();
  add_incident(no_space_errors, id, gateway, activity.errors().no_space(), now);
  add_incident(io_errors, id, gateway, activity.errors().io(), now);
  add_incident(fenced_errors, id, gateway, activity.errors().fenced(), now);
  update_wait(stalls, id, gateway, Duration(activity.waiting_ns()), now);
  update_wait(holds, id, gateway, Duration(activity.held_ns()), now);

  Tenant& tenant = tenants[volume.spec().tenant()];
  tenant.unbilled.read_count += count_requests(activity.reads());
  tenant.unbilled.write_count += count_requests(activity.writes());
  tenant.unbilled.read_bytes += activity.reads().byte_count();
  tenant.unbilled.written_bytes += activity.writes().byte_count();

  const TimePoint expiry_time = now + get_report_interval() + kReportLateness;
  Volume& entry = volumes[id];
  auto report = std::ranges::find(entry.reports, gateway, &Report::gateway);
  if (report == entry.reports.end()) {
    report = entry.reports.emplace(report);
  } else {
    apply_report(*report, -1);
  }
  *report = {gateway, expiry_time, std::move(activity), &tenant};
  for (const proto::Member& member : volume.members()) {
    report->servers.push_back(NodeId{member.server()});
  }
  apply_report(*report, 1);
  update_volume(id, entry);
}

void GuestMonitor::apply_report(const Report& report, int sign) {
  zone.add_activity(report.activity, sign, GuestLoad::ThrottledLatency::kOmitted);
  report.tenant->load.add_activity(report.activity, sign);
  for (const NodeId server : report.servers) {
    servers[server].add_activity(report.activity, sign, GuestLoad::ThrottledLatency::kOmitted);
  }
}

void GuestMonitor::update_volume(VolumeId id, Volume& volume) const {
  volume.metrics = get_load_metrics(get_volume_load(id).describe());
  volume.expiry_time = TimePoint::max();
  for (const Report& report : volume.reports) {
    volume.expiry_time = std::min(volume.expiry_time, report.expiry_time);
  }
}

void GuestMonitor::expire_reports(TimePoint now) {
  for (auto next = volumes.begin(); next != volumes.end();) {
    const auto entry = next++;
    auto& [id, volume] = *entry;
    if (volume.expiry_time > now) {
      continue;
    }
    std::erase_if(volume.reports, [&, id = id](const Report& report) {
      if (report.expiry_time <= now) {
        apply_report(report, -1);
        gateways[report.gateway].interrupted_volumes.insert(id);  // Until its next contact.
        stalls.erase(id);
        update_wait(holds, id, report.gateway, 0ns, now);
      }
      return report.expiry_time <= now;
    });
    if (volume.reports.empty()) {
      volumes.erase(entry);
    } else {
      update_volume(id, volume);
    }
  }
  const Duration lifetime = std::max(kIncidentLifetime, 2 * get_report_interval());
  for (Incidents* incidents : {&no_space_errors, &io_errors, &fenced_errors}) {
    absl::erase_if(*incidents,
                   [=](const auto& entry) { return now - entry.second.time > lifetime; });
  }
}

void GuestMonitor::add_sample(double unix_time, double copy_bandwidth) {
  const admin::IoStatistics io = zone.describe();
  admin::ActivitySample& sample = history.emplace_back();
  sample.set_time(unix_time);
  sample.set_iops(io.read_iops() + io.write_iops());
  sample.set_bandwidth(io.read_bandwidth() + io.write_bandwidth());
  sample.set_read_p99_seconds(io.read_p99_seconds());
  sample.set_write_p50_seconds(io.write_p50_seconds());
  sample.set_write_p99_seconds(io.write_p99_seconds());
  sample.set_copy_bandwidth(copy_bandwidth);
  if (history.size() > kHistoryLength) {
    history.pop_front();
  }
}

Duration GuestMonitor::get_report_interval() const {
  return std::max<Duration>(
      1s, from_seconds(static_cast<double>(volumes.size()) / kMaxReportsPerSecond));
}

GuestLoad GuestMonitor::get_volume_load(VolumeId id) const {
  GuestLoad load;
  if (const auto entry = volumes.find(id); entry != volumes.end()) {
    for (const Report& report : entry->second.reports) {
      load.add_activity(report.activity, 1);
    }
  }
  return load;
}

}  // namespace catena::config
