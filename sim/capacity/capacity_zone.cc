#include "sim/capacity/capacity_zone.h"

#include <spdlog/spdlog.h>

#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "store/open.h"

namespace catena::sim {
namespace {

constexpr Duration kRequestTimeout = 10min;
constexpr Duration kRequestRetryDelay = 100ms;
constexpr std::uint32_t kPortCount = 65535;

std::string make_address(const ZoneNode& node) {
  const Role role = get_role(node.id);
  return role == Role::kGateway ? ""
                                : fmt::format("host-of-{}:{}", make_node_id(role, node.host_index),
                                              (get_number(node.id) % kPortCount) + 1);
}

}  // namespace

CapacityZone::CapacityZone(World& world, ZoneOptions options)
    : world_(world),
      options_(std::move(options)),
      geometry_(StoreGeometry::for_capacity(options_.capacity_bytes).value()),
      links_(world),
      network_(world),
      metadata_cluster_(network_) {
  network_.set_link_model(&links_);
  links_.attach_node(kMetadataNode, links_.add_link(options_.link));
  add_nodes(Role::kStorage, options_.server_count, options_.servers_per_host);
  add_nodes(Role::kGateway, std::max(1U, options_.server_count / options_.servers_per_gateway), 1);
  add_nodes(Role::kConfig, options_.config_count, 1);
  config_nodes_ = list_nodes(Role::kConfig);
  for (const NodeId id : list_nodes(Role::kNone)) {
    start_node(id);
  }
  execute_request("bootstrap {}");
}

CapacityZone::~CapacityZone() {
  world_.get_loop().stop();
  for (const NodeId id : list_nodes(Role::kNone)) {
    stop_node(id);
  }
}

void CapacityZone::add_nodes(Role role, std::uint32_t count, std::uint32_t nodes_per_host) {
  HostLink* link = nullptr;
  for (std::uint32_t number = 0; number < count; ++number) {
    link = number % nodes_per_host == 0 ? &links_.add_link(options_.link) : link;
    const NodeId id = make_node_id(role, number);
    ZoneNode& node = nodes_[id];
    node.id = id;
    node.host_index = number / nodes_per_host;
    node.device.size = geometry_.get_disk_size();
    links_.attach_node(id, *link);
  }
}

std::vector<NodeId> CapacityZone::list_nodes(Role role) const {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (role == Role::kNone || get_role(id) == role) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<NodeId> CapacityZone::list_host_servers(NodeId server) const {
  std::vector<NodeId> ids = list_nodes(Role::kStorage);
  std::erase_if(
      ids, [&](NodeId id) { return nodes_.at(id).host_index != nodes_.at(server).host_index; });
  return ids;
}

void CapacityZone::start_node(NodeId id) {
  ZoneNode& node = get_node(id);
  if (node.process) {
    return;
  }
  node.process = std::make_unique<Process>(network_, id, make_address(node));
  SimulatedLoop& loop = node.process->get_loop();
  Transport& transport = node.process->get_transport();
  loop.get_costs() = get_role(id) == Role::kConfig ? options_.config_costs : options_.costs;
  for (const NodeId config_node : config_nodes_) {
    transport.set_address(config_node, make_address(get_node(config_node)));
  }
  if (get_role(id) == Role::kStorage) {
    node.disk = std::make_unique<QueuedDisk>(loop, node.device, options_.disk);
    open_server_store(node);
  } else if (get_role(id) == Role::kConfig) {
    ConfigOptions options{.self = id,
                          .peers = config_nodes_,
                          .settings = options_.settings,
                          .failure_timeout = options_.failure_timeout};
    std::erase(options.peers, id);
    node.metadata = metadata_cluster_.connect(id, loop);
    node.config = std::make_unique<ConfigService>(loop, transport, *node.metadata, options);
  } else {
    node.client_store.loop = &loop;
    node.gateway =
        std::make_unique<Gateway>(loop, transport, node.client_store,
                                  GatewayOptions{.node = id, .config_replicas = config_nodes_});
  }
}

void CapacityZone::open_server_store(ZoneNode& node) {
  const StoreIdentity identity{1, node.id};
  SimulatedLoop& loop = node.process->get_loop();
  if (node.device.blocks.empty()) {
    format_store(loop, *node.disk, identity, geometry_,
                 [this, &node](const Status&) { open_server_store(node); });
    return;
  }
  open_store(loop, *node.disk, identity, {}, [this, &node](Result<std::unique_ptr<Store>> store) {
    require(store.has_value(), "crash recovery: {} cannot open its store", node.id);
    node.store = std::move(*store);
    node.server = std::make_unique<StorageServer>(
        node.process->get_loop(), node.process->get_transport(), node.store.get(),
        StorageOptions{.id = node.id,
                       .address = make_address(node),
                       .rack = fmt::format("rack-{}", node.host_index / options_.hosts_per_rack),
                       .config_nodes = config_nodes_,
                       .failure_timeout = options_.failure_timeout});
  });
}

void CapacityZone::stop_node(NodeId id) {
  ZoneNode& node = get_node(id);
  if (node.process) {
    node.process->crash();
    node.config.reset();
    node.metadata.reset();
    node.gateway.reset();
    node.server.reset();
    node.store.reset();
    node.disk.reset();
    node.process.reset();
  }
}

admin::Response CapacityZone::execute_request(const std::string& text) {
  for (const Duration deadline = world_.get_time() + kRequestTimeout;;
       world_.run_for(kRequestRetryDelay)) {
    require(world_.get_time() < deadline, "liveness: no answer to admin request '{}'", text);
    const NodeId leader = metadata_cluster_.get_leader();
    if (leader == NodeId::kNone || !get_node(leader).process) {
      continue;
    }
    const auto response = std::make_shared<std::optional<Result<admin::Response>>>();
    get_loop(leader).defer([this, leader, text, response] {
      get_node(leader).config->handle_admin_request(
          parse_admin_request(text),
          [response](Result<admin::Response> result) { *response = std::move(result); });
    });
    if (world_.run_until([&] { return response->has_value(); }, kRequestTimeout) &&
        !is_retryable(**response)) {
      const Result<admin::Response>& result = **response;
      require(result.has_value(), "admin request '{}': {}", text,
              result ? "" : result.error().message);
      return *result;
    }
  }
}

}  // namespace catena::sim
