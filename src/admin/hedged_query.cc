#include "admin/hedged_query.h"

#include <algorithm>

#include "base/background_thread.h"

namespace catena {
namespace {

constexpr Duration kHedgeDelay = 200ms;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kAttemptTimeout = 3s;  // The service answers a read within 2 s.
constexpr Duration kChainWait = 8s;  // What the leader may add for a volume's list of snapshots.

enum class AttemptKind : std::uint8_t { kNoAnswer, kRedirect, kRefusal, kStale, kCurrent };

AttemptKind get_kind(const AdminAttempt& attempt) {
  if (!is_retryable(attempt.result)) {
    return attempt.staleness ? AttemptKind::kStale : AttemptKind::kCurrent;
  }
  if (!attempt.leader_address.empty()) {
    return AttemptKind::kRedirect;
  }
  return attempt.retry_after > 0s ? AttemptKind::kRefusal : AttemptKind::kNoAnswer;
}

Duration get_chain_wait(const HttpRequest& request) {
  return request.target.ends_with("/snapshots") ? kChainWait : 0s;
}

auto get_rank(const AdminAttempt& attempt) {
  return std::pair(get_kind(attempt), attempt.staleness.value_or(Staleness()).get_rank());
}

}  // namespace

HedgedQuery::Outcome HedgedQuery::run(ReplicaConnection& connection, Clock::time_point stale_time,
                                      Clock::time_point deadline) {
  {
    const std::lock_guard lock(mutex_);
    contact_time_ = Clock::now();
    hedge_time_ = contact_time_ + kHedgeDelay;
    best_.address = connection.address;
    start_worker(std::move(connection));
  }
  wait_for_outcome(stale_time, deadline);
  for (Worker& worker : workers_) {
    worker.thread.join();
    if (worker.connection.address == best_.address) {
      connection = std::move(worker.connection);
      // The interruption may come too late for its request, and would then fail the next one.
      connection.http.discard_interruption();
    }
  }
  return std::move(best_);
}

void HedgedQuery::wait_for_outcome(Clock::time_point stale_time, Clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  while (true) {
    const AttemptKind kind = get_kind(best_.attempt);
    Clock::time_point end_time =
        std::min(deadline, kind == AttemptKind::kStale
                               ? stale_time
                               : contact_time_ + kUnreachableTimeout + get_chain_wait(request_));
    if (is_every_replica_unreachable()) {
      end_time = std::min(end_time, stale_time);
    }
    if (kind == AttemptKind::kCurrent || Clock::now() >= end_time) {
      break;
    }
    if (!leader_address_.empty()) {
      ask_replica(leader_address_);
    }
    if (Clock::now() >= hedge_time_) {
      hedge_time_ = Clock::time_point::max();
      std::ranges::for_each(addresses_, [this](const auto& address) { ask_replica(address); });
    }
    changed_.wait_until(lock, std::min(end_time, hedge_time_));
  }
  is_finished_ = true;
  changed_.notify_all();
  for (Worker& worker : workers_) {
    if (worker.is_sending) {
      worker.connection.http.interrupt();
    }
  }
}

bool HedgedQuery::is_every_replica_unreachable() const {
  return workers_.size() >= addresses_.size() &&
         std::ranges::all_of(workers_, &Worker::is_unreachable);
}

void HedgedQuery::start_worker(ReplicaConnection connection) {
  Worker& worker = workers_.emplace_back(Worker{std::move(connection)});
  worker.thread = start_background_thread([this, &worker] { repeat_request(worker); });
}

void HedgedQuery::ask_replica(const std::string& address) {
  if (std::ranges::any_of(
          workers_, [&](const Worker& worker) { return worker.connection.address == address; })) {
    return;
  }
  if (Result<HttpClient> http = HttpClient::create(tls_)) {
    start_worker({std::move(*http), address});
  }
}

void HedgedQuery::repeat_request(Worker& worker) {
  std::unique_lock lock(mutex_);
  while (!is_finished_) {
    worker.is_sending = true;
    lock.unlock();
    AdminAttempt attempt =
        worker.connection.send_request(request_, kAttemptTimeout + get_chain_wait(request_));
    lock.lock();
    worker.is_sending = false;
    if (is_finished_) {
      return;
    }
    worker.is_unreachable = !attempt.has_reached_replica;
    const Duration delay = attempt.retry_after + kRetryDelay;
    record_attempt(std::move(attempt), worker.connection.address);
    changed_.wait_for(lock, delay, [this] { return is_finished_; });
  }
}

void HedgedQuery::record_attempt(AdminAttempt attempt, const std::string& address) {
  if (attempt.has_reached_replica) {
    contact_time_ = Clock::now();
  }
  if (attempt.leader_address.empty()) {
    hedge_time_ = std::min(hedge_time_, Clock::now());
  } else {
    leader_address_ = attempt.leader_address;
  }
  best_.retry_after_count += attempt.retry_after > 0s ? 1 : 0;
  if (get_rank(attempt) >= get_rank(best_.attempt)) {
    best_.attempt = std::move(attempt);
    best_.address = address;
  }
  changed_.notify_all();
}

}  // namespace catena
