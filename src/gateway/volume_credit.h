#pragma once

#include <cstdint>

#include "gateway/base_latency.h"
#include "gateway/credit.h"

namespace catena {

// Limits the cost that one volume has in flight in one direction (journal/design/fair-sharing.md).
//
// A volume is heavy while it has a deep queue for most of the time, so a burst is never limited.
// While the zone has a light volume, a heavy one draws on a Credit that follows its latency
// relative to its BaseLatency. Each function's `byte_count` is the data that a request or message
// transfers.
class VolumeCredit {
 public:
  // `hop_count` is the usual number of servers that a message visits.
  VolumeCredit(ZoneSharing& zone, int hop_count, TimePoint now)
      : zone_(zone), hop_count_(hop_count), update_time_(now) {}

  // Returns whether the next fragment of a request may be sent. True without any message.
  [[nodiscard]] bool has_capacity(std::uint64_t byte_count, TimePoint arrival_time) const;
  // Returns the maximum size of the next fragment of a large request, a multiple of kBlockSize.
  [[nodiscard]] std::uint64_t get_fragment_size() const;

  void add_message(std::uint64_t byte_count, TimePoint now);
  // Called before remove_message for a message that has succeeded.
  void record_answer(std::uint64_t byte_count, TimePoint send_time, TimePoint now);
  void remove_message(std::uint64_t byte_count, TimePoint now);
  // A refused message may wait for hours, for space or a damaged block, and loads no server
  // meanwhile. So it counts only against Credit::kMax. It is reset before remove_message.
  void set_refused(std::uint64_t byte_count, bool is_refused, TimePoint now);

  // The volume is waiting while it has a request for which has_capacity is false.
  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  void set_waiting(bool is_waiting, TimePoint now);
  // Returns for how long requests have waited for less than the full window since the last call.
  Duration take_wait_time(TimePoint now);

 private:
  [[nodiscard]] std::uint64_t get_cost() const { return small_cost_ + large_cost_; }
  void advance_time(TimePoint now);

  ZoneSharing& zone_;
  int hop_count_;
  BaseLatency base_;
  Credit credit_{Credit::kMax};
  std::uint64_t small_cost_ = 0;  // In flight, as is large_cost_.
  std::uint64_t large_cost_ = 0;
  std::uint64_t refused_cost_ = 0;

  TimePoint update_time_;
  Duration busy_time_{};  // With a deep queue, minus the time without, within bounds.
  TimePoint heavy_time_ = TimePoint::min();  // When the volume was last heavy.
  bool is_limited_ = false;                  // It is heavy, and the zone has a light volume.
  bool is_link_saturated_ = false;           // Judged by the last large message.
  bool is_waiting_ = false;
  Duration wait_time_{};
};

}  // namespace catena
