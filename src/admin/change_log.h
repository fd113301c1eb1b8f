#pragma once

#include <cstdint>

#include "config/common/admin_operation.h"
#include "http/message.h"

// Writes each API request that can change something to the process's log, and never drops a line.
namespace catena {

// The header in which a client may name its user. It is recorded, not verified.
inline constexpr const char* kCallerHeader = "catena-caller";

// Call it before the request runs, so that a crash cannot hide a change. Returns the entry's
// number.
std::uint64_t log_change(const HttpRequest& http_request, const std::string& token_name,
                         admin::Request request);
void log_change_result(std::uint64_t number, const AdminResult& result);

}  // namespace catena
