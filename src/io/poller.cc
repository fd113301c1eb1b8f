#include "io/poller.h"

#include <algorithm>
#include <span>
#include <utility>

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

void Poller::wait_for_events(std::optional<Duration> timeout) {
  const Duration limit = std::max(timeout.value_or(0ns), 0ns);
  const timespec time{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s).count()};
  const int capacity = std::ssize(events_);
  int count =
      ::epoll_pwait2(epoll_.get(), events_.data(), capacity, timeout ? &time : nullptr, nullptr);
  // A process that was stopped must see the input that has arrived before it runs its timeouts.
  if (count < 0 && errno == EINTR) {
    count = ::epoll_wait(epoll_.get(), events_.data(), capacity, 0);
  }
  CATENA_CHECK(count >= 0, "{}", make_system_error("epoll_pwait2").error().message);
  event_count_ = count;
}

void Poller::dispatch_events() {
  while (event_count_ != 0) {
    for (const epoll_event& event : std::span(events_).first(event_count_)) {
      if (auto* callback = static_cast<EventCallback*>(event.data.ptr)) {
        (*callback)(event.events);
      }
    }
    if (std::exchange(event_count_, 0) == events_.size()) {
      wait_for_events(0ns);
    }
  }
}

void Poller::control(int operation, int descriptor, std::uint32_t events, EventCallback& callback) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = &callback}};
  CATENA_CHECK(::epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0,
               "operation={} descriptor={}: {}", operation, descriptor,
               make_system_error("epoll_ctl").error().message);
}

}  // namespace catena
