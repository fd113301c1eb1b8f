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
  std::vector<ServerIndex> indexes;
  for (const NodeId server : servers) {
    if (indexes.emplace_back(zone_.find_server(server)) == kNoServer) {
      return std::nullopt;
    }
  }
  const auto get_host = [this](ServerIndex index) {
    return zone_.get_server(index).location[kHostLevel];
  };
  std::uint64_t max_server_uses = 2;
  std::uint64_t max_host_uses = 1;
  for (const ServerIndex index : indexes) {
    max_server_uses = std::max<std::uint64_t>(max_server_uses, std::ranges::count(indexes, index));
    max_host_uses = std::max<std::uint64_t>(max_host_uses,
                                            std::ranges::count(indexes, get_host(index), get_host));
  }
  const GrantBudgets budgets(zone_);
  const std::uint64_t rate =
      std::min({budgets.server_bandwidth / max_server_uses, budgets.host_bandwidth / max_host_uses,
                std::min(budgets.rack_bandwidth, budgets.zone_bandwidth) / servers.size()}) /
      kShareDivisor;
  const IdleBandwidth bandwidth{
      .id = next_grant_id_++,
      .rate = std::max<std::uint64_t>(rate, 1),
      .burst_bytes = get_grant_burst_bytes(rate, kPreferredBurstBytes) / kBlockSize * kBlockSize};
  for (const ServerIndex index : indexes) {
    const Route route = ledger_.make_route(index, index, kPreferredBurstBytes);
    if (ledger_.get_available_rate(route) < bandwidth.rate) {
      release_idle_bandwidth(bandwidth);
      return std::nullopt;
    }
    ledger_.add_grant(route, bandwidth.rate);
    idle_routes_.emplace(bandwidth.id, route);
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
