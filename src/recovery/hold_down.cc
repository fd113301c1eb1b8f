#include "recovery/hold_down.h"

#include <algorithm>
#include <limits>
#include <tuple>
#include <vector>

#include "base/probe.h"

namespace catena::recovery {
namespace {

constexpr std::size_t kCorrelatedPercent = 10;
// The hold-downs of a correlated fault end together; their volumes are revisited over several
// calls.
constexpr std::size_t kMaxRefreshCount = 4000;

}  // namespace

bool HoldDown::detect_correlation() const {
  struct Counts {
    std::size_t total = 0;
    std::size_t unreachable = 0;
  };
  Counts zone_counts;
  std::vector<Counts> rack_counts(zone_.get_topology().get_rack_count());
  for (const Server& server : zone_.get_servers()) {
    const bool is_planned_outage = server.view.is_in_maintenance && server.outage_start_time;
    if (server.view.is_lost || server.is_overdue || is_planned_outage) {
      continue;
    }
    for (Counts* counts : {&zone_counts, &rack_counts[server.get_rack()]}) {
      ++counts->total;
      counts->unreachable += server.outage_start_time ? 1 : 0;
    }
  }
  // The failure of one server is independent, however small the zone or its rack.
  const auto is_rack_down = [](Counts rack) {
    return rack.unreachable > 1 && rack.unreachable == rack.total;
  };
  return (zone_counts.unreachable > 1 &&
          zone_counts.unreachable * 100 > zone_counts.total * kCorrelatedPercent) ||
         std::ranges::any_of(rack_counts, is_rack_down);
}

TimePoint HoldDown::get_replacement_time(const Server& server) const {
  const RecoverySettings& settings = zone_.settings;
  const TimePoint start_time =
      server.outage_start_time.value_or(server.held_down_time.value_or(zone_.now));
  const TimePoint correlated_time = start_time + settings.correlated_replace_delay;
  if (is_correlated_) {
    return correlated_time;
  }
  // The last servers to return from a long correlated fault get a hold-down of their own.
  const TimePoint independent_time = start_time + settings.replace_delay;
  if (!last_correlated_time_) {
    return independent_time;
  }
  return std::max(independent_time,
                  std::min(correlated_time, *last_correlated_time_ + settings.replace_delay));
}

void HoldDown::update_correlation() {
  const bool was_correlated = std::exchange(is_correlated_, detect_correlation());
  if (is_correlated_) {
    last_correlated_time_ = zone_.now;
    if (!was_correlated) {
      count_probe("recovery.correlated_fault");
      consumed_bytes_ = 0;
    }
    allowance_bytes_ = (zone_.get_total_headroom() + consumed_bytes_) / 2;
  }
}

// A server stays overdue when its fault becomes correlated, but not when the operator asks to wait.
void HoldDown::apply_raised_delays() {
  std::vector<std::tuple<Server*, bool, bool>> previous_flags;
  for (Server& server : zone_.get_servers()) {
    if (server.is_overdue || server.is_overdue_while_held_down) {
      previous_flags.emplace_back(&server, std::exchange(server.is_overdue, false),
                                  server.is_overdue_while_held_down);
    }
  }
  update_correlation();
  for (const auto& [server, was_overdue, was_overdue_while_held_down] : previous_flags) {
    const bool has_expired = zone_.now >= get_replacement_time(*server);
    server->is_overdue = was_overdue && has_expired;
    server->is_overdue_while_held_down = was_overdue_while_held_down && has_expired;
    if (!has_expired) {
      zone_.refresh_volumes_of(*server);
    }
  }
}

void HoldDown::update() {
  const RecoverySettings& settings = zone_.settings;
  if (settings.replace_delay > replace_delay_ ||
      settings.correlated_replace_delay > correlated_replace_delay_) {
    apply_raised_delays();
  }
  replace_delay_ = settings.replace_delay;
  correlated_replace_delay_ = settings.correlated_replace_delay;
  update_correlation();
  std::size_t refresh_count = 0;
  for (Server& server : zone_.get_servers()) {
    if (refresh_count >= kMaxRefreshCount) {
      break;
    }
    const bool is_replaceable = server.outage_start_time && !server.view.is_in_maintenance;
    const bool is_overdue =
        is_replaceable && (server.is_overdue || zone_.now >= get_replacement_time(server));
    const bool is_overdue_for_single_copy =
        server.outage_start_time &&
        zone_.now >= *server.outage_start_time + zone_.settings.single_copy_delay;
    const bool is_overdue_while_held_down =
        server.held_down_time && !server.view.is_in_maintenance &&
        (server.is_overdue_while_held_down || zone_.now >= get_replacement_time(server));
    if (is_overdue != server.is_overdue ||
        is_overdue_while_held_down != server.is_overdue_while_held_down ||
        is_overdue_for_single_copy != server.is_overdue_for_single_copy) {
      server.is_overdue = is_overdue;
      server.is_overdue_for_single_copy = is_overdue_for_single_copy;
      server.is_overdue_while_held_down = is_overdue_while_held_down;
      refresh_count += server.volumes.size();
      zone_.refresh_volumes_of(server);
    }
  }
}

std::uint64_t HoldDown::get_copy_allowance() const {
  return is_correlated_ && !zone_.settings.is_reflex_enabled
             ? subtract_saturating(allowance_bytes_, consumed_bytes_)
             : std::numeric_limits<std::uint64_t>::max();
}

}  // namespace catena::recovery
