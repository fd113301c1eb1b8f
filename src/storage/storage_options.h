#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "wire/replica_limits.h"

namespace catena {

struct StorageOptions {
  NodeId id = NodeId::kNone;
  std::string address;  // The "host:port" that other nodes connect to.
  std::string row;
  std::string rack;
  std::string host;                  // The name in the inventory; may be empty.
  std::vector<NodeId> config_nodes;  // The caller has set their addresses on the transport.
  Duration lease_duration = 400ms;
  Duration failure_timeout = 1s;
  bool forward_after_sync = false;  // See StorageSettings.
  ReplicaLimits limits;
  std::string device;  // The path of the block device or store file, for the operator.
};

}  // namespace catena
