#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "config/catalog/catalog.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Commits the progress of the operator requests that have an idempotency key, so that a repetition
// gets the first result and does not act on what others have changed since.
class RequestLog {
 public:
  using ChangeStarter = std::function<AdminOperation(const admin::Request&)>;

  // How long a request is remembered after its last attempt, at least.
  static constexpr Duration kRetentionTime = 300s;

  explicit RequestLog(Catalog& catalog);

  // Returns the operation that answers `request`. Calls `start_change` only if no earlier attempt
  // has ended or still runs, and the request passes check_expected_id.
  AdminOperation start_attempt(const admin::Request& request, const ChangeStarter& start_change);

 private:
  struct Entry {
    bool has_found_target = false;  // An attempt of a deletion has found what it names.
    std::optional<AdminResult> result;
    bool is_running = false;
    TimePoint attempt_time;
  };

  Entry& get_or_add_entry(const std::string& id);
  void finish_attempt(const std::string& id, const AdminResult& result);
  void erase_expired_entries();

  Catalog& catalog_;
  std::map<std::string, Entry> entries_;
  std::deque<std::string> expiry_queue_;  // The keys of `entries_`, in the order of their checks.
};

}  // namespace catena::config
