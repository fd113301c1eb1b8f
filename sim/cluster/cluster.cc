#include "sim/cluster/cluster.h"

#include <spdlog/spdlog.h>

#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "wire/codec.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kClusterId = 1;
constexpr std::uint64_t kWithheldBlocks = 1024;  // The smallest share of a production store.
constexpr std::uint64_t kPageBlocks = 512;

StoreGeometry make_geometry(std::uint64_t capacity_blocks, const ClusterOptions& options) {
  StoreGeometry geometry =
      StoreGeometry::for_test(capacity_blocks, kWithheldBlocks, options.slot_count);
  geometry.log_blocks = options.log_blocks;
  geometry.page_blocks = kPageBlocks;
  return geometry;
}

std::map<std::string, std::string> make_settings(const ClusterOptions& options) {
  const auto format_delay = [](Duration delay) { return fmt::format("{}ms", delay / 1ms); };
  return {{"recovery.zone_bandwidth", std::to_string(options.zone_bandwidth)},
          {"recovery.server_bandwidth", std::to_string(options.server_bandwidth)},
          {"recovery.replace_delay", format_delay(options.replace_delay)},
          {"recovery.correlated_replace_delay", format_delay(options.replace_delay)},
          {"recovery.single_copy_delay", format_delay(options.replace_delay / 2)}};
}

}  // namespace

Cluster::Cluster(World& world, const ClusterOptions& options)
    : world_(world),
      options_(options),
      trace_log_(world, options.is_tracing),
      network_(world, options.network),
      metadata_cluster_(network_),
      budget_monitor_(world, options.zone_bandwidth, options.server_bandwidth) {
  metadata_cluster_.get_options() = options.metadata;
  metadata_cluster_.set_commit_observer([this](const MetadataBatch& changes) {
    spdlog::trace("metadata commit of {} keys", changes.size());
    monitor_.handle_metadata_commit(changes);
  });
  observe_messages();
  add_nodes(Role::kStorage, options.server_count, options.capacity_blocks);
  add_nodes(Role::kGateway, options.gateway_count);
  add_nodes(Role::kConfig, options.config_count);
  for (const NodeId id : list_nodes()) {
    start_node(id);
  }
  submit_admin_request(*this, parse_admin_request("bootstrap {}"), [](const auto&) {});
}

Cluster::~Cluster() {
  world_.get_loop().stop();
  for (const NodeId id : list_nodes()) {
    stop_node(id, StopMode::kCrash);
  }
}

void Cluster::add_servers(std::uint32_t count, std::uint64_t capacity_blocks) {
  add_nodes(Role::kStorage, count, capacity_blocks);
  const std::vector<NodeId> servers = list_nodes(Role::kStorage);
  for (const NodeId id : std::span(servers).last(count)) {
    start_node(id);
  }
}

void Cluster::add_nodes(Role role, std::uint32_t count, std::uint64_t capacity_blocks) {
  for (; count > 0; --count) {
    const NodeId id = make_node_id(role, list_nodes(role).size());
    Node& node = nodes_[id];
    node.id = id;
    node.address = role == Role::kGateway ? "" : fmt::format("{}:1", id);
    if (role == Role::kStorage && options_.servers_per_host > 1) {
      node.address =
          fmt::format("host-{}:{}", get_number(id) / options_.servers_per_host, get_number(id));
    }
    node.geometry = make_geometry(capacity_blocks, options_);
    node.image = DiskImage(node.geometry.get_disk_size());
    node.disk_faults.max_latency = options_.maximum_disk_latency;
  }
}

void Cluster::observe_messages() {
  network_.set_send_observer([this](const Message& message) {
    if (options_.is_tracing) {
      spdlog::trace(describe_message(message));
    }
    digest_ = hash_volume_id(digest_ ^ world_.get_time().count()) + message.body.size() +
              std::to_underlying(message.sender) + (3ULL * std::to_underlying(message.receiver));
    monitor_.handle_sent_message(message);
    budget_monitor_.handle_sent_message(message);
    request_monitor_.handle_sent_message(message);
    if (message_observer_) {
      message_observer_(message);
    }
  });
  network_.set_delivery_observer([this](const Message& message) {
    monitor_.handle_delivered_message(message);
    budget_monitor_.handle_delivered_message(message);
    request_monitor_.handle_delivered_message(message);
  });
}

std::vector<NodeId> Cluster::list_nodes(Role role) const {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (role == Role::kNone || get_role(id) == role) {
      ids.push_back(id);
    }
  }
  return ids;
}

void Cluster::start_node(NodeId id) {
  Node& node = get_node(id);
  if (node.process) {
    return;
  }
  spdlog::info("fault: start {}", id);
  const double drift = options_.maximum_clock_drift * world_.get_random().draw_choice({-1, 0, 1});
  node.process = std::make_unique<Process>(network_, id, node.address, 1 + drift);
  SimulatedLoop& loop = node.process->get_loop();
  if (options_.has_random_wakeups) {
    loop.enable_random_wakeups();
  }
  Transport& transport = node.process->get_transport();
  const std::vector<NodeId> config_nodes = list_nodes(Role::kConfig);
  for (const NodeId config_node : config_nodes) {
    transport.set_address(config_node, get_node(config_node).address);
  }
  if (get_role(id) == Role::kStorage) {
    monitor_.handle_process_start(id);
    budget_monitor_.handle_process_start(id, loop);
    node.disk = std::make_unique<MemoryDisk>(loop, node.image);
    node.disk->get_faults() = node.disk_faults;
    open_server_store(node);
  } else if (get_role(id) == Role::kConfig) {
    start_config_replica(node);
  } else {
    node.client_store.loop = &loop;
    node.client_store.latency = options_.maximum_disk_latency;
    node.gateway =
        std::make_unique<Gateway>(loop, transport, node.client_store,
                                  GatewayOptions{.node = id, .config_replicas = config_nodes});
    for (const GatewayObserver& observer : gateway_observers_) {
      observer(node, true);
    }
  }
}

