#pragma once

#include <vector>

#include "config/metadata/metadata_state.h"
#include "wire/repeated_field.h"
#include "wire/volume_record.h"

// Queries and edits of one volume's record.

namespace catena::config {

// Returns them in ascending order.
std::vector<VolumeId> list_volume_ids(const MetadataState& state);

const proto::Member* find_member(const proto::Volume& volume, NodeId server);
const proto::RetainedReplica* find_retained(const proto::Volume& volume, NodeId server);
bool has_delete_order(const proto::Volume& volume, NodeId server);
// The condition of I5 under which every other replica is redundant.
bool has_two_full_members(const proto::Volume& volume);

void add_delete_order(proto::Volume& record, NodeId server, Epoch epoch);
// Retains the replicas with a delete order again, or only that on `server`, because they may be
// needed. Returns whether there was an order.
bool withdraw_delete_orders(proto::Volume& volume, NodeId server = NodeId::kNone);

}  // namespace catena::config
