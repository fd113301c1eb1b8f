#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>

#include "base/probe.h"
#include "sim/capacity/experiment.h"

namespace {

using namespace catena;       // NOLINT(google-build-using-namespace)
using namespace catena::sim;  // NOLINT(google-build-using-namespace)

void add_duration_option(CLI::App& program, const std::string& name, Duration& duration,
                         const std::string& description) {
  program
      .add_option_function<double>(
          name, [&duration](double value) { duration = from_seconds(value / 1000); }, description)
      ->default_str(fmt::format("{}", to_seconds(duration) * 1000))
      ->check(CLI::NonNegativeNumber);
}

void add_options(CLI::App& program, ExperimentOptions& options) {
  const auto add_positive_option = [&](const char* name, auto& value, const char* description) {
    program.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  ZoneOptions& zone = options.zone;
  LoadOptions& load = options.load;
  program.add_option("--seed", options.seed, "Also selects the victim's position in its chain");
  add_positive_option("--servers", zone.server_count, "Storage servers");
  add_positive_option("--servers-per-host", zone.servers_per_host, "Servers that share a link");
  add_positive_option("--hosts-per-rack", zone.hosts_per_rack, "Hosts that share a rack");
  add_positive_option("--servers-per-gateway", zone.servers_per_gateway, "Sets the gateway count");
  add_positive_option("--volumes-per-server", load.volumes_per_server, "Sets the volume count");
  add_positive_option("--volume-blocks", load.volume_blocks, "Blocks of 4 KiB in each volume");
  add_positive_option("--rate", load.requests_per_server, "Requests per second and server");
  program.add_option("--write-share", load.write_share)->check(CLI::Range(0.0, 1.0));
  program.add_option("--zipf", load.zipf_exponent, "Skew of the volumes' request rates");
  program.add_option("--baseline-seconds", options.baseline_seconds)->check(CLI::Range(2, 3600));
  add_positive_option("--fault-seconds", options.fault_seconds, "Duration of the fault");
  add_positive_option("--heal-seconds", options.heal_seconds, "Measured after the fault");
  program.add_option("--share", options.share, "Of the hosts, in a mass fault")
      ->check(CLI::Range(0.0, 1.0));
  add_duration_option(program, "--noise-ms", options.noise,
                      "Shortest random pause of every process; one in 100 is 100 times as long");
  program
      .add_option("--starved-share", options.starved_share,
                  "Of the hosts, which lose half of their processor time for 20 to 40 s at a time")
      ->check(CLI::Range(0.0, 0.9));
  add_duration_option(program, "--path-delay-ms", options.path_delays.usual,
                      "With --starved-share, the least delay between two hosts");
  add_duration_option(program, "--starved-path-delay-ms", options.path_delays.starved,
                      "The same if one of them is starved; it must be longer");
  add_duration_option(program, "--failure-timeout-ms", zone.failure_timeout, "failure_timeout");
  add_duration_option(program, "--flush-ms", zone.disk.flush_latency, "Mean time of a disk flush");
  program.add_option("--set", zone.settings, "A recovery setting and its value");
  program.add_flag("--measure-config", zone.config_costs.is_measured,
                   "Charge the config replicas their real processor time instead of a model");
  program.add_flag("--seconds", options.prints_seconds, "Print the latencies of each second");
  program.add_flag("--log", options.prints_log, "Print the log of every process");
}

}  // namespace

int main(int argument_count, char** arguments) {
  ExperimentOptions options;
  std::vector<std::string> all_names;
  std::string descriptions = "Scenarios:\n";
  for (const Scenario& scenario : list_scenarios()) {
    all_names.emplace_back(scenario.name);
    descriptions += fmt::format("  {:<22}{}\n", scenario.name, scenario.description);
  }
  std::vector<std::string> names;
  bool prints_probes = false;

  CLI::App program("Measures guests' latency through faults, in a simulated zone with capacity");
  program.option_defaults()->always_capture_default();
  program.footer(descriptions);
  program.add_option("scenarios", names, "Default: all")->check(CLI::IsMember(all_names));
  program.add_flag("--probes", prints_probes, "Print how often each rare path ran");
  add_options(program, options);
  CLI11_PARSE(program, argument_count, arguments);
  if (options.zone.config_costs.is_measured) {
    options.zone.config_costs = {.is_measured = true};
  }

  bool are_targets_met = true;
  fmt::print("{}\n", format_result_header());
  for (const Scenario& scenario : list_scenarios()) {
    if (names.empty() || std::ranges::count(names, scenario.name) != 0) {
      const ExperimentResult result = run_experiment(scenario, options);
      are_targets_met = are_targets_met && result.is_target_met;
      fmt::print("{}\n", format_result(scenario, result));
      std::fflush(stdout);
    }
  }
  if (prints_probes) {
    for (const auto& [name, count] : get_probe_counts()) {
      fmt::print("{:>14} {}\n", count, name);
    }
  }
  return are_targets_met ? 0 : 1;
}
