#include "config/liveness/reachability_monitor.h"

#include <algorithm>
#include <optional>

#include "health/report_timing.h"

namespace catena::config {
namespace {

constexpr Duration kMaxReportAge = 750ms;
constexpr int kMaxFailedCheckCount = 4;
// A leader that hears nobody may be the only process that runs, so it yields ever more rarely.
constexpr int kMaxIsolationDoublings = 10;
// Every replica may have faulty links, so those yields become rarer too, until this many checks in
// a row have passed.
constexpr int kLinkRecoveryCheckCount = 40;
constexpr int kMaxStalledServerCount = 16;
constexpr std::uint32_t kMaxUnansweredProbeCount = 1;

}  // namespace

void ReachabilityMonitor::record_peer_status(NodeId peer, const proto::PeerStatus& status,
                                             TimePoint now) {
  PeerReport& report = peer_reports_[peer];
  report.status = status;
  report.time = now;
  // A later reading is from before a restart of this host.
  if (const TimePoint time{Duration(status.leader_clock_ns())};
      status.leader_clock_ns() != 0 && time <= now) {
    report.reply_time = time;
  }
  for (const std::uint32_t server : status.relayed_servers()) {
    RelayPeriod& period =
        relay_periods_.try_emplace(NodeId{server}, RelayPeriod{now, now}).first->second;
    period = {now - period.end_time < kMaxReportAge ? period.start_time : now, now};
  }
}

bool ReachabilityMonitor::has_followed_since(NodeId peer, TimePoint time) const {
  const auto report = peer_reports_.find(peer);
  return report != peer_reports_.end() && report->second.reply_time >= time;
}

std::size_t ReachabilityMonitor::count_heard_servers(TimePoint now) const {
  return std::ranges::count_if(
      heartbeats_, [now](const auto& entry) { return now - entry.second.time < kMaxReportAge; });
}

void ReachabilityMonitor::fill_peer_status(proto::PeerStatus& status, TimePoint now) const {
  status.set_heard_server_count(count_heard_servers(now));
  status.clear_stalled_servers();
  for (const auto& [server, heartbeat] : heartbeats_) {
    if (heartbeat.has_stalls && now - heartbeat.time < kMaxReportAge &&
        status.stalled_servers_size() < kMaxStalledServerCount) {
      status.add_stalled_servers(std::to_underlying(server));
    }
  }
}

bool ReachabilityMonitor::should_yield(bool expects_peers, TimePoint now) {
  std::optional<std::size_t> peer_count;
  for (const auto& [peer, report] : peer_reports_) {
    if (now - report.time < kMaxReportAge) {
      peer_count = std::max(peer_count.value_or(0), report.status.heard_server_count());
    }
  }
  const std::size_t own_count = count_heard_servers(now);
  const bool is_isolated = expects_peers && !peer_count && own_count == 0;
  if (!is_isolated) {
    isolated_yield_count_ = 0;
  }
  // The factor keeps a leader that merely misses some heartbeats under load.
  failed_check_count_ =
      is_isolated || peer_count.value_or(0) > 2 * own_count ? failed_check_count_ + 1 : 0;
  if (failed_check_count_ < kMaxFailedCheckCount << isolated_yield_count_) {
    return false;
  }
  if (is_isolated) {
    isolated_yield_count_ = std::min(isolated_yield_count_ + 1, kMaxIsolationDoublings);
  }
  return true;
}

bool ReachabilityMonitor::should_yield_for_links(const ServerPredicate& is_awaited, TimePoint now) {
  // A server has no stall of its own if the requests wait before it. After a partition, its
  // connection to the leader may merely be the last to recover.
  bool has_unheard_stall = std::ranges::any_of(relay_periods_, [&](const auto& entry) {
    const auto& [server, period] = entry;
    return now - period.end_time < kMaxReportAge &&
           period.end_time - period.start_time > kMaxConnectionBackoff && is_awaited(server);
  });
  int peer_count = 0;
  int failed_peer_count = 0;
  for (const auto& [peer, report] : peer_reports_) {
    if (now - report.time < kMaxReportAge) {
      ++peer_count;
      failed_peer_count +=
          report.status.unanswered_probe_count() > kMaxUnansweredProbeCount ? 1 : 0;
      has_unheard_stall |=
          std::ranges::any_of(report.status.stalled_servers(),
                              [&](std::uint32_t server) { return is_awaited(NodeId{server}); });
    }
  }
  // The probes of a single follower may fail at its own host.
  if (!has_unheard_stall && (peer_count < 2 || failed_peer_count < peer_count)) {
    link_fault_count_ = 0;
    if (link_yield_count_ != 0 && ++link_success_count_ >= kLinkRecoveryCheckCount) {
      link_yield_count_ = 0;
    }
    return false;
  }
  link_success_count_ = 0;
  if (++link_fault_count_ < kMaxFailedCheckCount << link_yield_count_) {
    return false;
  }
  link_yield_count_ = std::min(link_yield_count_ + 1, kMaxIsolationDoublings);
  return true;
}

}  // namespace catena::config
