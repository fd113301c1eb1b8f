#pragma once

#include "config/chains/chain_table.h"

// The record of a volume names its last committed chain. The servers may have continued in the open
// successor of an exclusion, or in a delegated change, without the leader's knowledge. Whatever
// depends on the chain that serves now asks these functions instead of the record.

namespace catena::config {

// Returns the recorded members that are in each of those chains. None of the chains serves without
// any one of them, so each knows the volume's clients.
ServerList list_certain_members(const ChainTable& chains, const VolumeState& volume);

// Returns the servers that are in one of those chains, and so may hold acknowledged writes.
ServerList list_possible_members(const ChainTable& chains, const VolumeState& volume);

// Returns the volumes of the inventory of `server`, and those of which it is a possible member.
absl::btree_set<VolumeId> list_possible_volumes(const ChainTable& chains, NodeId server);

}  // namespace catena::config
