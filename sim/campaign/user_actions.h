#pragma once

#include <set>
#include <string>

#include "sim/cluster/workload.h"

namespace catena::sim {

// Random actions of the operator and the guests. None waits for its result, and each does nothing
// if the cluster would become too small or too large.
class UserActions {
 public:
  UserActions(Cluster& cluster, Workload& workload)
      : cluster_(cluster), workload_(workload), random_(cluster.get_world().get_random()) {}

  void remove_server(NodeId server);
  void drain_server(NodeId server);
  void add_server();
  void change_settings();
  void create_volume(NodeId gateway);
  void delete_volume();
  // Deletes a volume under its guests, and creates another with its name for a guest on `gateway`.
  void reuse_name(NodeId gateway);
  void attach_volume();
  void hand_over_volume();
  void reconnect_guest();
  // Accepts the other members of each chain that has lost `victim`, if they have no stamps and are
  // too few without. No other wait for a witness may need the operator.
  void confirm_unstamped_witnesses(NodeId victim);

  // Both run the world.
  void wait_for_answers();
  void restore_settings();

 private:
  [[nodiscard]] bool can_retire_server() const;
  void submit_request(const std::string& text);
  Guest& draw_guest();

  Cluster& cluster_;
  Workload& workload_;
  Random& random_;
  std::set<NodeId> retired_servers_;  // Drained or removed.
  int pending_request_count_ = 0;
};

}  // namespace catena::sim
