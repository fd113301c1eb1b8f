#pragma once

#include "config/zone.h"

// The session table is part of a volume's log, which can be rolled back. The leader collects what
// members and gateways know of its fences, and the head restores them from VolumeSpec::fence.
namespace catena::config {

// Every gateway that can reach a leader has connected this long after the leader's start.
inline constexpr Duration kGatewayDiscoveryTime = 2s;

void apply_member_fence(Zone& zone, VolumeState& volume, const proto::ReplicaStatus& status);
void apply_gateway_fences(Zone& zone, const proto::GatewayRequest& request);

// Puts every known fence into the record of a volume that is rolled back. The caller writes it.
void preserve_fences(const Zone& zone, VolumeState& volume);

}  // namespace catena::config
