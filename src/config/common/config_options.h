#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "wire/replica_limits.h"
#include "wire/zone_format.h"

namespace catena {

struct ConfigOptions {
  NodeId self = NodeId::kNone;
  // The other config replicas. The owner of the transport sets their addresses.
  std::vector<NodeId> peers;
  // The configured "recovery.*" settings as text. Committed settings override them.
  std::map<std::string, std::string> settings;
  // Silence after which a server is unreachable. It grows while the leader is overloaded.
  Duration failure_timeout = 1s;
  Duration lease_duration = 400ms;     // Of the storage servers.
  double certificate_expiry_time = 0;  // Unix time, of its certificate or CA; 0 if it has none.
  ReplicaLimits limits;
  // Servers that fail together are excluded if they hold this many replicas. The leader changes
  // fewer chains itself within 0.1 s. The simulator lowers it.
  std::uint64_t min_excluded_replica_count = 2048;
  Format max_format = kMaxFormat;  // The simulator lowers it to keep the format gate closed.
  // The highest revision that an earlier process of this replica has passed to `revision_callback`.
  std::uint64_t known_revision = 0;
  // Gets the revision of each commit, unless the store is marked as rolled back.
  std::function<void(std::uint64_t)> revision_callback = [](std::uint64_t) {};
  // Runs after the committed API tokens may have changed.
  std::function<void()> tokens_callback = [] {};
  // Returns the Unix time in seconds. It is only displayed, never used for a decision.
  std::function<double()> get_unix_time = [] { return 0.0; };
};

}  // namespace catena
