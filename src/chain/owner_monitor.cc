#include "chain/owner_monitor.h"

#include <algorithm>

namespace catena {
namespace {

// A longer interval between two waiting requests means that the chain did not serve, or that nobody
// waited. After kIdleTimeout, the earlier silence no longer counts either.
constexpr Duration kMaxCountedInterval = 1s;
constexpr Duration kIdleTimeout = 20s;
// After this long without a query, the owner gets kAccessTimeout to answer one.
constexpr Duration kStaleSilenceAge = 5s;
// For an owner that an earlier first access has found silent. A migrating guest pauses this long.
constexpr Duration kVoidOwnerTimeout = 200ms;
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 100ms;
constexpr int kRetryDelayDivisor = 4;
constexpr int kRetryCountPerQuery = 4;

}  // namespace

void OwnerMonitor::record_wait(const OwnerTable::State& state, TimePoint now) {
  const Duration interval = now - std::exchange(last_wait_time_, now);
  // Voiding the writes of a silent owner does not end its silence.
  const bool is_same_owner = state.owner.number == owner_number_ &&
                             (state.acquire_index == acquire_index_ || state.acquire_index == 0);
  if (!is_same_owner || interval >= kIdleTimeout) {
    owner_number_ = state.owner.number;
    acquire_index_ = state.acquire_index;
    answer_time_ = backoff_start_time_ = next_query_time_ = elapsed_;
    first_query_number_ = query_count_ + 1;
    last_write_index_ = state.last_write_index;
    has_answered_ = has_ended_ = false;
    waiters_.clear();
  } else {
    // An owner outlasts its expiry if only flushes have waited for it, and may have returned since.
    const Duration stale_age =
        get_silence() >= kExpiryTimeout ? kMaxCountedInterval : kStaleSilenceAge;
    elapsed_ += std::min(interval, kMaxCountedInterval);
    if (interval >= stale_age) {
      answer_time_ = std::max(answer_time_, elapsed_ - (kExpiryTimeout - kAccessTimeout));
    }
  }
  if (std::exchange(last_write_index_, state.last_write_index) != state.last_write_index) {
    answer_time_ = elapsed_;
    has_answered_ = true;
  }
}

// The earlier count may be old, so this head still asks for kAccessTimeout.
void OwnerMonitor::inherit_silence(Duration silence) {
  if (!has_answered_) {
    answer_time_ =
        std::min(answer_time_, elapsed_ - std::min(silence, kExpiryTimeout - kAccessTimeout));
  }
}

bool OwnerMonitor::should_pass_flush(bool is_void) const {
  return has_ended_ ||
         get_silence() >= (is_void && !has_answered_ ? kVoidOwnerTimeout : kAccessTimeout);
}

OwnerMonitor::Verdict OwnerMonitor::take_verdict(std::uint64_t client_number) {
  if (has_ended_) {
    return Verdict::kEnded;
  }
  const auto entry = waiters_.find(client_number);
  if (entry == waiters_.end()) {
    // A client that is dropped only begins its wait again.
    if (waiters_.size() == kMaxWaiterCount) {
      waiters_.erase(waiters_.begin());
    }
    waiters_[client_number] = {query_count_ + 1, elapsed_};
    backoff_start_time_ = next_query_time_ = elapsed_;
    return Verdict::kUnknown;
  }
  const bool is_alive = alive_query_number_ >= entry->second.first_query_number;
  const Duration progress_time = std::max(entry->second.start_time, answer_time_);
  if (!is_alive && elapsed_ - std::max(progress_time, ending_time_) < kAccessTimeout &&
      elapsed_ - progress_time < kEndingTimeout) {
    return Verdict::kUnknown;
  }
  waiters_.erase(entry);
  return is_alive ? Verdict::kAlive : Verdict::kSilent;
}

std::optional<std::uint64_t> OwnerMonitor::take_query_number() {
  if (elapsed_ < next_query_time_) {
    return std::nullopt;
  }
  next_query_time_ = elapsed_ + (kRetryCountPerQuery * get_retry_delay());
  return ++query_count_;
}

Duration OwnerMonitor::get_retry_delay() const {
  return std::clamp((elapsed_ - backoff_start_time_) / kRetryDelayDivisor, kMinRetryDelay,
                    kMaxRetryDelay);
}

void OwnerMonitor::handle_answer(const proto::OwnerQuery& answer) {
  if (answer.client_number() != owner_number_ || answer.query_number() < first_query_number_ ||
      answer.query_number() > query_count_ || answer.state() == proto::OwnerQuery::UNKNOWN) {
    return;
  }
  (answer.state() == proto::OwnerQuery::ENDING ? ending_time_ : answer_time_) = elapsed_;
  has_answered_ = true;
  has_ended_ |= answer.state() == proto::OwnerQuery::ENDED;
  if (answer.state() == proto::OwnerQuery::ALIVE) {
    alive_query_number_ = std::max(alive_query_number_, answer.query_number());
  }
}

}  // namespace catena
