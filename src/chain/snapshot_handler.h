#pragma once

#include <optional>

#include "chain/ownership_handler.h"
#include "chain/replicator.h"
#include "wire/snapshot.pb.h"

namespace catena {

// Returns the state of the snapshots of `log` for the config leader.
proto::SnapshotSummary summarize_snapshots(const Store& store, const ReplicaLog& log);

// The head's execution of the config leader's SnapshotRequests during one epoch. It keeps only the
// newest request, and executes it once the log has no uncommitted record of the table. So the
// committed table decides, and no write ever waits for a request.
class SnapshotHandler {
 public:
  SnapshotHandler(ChainContext& context, const ReplicaLog& log, Replicator& replicator,
                  OwnershipHandler& ownership)
      : context_(context), log_(log), replicator_(replicator), ownership_(ownership) {}

  void handle_request(NodeId sender, proto::SnapshotRequest request);
  // Executes the request unless it has to wait, and returns the kind of change that it appended. A
  // creation asks for credit only if no write does, since the members serve one minimum at a time.
  proto::SnapshotChange::OperationCase admit_request(bool has_queued_writes);
  [[nodiscard]] bool has_queued_request() const { return queued_ != nullptr; }
  // Drops a request that the leader no longer repeats.
  void handle_tick(TimePoint now);

 private:
  struct QueuedRequest {
    NodeId sender = NodeId::kNone;
    proto::SnapshotRequest request;
    TimePoint arrival_time;
  };

  [[nodiscard]] bool should_forget_revert(const proto::SnapshotRequest& request) const;
  [[nodiscard]] Status validate_request(const proto::SnapshotRequest& request) const;
  [[nodiscard]] Status validate_space() const;
  [[nodiscard]] Status validate_ownership(const proto::SnapshotRequest& request) const;
  void append_change(const proto::SnapshotChange& change);
  void report_after_commit(LogIndex index, const Status& status);

  ChainContext& context_;
  const ReplicaLog& log_;
  Replicator& replicator_;
  OwnershipHandler& ownership_;

  std::pair<std::uint64_t, std::uint64_t> highest_request_;  // The term and the request id.
  std::unique_ptr<QueuedRequest> queued_;
};

}  // namespace catena
