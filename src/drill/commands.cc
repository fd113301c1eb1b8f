#include "drill/commands.h"

#include <memory>

#include "base/assign_or_return.h"
#include "command/command.h"
#include "drill/merge.h"
#include "drill/observer.h"
#include "drill/recorder.h"
#include "drill/results.h"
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

void add_usage_option(CLI::App& command, double& usage) {
  command.add_option("--usage", usage, "Prefilled fraction of the capacity")
      ->check(CLI::Range(0.0, 0.92))
      ->capture_default_str();
}

void add_targets_option(CLI::App& command, drill::NodeNames& targets,
                        const std::string& description) {
  command.add_option("--targets,--victims", targets, description)
      ->delimiter(',')
      ->allow_extra_args(false);
}

void add_workload_options(CLI::App& command, bench::Workload& workload) {
  command
      .add_option(
          "--rate", workload.rate,
          "Requests per second; default 1000, or in `slow-server` 444 writes for each server")
      ->check(CLI::PositiveNumber);
  command.add_option("--read-fraction", workload.read_fraction, "The rest are 4 KiB writes")
      ->capture_default_str();
  command.add_option("--volume-skew", workload.volume_skew, "Zipf exponent")->capture_default_str();
  command.add_option("--block-skew", workload.block_skew, "Zipf exponent")->capture_default_str();
  command.add_option("--depth", workload.depth, "Most requests in flight per volume")
      ->capture_default_str();
}

void add_report_options(CLI::App& command, drill::ReportFiles& files) {
  command.add_option("--report", files.html_file, "The HTML report")->capture_default_str();
  command.add_option("--json-report", files.json_file, "Also write the results as JSON");
  command.add_option("--picture", files.picture_file, "Also write the timelines as an SVG image");
}

void add_local_options(CLI::App& command, drill::DrillOptions& options) {
  command.add_option("--dir", options.directory, "A new directory; default in /dev/shm");
  command.add_flag("--keep", options.keeps_directory, "Keep the stores and logs");
  command.add_option("--servers", options.server_count, "Number of storage servers")
      ->check(CLI::Range(4, 3000))
      ->capture_default_str();
  command.add_option("--racks", options.rack_count, "Number of racks")
      ->check(CLI::Range(1, 3000))
      ->capture_default_str();
  command.add_option("--gateways", options.gateway_count, "Number of gateways");
  add_size_option(command, "--capacity", options.capacity_bytes, "Capacity of each server");
  command.add_option("--set", options.settings, "Overrides a setting")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--volumes", options.volume_count, "Default: 200 replicas for each server");
  command
      .add_option("--snapshot-volumes", options.snapshot_volume_count,
                  "Additional volumes that are snapshotted and cloned every second")
      ->check(CLI::Range(0, 200));
  add_usage_option(command, options.usage);
  add_workload_options(command, options.workload);
  add_duration_option(command, "--warmup", options.warmup_duration,
                      "Unmeasured load before the baseline; default a quarter of it");
  add_duration_option(command, "--baseline", options.baseline_duration, "Load before the fault");
  add_duration_option(command, "--fault", options.fault_duration,
                      "Length of the fault; copying the failed servers takes ten times as long");
  add_duration_option(command, "--tail", options.tail_duration, "Load after the heal");
  add_duration_option(command, "--heal-timeout", options.heal_timeout, "Limit of each wait");
  add_targets_option(command, options.targets, "Choose the failing servers among these");
  command.add_option("--faults", options.server_faults, "The faults of `slow-server`; default all")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--seed", options.seed, "Selects the failing servers")->capture_default_str();
  add_report_options(command, options.report_files);
}

void add_prepare_command(CLI::App& parent) {
  const auto options = std::make_shared<drill::PrepareOptions>();
  CLI::App& command = *parent.add_subcommand(
      "prepare", "Create and prefill one client's share of the volumes of an existing zone");
  command.add_option("--state", options->state_file, "The file that later runs verify against")
      ->required();
  command.add_option("--shard", options->shard, "This client's index, from 0");
  command.add_option("--shards", options->shard_count, "Number of clients")->capture_default_str();
  command.add_option("--volumes", options->volume_count, "Number of volumes of all clients")
      ->required();
  command
      .add_option("--uri", options->nbd_uris,
                  "nbd://HOST:PORT or nbd+unix://?socket=PATH; repeat to spread the volumes")
      ->required()
      ->allow_extra_args(false);
  add_usage_option(command, options->usage);
  set_cluster_action(command, [options](const ClusterConfig& cluster) {
    return drill::prepare_volumes(*options, cluster);
  });
}

