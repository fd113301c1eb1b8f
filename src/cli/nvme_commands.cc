#include <algorithm>

#include "admin/command_support.h"
#include "base/assign_or_return.h"
#include "cli/commands.h"
#include "cli/volume_access.h"
#include "wire/export_name.h"

namespace catena {
namespace {

template <typename Request>
void add_export_arguments(const AdminCommand& command, Request* request) {
  const auto set_name = [=](const std::string& text) {
    const SnapshotName name = parse_snapshot_name(text);
    if (is_snapshot_name(text) && name.snapshot.empty()) {
      throw CLI::ValidationError("name", fmt::format("'{}' has no snapshot after '@'", text));
    }
    request->set_name(name.volume);
    request->set_snapshot(name.snapshot);
  };
  command.app.add_option_function<std::string>("name", set_name, "VOLUME, or VOLUME@SNAPSHOT")
      ->required();
  command.add_argument("host,--host", request->mutable_host(), "A name for the host that connects");
}

std::string format_source(const std::string& volume, const std::string& snapshot) {
  return snapshot.empty() ? volume : format_snapshot_name(volume, snapshot);
}

// The host never gives up, so that a fault stalls its I/O and fails none.
Result<std::string> format_connect_command(const GatewayEndpoint& gateway,
                                           const admin::NvmeExportInfo& info) {
  CATENA_ASSIGN_OR_RETURN(const NbdServer server, NbdServer::from_address(gateway.nvme_address));
  return fmt::format(
      "nvme connect --transport tcp --traddr {} --trsvcid {} --ctrl-loss-tmo -1 "
      "--reconnect-delay 1{} --nqn {}",
      server.host, server.port,
      info.host_nqn().empty() ? "" : " --hostnqn " + quote_for_shell(info.host_nqn()),
      info.subsystem_nqn());
}

// The gateways of a deployment all have the same address, so the command may run on any machine.
Result<GatewayEndpoint> find_nvme_gateway(ClusterConfig cluster, const std::string& id) {
  auto& gateways = cluster.gateways;
  std::erase_if(gateways, [&](const GatewayEndpoint& gateway) {
    return id.empty() && gateway.nvme_address.empty();
  });
  if (!gateways.empty() && std::ranges::all_of(gateways, [&](const GatewayEndpoint& gateway) {
        return id.empty() && gateway.nvme_address == gateways.front().nvme_address;
      })) {
    return gateways.front();
  }
  Result<GatewayEndpoint> gateway = find_gateway(cluster, id);
  if (gateways.empty() || (gateway && gateway->nvme_address.empty())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has no nvme_address in the cluster file; `catena init` adds one to the "
                      "first gateway of each host",
                      id.empty() ? "the gateway" : id);
  }
  return gateway;
}

void add_create_command(CLI::App& group) {
  const AdminCommand command(
      group, "create",
      "Export a volume or snapshot to a host, and print the command that connects it");
  auto* create = command.request->mutable_create_nvme_export();
  const auto gateway_id = std::make_shared<std::string>();
  add_export_arguments(command, create);
  command.app.add_option("--host-nqn", *create->mutable_host_nqn(), "Admit only this host NQN");
  command.app.add_flag_callback(
      "--handover", [=] { create->set_handover(true); },
      "Its first write takes the volume from the earlier exports, as for a live migration");
  command.app.add_option("--gateway", *gateway_id, "Print the address of this gateway")
      ->type_name("NODE_ID");
  command.set_action([=, &app = command.app](const CommandContext& context,
                                             admin::Request& request) -> Status {
    CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster, load_selected_cluster(app));
    CATENA_ASSIGN_OR_RETURN(const GatewayEndpoint gateway, find_nvme_gateway(cluster, *gateway_id));
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(request));
    CATENA_ASSIGN_OR_RETURN(const std::string line,
                            format_connect_command(gateway, response.nvme_export()));
    if (context.is_json) {
      Json json = convert_selected_field(response);
      json["address"] = gateway.nvme_address;
      json["connect_command"] = line;
      print_json(json);
    } else {
      fmt::print("{}\n", line);
    }
    return {};
  });
}

