#pragma once

#include "config/chains/chain_controller.h"
#include "config/common/admin_operation.h"
#include "config/gateways/handover_requests.h"
#include "config/status/zone_view.h"

namespace catena::config {

class SnapshotCatalog;

// What an operator request can read, and the components through which it changes the zone.
struct AdminContext {
  const ZoneView& zone;
  Catalog& catalog;
  ServerHealth& health;
  GatewayRegistry& registry;
  HandoverRequests& handovers;
  ChainController& chains;
  SnapshotCatalog& snapshots;
};

}  // namespace catena::config
