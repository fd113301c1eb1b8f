#include "chain/space_ledger.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/probe.h"
#include "wire/grant.h"

namespace catena {
namespace {

// Each new member takes this fraction of the remaining pool, so that it lasts for many volumes.
constexpr std::uint64_t kStandingCreditDivisor = 512;
// One volume pins at most this fraction of the available space, even if its chain stalls.
constexpr std::uint64_t kWindowDivisor = 8;
constexpr std::uint64_t kMaxWindowBlocks = 16 * kMiB / kBlockSize;
// A waiter then loses its priority, because stalled chains may hold the credit that it waits for.
constexpr Duration kWaiterPriorityDuration = 500ms;
// Outlasts an election. Without a leader nothing frees space, so writes then fail.
constexpr Duration kExpectationDuration = 10s;

std::uint64_t get_limit_blocks(const SpaceUsage& usage, SpaceLimit limit) {
  switch (limit) {
    case SpaceLimit::kRecovery:
      return usage.capacity_blocks * (100 - kSpaceReservePercent) / 100;
    case SpaceLimit::kAllocation:
      return usage.capacity_blocks + (usage.withheld_blocks / 2);
    case SpaceLimit::kOverwrite:
      return usage.capacity_blocks + (usage.withheld_blocks * 3 / 4);
    case SpaceLimit::kFirstBlock:
      return usage.capacity_blocks + (usage.withheld_blocks * 7 / 8);
    case SpaceLimit::kPhysical:
      break;
  }
  return usage.capacity_blocks + usage.withheld_blocks;
}

}  // namespace

SpaceLedger::SpaceLedger(const EventLoop& loop, const Store& store)
    : loop_(loop),
      store_(store),
      standing_credit_pool_(store.get_space_usage().withheld_blocks / 4) {}

std::uint64_t SpaceLedger::get_available_blocks(SpaceLimit limit) const {
  const SpaceUsage usage = store_.get_space_usage();
  const std::uint64_t stored_blocks = usage.used_blocks + usage.uncommitted_blocks;
  if (limit != SpaceLimit::kRecovery) {
    return subtract_saturating(get_limit_blocks(usage, limit), stored_blocks + unused_credit_);
  }
  // Tenants' credit is backed by the withheld blocks, so it does not count against the reserve.
  return std::min(
      subtract_saturating(get_limit_blocks(usage, limit), stored_blocks + unused_recovery_credit_),
      subtract_saturating(get_limit_blocks(usage, SpaceLimit::kAllocation),
                          stored_blocks + unused_credit_));
}

bool SpaceLedger::may_allocate() const {
  const SpaceUsage usage = store_.get_space_usage();
  return usage.used_blocks < usage.capacity_blocks;
}

void SpaceLedger::set_space_expected(bool is_expected) {
  expectation_end_time_ = is_expected ? loop_.get_time() + kExpectationDuration : TimePoint::min();
}

bool SpaceLedger::has_record_space(RecordLimit limit) const {
  const SpaceUsage usage = store_.get_space_usage();
  return usage.record_bytes * 100 < usage.max_record_bytes * std::to_underlying(limit);
}

bool SpaceLedger::is_credit_scarce() const {
  return get_available_blocks(SpaceLimit::kRecovery) < kMaxTransferBlockCount;
}

std::uint64_t SpaceLedger::count_awaited_blocks(const SpaceCredit& credit) const {
  const TimePoint now = waiters_.empty() ? TimePoint() : loop_.get_time();
  std::uint64_t block_count = 0;
  for (const Waiter& waiter : waiters_) {
    if (waiter.credit == &credit) {
      break;
    }
    block_count += now - waiter.start_time < kWaiterPriorityDuration ? waiter.missing_blocks : 0;
  }
  return block_count;
}

void SpaceLedger::update_waiter(const SpaceCredit& credit, std::uint64_t missing_blocks) {
  const auto waiter = std::ranges::find(waiters_, &credit, &Waiter::credit);
  if (waiter == waiters_.end()) {
    if (missing_blocks != 0) {
      waiters_.push_back({&credit, loop_.get_time(), missing_blocks});
    }
  } else if (missing_blocks != 0) {
    waiter->missing_blocks = missing_blocks;
  } else {
    waiters_.erase(waiter);
  }
}

SpaceCredit::SpaceCredit(SpaceLedger& ledger)
    : ledger_(ledger),
      standing_(
          std::min(ledger.standing_credit_pool_,
                   std::clamp<std::uint64_t>(ledger.standing_credit_pool_ / kStandingCreditDivisor,
                                             1, kMaxTransferBlockCount))) {
  ledger_.standing_credit_pool_ -= standing_;
}

SpaceCredit::~SpaceCredit() {
  start_round();
  ledger_.standing_credit_pool_ += standing_;
}

void SpaceCredit::start_round() {
  consume(unused_);
  consumed_ = 0;
  ledger_.update_waiter(*this, 0);
}

void SpaceCredit::consume(std::uint64_t block_count) {
  const std::uint64_t covered = std::min(block_count, unused_);
  unused_ -= covered;
  ledger_.unused_credit_ -= covered;
  const std::uint64_t covered_for_recovery = std::min(covered, unused_for_recovery_);
  unused_for_recovery_ -= covered_for_recovery;
  ledger_.unused_recovery_credit_ -= covered_for_recovery;
  consumed_ += block_count;
}

bool SpaceCredit::has_space_for_first_block(SpaceLimit limit) const {
  if (limit == SpaceLimit::kOverwrite) {
    return ledger_.get_available_blocks(SpaceLimit::kFirstBlock) != 0;
  }
  // Each write to a partial member of a full store may allocate.
  return limit == SpaceLimit::kAllocation && ledger_.may_allocate() &&
         ledger_.get_available_blocks(SpaceLimit::kOverwrite) != 0;
}

bool SpaceCredit::refill(std::uint64_t demand, std::uint64_t minimum,
                         std::uint64_t uncommitted_blocks, SpaceLimit limit) {
  std::uint64_t available =
      subtract_saturating(ledger_.get_available_blocks(limit), ledger_.count_awaited_blocks(*this));
  if (minimum == 1 && available + unused_ + uncommitted_blocks == 0 &&
      has_space_for_first_block(limit)) {
    count_probe("chain.first_block_granted");
    available = 1;
  }
  if (unused_ + available < minimum) {
    // A temporary member is replaced instead of waiting.
    const SpaceUsage usage = ledger_.store_.get_space_usage();
    const bool can_wait = demand != 0 && limit != SpaceLimit::kRecovery &&
                          usage.used_blocks + minimum <= get_limit_blocks(usage, limit);
    ledger_.update_waiter(*this, can_wait ? minimum - unused_ : 0);
    return false;
  }
  ledger_.update_waiter(*this, 0);
  if (!ledger_.waiters_.empty()) {
    demand = std::min(demand, minimum);
  }
  const std::uint64_t max_window = std::clamp<std::uint64_t>(
      available / kWindowDivisor, kMaxTransferBlockCount, kMaxWindowBlocks);
  const std::uint64_t window = std::max(standing_, std::min(demand, max_window));
  const std::uint64_t missing = subtract_saturating(window, unused_ + uncommitted_blocks);
  const std::uint64_t granted = std::min(missing, available);
  unused_ += granted;
  ledger_.unused_credit_ += granted;
  if (limit == SpaceLimit::kRecovery) {
    unused_for_recovery_ += granted;
    ledger_.unused_recovery_credit_ += granted;
  }
  return granted == missing;
}

bool RecoveryReservation::try_reserve(std::uint64_t block_count, std::uint64_t floor_blocks) {
  const SpaceUsage usage = ledger_.store_.get_space_usage();
  const std::uint64_t unavailable =
      usage.used_blocks + ledger_.recovery_reservations_ + floor_blocks;
  if (block_count > subtract_saturating(usage.capacity_blocks, unavailable)) {
    return false;
  }
  blocks_ += block_count;
  ledger_.recovery_reservations_ += block_count;
  return true;
}

void RecoveryReservation::release(std::uint64_t block_count) {
  block_count = std::min(block_count, blocks_);
  blocks_ -= block_count;
  ledger_.recovery_reservations_ -= block_count;
}

}  // namespace catena
