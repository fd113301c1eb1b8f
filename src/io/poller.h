#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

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

  // A descriptor has at most one callback, and must be removed before it is closed.
  void add(int descriptor, std::uint32_t events, EventCallback callback);
  void set_events(int descriptor, std::uint32_t events);
  void remove(int descriptor);
  // Runs the callbacks of the ready descriptors.
  void dispatch_events();

  // Becomes readable when `dispatch_events` has work.
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

 private:
  void control(int operation, int descriptor, std::uint32_t events);

  FileDescriptor epoll_;
  std::vector<std::shared_ptr<EventCallback>> callbacks_;  // Indexed by descriptor.
};

}  // namespace catena
