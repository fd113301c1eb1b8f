#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/probe.h"
#include "sim/capacity/storm.h"

namespace {

using namespace catena;       // NOLINT(google-build-using-namespace)
using namespace catena::sim;  // NOLINT(google-build-using-namespace)

void add_seconds_option(CLI::App& program, const std::string& name, Duration& duration,
                        const std::string& description) {
  program
      .add_option_function<double>(
          name, [&duration](double value) { duration = from_seconds(value); }, description)
      ->default_str(fmt::format("{}", to_seconds(duration)))
      ->check(CLI::NonNegativeNumber);
}

void add_options(CLI::App& program, StormOptions& options) {
  program.add_option("--seed", options.seed);
  program.add_option("--servers", options.zone.server_count)->check(CLI::Range(9, 10'000));
  program.add_option("--volumes-per-server", options.load.volumes_per_server)
      ->check(CLI::PositiveNumber);
  program.add_option("--volume-blocks", options.load.volume_blocks)->check(CLI::PositiveNumber);
  program.add_option("--snapshots", options.snapshots_per_volume, "Of each volume");
  program.add_option("--capacity", options.zone.capacity_bytes, "Of each server")
      ->transform(CLI::AsSizeValue(false));
  program.add_option("--rate", options.load.requests_per_server, "Requests per second and server")
      ->check(CLI::PositiveNumber);
  program.add_option("--zipf", options.load.zipf_exponent, "Skew of the volumes' request rates");
  program.add_option("--link-bandwidth", options.zone.link.bytes_per_second, "Of each host")
      ->check(CLI::PositiveNumber);
  program.add_option("--share", options.share, "Of the hosts that fail")->check(CLI::Range(0., .9));
  add_seconds_option(program, "--fault", options.fault_duration, "Its duration in seconds");
  add_seconds_option(program, "--flap", options.flap_interval, "Seconds between cuts and heals");
  add_seconds_option(program, "--heal-timeout", options.heal_timeout, "In seconds");
  program.add_flag("--restart", options.is_restart,
                   "Crash the servers instead of cutting them off");
  program.add_flag("--leader", options.includes_leader, "Cut the config leader off too");
  program.add_flag("--slow-server", options.has_slow_server, "Slow a survivor during the fault");
  program.add_option("--set", options.zone.settings, "A recovery setting and its value");
  program.add_flag("--measure-config", options.zone.config_costs.is_measured,
                   "Charge the config replicas their real processor time instead of a model");
  program.add_flag("--seconds", options.prints_seconds, "Print the latencies of each second");
  program.add_flag("--log", options.prints_log, "Print the log of every process");
}

nlohmann::json to_json_seconds(std::optional<Duration> duration) {
  return duration ? nlohmann::json(to_seconds(*duration)) : nullptr;
}

}  // namespace

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  StormOptions options;
  int slowdown = 1;
  bool prints_probes = false;
  CLI::App program("Simulates one mass fault in a zone with capacity, and prints JSON");
  program.option_defaults()->always_capture_default();
  add_options(program, options);
  program
      .add_option("--slowdown", slowdown,
                  "Multiplies the processor time of servers and gateways, so that fewer requests "
                  "saturate them")
      ->check(CLI::PositiveNumber);
  program.add_flag("--probes", prints_probes, "Print how often each rare path ran");
  CLI11_PARSE(program, argument_count, arguments);
  ProcessorCosts& costs = options.zone.costs;
  for (Duration* cost : {&costs.iteration, &costs.message, &costs.kibibyte, &costs.connection}) {
    *cost *= slowdown;
  }
  if (options.zone.config_costs.is_measured) {
    options.zone.config_costs = {.is_measured = true};
  }

  const StormResult result = run_storm(options);
  for (const auto& [name, count] : get_probe_counts()) {
    if (prints_probes) {
      fmt::print(stderr, "{:>14} {}\n", count, name);
    }
  }
  const nlohmann::ordered_json output{
      {"baseline_p99", to_seconds(result.baseline_p99)},
      {"resumed_volumes", result.resumed_volume_count},
      {"resume_p99", to_seconds(result.resume_p99)},
      {"longest_resume", to_seconds(result.longest_resume)},
      {"heal_p99", to_seconds(result.heal_p99)},
      {"longest_heal_request", to_seconds(result.longest_heal_request)},
      {"late_requests", result.late_request_count},
      {"drain_time", to_seconds(result.drain_time)},
      {"onset_ratio", result.onset_ratio},
      {"outage_ratio", result.outage_ratio},
      {"heal_ratio", result.heal_ratio},
      {"heal_time", to_json_seconds(result.heal_time)},
      {"latency_time", to_json_seconds(result.latency_time)},
      {"new_copies", result.new_copy_count},
      {"changes", result.change_count}};
  fmt::print("{}\n", output.dump());
}
