#include <algorithm>
#include <thread>

#include "admin/command_support.h"
#include "admin/removal_records.h"
#include "base/assign_or_return.h"
#include "base/units.h"

namespace catena {
namespace {

constexpr const char* kServerHelp = "Node id, for example storage-3";
constexpr Duration kDrainPollInterval = 500ms;

Status list_servers(const CommandContext& context, admin::Request& request) {
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.read(request));
  JsonListPrinter json;
  std::vector<TableRow> rows{{"ID", "RACK", "ADDRESS", "STATE", "MODE", "REPLICAS", "USED",
                              "CAPACITY", "VERSION", "HOST", "DEVICE"}};
  for (const admin::ServerInfo& server : response.server_list().servers()) {
    json.add_element(server);
    const bool is_known = server.state() != kUnknownState;
    rows.push_back(
        {server.id(), server.row().empty() ? server.rack() : server.row() + "/" + server.rack(),
         server.address(), server.state() + (server.skipped() ? ", skipped" : ""), server.mode(),
         is_known ? std::to_string(server.replica_count()) : "?",
         is_known ? format_size(server.used_bytes()) : "?", format_size(server.capacity_bytes()),
         server.version().empty() ? "?" : server.version(), server.host(), server.device()});
  }
  context.is_json ? json.print() : print_table(rows);
  return {};
}

Result<admin::ServerInfo> wait_until_drained(AdminClient& client, admin::ServerInfo server) {
  admin::Request request;
  request.mutable_list_servers();
  while (server.replica_count() > 0) {
    std::this_thread::sleep_for(kDrainPollInterval);
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
    const auto& servers = response.server_list().servers();
    const auto found = std::ranges::find(servers, server.id(), &admin::ServerInfo::id);
    if (found == servers.end() || found->mode() != "draining") {
      return make_error(ErrorCode::kFailedPrecondition, "{} is no longer draining", server.id());
    }
    server = *found;
  }
  return server;
}

void add_drain_command(CLI::App& group) {
  const AdminCommand command(group, "drain", "Move every replica off a server");
  command.add_argument("server", command.request->mutable_drain_server()->mutable_server(),
                       kServerHelp);
  const CLI::Option* wait =
      command.app.add_flag("--wait")->description("Return when the server is empty");
  command.set_action([wait](const CommandContext& context, admin::Request& request) -> Status {
    CATENA_ASSIGN_OR_RETURN(admin::Response response, context.client.call(request));
    admin::ServerInfo& server = *response.mutable_server();
    if (*wait) {
      CATENA_ASSIGN_OR_RETURN(server, wait_until_drained(context.client, server));
    }
    context.report(response, fmt::format("{} is draining and holds {}", server.id(),
                                         format_count(server.replica_count(), "replica")));
    return {};
  });
}

void add_remove_command(CLI::App& group) {
  const AdminCommand command(group, "remove", "Declare a server permanently lost");
  command.add_argument("server", command.request->mutable_remove_server()->mutable_server(),
                       kServerHelp);
  command.app.add_flag_callback(
      "--force", [request = command.request] { request->mutable_remove_server()->set_force(true); },
      "Also if it holds the last copy of a volume");
  command.app.add_flag_callback(
      "--accept-loss",
      [request = command.request] { request->mutable_remove_server()->set_accept_loss(true); },
      "Also if volumes then continue from disks that may be old copies");
  command.set_action([](const CommandContext& context, admin::Request& request) -> Status {
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(request));
    CATENA_ASSIGN_OR_RETURN(const NodeId server, parse_node_id(response.server().id()));
    record_server_removal(context.cluster.directory, server);
    context.report(response, fmt::format("Removed {}", server));
    return {};
  });
}

void print_skip_report(const admin::SkipReport& report) {
  fmt::print("{} can resume, and {} cannot\n", format_count(report.resumable_count(), "volume"),
             report.blocked_count());
  std::vector<TableRow> rows;
  for (const admin::Problem& problem : report.blocked_volumes()) {
    rows.push_back({problem.volume(), problem.reason()});
  }
  if (std::cmp_less(rows.size(), report.blocked_count())) {
    rows.push_back({"...", "`catena volume list --unhealthy` lists the others"});
  }
  print_table(rows);
}

void add_skip_command(CLI::App& group) {
  const AdminCommand command(
      group, "skip", "Resume restarted volumes without these servers, which keep their replicas");
  command.app
      .add_option_function<std::vector<std::string>>(
          "servers",
          [request = command.request](const std::vector<std::string>& servers) {
            request->mutable_skip_servers()->mutable_servers()->Assign(servers.begin(),
                                                                       servers.end());
          },
          "Node ids, for example storage-3 storage-7")
      ->required();
  command.set_printer(
      [](const auto&, const admin::Response& response) { print_skip_report(response.skipped()); });
}

void add_maintenance_command(CLI::App& group) {
  const AdminCommand command(group, "maintenance",
                             "Suppress the replacement of a server while it is down");
  auto* maintenance = command.request->mutable_set_maintenance();
  maintenance->set_enabled(true);
  command.add_argument("server", maintenance->mutable_server(), kServerHelp);
  command.app
      .add_option_function<std::string>(
          "state", [=](const std::string& state) { maintenance->set_enabled(state == "on"); },
          "\"on\" if omitted")
      ->check(CLI::IsMember({"on", "off"}));
  command.set_printer([](const auto&, const admin::Response& response) {
    fmt::print("{} is in mode {}\n", response.server().id(), response.server().mode());
  });
}

}  // namespace

void add_server_commands(CLI::App& program) {
  CLI::App& group = get_command_group(program, "server", "Manage storage servers");
  const AdminCommand list(group, "list", "List storage servers");
  list.request->mutable_list_servers();
  list.set_action(list_servers);
  add_drain_command(group);
  add_remove_command(group);
  add_skip_command(group);
  add_maintenance_command(group);
}

}  // namespace catena
