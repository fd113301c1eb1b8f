#pragma once

#include <functional>

#include "base/lifetime.h"
#include "chain/context.h"
#include "chain/replica_log.h"

namespace catena {

// Returns the time on this server's clock at which `grant` expires.
inline TimePoint get_expiry(const proto::Grant& grant) {
  return TimePoint(Duration(static_cast<Duration::rep>(grant.expiry_clock_ns())));
}

// The destination's side of one grant. It pulls blocks; the source enforces the rate.
class GrantedTask {
 public:
  using State = proto::GrantReport::State;

  // `on_end` runs once, when the task finishes, fails or its grant expires.
  GrantedTask(ChainContext& context, ReplicaLog& log, proto::Grant grant, Callback on_end);
  virtual ~GrantedTask() = default;

  void start();
  // Applies a renewal or a cancellation of the same grant.
  void renew(const proto::Grant& grant);
  void end(State state);

  [[nodiscard]] std::uint64_t get_grant_id() const { return grant_.id(); }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] std::uint64_t get_copied_bytes() const { return copied_bytes_; }

 protected:
  // Begins the work at the replica's cursor. It runs again after each restart.
  virtual void run() = 0;
  virtual void handle_restart() = 0;
  virtual void handle_end() {}  // Runs before the end is reported.
  // Runs instead of the callback of an install that does not fit above the reserve.
  virtual void handle_reserve_reached() { end(proto::GrantReport::OUT_OF_SPACE); }

  // The callbacks of the following run only on success, that of `fetch` once for each batch. A
  // failure ends the task, and an outdated layer restarts it.
  void fetch(BlockQuery query, std::move_only_function<void(FetchedBlocks)> callback,
             int attempt_count = 1);
  // Never takes free space below the reserve. A batch that only replaces blocks needs none.
  void install(BlockBatch batch, Callback callback);
  // Abandons the work in progress, because the layout has changed here or at the source.
  void restart();

  [[nodiscard]] const proto::Grant& get_grant() const { return grant_; }
  [[nodiscard]] ChainContext& get_context() const { return context_; }
  [[nodiscard]] ReplicaLog& get_log() const { return log_; }
  [[nodiscard]] Lifetime& get_lifetime() { return lifetime_; }

 private:
  ChainContext& context_;
  ReplicaLog& log_;
  proto::Grant grant_;
  Callback on_end_;
  TimePoint start_time_;
  State state_ = proto::GrantReport::RUNNING;
  std::uint64_t copied_bytes_ = 0;
  int restart_count_ = 0;  // With `restart_layout_index_`.
  LogIndex restart_layout_index_ = 0;
  RecoveryAccount& account_;
  Timer expiry_timer_;
  Lifetime lifetime_;
};

}  // namespace catena
