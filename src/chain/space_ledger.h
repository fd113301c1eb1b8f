#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <vector>

#include "io/event_loop.h"
#include "store/store.h"

namespace catena {

// How far a write may fill the store. Each level leaves space for the ones after it.
enum class SpaceLimit : std::uint8_t {
  kRecovery,    // Up to the reserve of 5% of the capacity, less what recovery has claimed.
  kAllocation,  // The capacity and half of the withheld blocks.
  kOverwrite,   // The capacity and three quarters of the withheld blocks.
  kFirstBlock,  // The capacity and seven eighths of the withheld blocks; see SpaceCredit::refill.
  kPhysical,    // Everything; for reconciliation and for replacing blocks.
};

// How far a record may fill the store's space for uncommitted records, in percent. Credit does not
// bound them, because a trim needs none.
enum class RecordLimit : std::uint8_t {
  kPipelined = 25,
  kFirst = 75,  // The only one of its replica, so that stalled volumes do not block the others.
  kReconciliation = 99,
};

class SpaceCredit;
class SpaceLedger;

// The space that recovery may still allocate for one replica. Each block that a partial replica
// lacks counts against the reserve, whether a backfill, a chain change or a guest's overwrite
// stores it. Only its growth beyond those blocks is the tenant's.
class RecoveryAccount {
 public:
  // The missing blocks of a temporary member, all of whose writes are recovery's.
  static constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();

  RecoveryAccount(SpaceLedger& ledger, VolumeId volume) : ledger_(ledger), volume_(volume) {}
  RecoveryAccount(const RecoveryAccount&) = delete;
  RecoveryAccount& operator=(const RecoveryAccount&) = delete;

  // Counts from the replica's present size.
  void set_missing_blocks(std::uint64_t block_count);
  // Deducts the replica's growth from its missing and reserved blocks.
  void record_growth();
  // Sets space aside for a backfill. That binds the rest of recovery, but not tenants' writes.
  // Fails if free space minus all claims would be below `floor_blocks`.
  [[nodiscard]] bool try_reserve(std::uint64_t block_count, std::uint64_t floor_blocks);
  void release_reservation();

  [[nodiscard]] bool has_missing_blocks() const { return missing_blocks_ != 0; }
  // Returns whether the missing blocks exceed the headroom, which then limits every write.
  [[nodiscard]] bool is_limited() const {
    return has_missing_blocks() && missing_blocks_ > get_headroom();
  }
  // Returns whether `block_count` blocks would fit if all credit and uncommitted blocks were
  // returned.
  [[nodiscard]] bool may_fit_later(std::uint64_t block_count) const;
  // Returns the blocks that the replica may allocate, besides its unused credit.
  [[nodiscard]] std::uint64_t get_available_blocks() const;

 private:
  friend class SpaceCredit;
  friend class SpaceLedger;

  // Amounts that are promised and not yet stored.
  struct Claim {
    std::uint64_t reserved_blocks = 0;
    std::uint64_t credit_blocks = 0;  // Unused credit that may store missing blocks.
    std::uint64_t total_blocks = 0;   // Both are for the same blocks, so this is the larger one.
  };

  // Returns the blocks that the replica may allocate, including those that it has claimed.
  [[nodiscard]] std::uint64_t get_headroom() const;
  void update_claim(std::uint64_t reserved_blocks);

  SpaceLedger& ledger_;
  VolumeId volume_;
  std::uint64_t peak_used_blocks_ = 0;
  std::uint64_t missing_blocks_ = 0;
  std::uint64_t unused_credit_ = 0;
  Claim claim_;
};

// The space of one store that is promised but not yet written. All amounts are blocks.
class SpaceLedger {
 public:
  SpaceLedger(const EventLoop& loop, const Store& store);

  // The account exists until remove_account, which requires that it claims nothing.
  RecoveryAccount& get_account(VolumeId volume);
  void remove_account(VolumeId volume);

