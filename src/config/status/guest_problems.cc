#include "config/status/guest_problems.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <set>

#include "base/units.h"
#include "config/chains/attachments.h"
#include "config/common/admin_operation.h"
#include "config/status/credential_clients.h"

namespace catena::config {
namespace {

using Incidents = GuestMonitor::Incidents;

constexpr Duration kCertificateWarningTime = 90 * 24h;
// Latency is only ever compared with other latencies of the same zone.
constexpr double kSlowFactor = 3;
constexpr std::size_t kElevatedSampleCount = 5;
constexpr std::size_t kMinBaselineSampleCount = 20;
constexpr double kMinSampleIops = 100;  // With fewer requests, one of them decides the p99.
// The share of fast writes by which a slow server must fall below every other.
constexpr double kMinFastFractionGap = 0.1;
constexpr double kMinThrottledFraction = 0.05;
constexpr std::size_t kNamedNeighborCount = 3;
constexpr double kDeepQueueDepth = 8;
constexpr double kBytesPerRequestCost = 16 * 1024;

struct IncidentKind {
  Incidents GuestMonitor::* incidents;
  const char* name;
  Severity severity;
  const char* reason;  // Takes the count, the gateways, and "s" unless the count is 1.
  const char* action;
};

constexpr auto kIncidentKinds = std::to_array<IncidentKind>({
    {&GuestMonitor::stalls, "guest_stall", Severity::kCritical,
     "guest I/O has waited for {} s on {}",
     "If no other problem explains it, check the gateway's log and disk, and its network to the "
     "servers"},
    {&GuestMonitor::no_space_errors, "guest_no_space", Severity::kCritical,
     "{0} write{2} just failed with ENOSPC on {1}", "Add servers, or trim or delete volumes"},
    {&GuestMonitor::io_errors, "guest_io_error", Severity::kCritical,
     "{0} request{2} just failed with EIO on {1}",
     "Stop the client if its volume or snapshot was deleted. Otherwise the blocks are damaged on "
     "every copy; restore them from a backup"},
    {&GuestMonitor::fenced_errors, "guest_fenced", Severity::kWarning,
     "{0} write{2} just failed with EPERM on {1}, because the client is outdated or another "
     "one owns the volume",
     "Stop the client that should not run; `catena volume show NAME` names the owner"},
    {&GuestMonitor::holds, "guest_write_held", Severity::kWarning,
     "a write has waited for {} s on {}, because another client owns the volume",
     "Stop the client that should not run; an owner on a "
     "lost host is released after 30 s"},
});

// Covers all incidents of `kind`, or with `only_volume` that volume's.
void add_incident_problem(const ZoneView& zone, const IncidentKind& kind, VolumeId only_volume,
                          std::vector<Problem>& problems) {
  const Incidents& incidents = zone.guests.*kind.incidents;
  const auto [begin, end] = only_volume != 0 ? incidents.equal_range(only_volume)
                                             : std::pair(incidents.begin(), incidents.end());
  if (begin == end) {
    return;
  }
  Problem problem{.kind = kind.name, .severity = kind.severity, .action = kind.action};
  absl::btree_set<NodeId> gateways;
  std::uint64_t count = 0;
  for (const auto& [id, incident] : std::ranges::subrange(begin, end)) {
    count = kind.incidents == &GuestMonitor::stalls || kind.incidents == &GuestMonitor::holds
                ? std::max(count, incident.count)
                : count + incident.count;
    gateways.insert(incident.gateway);
    problem.volumes.push_back(id);
  }
  problem.nodes.assign(gateways.begin(), gateways.end());
  problem.reason = fmt::format(fmt::runtime(kind.reason), count, format_nodes(problem.nodes),
                               count == 1 ? "" : "s");
  if (const VolumeState* volume = zone.find_volume(begin->first);
      kind.incidents == &GuestMonitor::holds && volume != nullptr &&
      volume->owner_gateway != NodeId::kNone) {
    problem.reason += fmt::format("; the owner of {} is {}", volume->record.volume().spec().name(),
                                  describe_owner(zone.chains, *volume).description());
  }
  problems.push_back(std::move(problem));
}

Problem describe_gateway_outage(const ZoneView& zone, std::vector<NodeId> gateways, TimePoint since,
                                bool may_have_guests) {
  const std::string effect = may_have_guests ? fmt::format("so the I/O of {} guests waits",
                                                           gateways.size() == 1 ? "its" : "their")
                                             : "and had no client at the last report";
  Problem problem{
      .kind = "gateway_unreachable",
      .severity = may_have_guests ? Severity::kCritical : Severity::kWarning,
      .reason = fmt::format(
          "{} {} been unreachable for {}, {}", format_nodes(gateways),
          gateways.size() == 1 ? "has" : "have",
          format_duration(std::chrono::floor<std::chrono::seconds>(zone.get_time() - since)),
          effect),
      .action =
          fmt::format("Start it on its host. If it was retired, run `catena gateway remove {}`",
                      gateways.front()),
      .command = make_start_command(gateways.front()),
      .nodes = std::move(gateways)};
  for (const NodeId id : problem.nodes) {
    if (const auto entry = zone.guests.gateways.find(id); entry != zone.guests.gateways.end()) {
      std::ranges::copy(entry->second.interrupted_volumes, std::back_inserter(problem.volumes));
    }
  }
  return problem;
}

// With `only_volume`, considers the gateways that have a client of it or had an active one.
void add_gateway_problem(const ZoneView& zone, VolumeId only_volume,
                         std::vector<Problem>& problems) {
  const std::vector<NodeId> attached =
      only_volume == 0 ? std::vector<NodeId>()
                       : list_attached_gateways(zone.chains, zone.get_volume(only_volume));
  struct Outage {
    std::vector<NodeId> gateways;
    TimePoint latest_time = kDistantPast;
  };
  std::map<bool, Outage> outages;  // By whether their guests may wait.
  for (const auto& [id, record] : zone.committed.get_gateways()) {
    const auto entry = zone.guests.gateways.find(id);
    const bool is_relevant = only_volume == 0 || std::ranges::count(attached, id) != 0 ||
                             (entry != zone.guests.gateways.end() &&
                              entry->second.interrupted_volumes.contains(only_volume));
    if (const auto since = is_relevant ? zone.registry.find_outage(id) : std::nullopt) {
      Outage& outage = outages[only_volume != 0 || zone.gateways.may_have_client(id)];
      outage.gateways.push_back(id);
      outage.latest_time = std::max(outage.latest_time, *since);
    }
  }
  for (auto& [may_have_guests, outage] : outages) {
    problems.push_back(describe_gateway_outage(zone, std::move(outage.gateways), outage.latest_time,
                                               may_have_guests));
  }
}

// The guests of these gateways may have waited since before the election. Each shard reports
// only its own volumes.
void add_unknown_gateway_problem(const ZoneView& zone, std::vector<Problem>& problems) {
  std::vector<NodeId> gateways;
  for (const auto& [id, record] : zone.committed.get_gateways()) {
    const auto entry = zone.guests.gateways.find(id);
    if ((entry == zone.guests.gateways.end() ||
         entry->second.reported_shards.size() < zone.gateways.count_shards(id)) &&
        !zone.registry.find_outage(id)) {
      gateways.push_back(id);
    }
  }
  if (!gateways.empty()) {
    problems.push_back(
        {.kind = "gateway_unknown",
         .severity = Severity::kNotice,
         .reason = fmt::format("the new config leader has no report yet on the guests of {}",
                               format_nodes(gateways)),
         .nodes = gateways});
  }
}

void add_certificate_problem(const ZoneView& zone, std::vector<Problem>& problems) {
  std::vector<NodeId> nodes;
  double earliest_time = std::numeric_limits<double>::max();
  const double now = zone.options.get_unix_time();
  const auto check_certificate = [&](NodeId node, double expiry_time) {
    if (expiry_time != 0 && expiry_time - now < to_seconds(kCertificateWarningTime)) {
      nodes.push_back(node);
      earliest_time = std::min(earliest_time, expiry_time);
    }
  };
  check_certificate(zone.options.self, zone.options.certificate_expiry_time);
  for (const auto& [id, gateway] : zone.guests.gateways) {
    check_certificate(id, gateway.certificate_expiry_time);
  }
  if (!nodes.empty()) {
    const double day_count = (earliest_time - now) / to_seconds(24h);
    problems.push_back(
        {.kind = "certificate_expiry",
         .severity = day_count > 0 ? Severity::kWarning : Severity::kCritical,
         .reason = fmt::format(
             "the certificate of {}, or its CA, {}", format_nodes(nodes),
             day_count > 0 ? fmt::format("expires in {:.0f} days", day_count) : "has expired"),
         .action = "Run `catena init` again, copy the files, and restart the nodes",
         .nodes = nodes});
  }
}

// A refused credential that is neither revoked nor suspended was lost with the store. One that has
// been created again refuses the earlier certificates.
void add_lost_credential_problem(const ZoneView& zone, std::vector<Problem>& problems) {
  std::map<std::string, NodeId> refusing_gateways;
  for (const auto& [id, gateway] : zone.guests.gateways) {
    for (const auto& [identity, time] : gateway.refusal_times) {
      if (zone.get_time() - time < GuestMonitor::kIncidentLifetime &&
          !zone.catalog.get_revocations().contains(identity)) {
        refusing_gateways[identity] = id;
      }
    }
  }
  const std::uint64_t rebuild_time = zone.committed.get_cluster().rebuild_time();
  if (refusing_gateways.empty() || rebuild_time == 0) {
    return;
  }
  for (const auto& [name, tenant] : zone.catalog.get_tenants()) {
    for (const proto::TenantCredential& credential : tenant.record.suspended_credentials()) {
      refusing_gateways.erase(credential.identity());
    }
    for (const proto::TenantCredential& credential : tenant.record.credentials()) {
      if (!credential.pre_shared_key().empty() ||
          credential.min_certificate_time() < rebuild_time) {
        refusing_gateways.erase(credential.identity());
      }
    }
  }
  if (!refusing_gateways.empty()) {
    const auto& [identity, gateway] = *refusing_gateways.begin();
    problems.push_back(
        {.kind = "credentials_lost",
         .severity = Severity::kCritical,
         .reason = fmt::format("the clients of {} credentials that were lost with the config store "
                               "are refused, such as {} on {}",
                               refusing_gateways.size(), quote_text(identity), gateway),
         .action = "Create each again, and restart its guests with the new key or certificate",
         .nodes = {gateway}});
  }
}

double get_median(std::vector<double> values) {
  const auto middle = values.begin() + (std::ssize(values) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

struct SlowServer {
  NodeId id;
  std::string evidence;
};

// Returns the one of `servers` that is to blame for writes that take `slow_seconds`, if one stands
// out. Nearly all writes through a slow server are slow, while its neighbors have other chains too.
std::optional<SlowServer> find_slow_server(const GuestMonitor& guests,
                                           const std::vector<NodeId>& servers,
                                           double slow_seconds) {
  const double threshold_seconds = slow_seconds / kSlowFactor;
  std::vector<std::pair<double, NodeId>> fast_fractions;
  for (const NodeId id : servers) {
    const auto load = guests.servers.find(id);
    if (const auto fraction = load == guests.servers.end()
                                  ? std::nullopt
                                  : load->second.get_write_latencies().get_fraction_below(
                                        from_seconds(threshold_seconds))) {
      fast_fractions.emplace_back(*fraction, id);
    }
  }
  std::ranges::sort(fast_fractions);
  // A server with one active volume may only reflect that volume's large or queued requests.
  if (fast_fractions.size() < 2 ||
      guests.servers.at(fast_fractions[0].second).get_report_count() < 2 ||
      fast_fractions[0].first + kMinFastFractionGap > fast_fractions[1].first) {
    return std::nullopt;
  }
  return SlowServer{
      fast_fractions[0].second,
      fmt::format("{:.0f}% of the writes through {} take over {}, against at most "
                  "{:.0f}% through the others",
                  100 * (1 - fast_fractions[0].first), fast_fractions[0].second,
                  format_latency(threshold_seconds), 100 * (1 - fast_fractions[1].first))};
}

// Compares the last seconds with the median of the last hour, unless the load has multiplied too.
std::optional<Problem> find_latency_problem(const ZoneView& zone) {
  const GuestMonitor& guests = zone.guests;
  std::vector<double> latencies;
  std::vector<double> rates;
  for (const admin::ActivitySample& sample : guests.history) {
    if (sample.iops() >= kMinSampleIops && sample.write_p99_seconds() > 0) {
      latencies.push_back(sample.write_p99_seconds());
      rates.push_back(sample.iops());
    }
  }
  if (latencies.size() < kMinBaselineSampleCount) {
    return std::nullopt;
  }
  const double usual_latency = get_median(std::move(latencies));
  const double usual_rate = get_median(std::move(rates));
  if (!std::all_of(guests.history.end() - kElevatedSampleCount, guests.history.end(),
                   [&](const admin::ActivitySample& sample) {
                     return sample.write_p99_seconds() >= kSlowFactor * usual_latency &&
                            sample.iops() >= kMinSampleIops &&
                            sample.iops() < kSlowFactor * usual_rate;
                   })) {
    return std::nullopt;
  }
  const double latency = guests.history.back().write_p99_seconds();
  Problem problem{.kind = "guest_latency",
                  .reason = fmt::format("guests' writes take {} at the 99th percentile, against "
                                        "the usual {}",
                                        format_latency(latency), format_latency(usual_latency)),
                  .command = "catena top servers --sort latency"};
  const auto ids = std::views::keys(zone.health.get_servers());
  if (const auto server = find_slow_server(guests, {ids.begin(), ids.end()}, latency)) {
    problem.reason += "; " + server->evidence;
    problem.action = fmt::format("Check the disk, processor and network of {}", server->id);
    problem.nodes = {server->id};
    std::ranges::copy_if(zone.chains.get_inventory(server->id).volumes,
                         std::back_inserter(problem.volumes),
                         [&](VolumeId id) { return guests.volumes.contains(id); });
  }
  return problem;
}

std::optional<Problem> find_slow_member(const GuestMonitor& guests, const proto::Volume& volume,
                                        double write_seconds) {
  std::vector<NodeId> members;
  for (const proto::Member& member : volume.members()) {
    members.push_back(NodeId{member.server()});
  }
  const std::optional<SlowServer> server = find_slow_server(guests, members, write_seconds);
  if (!server) {
    return std::nullopt;
  }
  return Problem{.kind = "slow_member",
                 .reason = "a member is slow: " + server->evidence,
                 .action = fmt::format("Check the disk, processor and network of {}", server->id),
                 .nodes = {server->id}};
}

double get_cost(const LoadMetrics& metrics) {
  return metrics[std::to_underlying(LoadMetric::kIops)] +
         (metrics[std::to_underlying(LoadMetric::kBandwidth)] / kBytesPerRequestCost);
}

std::string format_load(const admin::IoStatistics& io) {
  return fmt::format(
      "{:.0f} IOPS and {}/s", io.read_iops() + io.write_iops(),
      format_size(static_cast<std::uint64_t>(io.read_bandwidth() + io.write_bandwidth())));
}

// Finds a volume that causes most of the load of one member, and always has a request in progress.
std::optional<Problem> find_busy_neighbor(const ZoneView& zone, const proto::Volume& volume) {
  for (const proto::Member& member : volume.members()) {
    const ServerState& server = zone.get_server(NodeId{member.server()});
    const auto load = zone.guests.servers.find(server.id);
    const double total_cost =
        load == zone.guests.servers.end() ? 0 : get_cost(get_load_metrics(load->second.describe()));
    for (const VolumeId id : zone.chains.get_inventory(server.id).volumes) {
      const auto entry = zone.guests.volumes.find(id);
      if (id == volume.spec().id() || entry == zone.guests.volumes.end() ||
          std::ranges::count(entry->second.reports.front().servers, server.id) == 0 ||
          kSlowFactor * get_cost(entry->second.metrics) <= (kSlowFactor - 1) * total_cost) {
        continue;
      }
      const admin::IoStatistics io = zone.guests.get_volume_load(id).describe();
      const proto::VolumeSpec& spec = zone.get_volume(id).record.volume().spec();
      if (io.queue_depth() >= 1 && io.throttled_seconds_per_second() < kMinThrottledFraction) {
        return Problem{
            .kind = "busy_neighbor",
            .severity = Severity::kNotice,
            .reason = fmt::format(
                "it shares {} with volume {} of tenant {}, which causes {:.0f}% of that server's "
                "load: {}",
                server.id, spec.name(), spec.tenant(),
                100 * get_cost(entry->second.metrics) / total_cost, format_load(io)),
            .action = fmt::format("Limit the neighbor with `catena volume update {} --iops-limit N "
                                  "--bandwidth-limit SIZE`",
                                  spec.name()),
            .nodes = {server.id}};
      }
    }
  }
  return std::nullopt;
}

// Names the busiest other volumes of its servers.
Problem describe_share_wait(const ZoneView& zone, const proto::Volume& volume,
                            const admin::IoStatistics& io) {
  std::set<std::pair<double, VolumeId>, std::greater<>> neighbors;
  for (const proto::Member& member : volume.members()) {
    for (const VolumeId id : zone.chains.get_inventory(NodeId{member.server()}).volumes) {
      if (const auto entry = zone.guests.volumes.find(id);
          id != volume.spec().id() && entry != zone.guests.volumes.end()) {
        neighbors.emplace(get_cost(entry->second.metrics), id);
      }
    }
  }
  std::vector<std::string> descriptions;
  for (const auto& [cost, id] : neighbors | std::views::take(kNamedNeighborCount)) {
    const proto::VolumeSpec& spec = zone.get_volume(id).record.volume().spec();
    descriptions.push_back(fmt::format("volume {} of tenant {} ({})", spec.name(), spec.tenant(),
                                       format_load(zone.guests.get_volume_load(id).describe())));
  }
  return {.kind = "share",
          .severity = Severity::kNotice,
          .reason = fmt::format(
              "its requests wait {:.0f}% of the time for its share of disks and links, behind {}",
              100 * std::min(io.share_wait_seconds_per_second(), 1.0),
              neighbors.empty() ? "volumes of other servers, which may use the same ones"
                                : fmt::format("{}", fmt::join(descriptions, ", ")))};
}

// Names the limit that the volume comes closer to.
Problem describe_throttling(const proto::VolumeSpec& spec, const admin::IoStatistics& io) {
  const auto get_utilization = [](double rate, std::uint64_t limit) {
    return limit == 0 ? 0 : rate / static_cast<double>(limit);
  };
  const bool is_iops =
      spec.iops_limit() != 0 &&
      get_utilization(io.read_iops() + io.write_iops(), spec.iops_limit()) >=
          get_utilization(io.read_bandwidth() + io.write_bandwidth(), spec.bandwidth_limit());
  return {.kind = "limit",
          .severity = Severity::kNotice,
          .reason = fmt::format("its requests wait {:.0f}% of the time for its limit of {}",
                                100 * std::min(io.throttled_seconds_per_second(), 1.0),
                                is_iops ? fmt::format("{} IOPS", spec.iops_limit())
                                        : format_size(spec.bandwidth_limit()) + "/s"),
          .action = fmt::format("Raise the limit with `catena volume update {} {}`", spec.name(),
                                is_iops ? "--iops-limit N" : "--bandwidth-limit SIZE")};
}

}  // namespace

std::vector<Problem> list_guest_problems(const ZoneView& zone) {
  std::vector<Problem> problems;
  add_gateway_problem(zone, 0, problems);
  add_unknown_gateway_problem(zone, problems);
  for (const IncidentKind& kind : kIncidentKinds) {
    add_incident_problem(zone, kind, 0, problems);
  }
  add_certificate_problem(zone, problems);
  add_lost_credential_problem(zone, problems);
  add_credential_problems(zone, problems);
  if (std::optional<Problem> problem = find_latency_problem(zone)) {
    problems.push_back(*std::move(problem));
  }
  return problems;
}

std::string_view find_io_problem(const ZoneView& zone, const VolumeState& volume) {
  for (const IncidentKind& kind : kIncidentKinds) {
    if ((zone.guests.*kind.incidents).contains(volume.id)) {
      return kind.name;
    }
  }
  // Its last owner or client stays known while a gateway is down.
  std::vector<NodeId> gateways = zone.gateways.list_lost_gateways(volume.id, kDistantPast);
  std::ranges::copy(list_attached_gateways(zone.chains, volume), std::back_inserter(gateways));
  return std::ranges::any_of(gateways,
                             [&](NodeId id) { return zone.registry.find_outage(id).has_value(); })
             ? "gateway_unreachable"
             : "";
}

std::vector<Problem> explain_guest_io(const ZoneView& zone, const VolumeState& volume) {
  std::vector<Problem> problems;
  add_gateway_problem(zone, volume.id, problems);
  for (const IncidentKind& kind : kIncidentKinds) {
    add_incident_problem(zone, kind, volume.id, problems);
  }
  if (!zone.guests.volumes.contains(volume.id)) {
    return problems;
  }
  const proto::Volume& record = volume.record.volume();
  const admin::IoStatistics io = zone.guests.get_volume_load(volume.id).describe();
  if (io.throttled_seconds_per_second() >= kMinThrottledFraction) {
    problems.push_back(describe_throttling(record.spec(), io));
    return problems;
  }
  if (io.share_wait_seconds_per_second() >= kMinThrottledFraction) {
    problems.push_back(describe_share_wait(zone, record, io));
    return problems;
  }
  for (std::optional<Problem> problem :
       {find_slow_member(zone.guests, record, io.write_p50_seconds()),
        find_busy_neighbor(zone, record)}) {
    if (problem) {
      problems.push_back(*std::move(problem));
    }
  }
  if (io.queue_depth() >= kDeepQueueDepth && problems.empty()) {
    problems.push_back(
        {.kind = "own_load",
         .severity = Severity::kNotice,
         .reason = fmt::format("its requests wait behind each other: the guest keeps "
                               "{:.0f} in progress",
                               io.queue_depth())});
  }
  return problems;
}

}  // namespace catena::config
