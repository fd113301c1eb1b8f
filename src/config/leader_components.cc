#include "config/leader_components.h"

#include "base/probe.h"
#include "config/catalog/missed_servers.h"

namespace catena::config {
namespace {

void update_server_record(proto::ServerRecord& record, const proto::Registration& registration) {
  record.set_address(registration.address());
  record.set_host(registration.host());
  record.set_device(registration.device());
  record.set_version(registration.version());
  record.set_row(registration.row());
  record.set_rack(registration.rack());
  if (registration.disk_id() != 0) {
    if (record.disk_id() != 0 && record.disk_id() != registration.disk_id()) {
      count_probe("config.new_disk");
    }
    record_return(record, registration);
    record.set_disk_id(registration.disk_id());
    record.set_capacity_bytes(registration.space().capacity_bytes());
  }
}

}  // namespace

LeaderComponents::LeaderComponents(const ReplicaContext& context,
                                   Committer::Listener commit_listener)
    : catalog(context.loop, context.store, context.committed, context.options, *this,
              std::move(commit_listener)),
      health(context.loop, context.transport, catalog, *this, *this),
      registry(context.loop, catalog, *this),
      handovers(context.loop, context.transport, context.gateways),
      chains({context.loop, catalog, health, context.gateways, *this, context.counters}),
      snapshots(context.loop, context.transport, catalog, chains),
      flattener(context.loop, context.transport, catalog, chains, snapshots),
      stamps(catalog.term, context.committed.get_stamps()),
      commands(context.loop, context.transport, chains.get_table(), stamps),
      format_gate(context.committed, context.options),
      view{{context.options, context.committed, context.gateways},
           catalog,
           health,
           registry,
           chains.get_table(),
           format_gate,
           context.counters},
      transport_(context.transport) {
  chains.set_load_source([this](VolumeId id) {
    const auto& volumes = registry.get_guests().volumes;
    const auto entry = volumes.find(id);
    const LoadMetrics metrics = entry != volumes.end() ? entry->second.metrics : LoadMetrics();
    return VolumeLoad{metrics[std::to_underlying(LoadMetric::kIops)],
                      metrics[std::to_underlying(LoadMetric::kBandwidth)]};
  });
}

void LeaderComponents::apply_heartbeat(NodeId server, proto::Heartbeat heartbeat) {
  const ServerState& state = health.get_server(server);
  if (heartbeat.incarnation() != state.heartbeat.incarnation()) {
    commands.handle_new_process(server);
  }
  StalledVolumes stalls;
  stalls.Swap(heartbeat.mutable_stalled_volumes());
  health.handle_heartbeat(server, std::move(heartbeat));
  if (state.record.is_skipped() && is_commandable(state)) {
    catalog.change_server(server, [](proto::ServerRecord& record) { record.clear_is_skipped(); });
  }
  chains.handle_heartbeat(state, stalls);
}

void LeaderComponents::apply_registration(NodeId server, const proto::Registration& registration) {
  transport_.set_address(server, registration.address());
  if (registration.disk_id() == 0) {
    health.mark_disk_failed(server);
  }
  const bool was_missed = is_missed_server(health.get_server(server).record);
  catalog.change_server(
      server, [&](proto::ServerRecord& record) { update_server_record(record, registration); });
  commands.handle_registration(server);
  chains.handle_registration(health.get_server(server), registration);
  snapshots.handle_statuses(registration.replicas());
  health.handle_registered(server);
  if (was_missed) {
    chains.handle_missed_server_change();
  }
}

}  // namespace catena::config
