#include "drill/commands.h"

#include <memory>

#include "base/assign_or_return.h"
#include "command/command.h"
#include "drill/runner.h"
#include "drill/scenarios.h"

namespace catena {
namespace {

std::string describe_scenarios() {
  std::string text = "Scenarios:\n";
  for (const drill::Scenario& scenario : drill::list_scenarios()) {
    text += fmt::format("  {:<17}{:<9}{}\n", scenario.name, scenario.alias, scenario.description);
  }
  return text;
}

void add_cluster_options(CLI::App& command, drill::DrillOptions& options) {
  CLI::Option* cluster = command.add_option("--operator", options.cluster_file,
                                            "Use the empty cluster of this cluster file, and print "
                                            "each fault for the operator to inject");
  command.add_option("--nbd-uri", options.nbd_uris, "A gateway that this machine can reach")
      ->needs(cluster);
  command.add_option("--victims", options.victims, "Choose the failing servers among these")
      ->delimiter(',');
  for (CLI::Option* local_option : {
           command.add_option("--dir", options.directory, "A new directory; default in /dev/shm"),
           command.add_flag("--keep", options.keeps_directory, "Keep the stores and logs"),
           command.add_option("--servers", options.server_count, "Number of storage servers")
               ->check(CLI::Range(4, 3000))
               ->capture_default_str(),
           command.add_option("--racks", options.rack_count, "Number of racks")
               ->check(CLI::Range(1, 3000))
               ->capture_default_str(),
           command.add_option("--gateways", options.gateway_count, "Number of gateways"),
           add_size_option(command, "--capacity", options.capacity_bytes,
                           "Capacity of each server"),
       }) {
    local_option->excludes(cluster);
  }
  command.add_option("--set", options.settings, "Overrides a setting")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

void add_load_options(CLI::App& command, drill::DrillOptions& options) {
  bench::Workload& workload = options.workload;
  command.add_option("--volumes", options.volume_count, "Default: 200 replicas for each server");
  command.add_option("--usage", options.usage, "Prefilled fraction of the capacity")
      ->check(CLI::Range(0.0, 0.92))
      ->capture_default_str();
  command.add_option("--rate", workload.rate, "Requests per second")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_option("--read-fraction", workload.read_fraction, "The rest are 4 KiB writes")
      ->capture_default_str();
  command.add_option("--volume-skew", workload.volume_skew, "Zipf exponent")->capture_default_str();
  command.add_option("--block-skew", workload.block_skew, "Zipf exponent")->capture_default_str();
  add_duration_option(command, "--baseline", options.baseline_duration, "Load before the fault");
  add_duration_option(command, "--fault", options.fault_duration,
                      "Length of the fault; copying the failed servers takes ten times as long");
  add_duration_option(command, "--tail", options.tail_duration, "Load after the heal");
  add_duration_option(command, "--heal-timeout", options.heal_timeout, "Limit of each wait");
  command.add_option("--seed", options.seed, "Selects the failing servers")->capture_default_str();
}

}  // namespace

void add_drill_commands(CLI::App& program) {
  const auto options = std::make_shared<drill::DrillOptions>();
  CLI::App& command = *program.add_subcommand(
      "drill", "Run a failure scenario under verified load and check the promises of recovery");
  command.footer(describe_scenarios());
  command.add_option("SCENARIO", options->scenario, "See below")->required();
  add_cluster_options(command, *options);
  add_load_options(command, *options);
  command.add_option("--report", options->report_file, "The HTML report")->capture_default_str();
  command.add_option("--json-report", options->json_file, "Also write the checks as JSON");
  set_action(command, [options]() -> Status {
    if (options->cluster_file.empty()) {
      return drill::run_local_drill(*options);
    }
    CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster,
                            load_cluster_config(options->cluster_file));
    return drill::run_operator_drill(*options, cluster);
  });
}

}  // namespace catena
