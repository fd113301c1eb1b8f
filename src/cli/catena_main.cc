#include <absl/strings/str_replace.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "admin/commands.h"
#include "base/version.h"
#include "bench/commands.h"
#include "cli/commands.h"
#include "command/command.h"
#include "drill/commands.h"

namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;
constexpr int kStaleStatus = 3;

void print_error(const std::string& message) {
  std::fflush(stdout);
  fmt::print(stderr, "catena: {}\n",
             absl::StrReplaceAll(message, {{"\n", "\\n"}, {"\r", "\\r"}, {"\x1b", "\\e"}}));
}

// CLI11 reports a missing option or subcommand in preference to an unknown one, which is the
// likelier cause.
std::string describe_usage_error(const CLI::App& program, const CLI::ParseError& error) {
  std::string command_line = program.get_name();
  for (const CLI::App* command = &program; !command->get_subcommands().empty();) {
    command = command->get_subcommands().front();
    command_line += " " + command->get_name();
  }
  const std::vector<std::string> unknown_arguments = program.remaining(true);
  return fmt::format("{}; see `{} --help`",
                     unknown_arguments.empty()
                         ? error.what()
                         : fmt::format("unknown argument '{}'", unknown_arguments.front()),
                     command_line);
}

}  // namespace

int main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("catena"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();

  CLI::App program("Catena, a chain-replicated network block store for virtual machines", "catena");
  program.set_version_flag("--version", std::string("catena ") + catena::kVersion);
  program.add_option("--cluster", "The cluster file; default $CATENA_CLUSTER")->type_name("FILE");
  program.require_subcommand(1);
  catena::add_admin_commands(program);
  catena::add_image_commands(program);
  catena::add_qemu_command(program);
  catena::add_nvme_commands(program);
  catena::add_process_commands(program);
  catena::add_deployment_commands(program);
  catena::add_role_commands(program);
  catena::add_fsck_command(program);
  catena::add_bench_commands(program);
  catena::add_drill_commands(program);

  try {
    program.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {  // --help or --version
    return program.exit(request);
  } catch (const CLI::ParseError& error) {
    print_error(describe_usage_error(program, error));
    return kUsageStatus;
  } catch (const catena::StaleAnswerError& error) {
    print_error(error.what());
    return kStaleStatus;
  } catch (const std::exception& error) {
    print_error(error.what());
    return kFailureStatus;
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    print_error(catena::make_system_error("cannot write to standard output").error().message);
    return kFailureStatus;
  }
  return 0;
}
