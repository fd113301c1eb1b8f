#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "chain/request_memory.h"
#include "io/event_loop.h"
#include "wire/message_type.h"

namespace catena {

// The requests for an epoch that a replica has prepared and not yet activated. A gateway learns of
// an epoch at the same time as its members, which must first persist it. Their senders repeat them,
// so any of them may be dropped.
class HeldRequests {
 public:
  // The type, and two numbers that are equal in all copies of one request.
  using Key = std::tuple<MessageType, std::uint64_t, std::uint64_t>;

  explicit HeldRequests(RequestMemory& memory) : memory_(memory) {}

  // Replaces the handler of an earlier copy. Returns false if the request does not fit.
  bool try_add(const Key& key, std::uint64_t payload_bytes, TimePoint now, Callback handler);
  // Runs the handlers in order of arrival.
  void run_handlers();
  void clear() { requests_.clear(); }
  // Returns whether more ticks are needed.
  bool handle_tick(TimePoint now);

 private:
  struct Request {
    Key key;
    TimePoint arrival_time;
    RequestMemory::Reservation memory;
    Callback handler;
  };

  RequestMemory& memory_;
  std::vector<Request> requests_;
};

}  // namespace catena
