#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <thread>

#include "admin/replica_connection.h"

namespace catena {

// Sends a request that only reads to one replica, and to all of them if that one fails or is slow.
// Each replica has a thread that repeats the request, so a silent one delays no other.
class HedgedQuery {
 public:
  using Clock = std::chrono::steady_clock;

  struct Outcome {
    AdminAttempt attempt;
    std::string address;  // Of the replica that made the attempt.
    std::size_t retry_after_count = 0;
  };

  HedgedQuery(const TlsFiles& tls, std::span<const std::string> addresses, HttpRequest request)
      : tls_(tls), addresses_(addresses), request_(std::move(request)) {}

  // Returns the first current answer, or from `stale_time` on the best stale one, or at `deadline`
  // the most informative error. That comes at `stale_time` if no replica accepts a connection.
  // Starts with `connection`, and replaces it with the one of the outcome. Call it once.
  Outcome run(ReplicaConnection& connection, Clock::time_point stale_time,
              Clock::time_point deadline);

 private:
  struct Worker {
    ReplicaConnection connection;
    // Guarded by `mutex_`.
    bool is_sending = false;
    bool is_unreachable = false;  // In its last attempt.
    std::jthread thread;
  };

  // These require `mutex_`.
  void start_worker(ReplicaConnection connection);
  void ask_replica(const std::string& address);
  void record_attempt(AdminAttempt attempt, const std::string& address);
  [[nodiscard]] bool is_every_replica_unreachable() const;

  void wait_for_outcome(Clock::time_point stale_time, Clock::time_point deadline);
  void repeat_request(Worker& worker);

  const TlsFiles& tls_;
  std::span<const std::string> addresses_;
  const HttpRequest request_;

  std::mutex mutex_;
  std::condition_variable changed_;
  Outcome best_{{make_error(ErrorCode::kUnavailable, "no replica has answered")}};
  std::string leader_address_;
  Clock::time_point hedge_time_;
  Clock::time_point contact_time_;
  bool is_finished_ = false;
  std::list<Worker> workers_;
};

}  // namespace catena
