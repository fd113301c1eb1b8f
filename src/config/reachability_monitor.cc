#include "config/reachability_monitor.h"

#include <algorithm>
#include <optional>

namespace catena::config {
namespace {

constexpr Duration kMaxReportAge = 750ms;
constexpr int kMaxFailedCheckCount = 4;
// A leader that hears nobody may be the only process that runs, so it yields ever more rarely.
constexpr int kMaxIsolationDoublings = 10;

}  // namespace

void ReachabilityMonitor::record_peer_status(NodeId peer, const proto::PeerStatus& status,
                                             TimePoint now) {
  PeerReport& report = peer_reports_[peer];
  report.server_count = status.heard_server_count();
  report.time = now;
  // A later reading is from before a restart of this host.
  if (const TimePoint time{Duration(status.leader_clock_ns())};
      status.leader_clock_ns() != 0 && time <= now) {
    report.reply_time = time;
  }
}

bool ReachabilityMonitor::has_followed_since(NodeId peer, TimePoint time) const {
  const auto report = peer_reports_.find(peer);
  return report != peer_reports_.end() && report->second.reply_time >= time;
}

std::size_t ReachabilityMonitor::count_heard_servers(TimePoint now) const {
  return std::ranges::count_if(
      heartbeat_times_, [now](const auto& entry) { return now - entry.second < kMaxReportAge; });
}

bool ReachabilityMonitor::should_yield(bool expects_peers, TimePoint now) {
  std::optional<std::size_t> peer_count;
  for (const auto& [peer, report] : peer_reports_) {
    if (now - report.time < kMaxReportAge) {
      peer_count = std::max(peer_count.value_or(0), report.server_count);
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

}  // namespace catena::config
