#include "config/chains/inventory.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/probe.h"
#include "config/catalog/host_groups.h"
#include "config/chains/attachments.h"
#include "config/chains/chain_change.h"
#include "config/chains/delegated_change.h"
#include "config/chains/rollback_policy.h"
#include "config/chains/volume_prefetch.h"
#include "wire/codec.h"

namespace catena::config {
namespace {

constexpr int kDigestMismatchFactor = 5;  // In failure timeouts.

void erase_replica(Zone& zone, VolumeState& volume, ServerState& server) {
  if (const ReplicaState* replica = find_replica(volume, server.id)) {
    if (replica->prepared_epoch != 0) {
      server.inventory_digest ^= hash_volume_id(volume.id);
    }
    volume.replicas.erase(replica);
    zone.index_volume(volume);
  }
}

void erase_replicas(Zone& zone, ServerState& server, const absl::flat_hash_set<VolumeId>& kept) {
  for (const VolumeId id : std::vector(server.volumes.begin(), server.volumes.end())) {
    if (!kept.contains(id)) {
      erase_replica(zone, zone.get_volume(id), server);
    }
  }
}

// A later leader must know it even if `server` is down by then.
void record_missed_volume(Zone& zone, ServerState& server, VolumeId id) {
  zone.unknown_volumes.insert(id);
  if (server.record.missed_volume_id() == 0) {
    server.record.set_missed_volume_id(id);
    zone.write_server(server);
  }
}

// Returns the volume of `status`. A replica of a deleted volume brings back the volume's record, so
// that it gets a committed delete order.
VolumeState* find_or_restore_volume(Zone& zone, ServerState& server,
                                    const proto::ReplicaStatus& status) {
  VolumeState* volume = zone.find_volume(status.volume_id());
  if (volume != nullptr || status.prepared_epoch() == 0) {
    return volume;
  }
  // Even an empty replica may belong to a live volume, whose data is on servers that are missing.
  if (!zone.committed.is_tracked_id(status.volume_id()) &&
      zone.committed.find_volume(status.volume_id()) == nullptr) {
    if (status.activated_epoch() != 0) {
      record_missed_volume(zone, server, status.volume_id());
    }
    server.has_unknown_replica = true;
    return nullptr;
  }
  count_probe("config.replica_of_deleted_volume");
  volume = &zone.add_volume(status.volume_id(), VolumePhase::kDeleting);
  volume->record.mutable_volume()->set_is_deleted(true);
  return volume;
}

// Returns the volume of `status`, if it is known.
VolumeState* apply_status(Zone& zone, ServerState& server, const proto::ReplicaStatus& status) {
  VolumeState* volume = find_or_restore_volume(zone, server, status);
  if (volume == nullptr) {
    return nullptr;
  }
  if (status.has_decision()) {
    handle_decision(zone, *volume, status.decision());
  }
  // Until the volume changes, a second rebuild can adopt the epoch that the first one missed.
  if (volume->record.is_rebuilt() && !volume->decision &&
      status.activated_epoch() > volume->record.volume().epoch()) {
    count_probe("config.missed_epoch_reported");
    record_missed_volume(zone, server, volume->id);
    zone.blockers[volume->id] = {
        fmt::format("{} holds a later chain, which the last rebuild missed", server.id),
        "catena config rebuild"};
  }
  if (const auto statuses = volume->status_collector.lock()) {
    (*statuses)[server.id] = status;
  }
  auto* replica = std::ranges::find(volume->replicas, server.id, &ReplicaState::server);
  if (replica == volume->replicas.end()) {
    if (status.prepared_epoch() == 0) {
      return volume;
    }
    replica = &volume->replicas.emplace_back(ReplicaState{.server = server.id});
    zone.index_volume(*volume);
  } else if (status.sequence() < replica->sequence) {
    return volume;
  }
  check_replica_history(zone, *volume, server.id, status);
  apply_session_report(zone, *volume, status);
  const ReplicaState previous = *replica;
  *replica = {.server = server.id,
              .is_full = status.gaps().empty(),
              .has_damage = status.has_damage(),
              .prepared_epoch = status.prepared_epoch(),
              .sealed_epoch = status.sealed_epoch(),
              .active_epoch = status.active_epoch(),
              .record_revision = status.record_revision(),
              .attachment_sequence = status.attachment_sequence(),
              .used_bytes = status.used_bytes(),
              .missing_bytes = status.missing_bytes(),
              .sequence = status.sequence()};
  if ((previous.prepared_epoch == 0) != (replica->prepared_epoch == 0)) {
    server.inventory_digest ^= hash_volume_id(volume->id);
  }
  const auto get_chain_state = [](const ReplicaState& state) {
    return std::tie(state.is_full, state.has_damage, state.prepared_epoch, state.sealed_epoch);
  };
  // The confirmations of an activation cause one evaluation, after the last of them.
  const bool has_activity_changed =
      previous.active_epoch != replica->active_epoch &&
      (replica->active_epoch == 0 ||
       std::ranges::none_of(volume->replicas, [&](const ReplicaState& other) {
         return other.prepared_epoch == replica->active_epoch && other.active_epoch == 0;
       }));
  // A running change reads its own reports, and the volume is evaluated when it ends.
  if (volume->change) {
    return volume;
  }
  if (get_chain_state(previous) != get_chain_state(*replica) ||
      (has_activity_changed && replica->active_epoch == 0)) {
    zone.queue.push(*volume);
  } else if (has_activity_changed) {
    zone.queue.push_background(*volume);
  }
  return volume;
}

VolumeState* apply_and_publish_status(Zone& zone, ServerState& server,
                                      const proto::ReplicaStatus& status) {
  VolumeState* volume = apply_status(zone, server, status);
  if (volume != nullptr) {
    zone.scheduler.update_replica(server.id, status);
  }
  return volume;
}

void complete_delete_order(Zone& zone, ServerState& server, const proto::DeleteOrder& completed) {
  VolumeState* volume = zone.find_volume(completed.volume_id());
  const auto is_completed = [&](const proto::DeleteOrder& order) {
    return NodeId{order.server()} == server.id && order.epoch() == completed.epoch();
  };
  if (volume == nullptr ||
      !erase_elements(*volume->record.mutable_volume()->mutable_delete_orders(), is_completed)) {
    return;
  }
  // If the order was void, the inventory digest reveals the replica again.
  if (const ReplicaState* replica = find_replica(*volume, server.id)) {
    proto::ReplicaStatus absent;
    absent.set_volume_id(volume->id);
    absent.set_sequence(replica->sequence + 1);
    zone.scheduler.update_replica(server.id, absent);
    erase_replica(zone, *volume, server);
  }
  if (volume->record.volume().is_deleted()) {
    // The record is next committed when it is erased. A new leader repeats the orders.
    zone.index_volume(*volume);
    zone.queue.push(*volume);
  } else {
    zone.write_volume(*volume, CommitPriority::kBackground);
  }
}

void update_server_record(Zone& zone, ServerState& server,
                          const proto::Registration& registration) {
  proto::ServerRecord& record = server.record;
  const std::string previous = record.SerializeAsString();
  const bool has_moved =
      record.address() != registration.address() || record.host() != registration.host();
  record.set_address(registration.address());
  record.set_host(registration.host());
  record.set_row(registration.row());
  record.set_rack(registration.rack());
  zone.transport.set_address(server.id, registration.address());
  if (registration.disk_id() == 0) {
    server.heartbeat.set_is_disk_failed(true);
  } else {
    if (record.disk_id() != 0 && record.disk_id() != registration.disk_id()) {
      count_probe("config.new_disk");
    }
    record.set_disk_id(registration.disk_id());
    record.clear_is_missed_by_rebuild();
    record.clear_missed_volume_id();  // Its replicas, which are applied next, may set it again.
    record.set_capacity_bytes(registration.space().capacity_bytes());
  }
  if (record.SerializeAsString() != previous) {
    zone.write_server(server);
  }
  if (has_moved) {
    for (const NodeId id : assign_host_groups(zone.servers)) {
      zone.publish_server(zone.get_server(id));
    }
  }
}

void prefetch_reported_volumes(Zone& zone, const proto::ServerReports& reports) {
  VolumeBatch ids;
  const auto add_statuses = [&](const auto& field) {
    for (const auto& report : field) {
      ids.push_back(report.status().volume_id());
    }
  };
  add_statuses(reports.seals());
  add_statuses(reports.prepares());
  add_statuses(reports.grants());
  for (const proto::ReplicaStatus& status : reports.statuses()) {
    ids.push_back(status.volume_id());
  }
  make_prefetcher(zone, PrefetchPurpose::kServerReport)(ids);
}

}  // namespace

void apply_registration(Zone& zone, ServerState& server, const proto::Registration& registration) {
  update_server_record(zone, server, registration);
  // The same process may have sent newer statuses since it listed its replicas.
  absl::flat_hash_set<VolumeId> listed;
  if (server.is_registered) {
    for (const proto::ReplicaStatus& status : registration.replicas()) {
      listed.insert(status.volume_id());
    }
  }
  erase_replicas(zone, server, listed);
  server.has_unknown_replica = false;
  server.sent_server_numbers = {};
  for (const proto::ReplicaStatus& status : registration.replicas()) {
    apply_status(zone, server, status);
  }
  server.is_inventory_stale = false;
  server.digest_mismatch_time = kNever;
  zone.scheduler.replace_inventory(server.id, registration.replicas());
}

void discard_registration(Zone& zone, ServerState& server) {
  server.is_registered = false;
  server.liveness = Liveness::kUnreachable;
  erase_replicas(zone, server, {});
}

std::size_t apply_reports(Zone& zone, FailureDetector& detector, ServerState& server,
                          const proto::ServerReports& reports) {
  server.report_time = zone.get_time();
  prefetch_reported_volumes(zone, reports);
  for (const proto::SealReport& report : reports.seals()) {
    if (VolumeState* volume = apply_and_publish_status(zone, server, report.status())) {
      handle_seal_report(zone, *volume, server, report);
    }
  }
  for (const proto::PrepareReport& report : reports.prepares()) {
    if (VolumeState* volume = apply_and_publish_status(zone, server, report.status())) {
      handle_prepare_report(zone, detector, *volume, server, report);
    }
  }
  for (const proto::ReplicaStatus& status : reports.statuses()) {
    apply_and_publish_status(zone, server, status);
  }
  for (const proto::JoinFailure& failure : reports.join_failures()) {
    if (VolumeState* volume = zone.find_volume(failure.volume_id())) {
      handle_join_failure(zone, detector, *volume, failure);
    }
  }
  for (const proto::GrantReport& report : reports.grants()) {
    apply_status(zone, server, report.status());
    zone.scheduler.handle_grant_report(server.id, report, server.report_time);
  }
  for (const std::uint64_t grant_id : reports.cancelled_grant_ids()) {
    zone.scheduler.confirm_grant_cancellation(server.id, grant_id, server.report_time);
  }
  for (const proto::DeleteOrder& order : reports.completed_delete_orders()) {
    complete_delete_order(zone, server, order);
  }
  return reports.seals_size() + reports.prepares_size() + reports.statuses_size() +
         reports.grants_size() + reports.completed_delete_orders_size();
}

void check_inventory_digest(Zone& zone, ServerState& server) {
  const TimePoint now = zone.get_time();
  const std::uint64_t difference = server.inventory_digest ^ server.heartbeat.inventory_digest();
  // Reports in transit make the digests differ, but by another value each time.
  if (difference == 0 || !is_commandable(server) || server.has_unknown_replica) {
    server.digest_mismatch_time = kNever;
  } else if (server.digest_mismatch_time == kNever || server.digest_difference != difference) {
    server.digest_mismatch_time = now;
    server.digest_difference = difference;
  } else if (now - server.digest_mismatch_time > kDigestMismatchFactor * zone.failure_timeout) {
    count_probe("config.inventory_digest_mismatch");
    server.is_inventory_stale = true;
    server.digest_mismatch_time = kNever;
  }
}

}  // namespace catena::config
