#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "config/catalog/catalog.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Commits the progress of the operator requests that have an idempotency key, so that a repetition
// gets the first result and does not act on what others have changed since. Of other requests
// it commits the volumes, to refuse what is probably a repetition that would reach newer ones.
class RequestLog {
 public:
  // How long a request is remembered after its last attempt, at least.
  static constexpr Duration kRetentionTime = 300s;

  explicit RequestLog(Catalog& catalog);

  // Returns the operation that answers `request`. Calls `start_change` only if no earlier attempt
  // has ended or still runs, and no volume name of the request has been reused since.
  AdminOperation start_attempt(const admin::Request& request,
                               const std::function<AdminOperation()>& start_change);

 private:
  struct Entry {
    Interval volume_ids;  // Covers the volumes, or the tenant, that the first attempt found.
    std::optional<AdminResult> result;
    bool is_running = false;
    TimePoint attempt_time;
    // Only without a key. The checksum is absent if an earlier leader got the attempt.
    std::optional<std::uint32_t> tenant_checksum;
    double unix_time = 0;
  };

  Entry& get_or_add_entry(const std::string& id);
  std::optional<AdminResult> check_volumes(const std::string& id, const admin::Request& request);
  std::optional<AdminResult> check_tenant(const std::string& id, const std::string& name);
  Status admit_request_without_key(const admin::Request& request);
  void record_volumes(const std::string& id, Interval volume_ids);
  void finish_attempt(const std::string& id, const AdminResult& result);
  void erase_expired_entries();

  Catalog& catalog_;
  std::map<std::string, Entry> entries_;
  std::deque<std::string> expiry_queue_;  // The keys of `entries_`, in the order of their checks.
};

}  // namespace catena::config
