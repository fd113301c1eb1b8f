#include "storage/exclusion_participant.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace catena {
namespace {

constexpr std::size_t kMaxDeferredCount = 4096;  // The sender repeats a further one.

}  // namespace

void ExclusionParticipant::handle_notice(std::uint64_t term, const proto::ExclusionNotice& notice) {
  if (term <= closed_term_ || notice.epoch() <= highest_epoch_) {
    return;
  }
  stop_changes();
  context_.host.get_peer_monitor().suspend_repeats();
  notice_ = notice;
  highest_epoch_ = notice.epoch();
  const absl::flat_hash_set<VolumeId> unsettled_volumes(notice.unsettled_volume_ids().begin(),
                                                        notice.unsettled_volume_ids().end());
  std::uint64_t digest = 0;
  for (const auto& [volume, replica] : replicas_) {
    if (const ReplicaLog* log = replica->find_log();
        log != nullptr && !unsettled_volumes.contains(volume)) {
      digest ^= hash_volume_epoch(volume, log->get_activation().epoch());
      base_epochs_.emplace(volume, log->get_activation().epoch());
    }
  }
  if (digest != notice.epoch_digest()) {
    count_probe("storage.exclusion_digest_mismatch");
    spdlog::info("exclusion epoch={} has other epochs than the replicas; the leader changes them",
                 notice.epoch());
    base_epochs_.clear();
  }
  for (Callback& handler : std::exchange(deferred_handlers_, {})) {
    handler();
  }
}

void ExclusionParticipant::close_exclusion(Epoch epoch, bool is_disk_fresh) {
  if (notice_.epoch() <= epoch) {
    stop_changes();
  }
  highest_epoch_ = std::max(highest_epoch_, epoch);
  proto::ExclusionReport report;
  report.set_epoch(epoch);
  report.set_is_disk_fresh(is_disk_fresh);
  for (const auto& [volume, replica] : replicas_) {
    if (replica->find_member(epoch) != nullptr) {
      report.add_activated_volume_ids(volume);
    } else if (!replica->is_active() && replica->find_log() != nullptr) {
      context_.host.report_status(volume);
    }
  }
  *context_.host.get_reports().mutable_exclusion() = std::move(report);
}

void ExclusionParticipant::close_term(std::uint64_t term) {
  closed_term_ = std::max(closed_term_, term);
  stop_changes();
}

void ExclusionParticipant::handle_gateway_request(NodeId gateway, const ExclusionRequest& request) {
  if (try_defer(request.epoch, [=, this] { handle_gateway_request(gateway, request); })) {
    return;
  }
  Replica* replica = find_replica(request.volume);
  const ReplicaLog* log = replica == nullptr ? nullptr : replica->find_log();
  if (log != nullptr && log->get_activation().epoch() > request.base_epoch) {
    send_protobuf(context_.transport, gateway, Lane::kData, MessageType::kChainUpdate,
                  log->get_activation());
    return;
  }
  if (log != nullptr && request.epoch == notice_.epoch()) {
    if (replica->join_exclusion_change(gateway)) {
      return;
    }
    if (const auto change =
            may_end_epoch(request.volume, request.base_epoch) ? plan_change(*log) : std::nullopt) {
      replica->start_exclusion_change(*change, notice_.reversion_epoch(), gateway);
      return;
    }
  }
  count_probe("storage.exclusion_request_refused");
  context_.transport.send(gateway, Lane::kData, MessageType::kExclusionRefusal,
                          get_object_bytes(request));
}

void ExclusionParticipant::handle_change_request(NodeId sender,
                                                 const proto::ChangeRequest& request) {
  if (request.epoch() > highest_epoch_) {
    try_defer(request.epoch(), [=, this] { handle_change_request(sender, request); });
  } else if (is_admitted(request)) {
    request_handler_(sender, request);
  } else {
    count_probe("storage.exclusion_step_refused");
    proto::ChangeReply reply;
    reply.set_volume_id(request.volume_id());
    reply.set_epoch(request.epoch());
    reply.set_step(request.step());
    reply.set_result(proto::ChangeReply::SUPERSEDED);
    send_protobuf(context_.transport, sender, Lane::kData, MessageType::kChangeReply, reply);
  }
}

void ExclusionParticipant::stop_changes() {
  if (notice_.epoch() != 0) {
    for (const auto& [volume, replica] : replicas_) {
      replica->stop_exclusion_change();
    }
  }
  notice_.Clear();
  base_epochs_.clear();
}

bool ExclusionParticipant::try_defer(Epoch epoch, Callback handler) {
  if (epoch <= highest_epoch_) {
    return false;
  }
  if (deferred_handlers_.size() < kMaxDeferredCount) {
    deferred_handlers_.push_back(std::move(handler));
  }
  return true;
}

Replica* ExclusionParticipant::find_replica(VolumeId volume) const {
  const auto entry = replicas_.find(volume);
  return entry == replicas_.end() ? nullptr : entry->second.get();
}

// A process that serves the epoch has not restarted, and no other change has sealed it.
bool ExclusionParticipant::may_end_epoch(VolumeId volume, Epoch base_epoch) const {
  const auto entry = base_epochs_.find(volume);
  const Replica* replica = find_replica(volume);
  return entry != base_epochs_.end() && entry->second == base_epoch && replica != nullptr &&
         replica->find_member(base_epoch) != nullptr;
}

bool ExclusionParticipant::is_admitted(const proto::ChangeRequest& request) const {
  if (request.epoch() != notice_.epoch()) {
    return false;
  }
  const Replica* replica = find_replica(request.volume_id());
  if (replica != nullptr && replica->get_sealed_epoch() == request.epoch()) {
    return true;
  }
  const bool is_empty = replica == nullptr || replica->find_log() == nullptr;
  return request.step() == proto::ChangeRequest::SEAL &&
         (is_empty || may_end_epoch(request.volume_id(), request.base_epoch()));
}

// The leader derives the same members from the committed records.
std::optional<proto::DelegatedChange> ExclusionParticipant::plan_change(
    const ReplicaLog& log) const {
  const proto::Volume& record = log.get_activation();
  if (find_first_survivor(notice_, record) != context_.self) {
    return std::nullopt;
  }
  proto::DelegatedChange change;
  change.set_volume_id(log.get_volume());
  change.set_epoch(notice_.epoch());
  change.set_previous_epoch(record.epoch());
  *change.mutable_retained() = record.retained();
  for (const proto::Member& member : record.members()) {
    if (!is_excluded(notice_, member.server())) {
      *change.add_participants()->mutable_member() = member;
    }
  }
  if (change.participants_size() == 1) {
    if (!notice_.has_temporary_member() || !log.is_full()) {
      return std::nullopt;
    }
    count_probe("storage.exclusion_temporary_member");
    *change.add_participants()->mutable_member() = notice_.temporary_member();
  }
  change.set_member_count(change.participants_size());
  return change;
}

}  // namespace catena
