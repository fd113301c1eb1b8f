#pragma once

#include <cstddef>
#include <deque>
#include <utility>

#include "base/clock.h"
#include "base/ids.h"

namespace catena::config {

// A bounded queue of one kind of message.
template <typename Body>
class RequestLane {
 public:
  struct Entry {
    NodeId sender;
    Body body;
    std::size_t byte_count;
    TimePoint arrival_time;
  };

  RequestLane(std::size_t max_count, std::size_t max_bytes)
      : max_count_(max_count), max_bytes_(max_bytes) {}

  [[nodiscard]] bool is_full() const {
    return entries_.size() >= max_count_ || byte_count_ >= max_bytes_;
  }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] Duration get_delay(TimePoint now) const {
    return entries_.empty() ? 0ns : now - entries_.front().arrival_time;
  }

  void push(Entry entry) {
    byte_count_ += entry.byte_count;
    entries_.push_back(std::move(entry));
  }

  // Passes entries to `handler` until the work that it returns, plus 1 each, reaches `work_limit`.
  template <typename Handler>
  void serve(std::size_t work_limit, Handler handler) {
    for (std::size_t work = 0; work < work_limit && !entries_.empty(); ++work) {
      Entry entry = std::move(entries_.front());
      entries_.pop_front();
      byte_count_ -= entry.byte_count;
      work += handler(entry);
    }
  }

 private:
  std::size_t max_count_;
  std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  std::deque<Entry> entries_;
};

}  // namespace catena::config
