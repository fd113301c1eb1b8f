#include "recovery/change_window.h"

#include <algorithm>
#include <limits>

namespace catena::recovery {
namespace {

// A smaller zone has the limits of one with this many servers.
constexpr double kMinServerCount = 40;
constexpr double kRunningChangesPerServer = 4;
// The longest that a change is expected to count as running.
constexpr double kChangeSeconds = 1;

// Changes per second. With 200 replicas on each server, every chain can change in under 6 s.
constexpr double kMaxRatePerServer = 12;
constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();
// Per period of the GuestLatencyMonitor.
constexpr double kIncreaseFactor = 1.25;
constexpr double kDecreaseFactor = 0.5;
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
      rate_(kUnlimitedRate),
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

void ChangeWindow::begin_round(bool has_backlog) {
  using Level = GuestLatencyMonitor::Level;
  const std::optional<Level> level =
      guest_latency_.finish_period(zone_.now, !has_backlog, zone_.get_servers().size());
  if (level == Level::kNoLoad) {
    rate_ = kUnlimitedRate;
  } else if (level) {
    // A rate that has not been used says nothing about its effect.
    rate_ *= level == Level::kNormal && has_backlog ? kIncreaseFactor : kDecreaseFactor;
  }
  const double min_rate = get_min_rate(zone_);
  const double max_rate = std::max(kMaxRatePerServer * get_server_count(zone_), min_rate);
  rate_ = std::clamp(rate_, min_rate, max_rate);
  starts_.set_rate(rate_, std::max(rate_ * to_seconds(kBurstDuration), 1.0), zone_.now);
}

}  // namespace catena::recovery
