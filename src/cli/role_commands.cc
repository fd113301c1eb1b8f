#include <spdlog/async.h>
#include <spdlog/spdlog.h>

#include <array>
#include <memory>

#include "admin/run_config.h"
#include "base/assign_or_return.h"
#include "cli/commands.h"
#include "cli/config_allocator.h"
#include "command/command.h"
#include "deploy/gateway_user.h"
#include "etcd/run_etcd.h"
#include "gateway_process/run_gateway.h"
#include "settings/mount_check.h"
#include "storage_process/run_storage.h"

namespace catena {
namespace {

struct RoleCommand {
  const char* name;
  const char* description;
  Role role;
  Status (*run)(const NodeConfig&);
};

constexpr std::array<RoleCommand, 4> kRoleCommands = {{
    {"storage", "Run a storage server", Role::kStorage, run_storage},
    {"gateway", "Run an NBD gateway", Role::kGateway, run_gateway},
    {"config", "Run a config replica, or manage the config service", Role::kConfig, run_config},
    {"etcd", "Run the etcd member of a config replica", Role::kConfig, run_etcd},
}};

// A write to the log may wait for a slow disk, and heartbeats must not (I9). A full queue loses its
// oldest lines.
Status run_with_log_thread(const RoleCommand& command, const NodeConfig& config) {
  constexpr std::size_t kMaxQueuedLineCount = 256;
  const auto direct_logger = spdlog::default_logger();
  const auto pool = std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1);
  const auto logger =
      std::make_shared<spdlog::async_logger>(direct_logger->name(), direct_logger->sinks().front(),
                                             pool, spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(direct_logger->level());
  spdlog::set_default_logger(logger);
  Status status = command.run(config);
  spdlog::set_default_logger(direct_logger);
  return status;
}

Status run_role(const RoleCommand& command, const std::filesystem::path& path) {
  if (path.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "`catena {}` requires --config FILE",
                      command.name);
  }
  CATENA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(path));
  if (get_role(config.id) != command.role) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' configures {}, which `catena {}` cannot run", path.string(), config.id,
                      command.name);
  }
  if (command.role != Role::kGateway) {  // A gateway cannot write beside its configuration.
    CATENA_RETURN_IF_ERROR(check_data_directory_mounted(
        command.run == run_etcd ? config.etcd_data_directory : config.data_directory, path));
  }
  if (command.run == run_config) {
    CATENA_RETURN_IF_ERROR(select_config_allocator(path));
  }
  return command.run == run_etcd ? run_etcd(config) : run_with_log_thread(command, config);
}

void add_grant_command(CLI::App& gateway) {
  const auto path = std::make_shared<std::string>();
  const auto user = std::make_shared<std::string>("catena-gateway");
  CLI::App& command = *gateway.add_subcommand(
      "grant", "As root, give a user access to a gateway's files and to those of no other node");
  command.add_option("FILE", *path, "The gateway's configuration file")->required();
  command.add_option("--user", *user, "Default: catena-gateway")->type_name("NAME");
  set_action(command, [path, user] { return grant_gateway_files(*path, *user); });
}

}  // namespace

void add_role_commands(CLI::App& program) {
  for (const RoleCommand& role : kRoleCommands) {
    CLI::App& command = get_command_group(program, role.name, "");
    command.description(role.description)->require_subcommand(0, 1);
    const auto path = std::make_shared<std::string>();
    command.add_option("--config", *path, "The node's configuration file")->type_name("FILE");
    set_action(command, [&command, &role, path] {
      return command.get_subcommands().empty() ? run_role(role, *path) : Status{};
    });
  }
  add_grant_command(*program.get_subcommand("gateway"));
}

}  // namespace catena
