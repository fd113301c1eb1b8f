#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/clock.h"
#include "chain/owner_table.h"

namespace catena {

// What the head knows of whether the owner still runs. It asks the owner's gateway only while
// other clients wait, and counts only the time during which they do. Performs no I/O.
class OwnerMonitor {
 public:
  static constexpr Duration kExpiryTimeout = 30s;
  static constexpr Duration kAccessTimeout = 2s;
  // How long a first access waits for an owner that has given the volume up and does not write.
  static constexpr Duration kEndingTimeout = 10s;
  static constexpr std::size_t kMaxWaiterCount = 256;

  enum class Verdict : std::uint8_t {
    kUnknown,
    kAlive,   // It has run since the client began to wait.
    kSilent,  // Its gateway has not answered for kAccessTimeout since then; see also above.
    kEnded,
  };

  // Call for each request that waits for the owner of `state`, before the functions below.
  void record_wait(const OwnerTable::State& state, TimePoint now);
  // Continues the count of an earlier head, unless the owner has answered this one.
  void inherit_silence(Duration silence);
  [[nodiscard]] Duration get_silence() const { return elapsed_ - answer_time_; }
  // Returns whether the owner has ended, or has neither written nor been reported alive for
  // kExpiryTimeout.
  [[nodiscard]] bool should_release(bool never_expires) const {
    return has_ended_ || (!never_expires && get_silence() >= kExpiryTimeout);
  }
  // Returns whether a flush no longer waits for the owner. `is_void`: its writes have been voided.
  [[nodiscard]] bool should_pass_flush(bool is_void) const;
  // For a first access. Any verdict but kUnknown ends the client's wait.
  Verdict take_verdict(std::uint64_t client_number);
  // Returns the number of a query that is due now.
  std::optional<std::uint64_t> take_query_number();
  // Returns when the waiting client should ask again.
  [[nodiscard]] Duration get_retry_delay() const;

  void handle_answer(const proto::OwnerQuery& answer);

 private:
  struct Waiter {
    std::uint64_t first_query_number = 0;
    Duration start_time{};
  };

  // The acquisition that is monitored.
  std::uint64_t owner_number_ = 0;
  LogIndex acquire_index_ = 0;
  LogIndex last_write_index_ = 0;

  TimePoint last_wait_time_;
  Duration elapsed_{};      // While clients have waited. It is the clock of the times below.
  Duration answer_time_{};  // Of the last write or ALIVE.
  Duration ending_time_{};  // Of the last ENDING.
  Duration backoff_start_time_{};
  Duration next_query_time_{};

  std::uint64_t query_count_ = 0;
  std::uint64_t first_query_number_ = 0;  // About this acquisition.
  std::uint64_t alive_query_number_ = 0;  // The highest that was answered with ALIVE.
  bool has_answered_ = false;
  bool has_ended_ = false;
  std::map<std::uint64_t, Waiter> waiters_;  // By client number.
};

}  // namespace catena
