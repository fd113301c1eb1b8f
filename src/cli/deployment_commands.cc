#include <algorithm>
#include <memory>

#include "admin/admin_client.h"
#include "admin/removal_records.h"
#include "base/assign_or_return.h"
#include "cli/commands.h"
#include "command/command.h"
#include "deploy/credential_files.h"
#include "deploy/deployment.h"
#include "deploy/local_cluster.h"
#include "deploy/nbd_rotation.h"
#include "deploy/process.h"

namespace catena {
namespace {

struct AddServerOptions {
  std::string id;
  std::string inventory_file;
  std::string row;
  std::string rack;
  std::uint32_t count = 1;
  std::uint64_t capacity_bytes = 0;
};

struct InitOptions {
  std::string inventory_file;
  std::string directory;
  std::optional<std::string> rotation_step;
  std::optional<std::string> nbd_rotation_step;
  bool is_forced = false;
  DeploymentOptions deployment;
};

std::string describe_next_action(const Rotation& rotation) {
  if (rotation.nbd_step && !rotation.key_step) {
    return fmt::format("host with a gateway and restart the gateways{}",
                       rotation.nbd_step == RotationStep::kBegin
                           ? ".\nThen rotate each credential that has a certificate, and run "
                             "`--rotate-nbd-ca finish`"
                           : "");
  }
  if (!rotation.key_step) {
    return rotation.replaces_admin_token ? "config host; the new admin token needs no restart"
                                         : "host and start its new nodes";
  }
  const std::string action = "host and restart all nodes, one rack at a time";
  return rotation.key_step == RotationStep::kFinish
             ? action
             : fmt::format("{}.\nOnly then run `--rotate-keys {}`", action,
                           rotation.key_step == RotationStep::kBegin ? "switch" : "finish");
}

Status apply_inventory(const std::filesystem::path& inventory_file,
                       const std::filesystem::path& directory, DeploymentOptions options = {}) {
  CATENA_ASSIGN_OR_RETURN(const Inventory inventory, load_inventory(inventory_file));
  if (LocalCluster::open(directory)) {
    return make_error(ErrorCode::kFailedPrecondition, "'{}' holds a cluster of `catena dev up`",
                      directory.string());
  }
  FileDescriptor lock;
  if (!options.is_dry_run) {
    CATENA_ASSIGN_OR_RETURN(lock, wait_for_directory_lock(directory));
  }
  options.removed_servers = list_removed_servers(directory / kClusterFileName);
  if (!options.removed_servers && exists(directory / kClusterFileName)) {
    fmt::print(stderr,
               "note: the cluster does not answer, so a server counts as removed only if `catena "
               "server remove` has run with this directory\n");
  }
  CATENA_ASSIGN_OR_RETURN(const std::vector<NodeChange> changes,
                          write_deployment(inventory, directory, options));
  for (const NodeChange& change : changes) {
    fmt::print("{}\n", format_node_change(change, options.is_dry_run));
  }
  if (options.is_dry_run) {
    fmt::print("{}Nothing was written.\n",
               changes.empty() ? "No node would be added, moved or removed. " : "");
    return {};
  }
  fmt::print("Copy {} to /etc/catena on each {}.\n  export CATENA_CLUSTER={}\n",
             (directory / kHostsDirectoryName / "HOST").string(),
             describe_next_action(options.rotation),
             quote_for_shell(std::filesystem::absolute(directory / kClusterFileName)));
  return {};
}

Status readmit_server(const ClusterConfig& cluster, const std::string& id) {
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  admin::Request request;
  request.mutable_list_servers();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
  if (std::ranges::count(response.server_list().servers(), id, &admin::ServerInfo::id) == 0) {
    return make_error(ErrorCode::kNotFound, "server {} does not exist: add it to the inventory",
                      id);
  }
  // First, because a record that outlives the removal could retire a running server.
  CATENA_ASSIGN_OR_RETURN(const NodeId server, parse_node_id(id));
  erase_server_removal(cluster.directory, server);
  request.mutable_add_server()->set_server(id);
  CATENA_RETURN_IF_ERROR(client.call(request));
  fmt::print("{}\n", id);
  return {};
}

Status add_server(const ClusterConfig& cluster, const AddServerOptions& options) {
  if (!options.id.empty()) {
    return readmit_server(cluster, options.id);
  }
  if (!options.inventory_file.empty()) {
    return apply_inventory(options.inventory_file, cluster.directory);
  }
  Result<LocalCluster> local_cluster = LocalCluster::open(cluster.directory);
  if (!local_cluster && local_cluster.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not a local cluster: add the server to the inventory and pass "
                      "--inventory FILE",
                      cluster.directory.string());
  }
  CATENA_RETURN_IF_ERROR(local_cluster);
  CATENA_ASSIGN_OR_RETURN(
      const std::vector<std::string> ids,
      local_cluster->add_servers(options.count, options.rack, options.capacity_bytes, options.row));
  fmt::print("{}\n", fmt::join(ids, "\n"));
  return {};
}

void add_init_command(CLI::App& program) {
  const auto options = std::make_shared<InitOptions>();
  CLI::App& command = *program.add_subcommand(
      "init", "Write each host's configuration and credentials from an inventory");
  command.add_option("INVENTORY", options->inventory_file, "A TOML file of hosts and racks")
      ->required();
  command
      .add_option("--dir", options->directory, "The output directory; an existing one is updated")
      ->type_name("DIR")
      ->required();
  command.add_flag("--dry-run", options->deployment.is_dry_run,
                   "Print the nodes that would be added, changed or removed, and write nothing");
  command
      .add_option("--remove", options->deployment.removals,
                  "Delete the files of this node or host, which has left the inventory")
      ->type_name("NODE_ID|HOST")
      ->allow_extra_args(false);
  command
      .add_option("--new-device", options->deployment.device_changes,
                  "Keep the id of a server whose device has a new path")
      ->type_name("NODE_ID=PATH")
      ->allow_extra_args(false);
  command.add_flag("--rotate-admin-token", options->deployment.rotation.replaces_admin_token,
                   "Replace the admin token");
  command
      .add_option("--rotate-keys", options->rotation_step,
                  "Replace the node keys and the control CA: begin, switch, then finish")
      ->type_name("STEP");
  CLI::Option* nbd_step =
      command
          .add_option(
              "--rotate-nbd-ca", options->nbd_rotation_step,
              "Replace the CA of the gateways' and tenants' certificates: begin, then finish")
          ->type_name("STEP");
  command.add_flag("--force", options->is_forced, "Do not check the cluster's credentials")
      ->needs(nbd_step);
  set_action(command, [options]() -> Status {
    if (options->nbd_rotation_step) {
      CATENA_RETURN_IF_ERROR(plan_nbd_rotation(options->directory, *options->nbd_rotation_step,
                                               options->is_forced, options->deployment.rotation));
    }
    if (options->rotation_step) {
      CATENA_ASSIGN_OR_RETURN(options->deployment.rotation.key_step,
                              parse_rotation_step(*options->rotation_step));
    }
    return apply_inventory(options->inventory_file, options->directory, options->deployment);
  });
}

void add_server_add_command(CLI::App& program) {
  const auto options = std::make_shared<AddServerOptions>();
  CLI::App& command = *get_command_group(program, "server", "")
                           .add_subcommand("add", "Add storage servers, or readmit one");
  CLI::Option* id =
      command.add_option("NODE_ID", options->id, "Readmit this drained or removed server");
  CLI::Option* inventory =
      command
          .add_option("--inventory", options->inventory_file, "Add the new nodes of this inventory")
          ->type_name("FILE")
          ->excludes(id);
  for (CLI::Option* option :
       {command.add_option("--count", options->count, "Local cluster: servers to start; default 1")
            ->check(CLI::Range(1, static_cast<int>(kMaxLocalNodeCount)).description("")),
        command.add_option("--rack", options->rack, "Local cluster: default the smallest rack"),
        command.add_option("--row", options->row, "Local cluster: default the row of the rack"),
        add_size_option(command, "--capacity", options->capacity_bytes,
                        "Local cluster: default that of `dev up`")}) {
    option->excludes(id)->excludes(inventory);
  }
  set_cluster_action(
      command, [options](const ClusterConfig& cluster) { return add_server(cluster, *options); });
}

// A certificate for an unused identity would open the volumes of the tenant that later gets it.
Status check_credential_exists(const ClusterConfig& cluster, const std::string& identity) {
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  admin::Request request;
  request.mutable_list_tenants();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
  for (const admin::TenantInfo& tenant : response.tenant_list().tenants()) {
    if (std::ranges::count(tenant.credentials(), identity) != 0 ||
        std::ranges::count(tenant.suspended_credentials(), identity) != 0) {
      return {};
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "credential '{}' does not exist: run `catena credential create` first",
                    identity);
}

void add_certificate_command(CLI::App& program) {
  const auto identity = std::make_shared<std::string>();
  const auto directory = std::make_shared<std::string>();
  CLI::App& command =
      *get_command_group(program, "tenant", "")
           .add_subcommand("certificate", "Issue an X.509 client certificate for NBD over TLS");
  command.add_option("IDENTITY", *identity, "The identity of a tenant's credential")->required();
  command.add_option("--dir", *directory, "The output directory, for QEMU or libnbd")
      ->type_name("DIR")
      ->required();
  set_cluster_action(command, [identity, directory](const ClusterConfig& cluster) -> Status {
    CATENA_ASSIGN_OR_RETURN(const ClusterSecrets secrets, load_cluster_secrets(cluster.directory));
    CATENA_RETURN_IF_ERROR(check_credential_exists(cluster, *identity));
    return write_tenant_certificate(secrets, *identity, *directory);
  });
}

}  // namespace

void add_deployment_commands(CLI::App& program) {
  add_init_command(program);
  add_server_add_command(program);
  add_certificate_command(program);
}

}  // namespace catena
