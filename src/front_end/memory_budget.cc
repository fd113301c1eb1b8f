#include "front_end/memory_budget.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "base/probe.h"

namespace catena {
namespace {

// Other connections' releases in the share pool are too frequent to start a scan each.
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kStalledPoolAge = 1s;

}  // namespace

// A node of the tree of thread, tenants, volumes and connections. Its counts include its children.
struct MemoryBudget::Usage {
  MemoryBudget& budget;
  Limits limits{};  // Unused for a connection.
  std::shared_ptr<Usage> parent;
  std::array<std::size_t, 3> pool_bytes{};
  std::size_t connection_count = 0;
  std::size_t extra_connection_count = 0;
  // The last scan in which the queued pool at this level refused an account that holds nothing.
  std::optional<std::uint64_t> starved_scan_number;
  TimePoint queued_change_time;  // Of the last reservation or release in the queued pool.

  std::size_t& get_bytes(Pool pool) { return pool_bytes[std::to_underlying(pool)]; }
  [[nodiscard]] std::size_t get_total_bytes() const {
    return std::reduce(pool_bytes.begin(), pool_bytes.end());
  }
  void add_bytes(Pool pool, std::ptrdiff_t byte_count) {
    for (Usage* level = this; level != nullptr; level = level->parent.get()) {
      level->get_bytes(pool) += byte_count;
      if (pool == Pool::kQueued) {
        level->queued_change_time = budget.loop_.get_time();
      }
    }
  }
  bool is_exhausted() { return get_bytes(Pool::kQueued) >= limits.queued_bytes; }

  bool has_share(std::size_t byte_count) {
    for (Usage* usage = this; usage->parent; usage = usage->parent.get()) {
      const Limits& parent_limits = usage->parent->limits;
      const std::size_t free_bytes =
          parent_limits.share_bytes - usage->parent->get_bytes(Pool::kShare);
      if (usage->get_bytes(Pool::kShare) + byte_count > free_bytes / parent_limits.share_divisor) {
        return false;
      }
    }
    return true;
  }

