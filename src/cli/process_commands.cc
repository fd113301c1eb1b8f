#include <memory>
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "admin/status_summary.h"
#include "base/assign_or_return.h"
#include "cli/commands.h"
#include "command/command.h"
#include "deploy/deployment.h"
#include "deploy/local_cluster.h"

namespace catena {
namespace {

// How long `start` watches for an immediate failure of a node that does not listen yet.
constexpr Duration kStartFailureTimeout = 3s;
constexpr Duration kStopGracePeriod = 30s;

struct ProcessOptions {
  std::string directory;
  std::vector<std::string> ids;
  bool is_json = false;
  bool is_forced = false;
};

using NodeLoader = Result<std::vector<LocalNode>> (*)(const std::filesystem::path&);
using NodeAction = Status (*)(std::span<const LocalNode>, const ProcessOptions&);

Result<std::vector<LocalNode>> load_cluster_nodes(const std::filesystem::path& directory) {
  CATENA_ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(directory));
  return cluster.get_nodes();
}

Result<std::vector<LocalNode>> load_host_nodes(const std::filesystem::path& directory) {
  CATENA_ASSIGN_OR_RETURN(std::vector<LocalNode> nodes,
                          load_local_nodes({&directory, 1}, directory));
  if (nodes.empty()) {
    return make_error(ErrorCode::kNotFound, "no nodes in '{}': expected files NODE_ID/{}",
                      directory.string(), kNodeFileName);
  }
  return nodes;
}

nlohmann::ordered_json describe_node(const LocalNode& node) {
  const std::optional<pid_t> pid = node.find_pid();
  const std::vector<std::string> addresses = node.get_listen_addresses();
  nlohmann::ordered_json entry = {{"id", node.id},
                                  {"role", node.role},
                                  {"pid", pid ? nlohmann::json(*pid) : nullptr},
                                  {"data_directory", node.get_data_directory()},
                                  {"address", addresses.empty() ? "" : addresses.front()}};
  const auto add_if_set = [&entry](const char* key, const std::string& value,
                                   const std::string& prefix = "") {
    if (!value.empty()) {
      entry[key] = prefix + value;
    }
  };
  add_if_set("host", node.config.source_host);
  add_if_set("row", node.config.row);
  add_if_set("rack", node.config.rack);
  add_if_set("nbd_uri", node.config.gateway.nbd_address, "nbd://");
  add_if_set("nbd_socket", node.config.gateway.nbd_socket);
  add_if_set("nbd_tls_address", node.config.gateway.nbd_tls_address);
  add_if_set("nvme_address", node.config.gateway.nvme_address);
  add_if_set("admin_address",
             node.role == "config" ? node.config.get_own_replica().admin_address : "");
  add_if_set("metrics_address", node.role == "etcd" ? "" : node.config.metrics_address);
  add_if_set("config_file", node.config_file);
  add_if_set("log_file", node.log_file);
  return entry;
}

Status print_nodes(std::span<const LocalNode> nodes, const ProcessOptions& options) {
  nlohmann::ordered_json entries = nlohmann::json::array();
  std::ranges::transform(nodes, std::back_inserter(entries), describe_node);
  if (options.is_json) {
    fmt::print("{}\n", entries.dump(2));
    return {};
  }
  constexpr std::string_view kRowFormat = "{:<14} {:<9} {:<10} {}\n";
  fmt::print(kRowFormat, "ID", "PID", "RACK", "ADDRESS");
  for (const nlohmann::ordered_json& entry : entries) {
    fmt::print(kRowFormat, entry.value("id", ""),
               entry["pid"].is_null() ? "stopped" : entry["pid"].dump(), entry.value("rack", "-"),
               entry.value("nbd_uri", entry.value("address", "")));
  }
  return {};
}

Status start_processes(std::span<const LocalNode> nodes, const ProcessOptions& /*options*/) {
  CATENA_ASSIGN_OR_RETURN(const std::vector<LocalNode> started_nodes, start_nodes(nodes));
  const Status status = wait_until_listening(started_nodes, kStartFailureTimeout);
  return status || status.error().code == ErrorCode::kTimeout ? Status{} : status;
}

Status stop_processes(std::span<const LocalNode> nodes, const ProcessOptions& options) {
  return stop_nodes(nodes, options.is_forced ? 0s : kStopGracePeriod);
}

void add_directory_option(CLI::App& command, std::string& directory) {
  command.add_option("--dir", directory, "The directory of the cluster or host")
      ->type_name("DIR")
      ->required();
}

// Adds `ps`, `start` and `stop` for the nodes that `load` finds.
void add_node_commands(CLI::App& group, NodeLoader load) {
  const auto options = std::make_shared<ProcessOptions>();
  const auto add_command = [&](const char* name, const char* description, NodeAction action) {
    CLI::App* command = group.add_subcommand(name, description);
    add_directory_option(*command, options->directory);
    command->add_option("NODE_ID", options->ids, "The nodes; default all");
    set_action(*command, [options, load, action]() -> Status {
      CATENA_ASSIGN_OR_RETURN(std::vector<LocalNode> nodes, load(options->directory));
      CATENA_ASSIGN_OR_RETURN(nodes, select_nodes(nodes, options->ids));
      return action(nodes, *options);
    });
    return command;
  };
  add_command("ps", "List the nodes and their processes", print_nodes)
      ->add_flag("--json", options->is_json, "Print JSON");
  add_command("start", "Start stopped nodes in the background", start_processes);
  add_command("stop", "Stop nodes, letting storage servers hand over their chains", stop_processes)
      ->add_flag("--force", options->is_forced, "Send SIGKILL at once");
}

Result<bool> has_usable_store(const ClusterConfig& cluster) {
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  admin::Request request;
  request.mutable_get_status();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
  return !is_store_empty(response.status()) && !response.status().config().rolled_back();
}

Status start_local_cluster(const std::string& directory, const LocalClusterOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::configure(directory, options));
  if (cluster.get_nodes().back().config.storage.sparse_file) {
    fmt::print(
        "The store files are sparse: first writes are slower, and the file system may fill.\n");
  }
  CATENA_RETURN_IF_ERROR(cluster.start());
  CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster_config,
                          load_cluster_config(cluster.get_cluster_file()));
  CATENA_ASSIGN_OR_RETURN(const bool is_store_usable, has_usable_store(cluster_config));
  fmt::print("{}\n  export CATENA_CLUSTER={}\n",
             is_store_usable ? "The cluster serves I/O."
                             : "The nodes run, but the config store was lost; see `catena status`.",
             quote_for_shell(cluster.get_cluster_file()));
  for (const LocalNode& node : cluster.get_nodes()) {
    if (node.role == "gateway") {
      fmt::print("  {}: nbd://{}/VOLUME\n", node.id, node.config.gateway.nbd_address);
    }
  }
  fmt::print("  Dashboard: https://{}/ (the admin token is in {})\n",
             cluster_config.admin_addresses.front(), cluster_config.admin_token_file.string());
  return {};
}

