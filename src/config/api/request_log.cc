#include "config/api/request_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "config/api/admin_volumes.h"

namespace catena::config {
namespace {

// They are separate records, because the committer keeps the queue position of a rewritten key, and
// a result must not be committed before the changes that it reports.
constexpr const char* kStartSuffix = "/start";
constexpr const char* kResultSuffix = "/result";
constexpr int kExpiryChecksPerRequest = 8;

// The checksum keeps a key that is reused for another request from returning the wrong result.
std::string make_request_id(const admin::Request& request) {
  const std::string bytes = request.SerializeAsString();
  // Among all requests without a key, 32 bits would collide.
  const std::string key = request.idempotency_key().empty()
                              ? fmt::format("+{:x}", std::hash<std::string>()(bytes))
                              : request.idempotency_key();
  return fmt::format("{}/{:08x}", key, compute_crc32c(to_bytes(bytes)));
}

std::uint32_t compute_tenant_checksum(const Catalog& catalog, const std::vector<VolumeId>& ids) {
  std::set<std::string> tenants;
  for (const VolumeId id : ids) {
    const proto::VolumeSpec& spec = catalog.get_volume(id).volume().spec();
    tenants.insert(fmt::format("{}/{}", spec.tenant(), spec.tenant_id()));
  }
  return compute_crc32c(to_bytes(fmt::format("{}", fmt::join(tenants, "/"))));
}

}  // namespace

RequestLog::RequestLog(Catalog& catalog) : catalog_(catalog) {
  for (const auto& [name, record] : catalog.committed.get_requests()) {
    Entry& entry = get_or_add_entry(name.substr(0, name.rfind('/')));
    if (name.ends_with(kStartSuffix)) {
      entry.volume_ids = {record.first_volume_id(), record.last_volume_id() + 1};
      entry.unix_time = record.time();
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
                                         const std::function<AdminOperation()>& start_change) {
  if (request.idempotency_key().empty()) {
    const Status status = admit_request_without_key(request);
    return status ? start_change() : make_finished_operation(std::unexpected(status.error()));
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
  const bool is_repeated_tenant_deletion = request.has_delete_tenant() && entry.volume_ids.end != 0;
  const std::optional<AdminResult> answer = request.has_delete_tenant()
                                                ? check_tenant(id, request.delete_tenant().name())
                                                : check_volumes(id, request);
  return [this, id, is_repeated_tenant_deletion,
          operation = answer ? make_finished_operation(*answer) : start_change()]() mutable {
    std::optional<AdminResult> result = operation();
    if (is_repeated_tenant_deletion && result && !*result &&
        result->error().code == ErrorCode::kNotFound) {
      result = make_empty_response();
    }
    if (result) {
      finish_attempt(id, *result);
    }
    return result;
  };
}

// An equal request for the same tenant at the same leader counts as new, because a program may
// create and delete one name in a loop.
Status RequestLog::admit_request_without_key(const admin::Request& request) {
  const std::vector<VolumeId> ids = list_target_volumes(catalog_, request);
  if (ids.empty()) {
    return {};
  }
  const auto [first_id, last_id] = std::ranges::minmax(ids);
  const std::uint32_t tenant_checksum = compute_tenant_checksum(catalog_, ids);
  const std::string id = make_request_id(request);
  if (const auto found = entries_.find(id); found != entries_.end()) {
    const Entry& entry = found->second;
    const Duration age = std::max(catalog_.get_time() - entry.attempt_time,
                                  from_seconds(catalog_.options.get_unix_time() - entry.unix_time));
    if (age < kRetentionTime && entry.tenant_checksum != tenant_checksum &&
        (first_id < entry.volume_ids.begin || last_id >= entry.volume_ids.end)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "an equal request has recently reached an earlier volume of this name; if "
                        "this one is no repetition, add the header Catena-Idempotency-Key");
    }
  }
  get_or_add_entry(id).tenant_checksum = tenant_checksum;
  record_volumes(id, {first_id, last_id + 1});
  erase_expired_entries();
  return {};
}

void RequestLog::record_volumes(const std::string& id, Interval volume_ids) {
  Entry& entry = entries_.at(id);
  entry.volume_ids = volume_ids;
  entry.unix_time = catalog_.options.get_unix_time();
  proto::RequestRecord record;
  record.set_first_volume_id(volume_ids.begin);
  record.set_last_volume_id(volume_ids.end - 1);
  record.set_time(entry.unix_time);
  catalog_.write_request(id + kStartSuffix, record);
}

// Records the volumes of a first attempt. Returns the result of a later one that must not run.
std::optional<AdminResult> RequestLog::check_volumes(const std::string& id,
                                                     const admin::Request& request) {
  Interval& expected_ids = entries_.at(id).volume_ids;
  const std::vector<VolumeId> ids = list_target_volumes(catalog_, request);
  if (ids.empty()) {
    admin::Response response;
    response.mutable_deleted();
    const bool is_deleted = expected_ids.end != 0 && request.has_delete_volume();
    return is_deleted ? std::optional<AdminResult>(response) : std::nullopt;
  }
  const auto [first_id, last_id] = std::ranges::minmax(ids);
  if (expected_ids.end == 0) {
    record_volumes(id, {first_id, last_id + 1});
  } else if (first_id < expected_ids.begin || last_id >= expected_ids.end) {
    const proto::VolumeSpec& spec =
        catalog_.get_volume(last_id >= expected_ids.end ? last_id : first_id).volume().spec();
    return make_error(ErrorCode::kFailedPrecondition,
                      "the name {} has passed to the volume with id={} since the request began",
                      quote_text(spec.name()), spec.id());
  }
  return std::nullopt;
}

// Like check_volumes, for the deletion of the tenant `name`.
std::optional<AdminResult> RequestLog::check_tenant(const std::string& id,
                                                    const std::string& name) {
  const auto tenant = catalog_.get_tenants().find(name);
  if (tenant == catalog_.get_tenants().end()) {
    return std::nullopt;
  }
  const std::uint64_t tenant_id = tenant->second.record.id();
  if (const Interval expected_ids = entries_.at(id).volume_ids; expected_ids.end == 0) {
    record_volumes(id, {tenant_id, tenant_id + 1});
  } else if (tenant_id != expected_ids.begin) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the name {} has passed to another tenant since the request began",
                      quote_text(name));
  }
  return std::nullopt;
}

void RequestLog::finish_attempt(const std::string& id, const AdminResult& result) {
  Entry& entry = get_or_add_entry(id);
  entry.is_running = false;
  if (is_retryable(result)) {
    return;
  }
  entry.result = result;
  proto::RequestRecord record;
  if (result) {
    *record.mutable_response() = *result;
  } else {
    record.set_error_code(std::to_underlying(result.error().code));
    record.set_error_message(result.error().message);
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
