#include "admin/request_limiter.h"

#include <algorithm>

namespace catena {

Status RequestLimiter::admit_request(const std::string& account, double cost, TimePoint now,
                                     bool may_wait) {
  const auto [entry, is_new] =
      accounts_.try_emplace(account, Account{{kCostPerSecond, kMaxBurstCost, now}});
  Account& state = entry->second;
  if (is_new) {
    state.budget.fill();
  }
  // Beyond half of the total, each account gets one request, so a few busy ones exclude nobody.
  const std::size_t account_limit =
      pending_count_ < kMaxPendingCount / 2 ? kMaxPendingCountPerAccount : 1;
  if (state.pending_count >= account_limit ||
      pending_count_ >= (may_wait ? kMaxPendingCountForWaits : kMaxPendingCount)) {
    return make_error(ErrorCode::kUnavailable, "{} has too many requests in progress", account);
  }
  // A costly request leaves a debt. Waiting for its whole cost would let cheap ones starve it.
  if (state.budget.get_tokens(now) < kQueryCost) {
    return make_error(ErrorCode::kUnavailable, "{} exceeds its rate of requests", account);
  }
  state.budget.consume(std::min(cost, kMaxBurstCost), now);
  ++state.pending_count;
  ++pending_count_;
  return {};
}

void RequestLimiter::finish_request(const std::string& account) {
  --accounts_.at(account).pending_count;
  --pending_count_;
}

}  // namespace catena
