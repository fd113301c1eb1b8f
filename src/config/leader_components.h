#pragma once

#include "config/api/admin_context.h"
#include "config/command_sender.h"
#include "config/snapshots/flattener.h"

namespace catena::config {

// The parts of a config replica that outlast a leadership.
struct ReplicaContext {
  EventLoop& loop;
  Transport& transport;
  MetadataStore& store;
  const ConfigOptions& options;
  const MetadataState& committed;
  const GatewayDirectory& gateways;
  ServiceCounters& counters;
};

// Owns the components of one leadership, and passes what each one reports to the others. No
// component has a reference to it, other than through the interface that the component declares.
class LeaderComponents final : Catalog::Listener,
                               HealthListener,
                               AutomaticDrain::Host,
                               UsageSource,
                               ChainActions {
 public:
  LeaderComponents(const ReplicaContext& context, Committer::Listener commit_listener);

  // Both require a server of the catalog.
  void apply_heartbeat(NodeId server, proto::Heartbeat heartbeat);
  void apply_registration(NodeId server, const proto::Registration& registration);

  Catalog catalog;
  ServerHealth health;
  GatewayRegistry registry;
  HandoverRequests handovers;
  ChainController chains;
  SnapshotCatalog snapshots;
  Flattener flattener;
  StampTable stamps;
  CommandSender commands;
  FormatGate format_gate;
  const ZoneView view;
  const AdminContext admin_context{view, catalog, health, registry, handovers, chains, snapshots};

 private:
  void handle_new_server(const ServerEntry& server) override { health.add_server(server); }
  void handle_host_group_change(NodeId server) override {
    chains.handle_server_update(health.get_server(server));
  }
  void handle_mode_change(NodeId server) override { health.handle_mode_change(server); }
  void handle_volume_change(VolumeId id, bool is_written) override {
    chains.handle_volume_change(id, is_written);
  }

  void handle_server_update(const ServerState& server) override {
    chains.handle_server_update(server);
  }
  void handle_server_change(const ServerState& server) override {
    chains.handle_server_change(server);
  }
  void handle_outage(std::span<const NodeId> servers, bool is_confirmed) override {
    chains.handle_outage(servers, is_confirmed);
  }

  void set_server_mode(NodeId server, proto::ServerRecord::Mode mode,
                       std::string_view drain_reason) override {
    catalog.set_server_mode(server, mode, drain_reason);
  }
  [[nodiscard]] bool is_copy_blocked() const override {
    return view.scheduler.get_status().blocked_volume_count != 0;
  }

  [[nodiscard]] const proto::Heartbeat& get_heartbeat(NodeId server) const override {
    return health.get_server(server).heartbeat;
  }
  [[nodiscard]] std::uint64_t get_used_bytes(VolumeId id) const override {
    return config::get_used_bytes(view.get_volume(id));
  }
  [[nodiscard]] bool is_backlogged() const override { return view.chains.queue.is_backlogged(); }

  void queue_commands(NodeId server, const proto::ServerCommands& message) override {
    commands.queue_commands(server, message);
  }
  void queue_command(NodeId server, int field_number,
                     const google::protobuf::MessageLite& command) override {
    commands.queue_command(server, field_number, command);
  }
  void send_to_gateway(NodeId gateway, MessageType type, ByteSpan body) override {
    transport_.send(gateway, Lane::kBulk, type, body);
  }
  void report_link_failure(NodeId reporter, NodeId peer) override {
    health.handle_link_failure(reporter, peer, kDistantPast);
  }
  void report_stalled_link(NodeId reporter, NodeId peer, TimePoint start_time) override {
    health.handle_link_failure(reporter, peer, start_time);
  }
  void report_working_link(NodeId reporter, NodeId peer) override {
    health.handle_working_link(reporter, peer);
  }
  void evict_server(NodeId server, std::string reason) override {
    health.evict_server(server, std::move(reason));
  }

  Transport& transport_;
};

}  // namespace catena::config
