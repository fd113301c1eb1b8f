#include "recovery/change_window.h"

#include <algorithm>

namespace catena::recovery {
namespace {

// A smaller zone has the limits of one with this many servers.
constexpr double kMinServerCount = 40;
constexpr double kRunningChangesPerServer = 4;
// The longest that a change is expected to count as running.
constexpr double kChangeSeconds = 1;

// Changes per second. With 200 replicas on each server, every chain can change in under 6 s.
constexpr double kMaxRatePerServer = 12;
// A larger backlog raises the rate in proportion, so by default each one starts within 6 s. With
// the reconnection, the hold-down and the last catch-up, an outage then heals within 15 s.
constexpr double kBacklogPerServer = 7.5;
// A server that forwards guests' writes reports that with nearly every heartbeat.
constexpr Duration kIdleDuration = 1s;
// Covers the late calls of a busy leader.
constexpr Duration kBurstDuration = 100ms;

double get_server_count(const Zone& zone) {
  return std::max(static_cast<double>(zone.get_servers().size()), kMinServerCount);
}

double get_running_limit(const Zone& zone) {
  const auto max_limit = static_cast<double>(zone.settings.max_chain_changes);
  return zone.settings.is_reflex_enabled
             ? max_limit
             : std::min(kRunningChangesPerServer * get_server_count(zone), max_limit);
}

double get_min_rate(const Zone& zone) {
  return static_cast<double>(zone.settings.chain_changes_per_minute) * get_server_count(zone) /
         to_seconds(1min);
}

}  // namespace

ChangeWindow::ChangeWindow(const Zone& zone)
    : zone_(zone),
      starts_(0, kMaxRatePerServer * kMinServerCount * to_seconds(kBurstDuration), zone.now) {
  starts_.fill();
}

double ChangeWindow::get_required_rate(const Zone& zone) {
  return std::min(get_min_rate(zone), get_running_limit(zone) / kChangeSeconds);
}

bool ChangeWindow::has_capacity(std::size_t running_count) const {
  return may_run(running_count) && starts_.get_tokens(zone_.now) >= 1;
}

bool ChangeWindow::may_run(std::size_t running_count) const {
  return static_cast<double>(running_count) < get_running_limit(zone_);
}

void ChangeWindow::begin_round(std::size_t waiting_count, bool is_limited) {
  peak_waiting_count_ = std::max(is_limited ? peak_waiting_count_ : 0, waiting_count);
  const double min_rate = get_min_rate(zone_);
  const double max_rate = std::max(kMaxRatePerServer * get_server_count(zone_), min_rate);
  const double backlog_rate = min_rate * static_cast<double>(peak_waiting_count_) /
                              (kBacklogPerServer * get_server_count(zone_));
  const double rate = guest_write_time_ < zone_.now - kIdleDuration
                          ? max_rate
                          : std::clamp(backlog_rate, min_rate, max_rate);
  starts_.set_rate(rate, std::max(rate * to_seconds(kBurstDuration), 1.0), zone_.now);
}

}  // namespace catena::recovery
