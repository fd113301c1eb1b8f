#include "deploy/local_cluster.h"

#include <unistd.h>

#include <map>

#include "admin/admin_client.h"
#include "base/assign_or_return.h"
#include "base/file.h"
#include "deploy/deployment.h"
#include "deploy/process.h"
#include "deploy/wait_until.h"
#include "settings/cluster_config.h"

namespace catena {
namespace {

constexpr std::string_view kInventoryFileName = "dev.toml";
// Exists from the creation of a cluster until its bootstrap, so that `dev up` can be repeated.
constexpr std::string_view kNewClusterFileName = "needs-bootstrap";
// Formatting a large store takes minutes. A node that fails ends the wait at once.
constexpr Duration kStartTimeout = 30min;
constexpr Duration kRegistrationTimeout = 2min;
constexpr Duration kStopGracePeriod = 5s;

// Fails unless the config service has a leader with which the storage servers of `nodes` have
// registered.
Status check_servers_registered(AdminClient& client, std::span<const LocalNode> nodes) {
  admin::Request request;
  request.mutable_get_status()->set_include_servers(true);  // Also works before a rebuild.
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request, 1s));
  std::map<std::string_view, const admin::ServerInfo*> servers;
  for (const admin::ServerInfo& server : response.status().server_list()) {
    servers[server.id()] = &server;
  }
  for (const LocalNode& node : nodes) {
    const admin::ServerInfo* server = servers[node.id];
    if (node.role == "storage" &&
        (server == nullptr ||
         (server->mode() != "removed" && server->state() != "disk_failed" &&
          (server->state() == "unreachable" || server->capacity_bytes() == 0)))) {
      return make_error(ErrorCode::kTimeout, "{} has not registered (log: {})", node.id,
                        node.log_file.string());
    }
  }
  return {};
}

Status bootstrap_new_cluster(AdminClient& client, const std::filesystem::path& directory) {
  const std::filesystem::path marker = directory / kNewClusterFileName;
  if (!exists(marker)) {
    return {};
  }
  admin::Request request;
  request.mutable_bootstrap();
  CATENA_RETURN_IF_ERROR(client.call(request));
  return unlink(marker.c_str()) == 0 || errno == ENOENT ? Status()
                                                        : make_file_error("remove", marker);
}

}  // namespace

LocalCluster::LocalCluster(std::filesystem::path directory, Inventory inventory)
    : directory_(std::move(directory)), inventory_(std::move(inventory)) {}

Result<LocalCluster> LocalCluster::configure(const std::filesystem::path& directory,
                                             const LocalClusterOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const FileDescriptor lock, wait_for_directory_lock(directory));
  LocalCluster cluster(std::filesystem::canonical(directory), {});
  if (exists(directory / kInventoryFileName)) {
    CATENA_ASSIGN_OR_RETURN(cluster.inventory_, load_inventory(directory / kInventoryFileName));
    CATENA_RETURN_IF_ERROR(update_local_inventory(cluster.inventory_, options));
  } else if (exists(directory / kClusterFileName)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "'{}' holds a cluster that `catena dev up` did not create",
                      directory.string());
  } else {
    CATENA_ASSIGN_OR_RETURN(cluster.inventory_, create_local_inventory(directory, options));
  }
  CATENA_RETURN_IF_ERROR(cluster.write_configuration());
  return cluster;
}

Result<LocalCluster> LocalCluster::open(const std::filesystem::path& directory) {
  if (!exists(directory / kInventoryFileName)) {
    return make_error(ErrorCode::kNotFound, "no local cluster in '{}': {} does not exist",
                      directory.string(), kInventoryFileName);
  }
  CATENA_ASSIGN_OR_RETURN(Inventory inventory, load_inventory(directory / kInventoryFileName));
  LocalCluster cluster(std::filesystem::canonical(directory), std::move(inventory));
  CATENA_RETURN_IF_ERROR(cluster.load_nodes());
  return cluster;
}

std::filesystem::path LocalCluster::get_cluster_file() const {
  return directory_ / kClusterFileName;
}

Status LocalCluster::start() const { return start_and_wait(nodes_); }

Status LocalCluster::stop() const {
  // On SIGTERM the etcd leader tries for seconds to hand over to members that are stopping too.
  std::vector<LocalNode> nodes_without_etcd = nodes_;
  std::erase_if(nodes_without_etcd, [](const LocalNode& node) { return node.role == "etcd"; });
  CATENA_RETURN_IF_ERROR(stop_nodes(nodes_without_etcd, kStopGracePeriod));
  CATENA_RETURN_IF_ERROR(stop_nodes(nodes_, 0s));
  remove_runtime_directories(nodes_);
  return {};
}

Result<std::vector<std::string>> LocalCluster::add_servers(std::uint32_t count,
                                                           const std::string& rack,
                                                           std::uint64_t capacity_bytes,
                                                           const std::string& row) {
  std::vector<std::string> ids;
  {
    CATENA_ASSIGN_OR_RETURN(const FileDescriptor lock, wait_for_directory_lock(directory_));
    CATENA_ASSIGN_OR_RETURN(inventory_, load_inventory(directory_ / kInventoryFileName));
    CATENA_ASSIGN_OR_RETURN(ids, add_local_servers(inventory_, count, rack, capacity_bytes, row));
    CATENA_RETURN_IF_ERROR(write_configuration());
  }
  CATENA_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, select_nodes(nodes_, ids));
  CATENA_RETURN_IF_ERROR(start_and_wait(nodes));
  return ids;
}

Status LocalCluster::write_configuration() {
  CATENA_RETURN_IF_ERROR(write_deployment(inventory_, directory_));
  if (!exists(directory_ / kInventoryFileName)) {
    CATENA_RETURN_IF_ERROR(
        write_file_durably(directory_ / kNewClusterFileName, "", kPublicFileMode));
  }
  CATENA_RETURN_IF_ERROR(write_file_durably(directory_ / kInventoryFileName,
                                            format_inventory(inventory_), kPublicFileMode));
  return load_nodes();
}

Status LocalCluster::load_nodes() {
  std::vector<std::filesystem::path> host_directories;
  host_directories.reserve(inventory_.hosts.size());
  for (const Host& host : inventory_.hosts) {
    host_directories.push_back(directory_ / kHostsDirectoryName / host.name);
  }
  CATENA_ASSIGN_OR_RETURN(nodes_, load_local_nodes(host_directories, directory_));
  return {};
}

Status LocalCluster::start_and_wait(std::span<const LocalNode> nodes) const {
  CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster, load_cluster_config(get_cluster_file()));
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  CATENA_ASSIGN_OR_RETURN(const std::vector<LocalNode> started_nodes, start_nodes(nodes));
  Status status = wait_until_listening(nodes, kStartTimeout);
  const auto has_finished = [&] {
    status = check_nodes_running(nodes);
    return !status || (status = check_servers_registered(client, nodes)).has_value();
  };
  if (status) {
    wait_until(has_finished, kRegistrationTimeout);
  }
  if (status) {
    status = bootstrap_new_cluster(client, directory_);
  }
  if (!status) {
    CATENA_RETURN_IF_ERROR(stop_nodes(started_nodes, 0s));
  }
  return status;
}

}  // namespace catena