  // Returns the blocks that are neither stored nor promised as credit, up to `limit`.
  [[nodiscard]] std::uint64_t get_available_blocks(SpaceLimit limit) const;
  // Returns whether live data is below the capacity.
  [[nodiscard]] bool may_allocate() const;
  // Returns whether the reserve stays free if all requested credit and all reservations are used.
  [[nodiscard]] bool is_credit_above_reserve() const {
    return get_recovery_headroom(claims_.reserved_blocks + requested_credit_) != 0;
  }
  // Returns whether the config leader has recently said that recovery will free space here.
  [[nodiscard]] bool is_space_expected() const { return loop_.get_time() < expectation_end_time_; }
  void set_space_expected(bool is_expected);
  [[nodiscard]] bool has_record_space(RecordLimit limit) const;
  // Returns whether the largest write may be refused credit.
  [[nodiscard]] bool is_credit_scarce() const;
  [[nodiscard]] std::uint64_t get_recovery_reservations() const { return claims_.reserved_blocks; }
  // Returns the blocks that count against the reserve and are neither used nor reserved.
  [[nodiscard]] std::uint64_t get_pending_blocks() const {
    return store_.get_space_usage().uncommitted_blocks + claims_.total_blocks -
           claims_.reserved_blocks;
  }

 private:
  friend class RecoveryAccount;
  friend class SpaceCredit;

  // A write that lacks `missing_blocks` of credit, which other volumes hold.
  struct Waiter {
    const SpaceCredit* credit = nullptr;
    TimePoint start_time;
    std::uint64_t missing_blocks = 0;
  };

  // Returns the blocks above the reserve that are neither stored nor among `claimed_blocks`.
  [[nodiscard]] std::uint64_t get_recovery_headroom(std::uint64_t claimed_blocks) const;
  // Returns the blocks that `credit` must leave to the waiters before it.
  [[nodiscard]] std::uint64_t count_awaited_blocks(const SpaceCredit& credit) const;
  // Removes the waiter if `missing_blocks` is 0.
  void update_waiter(const SpaceCredit& credit, std::uint64_t missing_blocks);

  const EventLoop& loop_;
  const Store& store_;
  std::vector<Waiter> waiters_;  // Oldest first.
  std::uint64_t unused_credit_ = 0;
  std::uint64_t requested_credit_ = 0;  // The part of it whose volumes have a demand.
  std::uint64_t standing_credit_pool_;
  std::map<VolumeId, RecoveryAccount> accounts_;
  RecoveryAccount::Claim claims_;  // The sums over `accounts_`.
  TimePoint expectation_end_time_ = TimePoint::min();
};

// One member's promise to its head that it can store data records. A chain that runs on credit
// never waits for space in the middle of a write, so a full disk cannot stall or deadlock it.
class SpaceCredit {
 public:
  explicit SpaceCredit(RecoveryAccount& account);
  SpaceCredit(const SpaceCredit&) = delete;
  SpaceCredit& operator=(const SpaceCredit&) = delete;
  ~SpaceCredit();

  // Withdraws the unused credit and counts from zero.
  void start_round();
  void consume(std::uint64_t block_count);
  // Raises the limit until unused credit plus `uncommitted_blocks` meets `demand`, or a small
  // standing amount without demand. Returns false if `limit` prevented that. Grants nothing if the
  // unused credit could not reach `minimum`, which leaves the space to others that can use it.
  // While others wait for credit, it grants only `minimum`, and serves them in order.
  // A write of one block may exceed a tenant's `limit` by one level if its volume has neither
  // credit nor uncommitted blocks, so that stalled volumes do not block the others.
  bool refill(std::uint64_t demand, std::uint64_t minimum, std::uint64_t uncommitted_blocks,
              SpaceLimit limit);

  // Both count from the start of the round.
  [[nodiscard]] std::uint64_t get_consumed() const { return consumed_; }
  [[nodiscard]] std::uint64_t get_limit() const { return consumed_ + get_unused(); }
  [[nodiscard]] std::uint64_t get_unused() const { return account_.unused_credit_; }

 private:
  [[nodiscard]] bool has_space_for_first_block(SpaceLimit limit) const;
  void set_unused(std::uint64_t block_count);

  SpaceLedger& ledger_;
  RecoveryAccount& account_;
  std::uint64_t standing_;
  std::uint64_t consumed_ = 0;
  bool is_requested_ = false;  // In this round.
};

}  // namespace catena
