#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "base/lifetime.h"
#include "sim/campaign/user_actions.h"

namespace catena::sim {

// Injects random faults and operator actions. Each seed enables its own subset of them.
//
// Any number of nodes may crash, lose power, pause or be partitioned. Faults that destroy data hit
// only one server of a run, the victim, because losing two copies may lose a write legitimately.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, Workload& workload);
  FaultInjector(const FaultInjector&) = delete;
  FaultInjector& operator=(const FaultInjector&) = delete;
  ~FaultInjector();

  // Injects the first fault at once.
  void start(Duration mean_interval, bool may_destroy_data = true);
  // Stops, pauses or partitions one server until the call of stop.
  void inject_lasting_fault();
  // Slows hosts, disks, links and connection set-up until the call of stop.
  // Returns the nodes that it has made slow enough, beside the others, for a verdict.
  std::set<NodeId> inject_lasting_overload();
  // Drains a server or has one rejoin its chains, all of which keep working.
  void start_background_changes();
  // Drains a server, and returns once a delete order is committed or after some seconds.
  void drain_until_delete_order();
  // Stops the config service, or only its store, until the call of stop. That happens after a
  // random number of the messages of chain changes, or after a few seconds without them.
  void inject_lasting_config_outage();
  // Ends that outage, and stops the servers that have recently served I/O until the call of stop.
  // The leader may then hear only from members that have left a chain without its knowledge.
  void replace_config_outage();
  // Ends every fault, restarts the stopped nodes and replaces an unreadable disk. From then on, the
  // operator confirms restarted members without stamps whose peer was the victim.
  void stop();

  // Returns the server whose disk may hold damaged blocks, or kNone.
  [[nodiscard]] NodeId get_damaged_server() const {
    return is_victim_damaged_ ? victim_ : NodeId{};
  }

 private:
  struct Fault {
    std::string_view probe;
    std::function<void(FaultInjector&, NodeId)> inject;
    Role role;  // Of the argument; kNone for any node.
    std::uint64_t weight;
    bool destroys_data = false;
  };
  static std::vector<Fault> list_faults();

  void schedule_fault();
  void handle_message(const Message& message);
  void inject_fault(NodeId preferred_node);
  NodeId draw_node(Role role);
  Duration draw_fault_duration();
  StopMode draw_stop_mode();
  void run_later(Duration delay, Callback callback);
  void block_links(const std::vector<std::pair<NodeId, NodeId>>& links);
  void set_disk_faults(NodeId server, const MemoryDiskFaults& faults);
  [[nodiscard]] MemoryDiskFaults get_normal_disk_faults() const;
  void end_overload();
  void confirm_witnesses_periodically();

  void stop_node(NodeId node);
  void stop_many_nodes(NodeId node);
  void stop_gracefully(NodeId server);
  void pause_node(NodeId node);
  void jump_clock(NodeId node);
  void isolate_node(NodeId node);
  void split_network(NodeId node);
  void cut_link(NodeId node);
  void reset_connections(NodeId node);
  void depose_leader(NodeId node);
  void stop_metadata_cluster(NodeId node);
  void overload_zone(NodeId node);
  void slow_disk(NodeId server);
  void erase_disk(NodeId node);
  void roll_back_disk(NodeId node);
  void flip_bits(NodeId node);
  void fail_disk_requests(NodeId node);

  Cluster& cluster_;
  Workload& workload_;
  UserActions users_;
  World& world_;
  Random& random_;
  std::vector<Fault> faults_;  // An enabled fault occurs as often as its weight.
  NodeId victim_;
  bool is_victim_damaged_ = false;
  bool has_destroyed_data_ = false;
  bool may_destroy_data_ = true;
  Duration mean_interval_{0};
  Duration maximum_duration_;
  NodeId lasting_fault_server_ = NodeId::kNone;
  std::optional<MessageType> trigger_;  // The next fault follows a message of this type.
  std::uint64_t change_message_count_ = 0;
  std::map<NodeId, Duration> append_times_;  // When each server last sent or was sent a record.
  Timer timer_;
  Timer confirmation_timer_{world_.get_loop()};
  Lifetime lifetime_;
};

}  // namespace catena::sim
