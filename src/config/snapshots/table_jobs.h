#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "config/chains/chain_controller.h"
#include "config/common/task.h"
#include "io/transport.h"
#include "wire/snapshot.pb.h"

namespace catena::config {

// Reads and changes the snapshot tables, which only the chains store. The jobs of one volume run in
// order. Each begins with a query, after which the head ignores every earlier request, also those
// of an abandoned job or of an earlier leader. So a job decides on a table that nothing else
// changes.
class TableJobs {
 public:
  // A request of which only the change and its conditions are set, or nullopt to end the job.
  using Plan = Result<std::optional<proto::SnapshotRequest>>;
  // Is called with the current table, and again after each change.
  using Planner = std::move_only_function<Plan(const proto::SnapshotReport&)>;

  struct Job {
    Planner planner;
    std::optional<Status> result;  // An error of the planner, or the head's refusal of a change.
    proto::SnapshotReport report;  // The latest.
  };

  TableJobs(EventLoop& loop, Transport& transport, Catalog& catalog, ChainController& chains)
      : transport_(transport),
        catalog_(catalog),
        chains_(chains),
        next_request_id_(catalog.term << 32U),
        timer_(loop) {}

  // A job that has no other reference is abandoned. A change that it has sent may take effect until
  // the next job has its first report.
  [[nodiscard]] std::shared_ptr<const Job> start_job(VolumeId id, Planner planner);
  void handle_report(const proto::SnapshotReport& report);

 private:
  // One request of the first job, with its repetitions.
  struct Step {
    proto::SnapshotRequest request;
    TimePoint start_time;
    std::uint64_t first_request_id = 0;
    TimePoint send_time;  // Of the next repetition; kNever until the catalog has committed.
    Duration resend_delay{};
  };
  struct Queue {
    std::deque<std::weak_ptr<Job>> jobs;
    Step step;
  };

  void start_step(VolumeId id, proto::SnapshotRequest request);
  void send_request(VolumeId id, Queue& queue);
  void finish_job(VolumeId id, Status result);
  void repeat_requests();

  Transport& transport_;
  Catalog& catalog_;
  ChainController& chains_;
  std::map<VolumeId, Queue> queues_;
  // Begins with the term, because a report for an earlier term of this node may still arrive.
  std::uint64_t next_request_id_;
  Timer timer_;
};

}  // namespace catena::config
