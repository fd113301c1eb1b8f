#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <functional>

#include "io/file_descriptor.h"

namespace catena {

// Reports the readiness of descriptors, edge-triggered, through one epoll instance. Unlike poll
// requests in a ring, epoll holds no reference to a socket, so the sockets of a killed process
// close at once (journal/design/socket-io.md).
class Poller {
 public:
  // Receives the ready EPOLL* events. It may be called spuriously.
  using EventCallback = std::move_only_function<void(std::uint32_t events)>;

  Poller();

  // A descriptor has at most one callback, which the caller owns. It must be removed before it is
  // closed or `callback` is destroyed.
  void add(int descriptor, std::uint32_t events, EventCallback& callback);
  void set_events(int descriptor, std::uint32_t events, EventCallback& callback);
  void remove(int descriptor, EventCallback& callback);
  // Runs the callbacks of the ready descriptors.
  void dispatch_events();

  // Becomes readable when `dispatch_events` has work.
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

 private:
  void control(int operation, int descriptor, std::uint32_t events, EventCallback& callback);

  FileDescriptor epoll_;
  std::size_t event_count_ = 0;  // Of the batch that is being dispatched.
  std::array<epoll_event, 256> events_{};
};

}  // namespace catena