  Usage* find_exhausted_ancestor() const {
    Usage* usage = parent.get();
    while (usage != nullptr && !usage->is_exhausted()) {
      usage = usage->parent.get();
    }
    return usage;
  }
};

MemoryBudget::Reservation::Reservation(std::shared_ptr<Usage> usage, Pool pool,
                                       std::size_t byte_count)
    : usage_(std::move(usage)), pool_(pool), byte_count_(byte_count) {
  usage_->add_bytes(pool, static_cast<std::ptrdiff_t>(byte_count));
}

MemoryBudget::Reservation::~Reservation() {
  if (usage_ == nullptr) {
    return;
  }
  MemoryBudget& budget = usage_->budget;
  if (pool_ == Pool::kQueued && !budget.waiting_accounts_.empty() &&
      !budget.release_timer_.is_running() && usage_->find_exhausted_ancestor() != nullptr) {
    budget.release_timer_.start(0ns, [&budget] { budget.grant_waiting_accounts(); });
  }
  usage_->add_bytes(pool_, -static_cast<std::ptrdiff_t>(byte_count_));
}

template <typename Key>
std::shared_ptr<MemoryBudget::Usage> MemoryBudget::get_usage(UsageMap<Key>& usages, const Key& key,
                                                             const Limits& limits,
                                                             std::shared_ptr<Usage> parent) {
  std::weak_ptr<Usage>& entry = usages[key];
  std::shared_ptr<Usage> usage = entry.lock();
  if (usage == nullptr) {
    usage.reset(new Usage{*this, limits, std::move(parent)}, [&usages, key](const Usage* unused) {
      usages.erase(key);
      delete unused;
    });
    entry = usage;
  }
  return usage;
}

MemoryBudget::Account::Account(MemoryBudget& budget, VolumeId volume, const std::string& tenant,
                               GrantHandler& handler)
    : budget_(budget),
      handler_(handler),
      usage_(std::make_shared<Usage>(budget)),
      grant_timer_(budget.loop_) {
  usage_->parent = budget.get_usage(
      budget.volume_usages_, volume, kVolumeLimits,
      budget.get_usage(budget.tenant_usages_, tenant, kTenantLimits, budget.thread_usage_));
  const bool is_extra = usage_->parent->connection_count > 0;
  for (Usage* level = usage_->parent.get(); level != nullptr; level = level->parent.get()) {
    ++level->connection_count;
    level->extra_connection_count += is_extra ? 1 : 0;
  }
}

MemoryBudget::Account::~Account() {
  stop_waiting();
  const bool is_extra = usage_->parent->connection_count > 1;
  for (Usage* level = usage_->parent.get(); level != nullptr; level = level->parent.get()) {
    --level->connection_count;
    level->extra_connection_count -= is_extra ? 1 : 0;
  }
}

std::optional<MemoryBudget::Reservation> MemoryBudget::Account::reserve(std::size_t byte_count) {
  requested_bytes_ = byte_count;
  // Memory that was just released belongs to the accounts that were waiting for it.
  if (grant_ || try_grant(!budget_.release_timer_.is_running())) {
    grant_timer_.cancel();
    std::optional<Reservation> reservation = std::move(grant_);
    grant_.reset();
    return reservation;
  }
  if (!wait_position_) {
    count_probe("front_end.wait_for_memory");
    wait_position_ = budget_.waiting_accounts_.insert(budget_.waiting_accounts_.end(), this);
    if (!budget_.retry_timer_.is_running()) {
      budget_.retry_timer_.start(kRetryInterval,
                                 [&budget = budget_] { budget.grant_waiting_accounts(); });
    }
  }
  return std::nullopt;
}

std::optional<MemoryBudget::Reservation> MemoryBudget::Account::reserve_without_waiting(
    std::size_t byte_count) {
  stop_waiting();
  requested_bytes_ = byte_count;
  return try_grant(false) ? reserve(byte_count) : std::nullopt;
}

bool MemoryBudget::Account::is_queued_pool_stalled() const {
  const Usage* exhausted = usage_->find_exhausted_ancestor();
  return exhausted != nullptr &&
         budget_.loop_.get_time() - exhausted->queued_change_time >= kStalledPoolAge;
}

bool MemoryBudget::Account::is_blocked_by(VolumeId volume) const {
  const auto entry = budget_.volume_usages_.find(volume);
  if (entry == budget_.volume_usages_.end()) {
    return false;
  }
  const std::shared_ptr<Usage> holder = entry->second.lock();
  const Usage* exhausted = usage_->find_exhausted_ancestor();
  return holder->get_bytes(Pool::kQueued) > 0 &&
         (exhausted == holder->parent.get() || exhausted == budget_.thread_usage_.get());
}

bool MemoryBudget::Account::try_grant(bool may_use_queued_pool) {
  if (usage_->get_bytes(Pool::kPrivate) + requested_bytes_ <= kPrivateBytes) {
    grant_.emplace(usage_, Pool::kPrivate, requested_bytes_);
  } else if (usage_->has_share(requested_bytes_)) {
    grant_.emplace(usage_, Pool::kShare, requested_bytes_);
  } else if (may_use_queued_pool && usage_->find_exhausted_ancestor() == nullptr &&
             handler_.prepare_queued_request()) {
    grant_.emplace(usage_, Pool::kQueued, requested_bytes_);
  } else {
    return false;
  }
  stop_waiting();
  return true;
}

void MemoryBudget::Account::stop_waiting() {
  if (wait_position_) {
    budget_.waiting_accounts_.erase(*wait_position_);
    wait_position_.reset();
  }
}

std::size_t MemoryBudget::Account::get_reserved_bytes() const { return usage_->get_total_bytes(); }

bool MemoryBudget::Account::is_blocking_others() const {
  for (Usage* level = usage_->parent.get(); level != nullptr; level = level->parent.get()) {
    if (level->starved_scan_number == budget_.scan_number_) {
      return usage_->get_bytes(Pool::kQueued) > 0;
    }
  }
  return false;
}

MemoryBudget::MemoryBudget(EventLoop& loop)
    : loop_(loop),
      thread_usage_(std::make_shared<Usage>(*this, kThreadLimits)),
      release_timer_(loop),
      retry_timer_(loop) {}

MemoryBudget::~MemoryBudget() = default;

void MemoryBudget::grant_waiting_accounts() {
  release_timer_.cancel();
  ++scan_number_;
  const bool had_waiting_accounts = !waiting_accounts_.empty();
  for (auto position = waiting_accounts_.begin(); position != waiting_accounts_.end();) {
    Account& account = **position++;
    bool is_ready = account.try_grant(true);
    if (Usage* exhausted = account.usage_->find_exhausted_ancestor();
        exhausted != nullptr && account.get_reserved_bytes() == 0) {
      exhausted->starved_scan_number = scan_number_;
      is_ready = account.is_queued_pool_stalled();
    }
    if (is_ready) {
      account.grant_timer_.start(0ns, [&account] { account.handler_.handle_memory_granted(); });
    }
  }
  if (had_waiting_accounts && !retry_timer_.is_running()) {
    retry_timer_.start(kRetryInterval, [this] { grant_waiting_accounts(); });
  }
}

bool MemoryBudget::has_connection_capacity(VolumeId volume, const std::string& tenant) const {
  const auto find_usage = [](const auto& usages, const auto& key) {
    const auto entry = usages.find(key);
    return entry == usages.end() ? nullptr : entry->second.lock();
  };
  const auto volume_usage = find_usage(volume_usages_, volume);
  const bool is_extra = volume_usage != nullptr && volume_usage->connection_count > 0;
  return std::ranges::none_of(
      std::array{volume_usage, find_usage(tenant_usages_, tenant), thread_usage_},
      [is_extra](const std::shared_ptr<Usage>& usage) {
        return usage != nullptr && (usage->connection_count >= usage->limits.connection_count ||
                                    (is_extra && usage->extra_connection_count >=
                                                     usage->limits.extra_connection_count));
      });
}

std::size_t MemoryBudget::get_reserved_bytes() const { return thread_usage_->get_total_bytes(); }

}  // namespace catena
