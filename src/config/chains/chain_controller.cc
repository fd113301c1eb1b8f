#include "config/chains/chain_controller.h"

#include "config/chains/attachments.h"
#include "config/chains/chain_change.h"
#include "config/chains/chain_members.h"
#include "config/chains/commit_query.h"
#include "config/chains/dropped_replicas.h"
#include "config/chains/inventory.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/rollback_policy.h"
#include "config/chains/salvage.h"
#include "config/chains/urgent_change.h"
#include "config/chains/volume_closure.h"
#include "config/chains/volume_controller.h"
#include "config/chains/volume_prefetch.h"
#include "config/chains/witness_wait.h"
#include "config/chains/write_position.h"

namespace catena::config {

ChainController::ChainController(const ChainDependencies& dependencies)
    : chains_(dependencies, [this](VolumeState& volume) { evaluate_volume(chains_, volume); }) {}

void ChainController::handle_volume_change(VolumeId id, bool is_written) {
  VolumeState& volume = chains_.get_volume(id);
  chains_.index_volume(volume);
  if (is_written) {
    chains_.scheduler.update_volume(volume.record.volume());
  }
}

void ChainController::handle_commit(std::span<const VolumeId> ids) {
  const auto prefetch = [this](std::span<const VolumeId> batch) {
    chains_.catalog.committed.prefetch_volumes(batch);
    make_prefetcher(chains_, PrefetchPurpose::kStallReport)(batch);
  };
  for_each_prefetched(ids, std::identity(), prefetch,
                      [this](VolumeId id) { handle_volume_commit(id); });
}

void ChainController::handle_volume_commit(VolumeId id) {
  VolumeState* volume = chains_.find_volume(id);
  const proto::VolumeRecord* record = chains_.catalog.committed.find_volume(id);
  if (volume != nullptr && record != nullptr) {
    volume->committed_revision = record->volume().revision();
    if (volume->phase == VolumePhase::kCommitting &&
        record->volume().epoch() == volume->record.volume().epoch()) {
      chains_.set_phase(*volume, VolumePhase::kActivating);
    }
    if (!volume->change) {
      reset_resend_timer(*volume);
    }
    chains_.queue.push(*volume);
  }
}

void ChainController::handle_server_change(const ServerState& server) {
  if (exclusions_.handle_server_change(server)) {
    return;
  }
  chains_.publish_server(server);
  if (chains_.exclusion.participants.contains(server.id)) {
    for (const VolumeId id : list_possible_volumes(chains_, server.id)) {
      chains_.queue.push(chains_.get_volume(id));
    }
  }
  const bool is_available = is_commandable(server);
  for_each_prefetched(chains_.get_inventory(server.id).volumes, std::identity(),
                      make_prefetcher(chains_, PrefetchPurpose::kQueueing), [&](VolumeId id) {
                        VolumeState& volume = chains_.get_volume(id);
                        volume.retry_time = kDistantPast;
                        if (is_available) {
                          volume.resend_time = kDistantPast;
                          chains_.blockers.erase(id);
                        }
                        chains_.queue.push(volume);
                      });
}

void ChainController::handle_missed_server_change() { update_rebuild_blockers(chains_); }

void ChainController::handle_heartbeat(const ServerState& server, const StalledVolumes& stalls) {
  if (is_commandable(server)) {
    stall_reports_.handle_reports(server.id, stalls);
    reclaim_space_credit(chains_, server);
  }
  check_inventory_digest(chains_, server);
}

void ChainController::handle_registration(const ServerState& server,
                                          const proto::Registration& registration) {
  apply_registration(chains_, server, registration);
}

void ChainController::discard_registration(NodeId server) {
  config::discard_registration(chains_, chains_.get_server(server));
}

std::size_t ChainController::handle_reports(const ServerState& server,
                                            const proto::ServerReports& reports) {
  const std::size_t count = apply_reports(chains_, server, reports);
  if (reports.has_exclusion()) {
    exclusions_.handle_report(server, reports.exclusion());
  }
  return count + reports.exclusion().activated_volume_ids_size();
}

void ChainController::handle_lease_revocation_reply(const LeaseRevocation& revocation) {
  config::handle_lease_revocation_reply(chains_, revocation);
}

void ChainController::handle_commit_query_reply(NodeId gateway, const CommitQuery& reply) {
  config::handle_commit_query_reply(chains_, gateway, reply);
}

Result<VolumeId> ChainController::create_volume(proto::VolumeRecord record) {
  CATENA_RETURN_IF_ERROR(place_new_volume(chains_, *record.mutable_volume()));
  record.mutable_volume()->mutable_spec()->set_id(
      chains_.get_mutable_catalog().allocate_volume_id());
  const VolumeState& volume = chains_.add_volume(std::move(record));
  chains_.write_volume(volume, VolumeWrite::kPrompt);
  return volume.id;
}

void ChainController::delete_volume(VolumeId id) {
  config::delete_volume(chains_, chains_.get_volume(id));
}

void ChainController::request_working_chain(VolumeId id, TimePoint start_time) {
  VolumeState& volume = chains_.get_volume(id);
  proto::StalledVolume stall;
  stall.set_volume_id(id);
  stall.set_epoch(volume.record.volume().epoch());
  stall.set_stalled_ns((chains_.get_time() - start_time).count());
  stall_reports_.handle_report(NodeId::kNone, volume, stall);
}

void ChainController::request_client_reports(VolumeId id) {
  if (const VolumeState* volume = chains_.find_volume(id)) {
    for (const NodeId server : list_reporting_members(chains_, *volume)) {
      chains_.request_status(server, id);
    }
  }
}

std::shared_ptr<const StatusesByServer> ChainController::collect_statuses(VolumeId id) {
  return config::collect_statuses(chains_.get_volume(id));
}

void ChainController::close_volume(VolumeId id) {
  if (VolumeState* volume = chains_.find_volume(id);
      volume != nullptr && !volume->record.volume().is_deleted()) {
    config::close_volume(chains_, *volume);
  }
}

void ChainController::reopen_volume(VolumeId id) {
  if (VolumeState* volume = chains_.find_volume(id);
      volume != nullptr && !volume->record.volume().is_deleted()) {
    config::reopen_volume(chains_, *volume);
  }
}

void ChainController::confirm_witness(VolumeId id, NodeId server, Confirmation confirmation) {
  VolumeState& volume = chains_.get_volume(id);
  volume.confirmed_witness = server;
  volume.confirmation = std::max(volume.confirmation, confirmation);
  volume.retry_time = kDistantPast;
}

void ChainController::handle_server_skip(NodeId server) {
  for (const VolumeId id : list_possible_volumes(chains_, server)) {
    if (survey_witnesses(chains_, chains_.get_volume(id)).is_resumed_by_skip()) {
      chains_.blockers.erase(id);
    }
  }
  handle_server_change(chains_.get_server(server));
}

void ChainController::confirm_unverified_replica(VolumeId id, NodeId server) {
  config::confirm_unverified_replica(chains_, chains_.get_volume(id), server);
}

void ChainController::release_preserved_replicas(VolumeId id) {
  config::release_preserved_replicas(chains_, chains_.get_volume(id));
}

Result<AdminOperation> ChainController::start_salvage(const admin::SalvageVolumeRequest& request) {
  return config::start_salvage(chains_, request);
}

AdminOperation ChainController::start_write_position_query(const admin::VolumeName& request) {
  return config::start_write_position_query(chains_, request);
}

}  // namespace catena::config
