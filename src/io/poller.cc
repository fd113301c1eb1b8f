#include "io/poller.h"

#include <span>

#include "base/check.h"
#include "base/error.h"

namespace catena {

Poller::Poller() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
  CATENA_CHECK(epoll_.is_valid(), "{}", make_system_error("epoll_create1").error().message);
}

void Poller::add(int descriptor, std::uint32_t events, EventCallback& callback) {
  control(EPOLL_CTL_ADD, descriptor, events, callback);
}

void Poller::set_events(int descriptor, std::uint32_t events, EventCallback& callback) {
  control(EPOLL_CTL_MOD, descriptor, events, callback);
}

void Poller::remove(int descriptor, EventCallback& callback) {
  control(EPOLL_CTL_DEL, descriptor, 0, callback);
  for (epoll_event& event : std::span(events_).first(event_count_)) {
    if (event.data.ptr == &callback) {
      event.data.ptr = nullptr;
    }
  }
}

void Poller::dispatch_events() {
  const int batch_size = std::ssize(events_);
  for (int count = batch_size; count == batch_size;) {
    count = ::epoll_wait(epoll_.get(), events_.data(), batch_size, 0);
    CATENA_CHECK(count >= 0, "{}", make_system_error("epoll_wait").error().message);
    event_count_ = count;
    for (const epoll_event& event : std::span(events_).first(event_count_)) {
      if (auto* callback = static_cast<EventCallback*>(event.data.ptr)) {
        (*callback)(event.events);
      }
    }
    event_count_ = 0;
  }
}

void Poller::control(int operation, int descriptor, std::uint32_t events, EventCallback& callback) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = &callback}};
  CATENA_CHECK(::epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0,
               "operation={} descriptor={}: {}", operation, descriptor,
               make_system_error("epoll_ctl").error().message);
}

}  // namespace catena