void add_cluster_commands(CLI::App& dev) {
  const auto directory = std::make_shared<std::string>();
  const auto options = std::make_shared<LocalClusterOptions>();
  const auto make_range = [](int minimum) {
    return CLI::Range(minimum, static_cast<int>(kMaxLocalNodeCount)).description("");
  };
  CLI::App& up =
      *dev.add_subcommand("up", "Create or resume a cluster and wait until it serves I/O");
  add_directory_option(up, *directory);
  up.add_option("--servers", options->server_count, "Storage servers; default 6")
      ->check(make_range(kMinServerCount));
  up.add_option("--racks", options->rack_count, "Racks; default 3")->check(make_range(1));
  up.add_option("--rows", options->row_count, "Rows of racks; default none")->check(make_range(1));
  up.add_option("--gateways", options->gateway_count, "Gateways; default 1")->check(make_range(1));
  const CLI::Option* capacity = add_size_option(up, "--capacity", options->capacity_bytes,
                                                "Capacity of each server; default 8G");
  up.add_option("--set", options->settings, "A setting, for example recovery.replace_delay=10m")
      ->type_name("KEY=VALUE");
  set_action(up, [directory, options, capacity]() -> Status {
    if (!capacity->empty()) {
      CATENA_RETURN_IF_ERROR(validate_capacity(options->capacity_bytes));
    }
    return start_local_cluster(*directory, *options);
  });

  CLI::App& down = *dev.add_subcommand("down", "Stop every node and keep the data");
  add_directory_option(down, *directory);
  set_action(down, [directory]() -> Status {
    CATENA_ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(*directory));
    return cluster.stop();
  });
}

}  // namespace

void add_process_commands(CLI::App& program) {
  CLI::App& dev = get_command_group(program, "dev", "Run a whole cluster on this machine");
  add_cluster_commands(dev);
  add_node_commands(dev, load_cluster_nodes);
  add_node_commands(
      get_command_group(program, "host", "Run one host's nodes from `catena init` without systemd"),
      load_host_nodes);
}

}  // namespace catena
