#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "config/status/problem.h"

namespace catena::config {

// Returns "ok", or why the replica that was created on `disk_id` of `server` cannot be used:
// "unreachable", "disk_failed", "disk_blank" or "removed".
std::string_view get_replica_condition(const ServerState& server, std::uint64_t disk_id);

// Returns one problem for all servers in each bad condition.
std::vector<Problem> list_server_problems(const ZoneView& zone);

// The replicas of a volume that cannot be used.
struct MissingReplicas {
  std::string description;  // For example "storage-1 is unreachable, storage-2 has a failed disk".
  std::vector<NodeId> servers;
  std::vector<NodeId> unreachable_servers;  // Those that can return; full members first.
};

MissingReplicas find_missing_replicas(const ZoneView& zone, const VolumeState& volume);

// Returns the volumes without a full replica on another working disk of which `server` has a full
// replica, or any replica on its failed disk.
std::vector<VolumeId> list_last_copies(const ZoneView& zone, const ServerState& server);

}  // namespace catena::config
