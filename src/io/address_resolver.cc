#include "io/address_resolver.h"

#include <netdb.h>

#include <thread>

#include "base/assign_or_return.h"

namespace catena {
namespace {

constexpr Duration kLookupTimeout = 2s;

// Unlike that of std::async, this future does not wait for the lookup when it is destroyed.
std::future<Result<SocketAddress>> start_lookup(const std::string& text) {
  std::packaged_task<Result<SocketAddress>()> task(
      [text] { return SocketAddress::parse_tcp(text); });
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace

std::optional<Result<SocketAddress>> AddressResolver::poll_address(TimePoint now) {
  if (address_) {
    return address_;
  }
  if (!lookup_.valid()) {
    if (auto numeric_address = SocketAddress::parse_tcp(text_, AI_NUMERICHOST)) {
      return numeric_address;
    }
    lookup_ = start_lookup(text_);
    lookup_deadline_ = now + kLookupTimeout;
  }
  if (lookup_.wait_for(0s) == std::future_status::ready) {
    CATENA_ASSIGN_OR_RETURN(address_, lookup_.get());
  } else if (now >= lookup_deadline_) {
    return make_error(ErrorCode::kTimeout, "resolving address '{}' timed out", text_);
  }
  return address_;
}

}  // namespace catena
