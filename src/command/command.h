#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <string>

#include "base/clock.h"
#include "base/error.h"
#include "settings/cluster_config.h"

// What a component needs to define subcommands of the `catena` program. Each such component has a
// function `void add_NAME_commands(CLI::App& program)`, which src/cli/catena_main.cc calls.
namespace catena {

// Carries the error of an action to main(), which prints it as one line and exits with status 1.
class CommandError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The command has printed an answer that may be out of date. main() exits with status 3.
class StaleAnswerError : public CommandError {
 public:
  using CommandError::CommandError;
};

// Returns the subcommand `name` of `parent`, which only groups other subcommands, and adds it if
// it does not exist.
CLI::App& get_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description);

// Runs `action` after the command line has been parsed, if it selected `command`.
void set_action(CLI::App& command, std::function<Status()> action);
void add_cluster_option(CLI::App& command);
// Loads the file that this option or else $CATENA_CLUSTER names.
Result<ClusterConfig> load_selected_cluster(const CLI::App& command);
// Like set_action, with that option and its file.
void set_cluster_action(CLI::App& command, std::function<Status(const ClusterConfig&)> action);

// Adds an option that passes what `parse` returns to `set_value`, or else fails with its error.
template <typename Value, typename Setter>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name,
                               Result<Value> (*parse)(std::string_view), Setter set_value,
                               const std::string& description) {
  const auto handle_text = [=](const std::string& text) {
    const Result<Value> value = parse(text);
    if (!value) {
      throw CLI::ValidationError(name, value.error().message);
    }
    set_value(*value);
  };
  return command.add_option_function<std::string>(name, handle_text, description);
}

// Adds options that accept every spelling of base/units.h. `value` holds the default, and must
// outlive the parsing, for example as part of a shared_ptr that the action captures.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& value,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description);

// Returns `text` as one word of a POSIX shell command.
std::string quote_for_shell(const std::string& text);

}  // namespace catena
