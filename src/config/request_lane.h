#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>
#include <deque>
#include <utility>

#include "base/clock.h"
#include "base/ids.h"

namespace catena::config {

// A queue of one kind of message that is bounded in total and per sender, so that a few senders
// cannot fill it.
template <typename Body>
class RequestLane {
 public:
  struct Entry {
    NodeId sender;
    Body body;
    std::size_t byte_count;
    TimePoint arrival_time;
  };

  RequestLane(std::size_t max_bytes, std::size_t max_sender_bytes)
      : max_bytes_(max_bytes), max_sender_bytes_(max_sender_bytes) {}

  [[nodiscard]] bool has_free_space(NodeId sender) const {
    const auto queued = sender_bytes_.find(sender);
    return byte_count_ < max_bytes_ &&
           (queued == sender_bytes_.end() || queued->second < max_sender_bytes_);
  }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] Duration get_delay(TimePoint now) const {
    return entries_.empty() ? 0ns : now - entries_.front().arrival_time;
  }

  void push(Entry entry) {
    entry.byte_count = std::max(entry.byte_count, kMinEntryBytes);
    byte_count_ += entry.byte_count;
    sender_bytes_[entry.sender] += entry.byte_count;
    entries_.push_back(std::move(entry));
  }

  // Passes entries to `handler` until the work that it returns, plus 1 each, reaches `work_limit`.
  template <typename Handler>
  void serve(std::size_t work_limit, Handler handler) {
    for (std::size_t work = 0; work < work_limit && !entries_.empty(); ++work) {
      Entry entry = std::move(entries_.front());
      entries_.pop_front();
      byte_count_ -= entry.byte_count;
      sender_bytes_[entry.sender] -= entry.byte_count;
      work += handler(entry);
    }
  }

 private:
  static constexpr std::size_t kMinEntryBytes = 32;

  std::size_t max_bytes_;
  std::size_t max_sender_bytes_;
  std::size_t byte_count_ = 0;
  absl::flat_hash_map<NodeId, std::size_t> sender_bytes_;
  std::deque<Entry> entries_;
};

}  // namespace catena::config
