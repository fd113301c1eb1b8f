#pragma once

#include <optional>
#include <string>

#include "config/admin.pb.h"

namespace catena::config {

// The existing objects that a request changes, and selects by a name that can be reused.
struct RequestTarget {
  bool is_tenant = false;
  std::string name;
  std::uint64_t count = 0;  // If nonzero, the volumes NAME0 to NAME<count-1>.
};

std::optional<RequestTarget> find_request_target(const admin::Request& request);

}  // namespace catena::config
