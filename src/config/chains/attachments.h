#pragma once

#include <span>
#include <string>
#include <vector>

#include "config/chains/chain_table.h"

// Where volumes are in use.
namespace catena::config {

// Notes the owner in `status`, unless another replica has reported a later state of the log.
void apply_session_report(const ChainTable& chains, VolumeState& volume, NodeId server,
                          const proto::ReplicaStatus& status);
// REQUIRES: the volume has an owner.
admin::OwnerInfo describe_owner(const ChainTable& chains, const VolumeState& volume);
// Returns the gateways that have a connection to the volume, expect a client to reconnect, or have
// its owner. An owner outlasts its gateway's process and its connection to the config service.
std::vector<NodeId> list_attached_gateways(const ChainTable& chains, const VolumeState& volume);
// Returns the members that can tell the clients of `volume`.
ServerList list_reporting_members(const ChainTable& chains, const VolumeState& volume);
// Fails unless each gateway that has had a client of `volume` has reported since that client's
// start. Before format 4 the members omit some starts, so the report must follow `query_time` too.
Status check_client_gateways(const ChainTable& chains, const VolumeState& volume,
                             TimePoint query_time);
// Fails if the volume may have a client that list_attached_gateways omits. Excluding that takes a
// status of a reporting member from after `query_time`, or without one a report of every gateway.
// A gateway that has opened a reader must have reported since.
Status check_unreported_clients(const ChainTable& chains, const VolumeState& volume,
                                TimePoint query_time);
// Returns whether one of `gateways` may have opened a snapshot of `volume` since `time`. Excluding
// that takes a chain that has served since then, and an entry of each member in `statuses`.
bool may_have_snapshot_reader(const ChainTable& chains, const VolumeState& volume,
                              const StatusesByServer& statuses, std::span<const NodeId> gateways,
                              TimePoint time);

}  // namespace catena::config
