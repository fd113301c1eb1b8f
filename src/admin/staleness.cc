#include "admin/staleness.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace catena {
namespace {

constexpr const char* kStaleHeader = "catena-stale";
constexpr const char* kStaleTimeoutHeader = "catena-stale-after-ms";

}  // namespace

void encode_staleness(const Staleness& staleness, HttpHeaders& headers) {
  headers[kStaleHeader] =
      fmt::format("{} {} {} {}", staleness.term, staleness.is_from_leader ? "leader" : "follower",
                  staleness.revision, staleness.reason);
}

std::optional<Staleness> decode_staleness(const HttpHeaders& headers) {
  if (!headers.contains(kStaleHeader)) {
    return std::nullopt;
  }
  std::istringstream fields(headers.at(kStaleHeader));
  Staleness staleness;
  std::string role;
  std::getline(fields >> staleness.term >> role >> staleness.revision >> std::ws, staleness.reason);
  staleness.is_from_leader = role == "leader";
  return staleness;
}

void encode_stale_timeout(Duration timeout, HttpHeaders& headers) {
  headers[kStaleTimeoutHeader] = std::to_string(timeout / 1ms);
}

std::optional<Duration> decode_stale_timeout(const HttpHeaders& headers) {
  std::uint32_t milliseconds = 0;
  if (!absl::SimpleAtoi(get_header(headers, kStaleTimeoutHeader), &milliseconds)) {
    return std::nullopt;
  }
  return std::min<Duration>(milliseconds * 1ms, kMaxConfirmationTimeout);
}

}  // namespace catena
