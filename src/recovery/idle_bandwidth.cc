// The part of CopyQueue that lends unused bandwidth to transfers that are no recovery.
#include <algorithm>

#include "recovery/copy_queue.h"
#include "wire/grant.h"

namespace catena::recovery {
namespace {

// One transfer takes at most this part of a budget, so that a new repair starts at once.
constexpr std::uint64_t kShareDivisor = 2;
constexpr std::uint64_t kPreferredBurstBytes = 4 * kMiB;

}  // namespace

std::optional<IdleBandwidth> CopyQueue::reserve_idle_bandwidth(std::span<const NodeId> servers) {
  if (servers.empty() || !may_grant() ||
      (!waiting_.empty() && waiting_.begin()->first.urgency < kScrubUrgency)) {
    return std::nullopt;
  }
  std::uint64_t max_use_count = 2;
  for (const NodeId server : servers) {
    max_use_count = std::max<std::uint64_t>(max_use_count, std::ranges::count(servers, server));
  }
  const GrantBudgets budgets(zone_);
  const std::uint64_t rate =
      std::min(budgets.server_bandwidth / max_use_count,
               std::min(budgets.rack_bandwidth, budgets.zone_bandwidth) / servers.size()) /
      kShareDivisor;
  const IdleBandwidth bandwidth{
      .id = next_grant_id_++,
      .rate = std::max<std::uint64_t>(rate, 1),
      .burst_bytes = get_grant_burst_bytes(rate, kPreferredBurstBytes) / kBlockSize * kBlockSize};
  for (const NodeId server : servers) {
    const ServerIndex index = zone_.find_server(server);
    const std::optional<Route> route =
        index == kNoServer ? std::nullopt
                           : std::optional(ledger_.make_route(index, index, kPreferredBurstBytes));
    if (!route || ledger_.get_available_rate(*route) < bandwidth.rate) {
      release_idle_bandwidth(bandwidth);
      return std::nullopt;
    }
    ledger_.add_grant(*route, bandwidth.rate);
    idle_routes_.emplace(bandwidth.id, *route);
  }
  return bandwidth;
}

void CopyQueue::release_idle_bandwidth(const IdleBandwidth& bandwidth) {
  const auto [begin, end] = idle_routes_.equal_range(bandwidth.id);
  std::for_each(begin, end,
                [&](const auto& entry) { ledger_.remove_grant(entry.second, bandwidth.rate); });
  idle_routes_.erase(begin, end);
}

}  // namespace catena::recovery
