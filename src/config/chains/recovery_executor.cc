#include "config/chains/recovery_executor.h"

#include <algorithm>

#include "base/probe.h"
#include "config/chains/chain_change.h"
#include "config/chains/delegated_change.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/rollback_policy.h"
#include "config/chains/volume_controller.h"

namespace catena::config {
namespace {

// An election loses at most this much of a replacement delay.
constexpr Duration kProgressSaveInterval = 10s;
// Every server stores each new revision, so a zone without an outage commits less often.
constexpr std::uint64_t kSavesPerIdleCommit = 60;

// The next stall would drop an avoided server again, without the verdict that ends such a cycle.
bool is_join_premature(const VolumeState& volume, NodeId server, TimePoint now) {
  return find_member(volume.record.volume(), server) == nullptr &&
         std::ranges::any_of(volume.avoided_servers, [&](const AvoidedServer& avoided) {
           return avoided.server == server && now < avoided.end_time;
         });
}

}  // namespace

RecoveryExecutor::RecoveryExecutor(ChainTable& chains)
    : chains_(chains),
      inherited_copied_bytes_(chains.catalog.get_cluster().copied_bytes()),
      inherited_new_copy_count_(chains.catalog.get_cluster().new_copies_started()),
      next_save_time_(chains.get_time() + kProgressSaveInterval),
      reassignment_task_(chains.get_loop(), [this] {
        issue_grants(chains_.scheduler.reassign_bandwidth(chains_.get_time()));
      }) {
  const proto::ClusterRecord& cluster = chains.catalog.get_cluster();
  RecoveryProgress progress{.scrub_cursor = cluster.scrub_cursor(),
                            .scrub_credit = cluster.scrub_credit()};
  for (const proto::ClusterRecord::Outage& outage : cluster.outages()) {
    progress.outage_durations.emplace_back(NodeId{outage.server()}, from_seconds(outage.seconds()));
  }
  if (cluster.has_correlation_age_seconds()) {
    progress.correlation_age = from_seconds(cluster.correlation_age_seconds());
  }
  chains.scheduler.restore_progress(progress);
  chains.scheduler.set_operator_wait_source([&chains] {
    std::vector<VolumeId> ids;
    for (const auto& [id, blocker] : chains.blockers) {
      if (blocker.awaits_operator) {
        ids.push_back(id);
      }
    }
    return ids;
  });
}

void RecoveryExecutor::save_progress() {
  next_save_time_ = chains_.get_time() + kProgressSaveInterval;
  const RecoveryProgress progress = chains_.scheduler.get_progress();
  const bool has_outage =
      !chains_.catalog.get_cluster().outages().empty() || !progress.outage_durations.empty();
  chains_.get_mutable_catalog().change_cluster([&](proto::ClusterRecord& cluster) {
    cluster.set_scrub_cursor(progress.scrub_cursor);
    cluster.set_scrub_credit(progress.scrub_credit);
    if (progress.correlation_age) {
      cluster.set_correlation_age_seconds(to_seconds(*progress.correlation_age));
    }
    cluster.clear_outages();
    for (const auto& [server, duration] : progress.outage_durations) {
      proto::ClusterRecord::Outage& outage = *cluster.add_outages();
      outage.set_server(std::to_underlying(server));
      outage.set_seconds(to_seconds(duration));
    }
  });
  if (has_outage || ++save_count_ % kSavesPerIdleCommit == 0) {
    chains_.get_mutable_catalog().write_cluster();
  }
}

void RecoveryExecutor::run_scheduler() {
  RecoveryDecisions decisions =
      chains_.scheduler.schedule(chains_.get_time(), !chains_.queue.has_postponed_stalls());
  for (const ReplicaDeletion& deletion : decisions.deletions) {
    if (VolumeState* volume = chains_.find_volume(deletion.volume_id)) {
      order_replica_deletion(chains_, *volume, deletion.server);
    }
  }
  for (const ChainRequest& request : decisions.chain_requests) {
    execute_chain_request(request);
  }
  for (const StatusRequest& request : decisions.status_requests) {
    chains_.request_status(request.server, request.volume_id);
  }
  issue_grants(std::move(decisions.grants));

  const RecoveryStatus status = chains_.scheduler.get_status();
  chains_.get_mutable_catalog().change_cluster([&](proto::ClusterRecord& cluster) {
    cluster.set_copied_bytes(inherited_copied_bytes_ + status.copied_bytes);
    cluster.set_new_copies_started(inherited_new_copy_count_ + status.new_copies_started);
  });
  if (chains_.get_time() >= next_save_time_) {
    save_progress();
  }
  // While copies run, the commits that confirm the leadership save the counters.
  if (status.running_grant_count == 0 &&
      std::exchange(saved_copied_bytes_, status.copied_bytes) != status.copied_bytes) {
    chains_.get_mutable_catalog().write_cluster();
  }
}

void RecoveryExecutor::execute_chain_request(const ChainRequest& request) {
  VolumeState* volume = chains_.find_volume(request.volume_id);
  if (volume == nullptr) {
    return;
  }
  const bool are_members_usable =
      std::ranges::all_of(request.members, [&](const PlannedMember& member) {
        return is_commandable(chains_.get_server(member.server)) &&
               !has_delete_order(volume->record.volume(), member.server) &&
               !is_join_premature(*volume, member.server, chains_.get_time());
      });
  if (are_members_usable && can_start_change(chains_, *volume) &&
      !find_rebuild_blocker(chains_, *volume) && !has_undelivered_rollbacks(chains_, *volume)) {
    start_background_change(chains_, *volume, request.members);
  } else {
    count_probe("config.chain_request_refused");
    if (volume->phase == VolumePhase::kSettled) {
      chains_.set_phase(*volume, VolumePhase::kRetrying);
    }
  }
  chains_.queue.push(*volume);
}

void RecoveryExecutor::issue_grants(std::vector<proto::Grant> grants) {
  for (proto::Grant& grant : grants) {
    queue_grant(std::move(grant));
  }
  send_grants();
}

void RecoveryExecutor::queue_grant(proto::Grant grant) {
  grant.set_source_address(chains_.get_server(NodeId{grant.source()}).record.address());
  for (const std::uint32_t receiver : {grant.source(), grant.destination()}) {
    const proto::Heartbeat& heartbeat = chains_.get_server(NodeId{receiver}).heartbeat;
    grant.set_expiry_clock_ns(heartbeat.clock_ns() + kGrantDuration.count());
    queued_grants_.push_back({NodeId{receiver}, heartbeat.incarnation(), grant});
  }
}

void RecoveryExecutor::send_grants() {
  if (queued_grants_.empty()) {
    return;
  }
  const TimePoint now = chains_.get_time();
  // A deposed leader may still reach servers, but it cannot commit.
  if (now + kGrantAuthorityDuration / 2 > authority_end_ &&
      !std::exchange(is_confirming_leadership_, true)) {
    chains_.get_mutable_catalog().call_after_commit([this, now] {
      is_confirming_leadership_ = false;
      authority_end_ = now + kGrantAuthorityDuration;
      send_grants();
    });
  }
  if (now >= authority_end_) {
    // A grant that has expired in the queue is useless, which also bounds the queue.
    std::erase_if(queued_grants_, [&](const AddressedGrant& queued) {
      return queued.grant.expiry_clock_ns() <
             chains_.get_server(queued.receiver).heartbeat.clock_ns();
    });
    return;
  }
  for (AddressedGrant& queued : std::exchange(queued_grants_, {})) {
    const ServerState& server = chains_.get_server(queued.receiver);
    if (is_commandable(server) && server.heartbeat.incarnation() == queued.incarnation) {
      chains_.get_actions().queue_command(server.id, proto::ServerCommands::kGrantsFieldNumber,
                                          queued.grant);
    }
  }
}

}  // namespace catena::config
