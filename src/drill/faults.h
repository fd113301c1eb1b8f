#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "deploy/local_cluster.h"

namespace catena::drill {

using NodeNames = std::vector<std::string>;

// Injects faults. The drill confirms their effect through the config service, so a function may
// return before the fault exists. A config replica stands for itself and its etcd member.
class FaultInjector {
 public:
  virtual ~FaultInjector() = default;

  // Drops all packets between `nodes` and every other node.
  virtual Status start_partition(const NodeNames& nodes) = 0;
  virtual Status end_partition() = 0;
  virtual Status kill_nodes(const NodeNames& nodes) = 0;
  virtual Status restart_nodes(const NodeNames& nodes) = 0;
  virtual Status add_servers(std::uint32_t count) = 0;
  // Whether a fault exists when its function returns.
  [[nodiscard]] virtual bool is_immediate() const = 0;
};

// Moves this process, which must have one thread, to a new network namespace with only a loopback
// interface. Without root privileges it also enters a new user namespace.
Status enter_private_network();

// Raises the CPU share of the session of process `pid`, if the user may. A busy single thread would
// otherwise get no more of a saturated machine than each of hundreds of storage servers.
void raise_cpu_share(pid_t pid);

// Requires that `cluster` was started after enter_private_network.
std::unique_ptr<FaultInjector> make_local_injector(LocalCluster& cluster);
// Prints each fault as an instruction to the operator.
std::unique_ptr<FaultInjector> make_operator_injector();

}  // namespace catena::drill