void add_record_command(CLI::App& parent) {
  const auto options = std::make_shared<drill::RecordOptions>();
  CLI::App& command = *parent.add_subcommand("record", "Run and record one client's verified load");
  command.add_option("--state", options->state_file, "The file of `catena drill prepare`")
      ->required();
  command.add_option("--output", options->output_file, "The record for the judge")->required();
  add_targets_option(command, options->targets, "The servers or racks that will fail");
  add_workload_options(command, options->workload);
  add_duration_option(command, "--duration", options->duration, "SIGINT or SIGTERM ends it early");
  add_duration_option(command, "--timeout", options->timeout,
                      "Longest wait for a reply after the load");
  command.add_option("--threads", options->thread_count, "Generator threads")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  set_cluster_action(command, [options](const ClusterConfig& cluster) {
    return drill::record_load(*options, cluster);
  });
}

void add_observe_command(CLI::App& parent) {
  const auto options = std::make_shared<drill::ObserveOptions>();
  CLI::App& command = *parent.add_subcommand(
      "observe", "Record the state of the zone, and probe its config service");
  command.add_option("SCENARIO", options->scenario, "Selects the targets")->required();
  command.add_option("--output", options->output_file, "The record for the judge")->required();
  add_targets_option(command, options->targets, "The servers or racks that will fail");
  add_duration_option(command, "--duration", options->duration, "SIGINT or SIGTERM ends it early");
  command.add_flag("--until-healed", options->stops_after_heal,
                   "End 3 s after every volume is healthy again");
  add_duration_option(command, "--scale-budgets", options->fault_duration,
                      "Set budgets with which copying the targets takes ten times this long");
  set_cluster_action(command, [options](const ClusterConfig& cluster) {
    return drill::observe_zone(*options, cluster);
  });
}

struct JudgeOptions {
  std::vector<std::filesystem::path> paths;
  drill::FaultTimes times;
  drill::ReportFiles report_files;
};

Status judge_files(const JudgeOptions& options) {
  drill::RunFiles files;
  for (const std::filesystem::path& path : options.paths) {
    CATENA_RETURN_IF_ERROR(drill::load_run_file(path, files));
  }
  CATENA_ASSIGN_OR_RETURN(const drill::DrillRecord record,
                          drill::merge_run_files(std::move(files), options.times));
  fmt::print("{}\n", record.description);
  for (const drill::Event& event : record.events) {
    fmt::print("{}\n", event.to_string());
  }
  return drill::publish_results(record, options.report_files);
}

void add_judge_command(CLI::App& parent) {
  const auto options = std::make_shared<JudgeOptions>();
  CLI::App& command =
      *parent.add_subcommand("judge", "Check the promises against the records of a run");
  command.add_option("FILE", options->paths, "The records, and any output of `catena fsck --json`")
      ->required();
  command.add_option("--fault-begin", options->times.begin,
                     "Unix time at which the fault reached the first machine");
  command.add_option("--fault-end", options->times.end,
                     "Unix time at which it ended on the last machine");
  command
      .add_option("--server-fault", options->times.server_faults,
                  "A fault of `slow-server`, its Unix times and its servers; repeat for each")
      ->type_name("NAME,BEGIN,END,SERVER...")
      ->allow_extra_args(false);
  add_report_options(command, options->report_files);
  set_action(command, [options] { return judge_files(*options); });
}

}  // namespace

void add_drill_commands(CLI::App& program) {
  const auto options = std::make_shared<drill::DrillOptions>();
  CLI::App& command = *program.add_subcommand(
      "drill", "Run a failure scenario under verified load and check the promises of recovery");
  add_prepare_command(command);
  add_record_command(command);
  add_observe_command(command);
  add_judge_command(command);
  command.require_subcommand(0, 1);
  command.footer(describe_scenarios());
  command.add_option("SCENARIO", options->scenario,
                     "Runs on a new local cluster; the subcommands use an existing zone");
  add_local_options(command, *options);
  set_action(command, [options, &command] {
    return command.get_subcommands().empty() ? drill::run_local_drill(*options) : Status();
  });
}

}  // namespace catena
