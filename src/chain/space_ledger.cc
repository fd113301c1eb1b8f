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

RecoveryAccount& SpaceLedger::get_account(VolumeId volume) {
  return accounts_.try_emplace(volume, *this, volume).first->second;
}

void SpaceLedger::remove_account(VolumeId volume) {
  const RecoveryAccount& account = get_account(volume);
  CATENA_CHECK(account.claim_.total_blocks == 0 && account.unused_credit_ == 0,
               "volume={} is removed with claimed_blocks={} unused_credit={}", volume,
               account.claim_.total_blocks, account.unused_credit_);
  accounts_.erase(volume);
}

std::uint64_t SpaceLedger::get_available_blocks(SpaceLimit limit) const {
  // Tenants' credit is backed by the withheld blocks, so it does not count against the reserve.
  if (limit == SpaceLimit::kRecovery) {
    return std::min(get_recovery_headroom(claims_.total_blocks),
                    get_available_blocks(SpaceLimit::kAllocation));
  }
  const SpaceUsage usage = store_.get_space_usage();
  return subtract_saturating(get_limit_blocks(usage, limit),
                             usage.used_blocks + usage.uncommitted_blocks + unused_credit_);
}

std::uint64_t SpaceLedger::get_recovery_headroom(std::uint64_t claimed_blocks) const {
  const SpaceUsage usage = store_.get_space_usage();
  return subtract_saturating(get_limit_blocks(usage, SpaceLimit::kRecovery),
                             usage.used_blocks + usage.uncommitted_blocks + claimed_blocks);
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

SpaceCredit::SpaceCredit(RecoveryAccount& account)
    : ledger_(account.ledger_),
      account_(account),
      standing_(
          std::min(ledger_.standing_credit_pool_,
                   std::clamp<std::uint64_t>(ledger_.standing_credit_pool_ / kStandingCreditDivisor,
                                             1, kMaxTransferBlockCount))) {
  CATENA_CHECK(get_unused() == 0, "volume={} already has unused_credit={}", account.volume_,
               get_unused());
  ledger_.standing_credit_pool_ -= standing_;
}

SpaceCredit::~SpaceCredit() {
  start_round();
  ledger_.standing_credit_pool_ += standing_;
}

void SpaceCredit::start_round() {
  set_unused(0);
  is_requested_ = false;
  consumed_ = 0;
  ledger_.update_waiter(*this, 0);
}

void SpaceCredit::consume(std::uint64_t block_count) {
  set_unused(subtract_saturating(get_unused(), block_count));
  consumed_ += block_count;
}

void SpaceCredit::set_unused(std::uint64_t block_count) {
  CATENA_CHECK(get_unused() <= ledger_.unused_credit_, "volume={} has unused_credit={} of total={}",
               account_.volume_, get_unused(), ledger_.unused_credit_);
  ledger_.requested_credit_ += is_requested_ ? block_count - get_unused() : 0;
  ledger_.unused_credit_ += block_count - std::exchange(account_.unused_credit_, block_count);
  account_.update_claim(account_.claim_.reserved_blocks);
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
  const std::uint64_t unused = get_unused();
  if (demand != 0 && !std::exchange(is_requested_, true)) {
    ledger_.requested_credit_ += unused;
  }
  std::uint64_t available =
      subtract_saturating(limit == SpaceLimit::kRecovery ? account_.get_available_blocks()
                                                         : ledger_.get_available_blocks(limit),
                          ledger_.count_awaited_blocks(*this));
  if (minimum == 1 && available + unused + uncommitted_blocks == 0 &&
      has_space_for_first_block(limit)) {
    count_probe("chain.first_block_granted");
    available = 1;
  }
  if (unused + available < minimum) {
    // A member at the reserve is replaced instead of waiting.
    const SpaceUsage usage = ledger_.store_.get_space_usage();
    const bool can_wait = demand != 0 && limit != SpaceLimit::kRecovery &&
                          usage.used_blocks + minimum <= get_limit_blocks(usage, limit);
    ledger_.update_waiter(*this, can_wait ? minimum - unused : 0);
    return false;
  }
  ledger_.update_waiter(*this, 0);
  if (!ledger_.waiters_.empty()) {
    demand = std::min(demand, minimum);
  }
  // A member that pinned the last space above the reserve would have the others replaced.
  const std::uint64_t min_window =
      limit == SpaceLimit::kRecovery ? minimum : kMaxTransferBlockCount;
  const std::uint64_t max_window =
      std::max(std::min(available / kWindowDivisor, kMaxWindowBlocks), min_window);
  const std::uint64_t window = std::max(standing_, std::min(demand, max_window));
  const std::uint64_t missing = subtract_saturating(window, unused + uncommitted_blocks);
  const std::uint64_t granted = std::min(missing, available);
  set_unused(unused + granted);
  return granted == missing;
}

void RecoveryAccount::set_missing_blocks(std::uint64_t block_count) {
  record_growth();
  peak_used_blocks_ = ledger_.store_.get_used_blocks(volume_);
  missing_blocks_ = block_count;
  update_claim(claim_.reserved_blocks);
}

// The store counts an overwritten block until it has read the old entry, so only a new peak of the
// lower bound is growth.
void RecoveryAccount::record_growth() {
  if (missing_blocks_ == 0 && claim_.reserved_blocks == 0) {
    return;
  }
  const std::uint64_t growth =
      subtract_saturating(ledger_.store_.get_min_used_blocks(volume_), peak_used_blocks_);
  peak_used_blocks_ += growth;
  missing_blocks_ = subtract_saturating(missing_blocks_, growth);
  update_claim(subtract_saturating(claim_.reserved_blocks, growth));
}

bool RecoveryAccount::try_reserve(std::uint64_t block_count, std::uint64_t floor_blocks) {
  record_growth();
  const SpaceUsage usage = ledger_.store_.get_space_usage();
  const std::uint64_t unavailable =
      usage.used_blocks + ledger_.claims_.total_blocks - claim_.total_blocks + floor_blocks;
  if (block_count > subtract_saturating(usage.capacity_blocks, unavailable)) {
    return false;
  }
  set_missing_blocks(std::max(missing_blocks_, block_count));
  update_claim(block_count);
  return true;
}

void RecoveryAccount::release_reservation() { update_claim(0); }

// Tenants may have taken space that was reserved. The reservations then share what is left.
std::uint64_t RecoveryAccount::get_headroom() const {
  const Claim& claims = ledger_.claims_;
  return std::max(
      ledger_.get_recovery_headroom(claims.total_blocks - claim_.total_blocks),
      std::min(claim_.reserved_blocks,
               ledger_.get_recovery_headroom(claims.credit_blocks - claim_.credit_blocks)));
}

std::uint64_t RecoveryAccount::get_available_blocks() const {
  // While all missing blocks fit, it makes no difference whether credit or a backfill stores them.
  const std::uint64_t headroom = get_headroom();
  return std::min(
      subtract_saturating(headroom, missing_blocks_ > headroom ? claim_.credit_blocks : 0),
      ledger_.get_available_blocks(SpaceLimit::kAllocation));
}

bool RecoveryAccount::may_fit_later(std::uint64_t block_count) const {
  const SpaceUsage usage = ledger_.store_.get_space_usage();
  return usage.used_blocks + ledger_.claims_.reserved_blocks - claim_.reserved_blocks +
             block_count <=
         get_limit_blocks(usage, SpaceLimit::kRecovery);
}

void RecoveryAccount::update_claim(std::uint64_t reserved_blocks) {
  Claim& claims = ledger_.claims_;
  CATENA_CHECK(claim_.reserved_blocks <= claims.reserved_blocks &&
                   claim_.credit_blocks <= claims.credit_blocks &&
                   claim_.total_blocks <= claims.total_blocks &&
                   claims.total_blocks <= claims.reserved_blocks + claims.credit_blocks,
               "volume={} claims block_count={} of total={} with reserved={} credit={}", volume_,
               claim_.total_blocks, claims.total_blocks, claims.reserved_blocks,
               claims.credit_blocks);
  const std::uint64_t credit_blocks = std::min(missing_blocks_, unused_credit_);
  const Claim previous = std::exchange(
      claim_, {reserved_blocks, credit_blocks, std::max(reserved_blocks, credit_blocks)});
  claims.reserved_blocks += claim_.reserved_blocks - previous.reserved_blocks;
  claims.credit_blocks += claim_.credit_blocks - previous.credit_blocks;
  claims.total_blocks += claim_.total_blocks - previous.total_blocks;
}

}  // namespace catena
