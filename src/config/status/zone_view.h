#pragma once

#include "config/catalog/catalog.h"
#include "config/catalog/format_gate.h"
#include "config/chains/chain_table.h"
#include "config/gateways/gateway_directory.h"
#include "config/gateways/gateway_registry.h"
#include "config/liveness/server_health.h"

// All that the code of this directory can reach. It is const, so a query changes nothing.

namespace catena::config {

// What every config replica knows.
struct ReplicaView {
  const ConfigOptions& options;
  const MetadataState& committed;
  const GatewayDirectory& gateways;
};

// What the leader knows.
struct ZoneView : ReplicaView {
  [[nodiscard]] TimePoint get_time() const { return catalog.get_time(); }
  [[nodiscard]] const ServerState& get_server(NodeId id) const { return health.get_server(id); }
  [[nodiscard]] const VolumeState* find_volume(VolumeId id) const { return chains.find_volume(id); }
  [[nodiscard]] const VolumeState& get_volume(VolumeId id) const { return chains.get_volume(id); }

  const Catalog& catalog;
  const ServerHealth& health;
  const GatewayRegistry& registry;
  const ChainTable& chains;
  const FormatGate& format_gate;
  const ServiceCounters& counters;
  const RecoveryScheduler& scheduler = chains.scheduler;
  const GuestMonitor& guests = registry.get_guests();
};

}  // namespace catena::config
