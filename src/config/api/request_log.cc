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

// The error of an operation describes only its last step.
void qualify_error(const RequestProgress& progress, Error& error) {
  if (progress.may_have_effect() && !may_have_effect(error)) {
    error.code =
        error.code == ErrorCode::kUnavailable ? ErrorCode::kTimeout : ErrorCode::kOutcomeUnknown;
  }
}

}  // namespace

RequestLog::RequestLog(Catalog& catalog) : catalog_(catalog) {
  for (const auto& [name, record] : catalog.committed.get_requests()) {
    Entry& entry = get_or_add_entry(name.substr(0, name.rfind('/')));
    if (name.ends_with(kStartSuffix)) {
      proto::RequestProgress state = record.progress();
      // Version 0.3.0 records only that a deletion has found its target.
      state.set_has_partial_effect(state.has_partial_effect() || !record.has_progress());
      entry.progress = RequestProgress::create(catalog_, table_changes_, name, std::move(state));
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
                                         ChangeStarter start_change) {
  const std::string id = request.idempotency_key().empty() ? "" : make_request_id(request);
  SharedProgress progress =
      RequestProgress::create(catalog_, table_changes_, id.empty() ? "" : id + kStartSuffix);
  if (!id.empty()) {
    Entry& entry = get_or_add_entry(id);
    erase_expired_entries();
    if (entry.result) {
      return make_finished_operation(*entry.result);
    }
    if (std::exchange(entry.is_running, true)) {
      return make_finished_operation(make_error(
          ErrorCode::kTimeout, "an earlier attempt of the request is still in progress"));
    }
    progress = entry.progress = entry.progress ? entry.progress : progress;
  }
  return [this, id, request, progress, start_change = std::move(start_change),
          operation = AdminOperation()]() mutable {
    std::optional<AdminResult> result;
    catalog_.run_step([&] {
      const bool has_earlier_effect = progress->may_have_effect();
      if (!operation) {
        operation = start_operation(request, progress, start_change);
      }
      result = operation();
      if (result && !*result) {
        qualify_error(*progress, result->error());
      }
      if (result && !id.empty()) {
        finish_attempt(id, *result, has_earlier_effect);
      }
    });
    return result;
  };
}

std::optional<AdminResult> RequestLog::find_result(const admin::Request& request) const {
  const auto entry = entries_.find(make_request_id(request));
  return entry == entries_.end() ? std::nullopt : entry->second.result;
}

void RequestLog::record_result(const admin::Request& request, const AdminResult& result) {
  if (!request.idempotency_key().empty()) {
    finish_attempt(make_request_id(request), result, /*has_earlier_effect=*/true);
  }
}

AdminOperation RequestLog::start_operation(const admin::Request& request,
                                           const SharedProgress& progress,
                                           const ChangeStarter& start_change) {
  // Such an attempt only waits, and addresses its volume by the id.
  if (progress->has_effect()) {
    return start_change(request, progress);
  }
  const admin::Request change = redirect_repeated_renaming(catalog_, request);
  const Status scope = check_tenant_scope(catalog_, change);
  const Status status = scope ? check_expected_id(catalog_, change) : scope;
  return status ? start_change(change, progress)
                : make_finished_operation(std::unexpected(status.error()));
}

void RequestLog::finish_attempt(const std::string& id, const AdminResult& result,
                                bool has_earlier_effect) {
  Entry& entry = get_or_add_entry(id);
  entry.is_running = false;
  if (!result && (is_retryable(result) || may_have_effect(result.error()))) {
    return;
  }
  entry.progress.reset();
  proto::RequestRecord record;
  if (result) {
    *record.mutable_response() = *result;
    entry.result = result;
  } else {
    record.set_error_code(std::to_underlying(result.error().code));
    record.set_error_message(truncate_text(result.error().message, kMaxRecordedMessageSize));
    entry.result = std::unexpected(Error{result.error().code, record.error_message()});
  }
  if (result && !has_earlier_effect) {
    catalog_.write_request_outcome(id + kResultSuffix, record);
  } else {
    catalog_.write_request(id + kResultSuffix, record);
  }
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
