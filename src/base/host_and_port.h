#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"

namespace catena {

struct HostAndPort {
  std::string host;  // Without the brackets of an IPv6 address.
  std::uint16_t port = 0;
};

// Parses "host:port" or "[IPv6]:port". Neither checks nor resolves the host.
Result<HostAndPort> parse_host_and_port(std::string_view address);

}  // namespace catena
