#include "command/command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cstdlib>

#include "base/assign_or_return.h"
#include "base/units.h"

namespace catena {
namespace {

Result<std::filesystem::path> find_cluster_file(const CLI::App& command) {
  for (const CLI::App* level = &command; level != nullptr; level = level->get_parent()) {
    const CLI::Option* option = level->get_option_no_throw("--cluster");
    if (option != nullptr && !option->empty()) {
      return option->as<std::string>();
    }
  }
  if (const char* path = std::getenv("CATENA_CLUSTER"); path != nullptr && *path != '\0') {
    return path;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "no cluster file: pass --cluster FILE or set CATENA_CLUSTER");
}

}  // namespace

CLI::App& get_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description) {
  const std::vector<CLI::App*> existing =
      parent.get_subcommands([&name](CLI::App* command) { return command->get_name() == name; });
  return existing.empty() ? *parent.add_subcommand(name, description)->require_subcommand(1)
                          : *existing.front();
}

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (const Status status = action(); !status) {
      throw CommandError(status.error().message);
    }
  });
}

void add_cluster_option(CLI::App& command) {
  command.add_option("--cluster", "The cluster file; default $CATENA_CLUSTER")->type_name("FILE");
}

Result<ClusterConfig> load_selected_cluster(const CLI::App& command) {
  CATENA_ASSIGN_OR_RETURN(const std::filesystem::path path, find_cluster_file(command));
  return load_cluster_config(path);
}

void set_cluster_action(CLI::App& command, std::function<Status(const ClusterConfig&)> action) {
  add_cluster_option(command);
  set_action(command, [&command, action = std::move(action)]() -> Status {
    CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster, load_selected_cluster(command));
    return action(cluster);
  });
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& value,
                             const std::string& description) {
  return add_parsed_option(
             command, name, parse_size, [&value](std::uint64_t size) { value = size; }, description)
      ->type_name("SIZE")
      ->default_str(value == 0 ? "" : format_exact_size(value));
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description) {
  return add_parsed_option(
             command, name, parse_duration, [&value](Duration duration) { value = duration; },
             description)
      ->type_name("DURATION")
      ->default_str(value == Duration{} ? "" : format_duration(value));
}

std::string quote_for_shell(const std::string& text) {
  const bool is_plain = !text.empty() && std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("/._-=,:").contains(character);
  });
  return is_plain ? text : "'" + absl::StrReplaceAll(text, {{"'", R"('\'')"}}) + "'";
}

}  // namespace catena
