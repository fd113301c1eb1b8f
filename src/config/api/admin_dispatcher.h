#pragma once

#include <list>

#include "config/api/admin_context.h"
#include "config/api/request_log.h"
#include "config/api/volume_renaming.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Runs the operator requests of one leadership, and answers a change once it is committed.
class AdminDispatcher {
 public:
  AdminDispatcher(EventLoop& loop, ServiceCounters& counters, const AdminContext& context)
      : context_(context), request_log_(context.catalog), poll_timer_(loop), counters_(counters) {}
  ~AdminDispatcher() { abort_requests(); }

  void handle_request(const admin::Request& request, AdminCallback callback);
  // Returns nullopt unless the leader's memory answers `request`.
  std::optional<AdminResult> answer_query(const admin::Request& request);
  // Polls `operation` until it ends, and answers once its changes are committed.
  void run_operation(AdminOperation operation, AdminCallback callback);
  RequestLog& get_request_log() { return request_log_; }
  // Fails the unanswered requests with kTimeout. Their commit callbacks must not run afterwards.
  void abort_requests();

 private:
  struct PendingRequest {
    AdminOperation operation;  // Empty once it only waits for its commit.
    AdminCallback callback;
  };

  Status admit_change();
  Result<AdminOperation> start_change(const admin::Request& request,
                                      const SharedProgress& progress);
  AdminResult apply_change(const admin::Request& request);
  void poll_request(std::list<PendingRequest>::iterator request);
  void poll_requests();

  const AdminContext& context_;
  const ZoneView& zone_ = context_.zone;
  RequestLog request_log_;
  FormerNames former_names_{context_};
  std::list<PendingRequest> requests_;
  Timer poll_timer_;
  ServiceCounters& counters_;
};

}  // namespace catena::config
