#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "base/error.h"
#include "config/admin.pb.h"

namespace catena {

using AdminResult = Result<admin::Response>;
using AdminCallback = std::move_only_function<void(AdminResult)>;
// An operator request that takes several steps. It is called until it returns a result.
using AdminOperation = std::move_only_function<std::optional<AdminResult>()>;

// Of an error message in the metadata store or in the change log.
inline constexpr std::size_t kMaxRecordedMessageSize = 1024;

// The health of a volume and the state of a server at a replica that does not lead.
inline constexpr const char* kUnknownState = "unknown";

inline admin::Response make_empty_response() {
  admin::Response response;
  response.mutable_empty();
  return response;
}

inline AdminOperation make_finished_operation(AdminResult result) {
  return [result = std::move(result)] { return result; };
}

// Checks the name of a volume, tenant or credential. `kind` is used in the message.
Status validate_name(std::string_view kind, std::string_view name);

// Returns `text` quoted and shortened, with control characters escaped, for an error message.
std::string quote_text(std::string_view text);

}  // namespace catena
