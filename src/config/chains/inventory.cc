#include "config/chains/inventory.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/probe.h"
#include "config/chains/attachments.h"
#include "config/chains/chain_change.h"
#include "config/chains/delegated_change.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/rollback_policy.h"
#include "config/chains/volume_prefetch.h"
#include "wire/codec.h"

namespace catena::config {
namespace {

constexpr int kDigestMismatchFactor = 5;  // In failure timeouts.

void erase_replica(ChainTable& chains, VolumeState& volume, const ServerState& server) {
  if (const ReplicaState* replica = find_replica(volume, server.id)) {
    if (replica->prepared_epoch != 0) {
      chains.get_inventory(server.id).digest ^= hash_volume_id(volume.id);
    }
    volume.replicas.erase(replica);
    chains.index_volume(volume);
  }
}

void erase_replicas(ChainTable& chains, const ServerState& server,
                    const absl::flat_hash_set<VolumeId>& kept) {
  ServerInventory& inventory = chains.get_inventory(server.id);
  for (const VolumeId id : std::vector(inventory.volumes.begin(), inventory.volumes.end())) {
    if (!kept.contains(id)) {
      erase_replica(chains, chains.get_volume(id), server);
    }
  }
}

// Returns the volume of `status`. A replica of a deleted volume brings back the volume's record, so
// that it gets a committed delete order.
VolumeState* find_or_restore_volume(ChainTable& chains, const ServerState& server,
                                    const proto::ReplicaStatus& status) {
  VolumeState* volume = chains.find_volume(status.volume_id());
  if (volume != nullptr || status.prepared_epoch() == 0) {
    return volume;
  }
  // Even an empty replica may belong to a live volume, whose data is on servers that are missing.
  if (!chains.catalog.committed.is_tracked_id(status.volume_id()) &&
      chains.catalog.committed.find_volume(status.volume_id()) == nullptr) {
    record_missed_state(chains, server, nullptr, status);
    chains.get_inventory(server.id).has_unknown_replica = true;
    return nullptr;
  }
  count_probe("config.replica_of_deleted_volume");
  proto::VolumeRecord record;
  record.mutable_volume()->mutable_spec()->set_id(status.volume_id());
  record.mutable_volume()->set_is_deleted(true);
  return &chains.add_volume(std::move(record));
}

// Returns the volume of `status`, if it is known.
VolumeState* apply_status(ChainTable& chains, const ServerState& server,
                          const proto::ReplicaStatus& status) {
  VolumeState* volume = find_or_restore_volume(chains, server, status);
  if (volume == nullptr) {
    return nullptr;
  }
  if (status.has_decision()) {
    handle_decision(chains, *volume, status.decision());
  }
  record_missed_state(chains, server, volume, status);
  std::erase_if(volume->status_collectors, [](const auto& statuses) { return statuses.expired(); });
  for (const auto& statuses : volume->status_collectors) {
    (*statuses.lock())[server.id] = status;
  }
  auto* replica = std::ranges::find(volume->replicas, server.id, &ReplicaState::server);
  if (replica == volume->replicas.end()) {
    if (status.prepared_epoch() == 0) {
      return volume;
    }
    replica = &volume->replicas.emplace_back(ReplicaState{.server = server.id});
    if (std::ranges::count(volume->indexed_servers, server.id) == 0) {
      chains.index_volume(*volume);
    }
  } else if (status.sequence() < replica->sequence) {
    return volume;
  }
  check_replica_history(chains, *volume, server.id, status);
  apply_session_report(chains, *volume, server.id, status);
  const ReplicaState previous = *replica;
  *replica = {.server = server.id,
              .is_full = status.gaps().empty(),
              .has_damage = status.has_damage(),
              .has_dropped_records = status.dropped_last_index() != 0,
              .has_uncommitted_records = status.commit_index() != status.last_index(),
              .freshness = status.freshness(),
              .last_index = status.last_index(),
              .prepared_epoch = status.prepared_epoch(),
              .sealed_epoch = status.sealed_epoch(),
              .active_epoch = status.active_epoch(),
              .closed_epoch = status.closed_epoch(),
              .record_revision = status.record_revision(),
              .attachment_sequence = status.attachment_sequence(),
              .used_bytes = status.used_bytes(),
              .snapshot_only_bytes = status.snapshot_only_bytes(),
              .missing_bytes = status.missing_bytes(),
              .sequence = status.sequence()};
  if ((previous.prepared_epoch == 0) != (replica->prepared_epoch == 0)) {
    chains.get_inventory(server.id).digest ^= hash_volume_id(volume->id);
  }
  const auto get_chain_state = [](const ReplicaState& state) {
    return std::tie(state.is_full, state.has_damage, state.freshness, state.prepared_epoch,
                    state.sealed_epoch);
  };
  // The confirmations of an activation cause one evaluation, after the last of them.
  const bool has_activity_changed =
      previous.active_epoch != replica->active_epoch &&
      (replica->active_epoch == 0 ||
       std::ranges::none_of(volume->replicas, [&](const ReplicaState& other) {
         return other.prepared_epoch == replica->active_epoch && other.active_epoch == 0;
       }));
  // A running change reads its own reports, and the volume is evaluated when it ends, or when its
  // decision is adopted.
  if (volume->change || volume->decision) {
    return volume;
  }
  if (get_chain_state(previous) != get_chain_state(*replica) ||
      (has_activity_changed && replica->active_epoch == 0)) {
    chains.queue.push(*volume);
  } else if (has_activity_changed) {
    chains.queue.push_background(*volume);
  }
  return volume;
}

VolumeState* apply_and_publish_status(ChainTable& chains, const ServerState& server,
                                      const proto::ReplicaStatus& status) {
  VolumeState* volume = apply_status(chains, server, status);
  if (volume != nullptr) {
    chains.scheduler.update_replica(server.id, status);
  }
  return volume;
}

void complete_delete_order(ChainTable& chains, const ServerState& server,
                           const proto::DeleteOrder& completed) {
  VolumeState* volume = chains.find_volume(completed.volume_id());
  const auto is_completed = [&](const proto::DeleteOrder& order) {
    return NodeId{order.server()} == server.id && order.epoch() == completed.epoch();
  };
  if (volume == nullptr ||
      std::ranges::none_of(volume->record.volume().delete_orders(), is_completed)) {
    return;
  }
  // If the order was void, the inventory digest reveals the replica again.
  if (const ReplicaState* replica = find_replica(*volume, server.id)) {
    proto::ReplicaStatus absent;
    absent.set_volume_id(volume->id);
    absent.set_sequence(replica->sequence + 1);
    chains.scheduler.update_replica(server.id, absent);
    erase_replica(chains, *volume, server);
  }
  // A deleted volume's record is next committed when it is erased. A new leader repeats the orders.
  const bool is_deleted = volume->record.volume().is_deleted();
  chains.change_volume(*volume, is_deleted ? VolumeWrite::kDeferred : VolumeWrite::kBackground,
                       [&](proto::VolumeRecord& record) {
                         erase_elements(*record.mutable_volume()->mutable_delete_orders(),
                                        is_completed);
                       });
  if (is_deleted) {
    chains.queue.push(*volume);
  }
}

void prefetch_reported_volumes(ChainTable& chains, const proto::ServerReports& reports) {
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
  make_prefetcher(chains, PrefetchPurpose::kServerReport)(ids);
}

}  // namespace

void apply_registration(ChainTable& chains, const ServerState& server,
                        const proto::Registration& registration) {
  ServerInventory& inventory = chains.get_inventory(server.id);
  // The same process may have sent newer statuses since it listed its replicas.
  absl::flat_hash_set<VolumeId> listed;
  if (server.is_registered) {
    for (const proto::ReplicaStatus& status : registration.replicas()) {
      listed.insert(status.volume_id());
    }
  }
  erase_replicas(chains, server, listed);
  inventory.has_unknown_replica = false;
  for (const proto::ReplicaStatus& status : registration.replicas()) {
    apply_status(chains, server, status);
  }
  inventory.is_stale = false;
  inventory.digest_mismatch_time = kNever;
  chains.scheduler.replace_inventory(server.id, registration.replicas());
}

void discard_registration(ChainTable& chains, const ServerState& server) {
  erase_replicas(chains, server, {});
}

std::size_t apply_reports(ChainTable& chains, const ServerState& server,
                          const proto::ServerReports& reports) {
  const TimePoint now = chains.get_time();
  chains.get_inventory(server.id).report_time = now;
  prefetch_reported_volumes(chains, reports);
  for (const proto::SealReport& report : reports.seals()) {
    if (VolumeState* volume = apply_and_publish_status(chains, server, report.status())) {
      handle_seal_report(chains, *volume, server, report);
    }
  }
  for (const proto::PrepareReport& report : reports.prepares()) {
    if (VolumeState* volume = apply_and_publish_status(chains, server, report.status())) {
      handle_prepare_report(chains, *volume, server, report);
    }
  }
  for (const proto::ReplicaStatus& status : reports.statuses()) {
    apply_and_publish_status(chains, server, status);
  }
  for (const proto::JoinFailure& failure : reports.join_failures()) {
    if (VolumeState* volume = chains.find_volume(failure.volume_id())) {
      handle_join_failure(chains, *volume, failure);
    }
  }
  for (const proto::GrantReport& report : reports.grants()) {
    apply_status(chains, server, report.status());
    chains.scheduler.handle_grant_report(server.id, report, now);
  }
  for (const std::uint64_t grant_id : reports.cancelled_grant_ids()) {
    chains.scheduler.confirm_grant_cancellation(server.id, grant_id, now);
  }
  for (const proto::DeleteOrder& order : reports.completed_delete_orders()) {
    complete_delete_order(chains, server, order);
  }
  return reports.seals_size() + reports.prepares_size() + reports.statuses_size() +
         reports.grants_size() + reports.completed_delete_orders_size();
}

void check_inventory_digest(ChainTable& chains, const ServerState& server) {
  ServerInventory& inventory = chains.get_inventory(server.id);
  const TimePoint now = chains.get_time();
  const std::uint64_t difference = inventory.digest ^ server.heartbeat.inventory_digest();
  // Reports in transit make the digests differ, but by another value each time.
  if (difference == 0 || !is_commandable(server) || inventory.has_unknown_replica) {
    inventory.digest_mismatch_time = kNever;
  } else if (inventory.digest_mismatch_time == kNever ||
             inventory.digest_difference != difference) {
    inventory.digest_mismatch_time = now;
    inventory.digest_difference = difference;
  } else if (now - inventory.digest_mismatch_time >
             kDigestMismatchFactor * chains.get_failure_timeout()) {
    count_probe("config.inventory_digest_mismatch");
    inventory.is_stale = true;
    inventory.digest_mismatch_time = kNever;
  }
}

}  // namespace catena::config
