#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "base/block.h"
#include "base/ids.h"
#include "io/event_loop.h"

namespace catena {

// Bounds the memory of one thread's requests and replies per connection, volume, tenant and thread
// (journal/design/gateway-memory.md). A request reserves all of its memory before it starts and
// never waits for more, so waiting cannot deadlock. It gets the memory from the first pool that
// admits it:
//
// - The private pool, which each connection has to itself.
// - The share pool. Each consumer may hold a fraction of what is still free at the level above it,
//   so one that holds little is admitted however much the others hold.
// - The queued pool, which admits requests of any size in their order of arrival. A request that
//   would hold it while it waits for something else is skipped.
//
// Must outlive its accounts and reservations.
class MemoryBudget {
  struct Usage;

 public:
  enum class Pool : std::uint8_t { kPrivate, kShare, kQueued };
  struct Limits {
    std::size_t share_bytes;
    std::size_t share_divisor;  // A child may hold the free share_bytes divided by this.
    std::size_t queued_bytes;   // The last request that is admitted may exceed it.
    std::size_t connection_count;
    std::size_t extra_connection_count;  // Connections other than the first of each volume.
  };
  static constexpr std::size_t kPrivateBytes = 64 * kKiB;
  // Each queued_bytes exceeds the one below it by more than the largest request.
  static constexpr Limits kVolumeLimits{16 * kMiB, 4, 8 * kMiB, 128, 128};
  static constexpr Limits kTenantLimits{32 * kMiB, 8, 48 * kMiB, 8192, 256};
  static constexpr Limits kThreadLimits{64 * kMiB, 2, 88 * kMiB, 16384, 512};

  // Returns its bytes to the budget when it is destroyed, which may be after its account.
  class Reservation {
   public:
    Reservation(std::shared_ptr<Usage> usage, Pool pool, std::size_t byte_count);
    Reservation(Reservation&&) = default;
    Reservation& operator=(Reservation&&) = delete;
    ~Reservation();

   private:
    std::shared_ptr<Usage> usage_;
    Pool pool_;
    std::size_t byte_count_;
  };

  class GrantHandler {
   public:
    virtual ~GrantHandler() = default;
    // The account's next call of reserve succeeds, or is_queued_pool_stalled is true.
    virtual void handle_memory_granted() = 0;
    // Asked before a grant from the queued pool. If it returns false, the account keeps waiting.
    virtual bool prepare_queued_request() { return true; }
  };

  // The memory of one connection.
  class Account {
   public:
    Account(MemoryBudget& budget, VolumeId volume, const std::string& tenant,
            GrantHandler& handler);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // After it has returned nullopt, `byte_count` must stay the same until it succeeds.
    std::optional<Reservation> reserve(std::size_t byte_count);
    // Ends any wait, and uses only the private and the share pool.
    std::optional<Reservation> reserve_without_waiting(std::size_t byte_count);
    // Returns whether the queued pool is exhausted, and has released nothing for a second.
    [[nodiscard]] bool is_queued_pool_stalled() const;
    // Returns whether `volume` holds memory of this account's innermost exhausted queued pool.
    [[nodiscard]] bool is_blocked_by(VolumeId volume) const;
    [[nodiscard]] std::size_t get_reserved_bytes() const;
    // Returns whether this account holds memory that an account without any is waiting for.
    [[nodiscard]] bool is_blocking_others() const;

   private:
    friend class MemoryBudget;
    bool try_grant(bool may_use_queued_pool);
    void stop_waiting();

    MemoryBudget& budget_;
    GrantHandler& handler_;
    std::shared_ptr<Usage> usage_;
    std::size_t requested_bytes_ = 0;
    std::optional<Reservation> grant_;
    std::optional<std::list<Account*>::iterator> wait_position_;
    Timer grant_timer_;
  };

  explicit MemoryBudget(EventLoop& loop);
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;
  ~MemoryBudget();

  [[nodiscard]] bool has_connection_capacity(VolumeId volume, const std::string& tenant) const;
  [[nodiscard]] std::size_t get_reserved_bytes() const;
  [[nodiscard]] std::size_t get_waiting_count() const { return waiting_accounts_.size(); }

 private:
  template <typename Key>
  using UsageMap = absl::flat_hash_map<Key, std::weak_ptr<Usage>>;

  template <typename Key>
  std::shared_ptr<Usage> get_usage(UsageMap<Key>& usages, const Key& key, const Limits& limits,
                                   std::shared_ptr<Usage> parent);
  void grant_waiting_accounts();

  EventLoop& loop_;
  std::shared_ptr<Usage> thread_usage_;
  UsageMap<std::string> tenant_usages_;
  UsageMap<VolumeId> volume_usages_;
  std::list<Account*> waiting_accounts_;  // Oldest first.
  std::uint64_t scan_number_ = 0;         // Counts the calls of grant_waiting_accounts.
  Timer release_timer_;  // Runs from a release in an exhausted queued pool until the next scan.
  Timer retry_timer_;
};

}  // namespace catena
