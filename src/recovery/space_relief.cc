#include "recovery/space_relief.h"

#include <algorithm>

#include "base/probe.h"
#include "recovery/budget.h"

namespace catena::recovery {
namespace {

// Moves start above this forecast, which recovery alone never causes, and end at kHighUsage.
constexpr double kPressureUsage = 1 - (static_cast<double>(kSpaceReservePercent) / 100);
// Shares of the budget: what a copy achieves, and the growth for which the moves start in time.
constexpr double kCopyShare = 0.8;
constexpr double kCoveredGrowthShare = 0.5;
// A move that takes this many times its transfer time is no longer relied on.
constexpr double kOverdueFactor = 4;
// Servers report at different times. When all of them start to grow, those that have not reported
// it yet would look like destinations.
constexpr Duration kConfirmationDelay = kGrowthHorizon / 10;
// As urgent as a volume with one copy.
constexpr std::uint8_t kReliefUrgency = 1;
constexpr std::size_t kMaxServerReliefCount = 64;
constexpr std::size_t kMaxFailedSearchCount = 32;
constexpr std::size_t kMaxWorkCount = 20'000;

double get_copy_rate(const Zone& zone) {
  return kCopyShare * static_cast<double>(get_smallest_budget(zone.settings));
}

// Returns the bytes that tenants allocate at `growth_rate` for each byte that is copied.
double get_growth_ratio(const Zone& zone, double growth_rate) {
  return std::min(growth_rate / get_copy_rate(zone), kCoveredGrowthShare / kCopyShare);
}

}  // namespace

void SpaceRelief::relieve_servers() {
  work_count_ = 0;
  const std::size_t server_count = zone_.get_servers().size();
  for (std::size_t count = 0; count < server_count && work_count_ < kMaxWorkCount; ++count) {
    server_cursor_ = (server_cursor_ + 1) % server_count;
    const Server& server = zone_.get_server(server_cursor_);
    Forecast forecast = may_be_under_pressure(server) ? make_forecast(server) : Forecast();
    if (forecast.usage <= kPressureUsage) {
      pressure_times_.erase(server.index);
      continue;
    }
    if (zone_.now <
        pressure_times_.try_emplace(server.index, zone_.now).first->second + kConfirmationDelay) {
      continue;
    }
    move_replicas(server, forecast, false);
    if (forecast.usage >= 1) {
      move_replicas(server, forecast, true);
    }
  }
}

// Bounds make_forecast from above without visiting a volume.
bool SpaceRelief::may_be_under_pressure(const Server& server) const {
  const double copy_growth_bytes = get_growth_ratio(zone_, server.growth.get_rate(zone_.now)) *
                                   static_cast<double>(server.view.used_bytes);
  return server.is_up() && server.view.capacity_bytes > 0 &&
         server.get_usage(server.get_growth_bytes(zone_.now) + copy_growth_bytes) > kPressureUsage;
}

SpaceRelief::Forecast SpaceRelief::make_forecast(const Server& server) {
  work_count_ += server.volumes.size();
  Forecast forecast;
  double added_bytes = 0;
  double growth_rate = 0;
  double unallocated_bytes = 0;  // Of the volumes that grow.
  for (const VolumeId id : server.volumes) {
    Volume& volume = *zone_.find_volume(id);
    const Replica& replica = *volume.find_replica(server.index);
    const auto bytes = static_cast<double>(replica.used_bytes);
    if (replica.is_departing(zone_.now)) {
      added_bytes -= bytes;
      continue;
    }
    const double growth_bytes = volume.get_growth_bytes(replica, zone_.now);
    added_bytes += growth_bytes;
    if (growth_bytes >= kBlockSize) {
      growth_rate += replica.growth.get_rate(zone_.now);
      unallocated_bytes +=
          static_cast<double>(volume.get_max_bytes(replica)) - bytes - growth_bytes;
    }
    if (!replica.is_moving_for_space() && volume.is_full(replica) && zone_.is_present(replica) &&
        zone_.now >= volume.next_new_copy_time) {
      forecast.candidates.push_back({&volume, bytes, growth_bytes});
    }
  }
  std::ranges::stable_sort(forecast.candidates, {}, &Candidate::bytes);

  // A move frees its space only when it ends. If the replicas move one after another, the server is
  // fullest just before one of these ends.
  const double growth_ratio = get_growth_ratio(zone_, growth_rate);
  double peak_bytes = 0;
  double freed_bytes = 0;
  for (const Candidate& candidate : forecast.candidates) {
    const double allocated_bytes =
        std::min(growth_ratio * (freed_bytes + candidate.bytes), unallocated_bytes);
    peak_bytes = std::max(peak_bytes, allocated_bytes - freed_bytes);
    freed_bytes += candidate.bytes;
  }
  forecast.usage = server.get_usage(added_bytes + peak_bytes);
  const auto free_bytes =
      static_cast<double>(subtract_saturating(server.view.capacity_bytes, server.view.used_bytes));
  forecast.max_timely_bytes = get_copy_rate(zone_) * free_bytes / std::max(growth_rate, 1.0) / 2;
  return forecast;
}

// Prefers the largest replica that is needed whole and moves in time, then the smallest. Empty ones
// go last: they free nothing, but their tenants must escape a volume that fills the server alone.
void SpaceRelief::move_replicas(const Server& server, Forecast& forecast, bool may_reduce_spread) {
  const auto capacity_bytes = static_cast<double>(server.view.capacity_bytes);
  std::vector<Candidate> remaining = std::exchange(forecast.candidates, {});
  double total_bytes = 0;
  while (!remaining.empty() && forecast.usage > kHighUsage &&
         moves_.get_move_count(server.index) < kMaxServerReliefCount &&
         forecast.candidates.size() < kMaxFailedSearchCount) {
    const double max_bytes =
        std::min((forecast.usage - kHighUsage) * capacity_bytes, forecast.max_timely_bytes);
    auto chosen = std::ranges::upper_bound(remaining, max_bytes, {}, &Candidate::bytes);
    if (chosen == remaining.end() ||
        (chosen != remaining.begin() && std::prev(chosen)->bytes > 0)) {
      --chosen;
    }
    const Candidate candidate = *chosen;
    remaining.erase(chosen);
    const ServerIndex destination =
        choose_destination(server, forecast, candidate, may_reduce_spread);
    if (destination == kNoServer) {
      forecast.candidates.push_back(candidate);
      forecast.max_timely_bytes = std::min(forecast.max_timely_bytes, candidate.bytes / 2);
      continue;
    }
    count_probe("recovery.relieve_server");
    // A replica that has not grown may only be stalled, and would otherwise cost its destination
    // nothing.
    zone_.get_server(destination)
        .growth.add_rate(server.growth.get_rate(zone_.now) / std::max(server.member_count, 1U),
                         zone_.now);
    total_bytes += candidate.bytes;
    const Duration delay = from_seconds(kOverdueFactor * total_bytes / get_copy_rate(zone_));
    moves_.start_move(*candidate.volume, server.index,
                      {.destination = destination,
                       .urgency = kReliefUrgency,
                       .kind = MoveKind::kRelief,
                       .due_time = zone_.now + kGrowthHorizon + delay});
    forecast.usage -= (candidate.bytes + candidate.growth_bytes) / capacity_bytes;
  }
  forecast.candidates.insert(forecast.candidates.end(), remaining.begin(), remaining.end());
  std::ranges::stable_sort(forecast.candidates, {}, &Candidate::bytes);
}

ServerIndex SpaceRelief::choose_destination(const Server& server, const Forecast& forecast,
                                            const Candidate& candidate, bool may_reduce_spread) {
  PlacementRequest request = moves_.make_request(*candidate.volume, server.index);
  const Conflicts conflicts = placement_.count_conflicts(server, request.peers);
  request.filter = [&](const Server& destination) {
    const double usage =
        moves_.get_forecast_usage(destination, candidate.bytes + candidate.growth_bytes);
    // A growing volume may move to a server that it fills much later.
    const bool has_space = usage <= kHighUsage ||
                           (usage + kMinUsageGap <= forecast.usage &&
                            moves_.get_forecast_usage(destination, candidate.bytes) <= kHighUsage);
    // Forecasts that differ only by the order in which tenants write are no reason to move.
    const bool is_better =
        destination.get_usage(0) + kMinUsageGap <= server.get_usage(0) ||
        2 * destination.growth.get_rate(zone_.now) <= server.growth.get_rate(zone_.now);
    if (!has_space || !is_better ||
        moves_.get_move_count(destination.index) >= kMaxServerReliefCount) {
      return false;
    }
    const Conflicts new_conflicts = placement_.count_conflicts(destination, request.peers);
    return new_conflicts <= conflicts ||
           (may_reduce_spread && new_conflicts[kHostLevel] < request.peers.size());
  };
  work_count_ += zone_.get_servers().size();
  return placement_.choose_server(request);
}

}  // namespace catena::recovery