Result<std::vector<admin::NvmeExportInfo>> list_exports(AdminClient& client,
                                                        const std::string& volume_name) {
  std::vector<admin::NvmeExportInfo> exports;
  const auto add_exports = [&](const admin::VolumeInfo& volume) {
    std::ranges::copy(volume.nvme_exports(), std::back_inserter(exports));
  };
  admin::Request request;
  if (!volume_name.empty()) {
    request.mutable_show_volume()->set_name(volume_name);
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.read(request));
    add_exports(response.volume());
    return exports;
  }
  admin::ListVolumesRequest& page = *request.mutable_list_volumes();
  do {
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.read(request));
    std::ranges::for_each(response.volume_list().volumes(), add_exports);
    page.set_after_name(response.volume_list().next_after_name());
  } while (!page.after_name().empty());
  return exports;
}

void add_list_command(CLI::App& group) {
  const AdminCommand command(group, "list", "List the exports");
  std::string* name = command.request->mutable_show_volume()->mutable_name();
  command.app.add_option("name", *name, "Only those of this volume");
  command.set_action([=](const CommandContext& context, admin::Request&) -> Status {
    CATENA_ASSIGN_OR_RETURN(const auto exports, list_exports(context.client, *name));
    JsonListPrinter json;
    std::vector<TableRow> rows{{"VOLUME", "NUMBER", "HOST", "HANDOVER", "SUBSYSTEM NQN"}};
    for (const admin::NvmeExportInfo& info : exports) {
      json.add_element(info);
      rows.push_back({format_source(info.volume(), info.snapshot()), std::to_string(info.number()),
                      info.host(), info.handover() ? "yes" : "no", info.subsystem_nqn()});
    }
    context.is_json ? json.print() : print_table(rows);
    return {};
  });
}

// An earlier deletion may not have reached the chain. This one names a host that no export can
// have, and uses a client of its own, so that it does not count as the command's change.
Status wait_for_earlier_deletions(const ClusterConfig& cluster, admin::Request request) {
  request.mutable_delete_nvme_export()->set_host("~");
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  CATENA_RETURN_IF_ERROR(client.call(std::move(request)));
  return {};
}

void add_delete_command(CLI::App& group) {
  const AdminCommand command(group, "delete",
                             "Delete an export, which closes its connections and ends its writes");
  auto* deletion = command.request->mutable_delete_nvme_export();
  add_export_arguments(command, deletion);
  command.set_action([=](const CommandContext& context, admin::Request& request) -> Status {
    CATENA_ASSIGN_OR_RETURN(const admin::VolumeInfo volume,
                            get_volume(context.client, deletion->name()));
    request.set_expected_id(volume.id());
    const std::string source = format_source(volume.name(), deletion->snapshot());
    if (std::ranges::none_of(volume.nvme_exports(), [=](const admin::NvmeExportInfo& info) {
          return info.host() == deletion->host() && info.snapshot() == deletion->snapshot();
        })) {
      CATENA_RETURN_IF_ERROR(wait_for_earlier_deletions(context.cluster, request));
      return make_error(ErrorCode::kNotFound, "'{}' has no export to host '{}'", source,
                        deletion->host());
    }
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(request));
    context.report(response,
                   fmt::format("Deleted the export of {} to {}", source, deletion->host()));
    return {};
  });
}

}  // namespace

void add_nvme_commands(CLI::App& program) {
  CLI::App& group = get_command_group(program, "nvme", "Manage the NVMe/TCP exports of volumes");
  for (const auto add_command : {add_create_command, add_list_command, add_delete_command}) {
    add_command(group);
  }
}

}  // namespace catena
