#pragma once

#include <vector>

#include "config/chains/chain_table.h"
#include "config/common/task.h"

namespace catena::config {

// Runs the recovery scheduler and carries out its decisions.
class RecoveryExecutor {
 public:
  explicit RecoveryExecutor(ChainTable& chains);

  void run_scheduler();
  // Call it when a server has reported on grants.
  void schedule_reassignment() { reassignment_task_.schedule(); }

 private:
  struct AddressedGrant {
    NodeId receiver;
    std::uint64_t incarnation;  // The process on whose clock the grant expires.
    proto::Grant grant;
  };

  void save_progress();
  void execute_chain_request(const ChainRequest& request);
  void issue_grants(std::vector<proto::Grant> grants);
  void queue_grant(proto::Grant grant);
  void send_grants();

  ChainTable& chains_;
  const std::uint64_t inherited_copied_bytes_;
  const std::uint64_t inherited_new_copy_count_;
  std::uint64_t saved_copied_bytes_ = 0;
  TimePoint next_save_time_;
  std::uint64_t save_count_ = 0;
  std::vector<AddressedGrant> queued_grants_;
  // Until then, no other leader can have issued a grant.
  TimePoint authority_end_ = kDistantPast;
  bool is_confirming_leadership_ = false;
  Task reassignment_task_;
};

}  // namespace catena::config
