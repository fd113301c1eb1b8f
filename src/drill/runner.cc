#include "drill/runner.h"

#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "base/units.h"
#include "drill/interruption.h"
#include "drill/results.h"
#include "drill/scenarios.h"
#include "drill/server_fault_types.h"
#include "drill/store_audit.h"
#include "drill/store_memory.h"
#include "store/geometry.h"

namespace catena::drill {
namespace {

constexpr std::uint64_t kVolumesPerGateway = 7500;
constexpr std::uint32_t kMinGatewayCount = 4;
constexpr Duration kServerStopTimeout = 30s;

Result<Scenario> resolve_options(DrillOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const Scenario scenario, find_scenario(options.scenario));
  bench::Workload& workload = options.workload;
  if (workload.rate == 0) {
    workload.rate =
        scenario.writes_per_server > 0 && workload.read_fraction < 1
            ? scenario.writes_per_server * options.server_count / (1 - workload.read_fraction)
            : kDefaultRate;
  }
  CATENA_RETURN_IF_ERROR(check_workload(workload));
  for (const std::string& name : options.server_faults) {
    CATENA_ASSIGN_OR_RETURN(const ServerFaultType type, find_server_fault_type(name));
    if (scenario.fault_kind != FaultKind::kServerFaults || type.injection == Injection::kOperator) {
      return make_error(ErrorCode::kInvalidArgument,
                        "scenario '{}' cannot inject the fault '{}' on one machine", scenario.name,
                        name);
    }
  }
  options.scenario = scenario.name;
  if (options.fault_duration == 0s) {
    options.fault_duration = scenario.fault_duration;
  }
  // An unwritable report fails now rather than after the run.
  CATENA_RETURN_IF_ERROR(write_file(options.report_files.html_file, "", kPublicFileMode));
  install_interruption_handler();
  return scenario;
}

void record_error(DrillRecord& record, const Status& status) {
  if (!status && !record.error) {
    record.error = status.error();
  }
}

// Fails if there is nothing to report.
Status run_scenario(const Scenario& scenario, Drill& drill) {
  drill.get_record().is_leader_removed = removes_leader(scenario.fault_kind);
  CATENA_RETURN_IF_ERROR(drill.start_load(scenario.extra_volumes));
  record_error(drill.get_record(), scenario.run(drill));
  record_error(drill.get_record(), drill.finish_load());
  return check_interruption();
}

// Stops the config service first, so that stopping the servers changes no chain.
Status audit_cluster(const LocalCluster& cluster, Drill& drill) {
  DrillRecord& record = drill.get_record();
  CATENA_ASSIGN_OR_RETURN(record.final_chains, list_chains(drill.get_client()));
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, drill.get_status());
  std::vector<LocalNode> servers;
  std::vector<LocalNode> other_nodes;
  for (const LocalNode& node : cluster.get_nodes()) {
    if (node.role != "storage") {
      other_nodes.push_back(node);
    } else if (std::ranges::any_of(status.server_list(), [&](const admin::ServerInfo& server) {
                 return server.id() == node.id && server.mode() != "removed";
               })) {
      servers.push_back(node);
    }
  }
  for (const auto* nodes : {&other_nodes, &servers}) {
    // A crash explains a timeout, so it replaces the scenario's error.
    if (const Status running = check_nodes_running(*nodes); !running) {
      record.error = running.error();
    }
    // A server that is killed may not have persisted its last commit indexes.
    CATENA_RETURN_IF_ERROR(stop_nodes(*nodes, nodes == &servers ? kServerStopTimeout : 0s));
  }
  CATENA_ASSIGN_OR_RETURN(const auto stores,
                          run_fsck(servers, drill.get_options().directory / "fsck"));
  record.audit = audit_stores(stores, record.final_chains);
  return {};
}

Status run_on_local_cluster(const Scenario& scenario, const DrillOptions& options,
                            LocalCluster& cluster) {
  CATENA_RETURN_IF_ERROR(cluster.start());
  CATENA_RETURN_IF_ERROR(allocate_store_memory(cluster.get_nodes()));
  for (const LocalNode& node : cluster.get_nodes()) {
    if (const auto pid = node.role != "storage" ? node.find_pid() : std::nullopt) {
      raise_cpu_share(*pid);
    }
  }
  CATENA_ASSIGN_OR_RETURN(const ClusterConfig config,
                          load_cluster_config(cluster.get_cluster_file()));
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(config));
  FaultInjector injector(cluster);
  Drill drill(options, config, std::move(client), injector);
  CATENA_RETURN_IF_ERROR(run_scenario(scenario, drill));
  record_error(drill.get_record(), audit_cluster(cluster, drill));
  return publish_results(drill.get_record(), options.report_files);
}

Status check_directory(const DrillOptions& options) {
  if (exists(options.directory)) {
    return make_error(ErrorCode::kAlreadyExists, "--dir '{}' must not exist yet",
                      options.directory.string());
  }
  std::error_code error;
  const auto space = std::filesystem::space(absolute(options.directory).parent_path(), error);
  CATENA_ASSIGN_OR_RETURN(const StoreGeometry geometry,
                          StoreGeometry::for_capacity(options.capacity_bytes));
  const std::uint64_t needed_bytes = geometry.get_disk_size() * options.server_count;
  if (error || space.available < needed_bytes) {
    return make_error(ErrorCode::kNoSpace, "the parent of '{}' must have {} free for the stores",
                      options.directory.string(), format_size(needed_bytes));
  }
  return {};
}

}  // namespace

Status run_local_drill(DrillOptions options) {
  CATENA_ASSIGN_OR_RETURN(const Scenario scenario, resolve_options(options));
  if (options.directory.empty()) {
    options.directory = fmt::format("/dev/shm/catena-drill-{}", getpid());
  }
  if (options.gateway_count == 0) {
    const std::uint64_t volume_count = get_volume_count(options, options.server_count);
    options.gateway_count = std::max<std::uint32_t>(
        kMinGatewayCount, (volume_count + kVolumesPerGateway - 1) / kVolumesPerGateway);
  }
  CATENA_RETURN_IF_ERROR(check_directory(options));
  CATENA_RETURN_IF_ERROR(enter_private_network());
  Result<LocalCluster> cluster = LocalCluster::configure(
      options.directory, {options.server_count, options.rack_count, options.gateway_count,
                          options.capacity_bytes, options.settings});
  const Status status = cluster ? run_on_local_cluster(scenario, options, *cluster)
                                : std::unexpected(cluster.error());
  if (cluster) {
    CATENA_RETURN_IF_ERROR(stop_nodes(cluster->get_nodes(), 0s));
    remove_runtime_directories(cluster->get_nodes());
  }
  if (!options.keeps_directory) {
    std::filesystem::remove_all(options.directory);
  }
  return status;
}

}  // namespace catena::drill
