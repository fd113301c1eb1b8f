#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "deploy/local_cluster.h"
#include "drill/link_emulator.h"
#include "drill/options.h"

namespace catena::drill {

// Injects faults into a local cluster that was started after enter_private_network. A config
// replica stands for itself and its etcd member.
class FaultInjector {
 public:
  explicit FaultInjector(LocalCluster& cluster) : cluster_(cluster) {}

  // Drops all packets between `names` and every other node.
  Status start_partition(const NodeNames& names);
  Status end_partition();
  Status kill_nodes(const NodeNames& names);
  Status restart_nodes(const NodeNames& names);
  Status signal_nodes(const NodeNames& names, int signal_number);
  // Takes over the link of node `name` to `peers`, or to all nodes, while the result exists.
  Result<std::unique_ptr<LinkEmulator>> emulate_link(const std::string& name,
                                                     const NodeNames& peers);
  Status add_servers(std::uint32_t count);

 private:
  [[nodiscard]] Result<std::vector<LocalNode>> find_nodes(const NodeNames& names) const;
  void signal_etcd_members(int signal_number) const;

  LocalCluster& cluster_;
  std::vector<LocalNode> partitioned_nodes_;
};

// Moves this process, which must have one thread, to a new network namespace with only a loopback
// interface. Without root privileges it also enters a new user namespace.
Status enter_private_network();

// Raises the CPU share of the session of process `pid`, if the user may. A busy single thread would
// otherwise get no more of a saturated machine than each of hundreds of storage servers.
void raise_cpu_share(pid_t pid);

}  // namespace catena::drill
