#pragma once

#include <memory>

#include "config/api/admin_dispatcher.h"
#include "config/chains/chain_planner.h"
#include "config/leader_components.h"
#include "config/rebuild/rebuild.h"

namespace catena::config {

// What a config replica does while it is the leader. Each leadership has a new one.
class Leader {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    // Applies the leader's own commit to the committed state. Returns the changed volumes.
    virtual std::vector<VolumeId> apply_commit(const MetadataBatch& changes) = 0;
    // Destroys the leader in a later iteration of the event loop, and resigns.
    virtual void request_resignation() = 0;
    // Returns how long the oldest queued message of a server has waited.
    [[nodiscard]] virtual Duration get_backlog_delay() const = 0;
  };

  Leader(const ReplicaContext& context, Host& host);

  // Takes what this replica or another one remembers, to detect a rollback of the store.
  void handle_peer_status(const proto::PeerStatus& status);

  void handle_format_report(NodeId node, Format max_format) {
    components_.format_gate.record_report(node, max_format, zone_.get_time());
  }
  void handle_version_report(NodeId node, const std::string& version) {
    components_.format_gate.record_version(node, version);
  }

  proto::HeartbeatReply handle_heartbeat(NodeId sender, proto::Heartbeat heartbeat);
  proto::RegistrationReply handle_registration(NodeId sender,
                                               const proto::Registration& registration);
  // Returns the number of reports that it applied.
  std::size_t handle_reports(NodeId sender, const proto::ServerReports& reports);
  void handle_health_report(NodeId observer, proto::HealthReport report) {
    components_.health.handle_health_report(observer, std::move(report));
  }
  void handle_pong(NodeId server) {
    if (zone_.health.find_server(server) != nullptr) {
      components_.health.handle_pong(server);
    }
  }
  void handle_gateway_stalls(const StalledVolumes& stalls) {
    components_.chains.handle_gateway_stalls(stalls);
  }
  // Returns the interval at which gateways should report each volume.
  Duration handle_guest_report(NodeId gateway, proto::GuestReport report, bool has_report) {
    components_.registry.handle_report(gateway, std::move(report), has_report);
    return zone_.guests.get_report_interval();
  }
  void handle_handover_reply(const proto::Handover& reply) {
    components_.handovers.handle_reply(reply);
  }
  void handle_snapshot_report(const proto::SnapshotReport& report) {
    components_.snapshots.handle_report(report);
  }
  void handle_flatten_reply(const proto::FlattenStep& reply) {
    components_.flattener.handle_reply(reply);
  }
  bool renew_authority() { return catalog_.renew_authority(); }
  // See ConfigService::is_store_unchecked.
  [[nodiscard]] bool is_store_unchecked() const;
  [[nodiscard]] bool is_backlogged() const { return zone_.chains.queue.is_backlogged(); }
  [[nodiscard]] Duration get_own_delay() const { return zone_.health.get_own_delay(); }
  // Returns whether the heartbeats of `server` have timed out, and a stalled chain needs it.
  [[nodiscard]] bool is_awaited(NodeId server) const {
    const ServerState* state = zone_.health.find_server(server);
    return state != nullptr && state->record.mode() != proto::ServerRecord::REMOVED &&
           zone_.health.is_silent(*state, zone_.get_time()) &&
           is_needed_by_stalled_chain(zone_.chains, server);
  }
  [[nodiscard]] bool has_unfinished_changes() const {
    return config::has_unfinished_changes(zone_.chains);
  }
  void handle_lease_revocation_reply(const LeaseRevocation& revocation) {
    components_.chains.handle_lease_revocation_reply(revocation);
  }
  void handle_commit_query_reply(NodeId gateway, const CommitQuery& reply) {
    components_.chains.handle_commit_query_reply(gateway, reply);
  }
  void handle_connection_closed(NodeId server);
  void handle_admin_request(const admin::Request& request, AdminCallback callback);
  std::optional<AdminResult> answer_query(const admin::Request& request) {
    return admin_.answer_query(request);
  }

 private:
  void handle_commit(Result<MetadataBatch> batch);
  void handle_tick();
  [[nodiscard]] bool needs_registration(const ServerState& server) const;
  [[nodiscard]] bool is_scheduling() const;
  void open_format_gate();
  [[nodiscard]] bool is_outdated(NodeId server) const;
  void commit_stamps();
  void start_term();
  void verify_by_majority();
  [[nodiscard]] bool proves_rollback(const ServerState& server,
                                     const proto::Registration& registration) const;
  void enter_rolled_back_phase();
  void start_rebuild(const admin::Request& request, AdminCallback callback);
  void commit_rebuild(const admin::Request& request, AdminCallback callback);

  Host& host_;
  Transport& transport_;
  LeaderComponents components_;
  Catalog& catalog_ = components_.catalog;
  const ZoneView& zone_ = components_.view;
  const std::uint64_t start_revision_;
  std::uint64_t highest_peer_revision_ = 0;
  bool has_heard_all_servers_ = false;  // Or has waited long enough for them.
  std::unique_ptr<Rebuild> rebuild_;
  AdminDispatcher admin_;
  TimePoint schedule_time_ = kDistantPast;
  TimePoint tick_time_;
  PeriodicTask tick_task_;
  PeriodicTask announcement_task_;
  PeriodicTask skip_task_;
  PeriodicTask stamp_task_;
};

}  // namespace catena::config
