#include "config/snapshots/table_jobs.h"

#include <algorithm>
#include <ranges>

#include "config/chains/lost_snapshots.h"
#include "config/chains/volume_controller.h"
#include "wire/codec.h"

namespace catena::config {
namespace {

constexpr Duration kCheckInterval = 20ms;
constexpr Duration kMinResendDelay = 100ms;
constexpr Duration kMaxResendDelay = 2s;
// A chain that looks intact counts as stalled once it has not answered for this long.
constexpr Duration kStallThreshold = 2s;

bool has_only_full_members(const proto::Volume& volume) {
  return volume.retained().empty() && volume.delete_orders().empty() &&
         std::ranges::all_of(volume.members(), &proto::Member::is_full);
}

}  // namespace

std::shared_ptr<const TableJobs::Job> TableJobs::start_job(VolumeId id, Planner planner) {
  const auto job = std::make_shared<Job>(std::move(planner));
  Queue& queue = queues_[id];
  queue.jobs.push_back(job);
  if (queue.jobs.size() == 1) {
    start_step(id, {});
  }
  if (!timer_.is_running()) {
    timer_.start(kCheckInterval, [this] { repeat_requests(); });
  }
  return job;
}

void TableJobs::start_step(VolumeId id, proto::SnapshotRequest request) {
  Queue& queue = queues_.at(id);
  queue.step = {.request = std::move(request),
                .start_time = catalog_.get_time(),
                .first_request_id = next_request_id_++,
                .send_time = kNever,
                .resend_delay = kMinResendDelay};
  if (!queue.step.request.has_change()) {
    send_request(id, queue);
    return;
  }
  // The change rests on records, and on an id, that a later leader must know.
  catalog_.call_after_commit([this, id, step_id = queue.step.first_request_id] {
    if (const auto entry = queues_.find(id);
        entry != queues_.end() && entry->second.step.first_request_id == step_id) {
      send_request(id, entry->second);
    }
  });
}

void TableJobs::send_request(VolumeId id, Queue& queue) {
  const ChainTable& table = chains_.get_table();
  const TimePoint now = catalog_.get_time();
  const VolumeState* volume = table.find_volume(id);
  const std::shared_ptr<Job> job = queue.jobs.front().lock();
  Step& step = queue.step;
  step.send_time = now;
  // Stalled guests come first.
  if (job == nullptr || volume == nullptr || volume->record.volume().members().empty() ||
      table.queue.is_backlogged() || catalog_.get_phase() != LeaderPhase::kActive) {
    return;
  }
  const proto::Volume& record = volume->record.volume();
  // A new epoch may have rolled the log back, so the change is planned again.
  if (step.request.has_change() && step.request.epoch() != record.epoch()) {
    start_step(id, {});
    return;
  }
  step.send_time = now + step.resend_delay;
  step.resend_delay = std::min(2 * step.resend_delay, kMaxResendDelay);
  step.request.set_volume_id(id);
  step.request.set_epoch(record.epoch());
  step.request.set_term(catalog_.term);
  step.request.set_request_id(next_request_id_++);
  step.request.set_may_forget_revert(has_only_full_members(record));
  send_protobuf(transport_, NodeId{record.members(0).server()}, Lane::kBulk,
                MessageType::kSnapshotRequest, step.request);
  // An idle volume has no guest that asks for a chain change.
  if (const Duration age = now - step.start_time;
      age >= kStallThreshold || (age >= kMinResendDelay && !is_delivered(table, *volume))) {
    chains_.request_working_chain(id, step.start_time);
  }
}

void TableJobs::handle_report(const proto::SnapshotReport& report) {
  const VolumeId id = report.volume_id();
  const auto entry = queues_.find(id);
  const proto::VolumeRecord* record = catalog_.find_volume(id);
  if (entry == queues_.end() || record == nullptr || record->volume().is_deleted() ||
      report.epoch() != record->volume().epoch()) {
    return;
  }
  const proto::SnapshotRequest& request = entry->second.step.request;
  const std::shared_ptr<Job> job = entry->second.jobs.front().lock();
  // After a change of the table, an error only says that an earlier copy has taken effect.
  const bool is_refusal =
      !report.error_message().empty() && report.table().index() == request.change().table_index();
  // A later copy of a refused change might still be accepted.
  if (job == nullptr || report.request_id() > request.request_id() ||
      report.request_id() <
          (is_refusal ? request.request_id() : entry->second.step.first_request_id)) {
    return;
  }
  record_snapshots(catalog_, id, report.table());
  job->report = report;
  Plan plan = is_refusal ? std::unexpected(Error{static_cast<ErrorCode>(report.error_code()),
                                                 report.error_message()})
                         : job->planner(report);
  if (plan && *plan) {
    (*plan)->mutable_change()->set_table_index(report.table().index());
    (*plan)->set_epoch(report.epoch());
    start_step(id, **std::move(plan));
  } else {
    finish_job(id, plan ? Status() : std::unexpected(std::move(plan.error())));
  }
}

void TableJobs::finish_job(VolumeId id, Status result) {
  auto& jobs = queues_.at(id).jobs;
  if (const std::shared_ptr<Job> job = jobs.front().lock()) {
    job->result = std::move(result);
  }
  jobs.pop_front();
  std::erase_if(jobs, [](const std::weak_ptr<Job>& job) { return job.expired(); });
  if (jobs.empty()) {
    queues_.erase(id);
  } else {
    start_step(id, {});
  }
}

void TableJobs::repeat_requests() {
  for (auto next = queues_.begin(); next != queues_.end();) {
    const VolumeId id = next->first;
    Queue& queue = (next++)->second;
    const proto::VolumeRecord* record = catalog_.find_volume(id);
    if (queue.jobs.front().expired() || record == nullptr || record->volume().is_deleted()) {
      finish_job(id, make_error(ErrorCode::kNotFound, "the volume with id={} was deleted", id));
    } else if (queue.step.send_time <= catalog_.get_time()) {
      send_request(id, queue);
    }
  }
  if (!queues_.empty()) {
    timer_.start(kCheckInterval, [this] { repeat_requests(); });
  }
}

}  // namespace catena::config
