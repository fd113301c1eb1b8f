#include "base/host_and_port.h"

#include <absl/strings/numbers.h>

namespace catena {

Result<HostAndPort> parse_host_and_port(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  std::uint32_t port = 0;
  if (colon == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(address.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid address '{}': expected HOST:PORT with a port up to 65535", address);
  }
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return HostAndPort{std::string(host), static_cast<std::uint16_t>(port)};
}

}  // namespace catena
