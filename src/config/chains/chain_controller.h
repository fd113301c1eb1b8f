#pragma once

#include <span>

#include "config/chains/chain_table.h"
#include "config/chains/exclusion_controller.h"
#include "config/chains/recovery_executor.h"
#include "config/chains/stall_reports.h"
#include "config/common/admin_operation.h"
#include "wire/client_messages.h"

namespace catena::config {

// The chains of all volumes as a state machine. Its methods are the events. It responds with
// changes to the catalog and with ChainActions, either at once or when its queue reaches the volume
// in a later task of the event loop. It has no transport.
class ChainController {
 public:
  explicit ChainController(const ChainDependencies& dependencies);

  [[nodiscard]] const ChainTable& get_table() const { return chains_; }

  // No volume is evaluated before `start` or after `stop`.
  void start() {
    chains_.queue.start();
    exclusions_.start();
  }
  void stop() {
    chains_.queue.stop();
    exclusions_.stop();
  }
  // Starts the background changes, copies and deletions that the recovery scheduler allows.
  void run_scheduler() {
    if (!exclusions_.is_scheduler_outdated()) {
      recovery_.run_scheduler();
    }
  }
  // Passes on the bandwidth of the grants that have ended.
  void schedule_reassignment() { recovery_.schedule_reassignment(); }

  // See RecoveryScheduler for both.
  std::optional<IdleBandwidth> reserve_idle_bandwidth(std::span<const NodeId> servers) {
    return chains_.scheduler.reserve_idle_bandwidth(servers, chains_.get_time());
  }
  void release_idle_bandwidth(const IdleBandwidth& bandwidth) {
    chains_.scheduler.release_idle_bandwidth(bandwidth, chains_.get_time());
  }

  // From the catalog. See Catalog::Listener.

  void handle_volume_change(VolumeId id, bool is_written);
  // The records of `ids` have changed in the committed state.
  void handle_commit(std::span<const VolumeId> ids);
  void handle_settings_change() { chains_.scheduler.set_settings(chains_.catalog.get_settings()); }

  // From ServerHealth. See HealthListener.

  void handle_server_update(const ServerState& server) { chains_.publish_server(server); }
  void handle_server_change(const ServerState& server);
  void handle_outage(std::span<const NodeId> servers, bool is_confirmed) {
    exclusions_.handle_outage(servers, is_confirmed);
  }

  // A server that a rebuild has missed has returned or was removed.
  void handle_missed_server_change();

  // From storage servers.

  void handle_latency_sample(NodeId server, Duration latency) {
    chains_.scheduler.add_latency_sample(server, latency);
  }
  void set_load_source(VolumeLoadSource source) {
    chains_.scheduler.set_load_source(std::move(source));
  }
  // `server` has the heartbeat that reported `stalls`.
  void handle_heartbeat(const ServerState& server, const StalledVolumes& stalls);
  // Replaces the server's replicas with those of `registration`.
  void handle_registration(const ServerState& server, const proto::Registration& registration);
  // The server has no known replica until it registers again.
  void discard_registration(NodeId server);
  // Returns the number of reports that it applied.
  std::size_t handle_reports(const ServerState& server, const proto::ServerReports& reports);

  // From gateways.

  void handle_gateway_stalls(const StalledVolumes& stalls) {
    stall_reports_.handle_reports(NodeId::kNone, stalls);
  }
  void handle_lease_revocation_reply(const LeaseRevocation& revocation);
  void handle_commit_query_reply(NodeId gateway, const CommitQuery& reply);

  // From operators. Each `id` is that of a volume that is not deleted.

  // Gives `record`, which has only its spec and request id, an id and members, and writes it.
  Result<VolumeId> create_volume(proto::VolumeRecord record);
  // Marks the volume as deleted and orders the deletion of every replica.
  void delete_volume(VolumeId id);
  // Has the chain repaired as if guest I/O had waited for it since `start_time`.
  void request_working_chain(VolumeId id, TimePoint start_time);
  // Asks the members for the statuses that check_unreported_clients needs.
  void request_client_reports(VolumeId id);
  // Returns a map that gets each later status of the volume for as long as it exists.
  std::shared_ptr<const StatusesByServer> collect_statuses(VolumeId id);
  // See volume_closure.h. Both ignore a deleted volume.
  void close_volume(VolumeId id);
  void reopen_volume(VolumeId id);
  // Ends the wait for other members than `server`, until the next epoch or election.
  void confirm_witness(VolumeId id, NodeId server, Confirmation confirmation);
  // The record of `server` has just been marked as skipped.
  void handle_server_skip(NodeId server);
  // Lets the volume use the replica that find_unverified_replica has returned.
  void confirm_unverified_replica(VolumeId id, NodeId server);
  void release_preserved_replicas(VolumeId id);
  // See salvage.h and write_position.h. The controller must outlive the operations.
  Result<AdminOperation> start_salvage(const admin::SalvageVolumeRequest& request);
  AdminOperation start_write_position_query(const admin::VolumeName& request);

 private:
  friend class LeaderFixture;

  void handle_volume_commit(VolumeId id);

  ChainTable chains_;
  StallReports stall_reports_{chains_};
  RecoveryExecutor recovery_{chains_};
  ExclusionController exclusions_{chains_};
};

}  // namespace catena::config
