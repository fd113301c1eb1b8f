#include <map>

#include "admin/command_support.h"

namespace catena {
namespace {

constexpr Duration kRebuildTimeout = 2min;
constexpr const char* kKeyHelp = "For example recovery.zone_bandwidth";

void print_settings(const admin::Request& /*request*/, const admin::Response& response) {
  const auto& settings = response.settings().settings();
  std::vector<TableRow> rows{{"KEY", "VALUE"}};
  for (const auto& [key, value] :
       std::map<std::string, std::string>(settings.begin(), settings.end())) {
    rows.push_back({key, value});
  }
  print_table(rows);
}

void print_changed_setting(const admin::Request& request, const admin::Response& response) {
  const auto& settings = response.settings().settings();
  if (const auto found = settings.find(request.set_setting().key()); found != settings.end()) {
    fmt::print("{} = {}\n", found->first, found->second);
  }
}

void add_setting_commands(CLI::App& group) {
  const AdminCommand show(group, "settings", "Show the budgets and delays that are in effect");
  show.request->mutable_get_settings();
  show.set_printer(print_settings);

  const AdminCommand set(group, "set", "Change a budget or delay for the running cluster");
  set.add_argument("key", set.request->mutable_set_setting()->mutable_key(), kKeyHelp);
  set.add_argument("value", set.request->mutable_set_setting()->mutable_value(),
                   "For example 100M or 10m");
  set.set_printer(print_changed_setting);

  const AdminCommand reset(group, "reset", "Restore the configured value of a setting");
  reset.add_argument("key", reset.request->mutable_set_setting()->mutable_key(), kKeyHelp);
  reset.set_printer(print_changed_setting);
}

void add_pause_commands(CLI::App& group) {
  const AdminCommand pause(group, "pause", "Stop all background copies");
  pause.request->mutable_pause_recovery();
  pause.set_printer([](const auto&, const auto&) { fmt::print("Recovery is paused\n"); });

  const AdminCommand resume(group, "resume", "Continue background copies");
  resume.request->mutable_resume_recovery();
  resume.set_printer([](const auto&, const auto&) { fmt::print("Recovery is running\n"); });
}

void add_bootstrap_command(CLI::App& group) {
  const AdminCommand command(group, "bootstrap",
                             "Initialize the empty metadata store of a new deployment");
  command.request->mutable_bootstrap();
  command.set_printer([](const auto&, const admin::Response& response) {
    fmt::print("{}\n", response.bootstrapped().was_empty()
                           ? "Initialized the config store"
                           : "The config store is already initialized");
  });
}

void add_rebuild_command(CLI::App& group) {
  const AdminCommand command(
      group, "rebuild", "Restore a lost or rolled-back metadata store from the storage servers");
  auto* rebuild = command.request->mutable_rebuild();
  command.app.add_flag_callback(
      "--force", [=] { rebuild->set_force(true); }, "Also if some servers have not reported");
  command.set_printer(
      [](const auto&, const admin::Response& response) {
        fmt::print("Rebuilt {} from {}\n",
                   format_count(response.rebuilt().volume_count(), "volume"),
                   format_count(response.rebuilt().server_count(), "server"));
        if (const auto count = response.rebuilt().suspended_credential_count(); count != 0) {
          fmt::print(
              "Suspended {}. Revoke again those that were revoked since the store was saved, then "
              "run `catena credential resume --all`\n",
              format_count(count, "credential"));
        }
      },
      kRebuildTimeout);
}

}  // namespace

void add_recovery_commands(CLI::App& program) {
  CLI::App& group = get_command_group(program, "recovery", "Control background copies");
  add_setting_commands(group);
  add_pause_commands(group);
  CLI::App& config_group = get_command_group(program, "config", "Run or repair the config service");
  add_bootstrap_command(config_group);
  add_rebuild_command(config_group);
}

}  // namespace catena
