#include "recovery/change_window.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace catena::recovery {
namespace {

// A smaller zone has the limits of one with this many servers.
constexpr double kMinServerCount = 40;
constexpr double kRunningChangesPerServer = 4;
// The longest that a change is expected to count as running.
constexpr double kChangeSeconds = 1;

// A server returns to its chains over this time for each replica, up to the maximum.
constexpr Duration kRejoinInterval = 25ms;
constexpr Duration kMaxReturnDuration = 5s;
// A move or reordering restores no copy, so its change counts this many times.
constexpr double kMoveCost = 4;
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

double get_start_rate(const Zone& zone) {
  return static_cast<double>(zone.settings.chain_changes_per_minute) * get_server_count(zone) /
         to_seconds(1min);
}

// Returns a value in [0, 1). Multiples of an irrational number are spread evenly modulo 1.
double get_pair_fraction(ServerIndex joining_server, ServerIndex head) {
  return std::fmod((head * std::numbers::phi) + (joining_server * std::numbers::sqrt2), 1);
}

}  // namespace

ChangeWindow::ChangeWindow(const Zone& zone) : zone_(zone), starts_(0, 0, zone.now) {
  update_rate();
  starts_.fill();
}

double ChangeWindow::get_required_rate(const Zone& zone) {
  return std::min(get_start_rate(zone), get_running_limit(zone) / kChangeSeconds);
}

bool ChangeWindow::has_capacity(std::size_t running_count) const {
  return may_run(running_count) && starts_.get_tokens(zone_.now) >= 1;
}

bool ChangeWindow::may_run(std::size_t running_count) const {
  return static_cast<double>(running_count) < get_running_limit(zone_);
}

// Volumes with the same head and joining server get the same time, so that they form a batch.
TimePoint ChangeWindow::get_rejoin_time(const Volume& volume, const ReplicaList& members) const {
  TimePoint time = zone_.now;
  if (volume.copy_count < kMinMemberCount || zone_.settings.is_reflex_enabled) {
    return time;
  }
  for (const Replica* replica : members) {
    const Server& server = zone_.get_server(replica->server);
    const auto entry = return_times_.find(server.view.id);
    if (!replica->is_member() && entry != return_times_.end()) {
      const Duration duration =
          std::min(kRejoinInterval * std::ssize(server.volumes), kMaxReturnDuration);
      const double fraction = get_pair_fraction(server.index, volume.replicas.front().server);
      time = std::max(time, entry->second + from_seconds(fraction * to_seconds(duration)));
    }
  }
  return time;
}

void ChangeWindow::update_server(const ServerView& server) {
  if (server.is_reachable && !server.is_held_down) {
    return_times_.try_emplace(server.id, zone_.now);
  } else {
    return_times_.erase(server.id);
  }
}

void ChangeWindow::record_start(bool is_move) {
  starts_.consume(is_move ? kMoveCost : 1, zone_.now);
}

void ChangeWindow::update_rate() {
  const double rate = get_start_rate(zone_);
  starts_.set_rate(rate, std::max(rate * to_seconds(kBurstDuration), 1.0), zone_.now);
}

}  // namespace catena::recovery
