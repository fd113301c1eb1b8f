#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "config/api/request_progress.h"
#include "config/catalog/catalog.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Makes the answer to every change true. A request that may have had an effect never gets a
// refusal. With an idempotency key that holds across attempts and leaders, a refusal is final, and
// a repetition does not act on what others have changed since.
class RequestLog {
 public:
  using ChangeStarter = std::function<AdminOperation(const admin::Request&, const SharedProgress&)>;

  // How long a request is remembered after its last attempt, at least.
  static constexpr Duration kRetentionTime = 300s;

  explicit RequestLog(Catalog& catalog);

  // Returns the operation that answers `request`. Its first step calls `start_change`, if no
  // earlier attempt has a final result or still runs, and the request passes check_expected_id.
  AdminOperation start_attempt(const admin::Request& request, ChangeStarter start_change);

  // For a rebuild, which runs while no other change can.
  [[nodiscard]] std::optional<AdminResult> find_result(const admin::Request& request) const;
  void record_result(const admin::Request& request, const AdminResult& result);

 private:
  struct Entry {
    SharedProgress progress;  // Null once there is a result.
    std::optional<AdminResult> result;
    bool is_running = false;
    TimePoint attempt_time;
  };

  Entry& get_or_add_entry(const std::string& id);
  AdminOperation start_operation(const admin::Request& request, const SharedProgress& progress,
                                 const ChangeStarter& start_change);
  void finish_attempt(const std::string& id, const AdminResult& result, bool has_earlier_effect);
  void erase_expired_entries();

  Catalog& catalog_;
  RequestProgress::TableChanges table_changes_;
  std::map<std::string, Entry> entries_;
  std::deque<std::string> expiry_queue_;  // The keys of `entries_`, in the order of their checks.
};

}  // namespace catena::config
