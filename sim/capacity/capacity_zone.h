#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "config/config_service.h"
#include "gateway/gateway.h"
#include "gateway/memory_client_store.h"
#include "sim/capacity/host_links.h"
#include "sim/capacity/queued_disk.h"
#include "sim/cluster/metadata_cluster.h"
#include "sim/runtime/process.h"
#include "storage/storage_server.h"
#include "store/geometry.h"

namespace catena::sim {

struct ZoneOptions {
  std::uint32_t server_count = 120;
  std::uint32_t servers_per_host = 3;
  std::uint32_t hosts_per_rack = 1;
  std::uint32_t servers_per_gateway = 3;  // Each gateway has its own host.
  std::uint32_t config_count = 3;
  std::uint64_t capacity_bytes = 256 * kMiB;
  // At the zone's load a server then needs about 0.2 cores, as measured in
  // journal/design/lone-write-cost.md.
  ProcessorCosts costs{.iteration = 10us, .message = 15us, .kibibyte = 1us, .connection = 200us};
  // The leader's work grows with the records in its messages: about 50 us for a chain change.
  ProcessorCosts config_costs{.iteration = 5us, .message = 3us, .kibibyte = 40us};
  DiskOptions disk;
  LinkOptions link;
  Duration failure_timeout = ConfigOptions().failure_timeout;
  std::map<std::string, std::string> settings;  // As in ConfigOptions.
};

// One node, with the objects of its role while its process runs.
struct ZoneNode {
  NodeId id = NodeId::kNone;
  std::uint32_t host_index = 0;  // Among the hosts of its role.
  DiskDevice device;

  std::unique_ptr<Process> process;
  std::unique_ptr<QueuedDisk> disk;
  std::unique_ptr<Store> store;
  std::unique_ptr<StorageServer> server;
  MemoryClientStore client_store;
  std::unique_ptr<Gateway> gateway;
  std::unique_ptr<MetadataStore> metadata;
  std::unique_ptr<ConfigService> config;
};

// The production servers, gateways and config replicas on processors, links and disks that take
// time and queue. Unlike Cluster it has no invariant monitors, which are limited to 64 servers.
class CapacityZone {
 public:
  // Starts every node.
  CapacityZone(World& world, ZoneOptions options);
  CapacityZone(const CapacityZone&) = delete;
  CapacityZone& operator=(const CapacityZone&) = delete;
  ~CapacityZone();

  World& get_world() { return world_; }
  Network& get_network() { return network_; }
  MetadataCluster& get_metadata_cluster() { return metadata_cluster_; }
  [[nodiscard]] const ZoneOptions& get_options() const { return options_; }
  ZoneNode& get_node(NodeId id) { return nodes_.at(id); }
  // Requires a running node.
  SimulatedLoop& get_loop(NodeId id) { return get_node(id).process->get_loop(); }
  HostLink& get_link(NodeId id) { return links_.get_link(id); }
  // Role::kNone selects every node.
  [[nodiscard]] std::vector<NodeId> list_nodes(Role role) const;
  [[nodiscard]] std::vector<NodeId> list_host_servers(NodeId server) const;

  // Both do nothing if the node is already in that state. A gateway must outlive its attachments.
  void start_node(NodeId id);
  void stop_node(NodeId id);

  // Runs the world until the leader has given a final answer to the request in text format.
  admin::Response execute_request(const std::string& text);

 private:
  void add_nodes(Role role, std::uint32_t count, std::uint32_t nodes_per_host);
  void open_server_store(ZoneNode& node);

  World& world_;
  ZoneOptions options_;
  StoreGeometry geometry_;
  HostLinks links_;
  Network network_;
  MetadataCluster metadata_cluster_;
  std::map<NodeId, ZoneNode> nodes_;
  std::vector<NodeId> config_nodes_;
};

}  // namespace catena::sim
