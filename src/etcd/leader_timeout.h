#pragma once

#include "base/clock.h"

namespace catena {

// Decides when a follower has missed the leader for long enough to campaign. An election stops the
// chain changes for seconds, so neither the follower's own pauses nor silences like the leader's
// recent ones cause one. Not thread-safe.
class LeaderTimeout {
 public:
  // The longest time between two calls of record_check while this process runs.
  static constexpr Duration kCheckInterval = 100ms;

  // Forgets the silences of the previous leader.
  void record_new_leader(TimePoint now);
  // For a commit or a message of the leader.
  void record_contact(TimePoint now);
  void record_closed_connection() { is_leader_suspected_ = true; }
  void record_check(TimePoint now);

  [[nodiscard]] TimePoint get_contact_time() const { return contact_time_; }
  [[nodiscard]] TimePoint get_deadline() const;

 private:
  TimePoint contact_time_;  // Advanced by this process's pauses since.
  TimePoint check_time_;
  Duration peak_silence_{};  // It decays.
  bool is_leader_suspected_ = false;
};

}  // namespace catena