void Cluster::open_server_store(Node& node) {
  const StoreIdentity identity{kClusterId, node.id};
  auto handle_format = [this, &node](Status status) {
    if (status) {
      open_server_store(node);
    } else {
      start_server(node, std::unexpected(status.error()));
    }
  };
  open_store(node.process->get_loop(), *node.disk, identity, options_.store,
             [this, &node, identity, handle_format](Result<std::unique_ptr<Store>> store) {
               if (!store && store.error().code == ErrorCode::kNotFound) {
                 format_store(node.process->get_loop(), *node.disk, identity, node.geometry,
                              handle_format);
               } else {
                 start_server(node, std::move(store));
               }
             });
}

void Cluster::start_server(Node& node, Result<std::unique_ptr<Store>> store) {
  node.is_store_unreadable = !store;
  if (store) {
    node.store = std::make_unique<ObservedStore>(std::move(*store), node.id, monitor_);
  } else {
    spdlog::info("{} cannot open its store: {}", node.id, store.error().message);
    require(node.may_be_damaged, "crash recovery: {} cannot open an undamaged store: {}", node.id,
            store.error().message);
  }
  const std::uint32_t rack = get_number(node.id) / options_.servers_per_host % options_.rack_count;
  node.server = std::make_unique<StorageServer>(
      node.process->get_loop(), node.process->get_transport(), node.store.get(),
      StorageOptions{
          .id = node.id,
          .address = node.address,
          .row = fmt::format("row-{}", rack % options_.row_count),
          .rack = fmt::format("rack-{}", rack),
          .config_nodes = list_nodes(Role::kConfig),
          .lease_duration = options_.lease_duration,
          .forward_after_sync = world_.get_random().draw_chance(options_.forward_after_sync_share),
          .limits = options_.limits});
}

void Cluster::start_config_replica(Node& node) {
  ConfigOptions options{.self = node.id,
                        .peers = list_nodes(Role::kConfig),
                        .settings = make_settings(options_),
                        .lease_duration = options_.lease_duration,
                        .limits = options_.limits,
                        .min_excluded_replica_count = options_.min_excluded_replica_count,
                        .max_format = max_config_format_};
  options.get_unix_time = [this] { return has_wall_clock ? to_seconds(world_.get_time()) : 0; };
  std::erase(options.peers, node.id);
  node.metadata = metadata_cluster_.connect(node.id, node.process->get_loop());
  node.config = std::make_unique<ConfigService>(
      node.process->get_loop(), node.process->get_transport(), *node.metadata, std::move(options));
}

void Cluster::stop_node(NodeId id, StopMode mode) {
  Node& node = get_node(id);
  const bool is_power_loss = mode == StopMode::kPowerLoss;
  if (node.process) {
    spdlog::info("fault: {} of {}", is_power_loss ? "power loss" : "crash", id);
    node.process->get_transport().stop(is_power_loss);
    node.process->get_loop().stop();
    for (const GatewayObserver& observer : gateway_observers_) {
      if (node.gateway) {
        observer(node, false);
      }
    }
    node.config.reset();
    node.metadata.reset();
    node.gateway.reset();
    node.server.reset();
    node.store.reset();
    node.disk.reset();
    node.process.reset();
  }
  if (is_power_loss) {
    node.image.lose_power(world_.get_random().draw_bits());
  }
}

void Cluster::roll_back_metadata(const MetadataBatch& snapshot) {
  spdlog::info("fault: the config store is rolled back to {} keys", snapshot.size());
  for (const NodeId id : list_nodes(Role::kConfig)) {
    stop_node(id, StopMode::kCrash);
  }
  metadata_cluster_.restore_snapshot(snapshot);
  monitor_.handle_metadata_restore(snapshot);
  for (const NodeId id : list_nodes(Role::kConfig)) {
    start_node(id);
  }
}

void Cluster::upgrade_config_replicas() {
  max_config_format_ = kMaxFormat;
  for (const NodeId id : list_nodes(Role::kConfig)) {
    if (get_node(id).process) {
      stop_node(id, StopMode::kCrash);
      start_node(id);
    }
  }
}

bool Cluster::is_format_3_enabled() const {
  return get_metadata().get_format() >= Format::k3 &&
         std::ranges::all_of(nodes_, [](const auto& entry) {
           const Node& node = entry.second;
           return (!node.store || node.server->is_format_3_enabled()) &&
                  (!node.gateway || node.gateway->is_format_3_enabled());
         });
}

void Cluster::erase_disk(NodeId id) {
  spdlog::info("fault: erase the disk of {}", id);
  DiskImage& image = get_node(id).image;
  image = DiskImage(image.get_size());
  monitor_.give_up_replica(id);
}

}  // namespace catena::sim
