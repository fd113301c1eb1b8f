#include "admin/change_log.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "admin/message_json.h"
#include "base/truncate_text.h"

namespace catena {
namespace {

// Enough for a request that sets 16 labels and removes 16 others.
constexpr std::size_t kMaxRequestSize = 4096;
constexpr std::size_t kMaxCallerSize = 256;

// Returns the fields of `request`, or the start of their JSON text if that is too long.
Json describe_request(const admin::Request& request) {
  Json fields = convert_selected_field(request);
  const std::string text = format_json(fields);
  return text.size() <= kMaxRequestSize ? fields : Json(truncate_text(text, kMaxRequestSize));
}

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
  write_entry(
      {{"number", number},
       {"address", http_request.client_address},
       {"token", token_name},
       {"caller", truncate_text(get_header(http_request.headers, kCallerHeader), kMaxCallerSize)},
       {"operation", get_selected_field(request)->name()},
       {"request", describe_request(request)}});
  return number;
}

void log_change_result(std::uint64_t number, const AdminResult& result) {
  write_entry(
      {{"number", number},
       {"result", result ? "ok" : truncate_text(result.error().message, kMaxRecordedMessageSize)}});
}

}  // namespace catena
