#include "chain/held_requests.h"

#include <algorithm>

#include "base/probe.h"
#include "wire/client_messages.h"

namespace catena {
namespace {

constexpr std::size_t kMaxRequestCount = 2 * kRequestWindow;

}  // namespace

bool HeldRequests::try_add(const Key& key, std::uint64_t payload_bytes, TimePoint now,
                           Callback handler) {
  if (const auto request = std::ranges::find(requests_, key, &Request::key);
      request != requests_.end()) {
    request->handler = std::move(handler);
    return true;
  }
  RequestMemory::Reservation memory = memory_.try_reserve(payload_bytes);
  if (!memory || requests_.size() == kMaxRequestCount) {
    return false;
  }
  count_probe("chain.request_held");
  requests_.push_back({key, now, std::move(memory), std::move(handler)});
  return true;
}

void HeldRequests::run_handlers() {
  for (Request& request : std::exchange(requests_, {})) {
    request.memory.reset();
    request.handler();
  }
}

bool HeldRequests::handle_tick(TimePoint now) {
  if (!requests_.empty() && memory_.must_release(now - requests_.front().arrival_time)) {
    clear();
  }
  return !requests_.empty();
}

}  // namespace catena
