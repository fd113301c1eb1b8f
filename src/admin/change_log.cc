#include "admin/change_log.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "admin/message_json.h"

namespace catena {
namespace {

// The default logger has a queue that discards lines when it is full.
void write_entry(const Json& entry) {
  spdlog::logger("api", spdlog::default_logger()->sinks().front())
      .info("api_change {}", format_json(entry));
}

}  // namespace

std::uint64_t log_change(const HttpRequest& http_request, const std::string& token_name,
                         admin::Request request) {
  static std::atomic<std::uint64_t> last_number = 0;
  if (request.has_add_credential() && !request.add_credential().pre_shared_key().empty()) {
    request.mutable_add_credential()->set_pre_shared_key("(redacted)");
  }
  if (request.has_restore_record()) {
    request.mutable_restore_record()->set_value("(redacted)");
  }
  const std::uint64_t number = ++last_number;
  write_entry({{"number", number},
               {"address", http_request.client_address},
               {"token", token_name},
               {"caller", get_header(http_request.headers, kCallerHeader)},
               {"operation", get_selected_field(request)->name()},
               {"request", convert_selected_field(request)}});
  return number;
}

void log_change_result(std::uint64_t number, const AdminResult& result) {
  write_entry({{"number", number}, {"result", result ? "ok" : result.error().message}});
}

}  // namespace catena
