#pragma once

#include <string>
#include <vector>

#include "config/chains/chain_table.h"

// Where volumes are in use.
namespace catena::config {

// Notes the owner in `status`, unless another replica has reported a later state of the log.
void apply_session_report(const ChainTable& chains, VolumeState& volume,
                          const proto::ReplicaStatus& status);
// REQUIRES: the volume has an owner.
admin::OwnerInfo describe_owner(const ChainTable& chains, const VolumeState& volume);
// Returns the gateways that have a connection to the volume, expect a client to reconnect, or have
// its owner. An owner outlasts its gateway's process and its connection to the config service.
std::vector<NodeId> list_attached_gateways(const ChainTable& chains, const VolumeState& volume);
// Fails if an unreachable or unknown gateway had a client that is not known to be outdated, or may
// have an owner that only unreachable members know.
Status check_unreported_clients(const ChainTable& chains, const VolumeState& volume);

// Returns the members without any one of which the chain of `volume` cannot work.
ServerList list_last_members(const VolumeState& volume);

}  // namespace catena::config
