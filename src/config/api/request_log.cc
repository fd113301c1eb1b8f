#include "config/api/request_log.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/truncate_text.h"
#include "config/api/authorization.h"
#include "config/api/expected_id.h"
#include "config/api/volume_renaming.h"

namespace catena::config {
namespace {

// They are separate records, because the committer keeps the queue position of a rewritten key, and
// a result must not be committed before the changes that it reports.
constexpr const char* kStartSuffix = "/start";
constexpr const char* kResultSuffix = "/result";
constexpr int kExpiryChecksPerRequest = 8;

// The checksum keeps a key that is reused for another request from returning the wrong result.
// Each token has its own keys.
std::string make_request_id(const admin::Request& request) {
  return fmt::format("{}{}{}/{:08x}", request.token_sha256(),
                     request.token_sha256().empty() ? "" : ":", request.idempotency_key(),
                     compute_crc32c(to_bytes(request.SerializeAsString())));
}

}  // namespace

RequestLog::RequestLog(Catalog& catalog) : catalog_(catalog) {
  for (const auto& [name, record] : catalog.committed.get_requests()) {
    Entry& entry = get_or_add_entry(name.substr(0, name.rfind('/')));
    if (name.ends_with(kStartSuffix)) {
      entry.has_found_target = true;
    } else if (record.has_response()) {
      entry.result = record.response();
    } else {
      entry.result = std::unexpected(
          Error{static_cast<ErrorCode>(record.error_code()), record.error_message()});
    }
  }
}

RequestLog::Entry& RequestLog::get_or_add_entry(const std::string& id) {
  const auto [entry, is_new] = entries_.try_emplace(id);
  if (is_new) {
    expiry_queue_.push_back(id);
  }
  entry->second.attempt_time = catalog_.get_time();
  return entry->second;
}

AdminOperation RequestLog::start_attempt(const admin::Request& request,
                                         const ChangeStarter& start_change) {
  const admin::Request change = redirect_repeated_renaming(catalog_, request);
  const Status scope = check_tenant_scope(catalog_, change);
  const Result<bool> has_target =
      scope ? check_expected_id(catalog_, change) : std::unexpected(scope.error());
  const auto start_operation = [&] {
    return has_target ? start_change(change)
                      : make_finished_operation(std::unexpected(has_target.error()));
  };
  if (request.idempotency_key().empty()) {
    return start_operation();
  }
  const std::string id = make_request_id(request);
  Entry& entry = get_or_add_entry(id);
  erase_expired_entries();
  if (entry.result) {
    return make_finished_operation(*entry.result);
  }
  if (std::exchange(entry.is_running, true)) {
    return make_finished_operation(
        make_error(ErrorCode::kTimeout, "an earlier attempt of the request is still in progress"));
  }
  const bool is_deletion = request.has_delete_volume() || request.has_delete_tenant();
  if (is_deletion && has_target.value_or(false) && !std::exchange(entry.has_found_target, true)) {
    // Nobody reads the code, but the store takes an empty value for an erasure.
    proto::RequestRecord start_record;
    start_record.set_error_code(std::to_underlying(ErrorCode::kTimeout));
    catalog_.write_request(id + kStartSuffix, start_record);
  }
  // What an interrupted attempt has deleted is no error.
  std::optional<admin::Response> deletion_response;
  if (is_deletion && entry.has_found_target) {
    deletion_response = make_empty_response();
    if (request.has_delete_volume()) {
      deletion_response->mutable_deleted();
    }
  }
  return [this, id, deletion_response, operation = start_operation()]() mutable {
    std::optional<AdminResult> result = operation();
    if (deletion_response && result && !*result && result->error().code == ErrorCode::kNotFound) {
      result = *deletion_response;
    }
    if (result) {
      finish_attempt(id, *result);
    }
    return result;
  };
}

void RequestLog::finish_attempt(const std::string& id, const AdminResult& result) {
  Entry& entry = get_or_add_entry(id);
  entry.is_running = false;
  if (is_retryable(result)) {
    return;
  }
  proto::RequestRecord record;
  if (result) {
    *record.mutable_response() = *result;
    entry.result = result;
  } else {
    record.set_error_code(std::to_underlying(result.error().code));
    record.set_error_message(truncate_text(result.error().message, kMaxRecordedMessageSize));
    entry.result = std::unexpected(Error{result.error().code, record.error_message()});
  }
  catalog_.write_request(id + kResultSuffix, record);
}

void RequestLog::erase_expired_entries() {
  for (int count = 0; count < kExpiryChecksPerRequest && !expiry_queue_.empty(); ++count) {
    const std::string id = std::move(expiry_queue_.front());
    expiry_queue_.pop_front();
    if (const Entry& entry = entries_.at(id);
        entry.is_running || catalog_.get_time() - entry.attempt_time < kRetentionTime) {
      expiry_queue_.push_back(id);
      continue;
    }
    catalog_.erase_request(id + kStartSuffix);
    catalog_.erase_request(id + kResultSuffix);
    entries_.erase(id);
  }
}

}  // namespace catena::config
