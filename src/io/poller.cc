#include "io/poller.h"

#include <sys/epoll.h>

#include <array>
#include <span>

#include "base/check.h"
#include "base/error.h"

namespace catena {

Poller::Poller() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
  CATENA_CHECK(epoll_.is_valid(), "{}", make_system_error("epoll_create1").error().message);
}

void Poller::add(int descriptor, std::uint32_t events, EventCallback callback) {
  control(EPOLL_CTL_ADD, descriptor, events);
  callbacks_.resize(std::max<std::size_t>(callbacks_.size(), descriptor + 1));
  callbacks_[descriptor] = std::make_shared<EventCallback>(std::move(callback));
}

void Poller::set_events(int descriptor, std::uint32_t events) {
  control(EPOLL_CTL_MOD, descriptor, events);
}

void Poller::remove(int descriptor) {
  control(EPOLL_CTL_DEL, descriptor, 0);
  callbacks_[descriptor] = nullptr;
}

void Poller::dispatch_events() {
  constexpr int kBatchSize = 256;
  std::array<epoll_event, kBatchSize> events;
  int count = kBatchSize;
  while (count == kBatchSize) {
    count = ::epoll_wait(epoll_.get(), events.data(), kBatchSize, 0);
    CATENA_CHECK(count >= 0, "{}", make_system_error("epoll_wait").error().message);
    for (const epoll_event& event : std::span(events).first(count)) {
      // The copy keeps a callback alive that removes its own descriptor.
      if (const std::shared_ptr<EventCallback> callback = callbacks_[event.data.fd]) {
        (*callback)(event.events);
      }
    }
  }
}

void Poller::control(int operation, int descriptor, std::uint32_t events) {
  epoll_event event{.events = events | EPOLLET, .data = {.fd = descriptor}};
  CATENA_CHECK(::epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0,
               "operation={} descriptor={}: {}", operation, descriptor,
               make_system_error("epoll_ctl").error().message);
}

}  // namespace catena
