#include "chain/snapshot_handler.h"

#include "base/probe.h"
#include "chain/snapshot_record.h"
#include "wire/codec.h"

namespace catena {
namespace {

using Change = proto::SnapshotChange;

constexpr Duration kRequestTimeout = 2s;
// Every overwrite after a snapshot needs a new block.
constexpr std::uint64_t kMinFreePercent = 8;

}  // namespace

proto::SnapshotSummary summarize_snapshots(const Store& store, const ReplicaLog& log) {
  const proto::SnapshotTable table = log.make_reported_table();
  proto::SnapshotSummary summary;
  summary.set_table_index(table.index());
  summary.set_needs_parent(log.get_layout().has_parent);
  summary.set_has_parent(table.has_parent());
  for (const proto::Snapshot& snapshot : table.snapshots()) {
    if (snapshot.is_hidden()) {
      summary.add_hidden_ids(snapshot.id());
    }
  }
  summary.set_snapshot_count(table.snapshots_size() - summary.hidden_ids_size());
  const std::vector<LayerUsage> layers = store.get_layer_usage(log.get_volume());
  for (const LayerUsage& layer : layers) {
    const std::uint64_t byte_count = layer.used_blocks * kBlockSize;
    if (layer.view_index != kLiveView) {
      summary.set_snapshot_bytes(summary.snapshot_bytes() + byte_count);
    } else {
      summary.set_live_bytes(summary.live_bytes() + byte_count);
    }
    if (&layer != &layers.front()) {
      summary.set_later_bytes(summary.later_bytes() + byte_count);
    }
  }
  return summary;
}

void SnapshotHandler::handle_request(NodeId sender, proto::SnapshotRequest request) {
  if (const std::pair number(request.term(), request.request_id()); number > highest_request_) {
    highest_request_ = number;
    queued_ = std::make_unique<QueuedRequest>(sender, std::move(request), context_.loop.get_time());
  }
}

Change::OperationCase SnapshotHandler::admit_request(bool has_queued_writes) {
  if (!queued_ || log_.get_pending_table_index() != 0 || !ownership_.try_end_sessions()) {
    return Change::OPERATION_NOT_SET;
  }
  const proto::SnapshotRequest& request = queued_->request;
  if (should_forget_revert(request)) {
    count_probe("chain.revert_forgotten");
    Change change;
    change.set_table_index(request.change().table_index());
    change.set_forget_discarded_versions(true);
    append_change(change);
    queued_->request.mutable_change()->set_table_index(log_.get_last_index());
    return change.operation_case();
  }
  const Change::OperationCase operation = request.change().operation_case();
  if (const Status status = validate_request(request); !status || !request.has_change()) {
    if (operation == Change::kRevertId) {
      ownership_.release_ended_owner();
    }
    report_after_commit(0, status);
    return Change::OPERATION_NOT_SET;
  }
  if (operation == Change::kCreate && !replicator_.has_credit(1)) {
    if (!has_queued_writes) {
      replicator_.request_credit(1, 1);
    }
    return Change::OPERATION_NOT_SET;
  }
  if (operation == Change::kRevertId) {
    count_probe("chain.revert_appended");
    ownership_.outdate_clients();
  }
  append_change(request.change());
  report_after_commit(log_.get_last_index(), {});
  return operation;
}

void SnapshotHandler::handle_tick(TimePoint now) {
  if (queued_ && now - queued_->arrival_time > kRequestTimeout) {
    count_probe("chain.snapshot_request_expired");
    queued_.reset();
  }
}

bool SnapshotHandler::should_forget_revert(const proto::SnapshotRequest& request) const {
  if (!request.change().has_revert_id() || !request.may_forget_revert()) {
    return false;
  }
  const Status status =
      log_.get_snapshot_table().validate_change(request.change(), kMaxKnownRevertCount);
  return !status && status.error().code == ErrorCode::kUnavailable;
}

Status SnapshotHandler::validate_request(const proto::SnapshotRequest& request) const {
  if (!request.has_change()) {
    return {};
  }
  CATENA_RETURN_IF_ERROR(log_.get_snapshot_table().validate_change(
      request.change(),
      context_.is_format_4_enabled() ? kMaxDiscardedIntervalCount : kMaxKnownRevertCount));
  if (request.change().has_create()) {
    return validate_space();
  }
  return request.change().has_revert_id() && !request.ignores_owner() ? validate_ownership(request)
                                                                      : Status();
}

Status SnapshotHandler::validate_space() const {
  const SpaceUsage usage = context_.store.get_space_usage();
  if (usage.used_blocks * 100 > usage.capacity_blocks * (100 - kMinFreePercent) ||
      !replicator_.may_allocate()) {
    return make_error(ErrorCode::kNoSpace, "a server of the volume has less than {}% free space",
                      kMinFreePercent);
  }
  if (context_.store.count_free_slots() == 0) {
    return make_error(ErrorCode::kNoSpace, "{} has no metadata space for another snapshot",
                      context_.self);
  }
  return {};
}

Status SnapshotHandler::validate_ownership(const proto::SnapshotRequest& request) const {
  const OwnerTable::State& state = ownership_.get_table().get_state();
  if (state.owner.number != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "a client on {} owns the volume",
                      state.owner.gateway);
  }
  if (state.version != request.owner_version()) {
    return make_error(ErrorCode::kUnavailable,
                      "revert expects owner_version={}, but the owner changed at index={}",
                      request.owner_version(), state.version);
  }
  return {};
}

void SnapshotHandler::append_change(const Change& change) {
  ownership_.append(make_snapshot_record(change));
  replicator_.wait_for_commit(log_.get_last_index(),
                              [this] { context_.host.report_status(log_.get_volume()); });
}

void SnapshotHandler::report_after_commit(LogIndex index, const Status& status) {
  replicator_.wait_for_commit(index, [this, status, queued = std::move(queued_)] {
    proto::SnapshotReport report;
    report.set_volume_id(log_.get_volume());
    report.set_epoch(queued->request.epoch());
    report.set_request_id(queued->request.request_id());
    *report.mutable_table() = log_.make_reported_table();
    *report.mutable_summary() = summarize_snapshots(context_.store, log_);
    if (!status) {
      report.set_error_code(std::to_underlying(status.error().code));
      report.set_error_message(status.error().message);
    }
    proto::ReplicaStatus ownership;
    ownership_.get_table().fill_status(ownership);
    if (ownership.has_owner()) {
      *report.mutable_owner() = ownership.owner();
    }
    report.set_owner_version(ownership_.get_table().get_state().version);
    for (const LayerUsage& layer : context_.store.get_layer_usage(log_.get_volume())) {
      if (layer.view_index != kLiveView) {
        report.add_layer_bytes(layer.used_blocks * kBlockSize);
      }
    }
    send_protobuf(context_.transport, queued->sender, Lane::kBulk, MessageType::kSnapshotReport,
                  report);
  });
}

}  // namespace catena
