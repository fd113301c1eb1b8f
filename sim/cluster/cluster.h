#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "config/config_service.h"
#include "gateway/gateway.h"
#include "gateway/memory_client_store.h"
#include "sim/checks/budget_monitor.h"
#include "sim/checks/invariant_monitor.h"
#include "sim/checks/observed_store.h"
#include "sim/checks/request_monitor.h"
#include "sim/cluster/metadata_cluster.h"
#include "sim/cluster/trace.h"
#include "sim/runtime/process.h"
#include "storage/storage_server.h"
#include "store/open.h"
#include "store/testing/memory_disk.h"

namespace catena::sim {

struct ClusterOptions {
  std::uint32_t server_count = 4;
  std::uint32_t rack_count = 4;
  std::uint32_t row_count = 1;
  std::uint32_t servers_per_host = 1;
  std::uint32_t gateway_count = 2;
  std::uint32_t config_count = 3;
  std::uint64_t capacity_blocks = 2048;
  std::uint64_t log_blocks = 64;
  std::uint64_t slot_count = 32;  // Of each store, for replicas and snapshots.
  StoreOptions store;
  Duration lease_duration = StorageOptions().lease_duration;
  double forward_after_sync_share = 0;  // Of the storage processes.
  Duration maximum_disk_latency = 200us;
  double maximum_clock_drift = 0;   // Each process runs up to this share fast or slow.
  bool has_random_wakeups = false;  // See SimulatedLoop::enable_random_wakeups.
  NetworkOptions network;
  MetadataOptions metadata;
  std::uint64_t zone_bandwidth = 16 * kMiB;
  std::uint64_t server_bandwidth = 16 * kMiB;
  Duration replace_delay = 10min;
  ReplicaLimits limits;
  std::uint64_t min_excluded_replica_count = std::numeric_limits<std::uint64_t>::max();
  // Below kMaxFormat, the format gate stays closed until Cluster::upgrade_config_replicas.
  Format initial_format = kMaxFormat;
  bool is_tracing = false;
};

// One host, with the objects of its role while its process runs. The members are declared in the
// order in which they are created.
struct Node {
  NodeId id = NodeId::kNone;
  std::string address;
  StoreGeometry geometry;
  DiskImage image{0};
  MemoryDiskFaults disk_faults;      // Applied at each start.
  bool may_be_damaged = false;       // Otherwise the store must open.
  bool is_store_unreadable = false;  // In the current run of the process.
  bool is_decommissioned = false;    // The operator has removed it.

  std::unique_ptr<Process> process;
  std::unique_ptr<MemoryDisk> disk;
  std::unique_ptr<ObservedStore> store;
  std::unique_ptr<StorageServer> server;
  MemoryClientStore client_store;
  std::unique_ptr<Gateway> gateway;
  std::unique_ptr<MetadataStore> metadata;
  std::unique_ptr<ConfigService> config;
};

enum class StopMode : std::uint8_t { kCrash, kPowerLoss };

// The production storage servers, gateways and config replicas on a simulated network, with the
// invariant monitors attached. Nodes must be started and stopped from outside their own callbacks.
class Cluster {
 public:
  // Runs with true after a gateway has started, and with false before it is destroyed.
  using GatewayObserver = std::function<void(Node&, bool is_running)>;

  // Starts every node, and submits the bootstrap.
  Cluster(World& world, const ClusterOptions& options);
  ~Cluster();

  World& get_world() { return world_; }
  Network& get_network() { return network_; }
  MetadataCluster& get_metadata_cluster() { return metadata_cluster_; }
  [[nodiscard]] const ClusterOptions& get_options() const { return options_; }
  Node& get_node(NodeId id) { return nodes_.at(id); }
  // Role::kNone selects every node.
  [[nodiscard]] std::vector<NodeId> list_nodes(Role role = Role::kNone) const;
  [[nodiscard]] const MetadataState& get_metadata() const { return monitor_.get_metadata(); }
  [[nodiscard]] const InvariantMonitor& get_monitor() const { return monitor_; }
  InvariantMonitor& get_monitor() { return monitor_; }
  // Returns a hash of the time, the endpoints and the size of every message so far.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

  // Returns a number for an idempotency key.
  std::uint64_t allocate_request_number() { return ++request_count_; }

  // Adds and starts empty servers.
  void add_servers(std::uint32_t count, std::uint64_t capacity_blocks);
  // Both do nothing if the node is already in that state.
  void start_node(NodeId id);
  void stop_node(NodeId id, StopMode mode);
  // Requires a stopped server.
  void erase_disk(NodeId id);
  // Restarts the config service on an old snapshot of its store.
  void roll_back_metadata(const MetadataBatch& snapshot);
  // Restarts the running config replicas with support for kMaxFormat. The gate opens once every
  // node has reported to the next leader.
  void upgrade_config_replicas();
  // Returns whether format 3 is committed, and known to every running server and gateway.
  [[nodiscard]] bool is_format_3_enabled() const;

  // It is never removed, so its owner guards it with a Lifetime.
  void add_gateway_observer(GatewayObserver observer) {
    gateway_observers_.push_back(std::move(observer));
  }
  // `observer` sees each message when it is sent.
  void set_message_observer(Network::Observer observer) { message_observer_ = std::move(observer); }

  // Set once every copy of a map page may be damaged. Its range beyond the guests' blocks stays
  // lost.
  bool allows_lost_ranges = false;
  // Until it is set, the config replicas' Unix time is 0, so that volume ids count from 1.
  bool has_wall_clock = false;

 private:
  void add_nodes(Role role, std::uint32_t count, std::uint64_t capacity_blocks = 0);
  void observe_messages();
  void open_server_store(Node& node);
  void start_server(Node& node, Result<std::unique_ptr<Store>> store);
  void start_config_replica(Node& node);

  World& world_;
  ClusterOptions options_;
  Format max_config_format_ = options_.initial_format;
  TraceLog trace_log_;

  Network network_;
  MetadataCluster metadata_cluster_;
  InvariantMonitor monitor_;
  BudgetMonitor budget_monitor_;
  RequestMonitor request_monitor_;
  std::vector<GatewayObserver> gateway_observers_;
  Network::Observer message_observer_;
  std::uint64_t digest_ = 0;
  std::uint64_t request_count_ = 0;
  std::map<NodeId, Node> nodes_;
};

}  // namespace catena::sim
