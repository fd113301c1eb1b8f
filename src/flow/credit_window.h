#pragma once

#include <cstdint>
#include <map>

#include "base/ids.h"
#include "io/event_loop.h"

namespace catena {

// The cost in flight of one class of messages. A message whose answer is overdue stops counting, so
// that a failed receiver does not hold the credit of the others.
class CreditWindow {
 public:
  // `on_release` runs after the cost in flight has fallen.
  CreditWindow(EventLoop& loop, Callback on_release);

  [[nodiscard]] std::uint64_t get_cost() const { return cost_; }
  [[nodiscard]] std::uint64_t get_cost(NodeId receiver) const;
  // Returns an id for remove_message, which is never 0. Messages expire in the order of addition.
  std::uint64_t add_message(NodeId receiver, std::uint64_t cost, Duration timeout);
  // Does nothing if `id` is unknown or has expired.
  void remove_message(std::uint64_t id);

 private:
  struct Message {
    NodeId receiver = NodeId::kNone;
    std::uint64_t cost = 0;
    TimePoint expiry_time;
  };

  void release_cost(const Message& message);
  void expire_messages();

  EventLoop& loop_;
  Callback on_release_;
  std::uint64_t cost_ = 0;
  std::map<NodeId, std::uint64_t> receiver_costs_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Message> messages_;
  Timer expiry_timer_;
};

}  // namespace catena
