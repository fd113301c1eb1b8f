// Prints the heal times of the production scheduler with its default budgets, at real sizes.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <functional>

#include "base/units.h"
#include "recovery/simulation/flow_simulation.h"

namespace catena::recovery {
namespace {

constexpr double kUsedBytesPerServer = 2e15 / 900;
constexpr double kWritesPerServer = 400'000.0 / 900;

struct Scenario {
  std::string_view name;
  Duration tick;
  // Returns when the fault has healed, or when the lost servers have been declared lost.
  std::function<void(FlowSimulation&, const FlowOptions&)> inject_fault;
};

void interrupt_servers(FlowSimulation& simulation, const std::vector<std::size_t>& servers,
                       Duration duration) {
  simulation.stop_servers(servers);
  simulation.run_for(duration);
  simulation.start_servers(servers);
}

Scenario make_outage(std::string_view name, double fraction, Duration duration) {
  return {name, kScheduleInterval, [=](FlowSimulation& simulation, const FlowOptions& options) {
            const auto count =
                static_cast<std::size_t>(fraction * static_cast<double>(options.server_count));
            interrupt_servers(simulation, simulation.choose_servers(count), duration);
          }};
}

std::vector<Scenario> list_scenarios() {
  return {make_outage("30% cut off for 90 s", 0.3, 90s),
          make_outage("44% restart, 60 s", 4.0 / 9, 60s),
          {"1 server lost", 250ms,
           [](FlowSimulation& simulation, const FlowOptions&) {
             simulation.remove_servers(simulation.choose_servers(1));
           }},
          {"1 rack lost", 500ms,
           [](FlowSimulation& simulation, const FlowOptions&) {
             simulation.remove_servers(simulation.list_rack_servers(1));
           }},
          {"5% lost", 500ms, [](FlowSimulation& simulation, const FlowOptions& options) {
             simulation.remove_servers(simulation.choose_servers(options.server_count / 20));
           }}};
}

std::string format_seconds(Duration duration) {
  return format_duration(std::chrono::round<std::chrono::seconds>(duration));
}

void run_scenario(const Scenario& scenario, FlowOptions options) {
  options.tick = scenario.tick;
  FlowSimulation simulation(options);
  scenario.inject_fault(simulation, options);
  const TimePoint start_time = simulation.get_time();
  TimePoint deadline = start_time;
  TimePoint last_progress_time = start_time;
  TimePoint single_copy_time = start_time;
  TimePoint degraded_time = start_time;
  RecoveryStatus status;
  simulation.run_until(
      [&] {
        const std::uint64_t healthy_count = status.healthy_volume_count;
        const std::uint64_t copied_bytes = status.copied_bytes;
        status = simulation.get_scheduler().get_status();
        const TimePoint now = simulation.get_time();
        deadline = now < start_time + std::max<Duration>(20s, 200 * options.tick)
                       ? status.heal_deadline.value_or(deadline)
                       : deadline;
        single_copy_time = status.volume_counts_by_copies[1] > 0 ? now : single_copy_time;
        if (status.healthy_volume_count != healthy_count || status.copied_bytes != copied_bytes) {
          last_progress_time = now;
          // Volumes that are only being moved keep three copies.
          degraded_time = status.volume_counts_by_copies[2] > 0 ? now : degraded_time;
        }
        return status.healthy_volume_count == status.volume_count ||
               now > last_progress_time + 15min;
      },
      100h);
  const FlowMeasurements& measurements = simulation.get_measurements();
  fmt::print("| {} | {} | {} | {} | {} | {} | {} | {} | {:.1f}% | {:.1f} ms |\n", scenario.name,
             format_size(measurements.copied_bytes), measurements.new_copy_count,
             format_seconds(single_copy_time - start_time),
             format_seconds(degraded_time - start_time), format_seconds(deadline - start_time),
             status.blocked_volume_count, status.volume_counts_by_copies[0],
             100 * measurements.highest_budget_fraction,
             1000 * to_seconds(measurements.longest_schedule_time));
  static_cast<void>(std::fflush(stdout));
}

int run_program(int argument_count, char** arguments) {
  FlowOptions options{.server_count = 900, .volume_count = 60'000, .size_sigma = 1.2};
  std::string name_filter;
  CLI::App program("Simulates recovery with 2.2 TB on each server and 20 servers in each rack");
  program.add_option("--servers", options.server_count)->check(CLI::Range(60, 100'000));
  program.add_option("--volumes", options.volume_count)->check(CLI::PositiveNumber);
  program.add_option("--seed", options.seed);
  program.add_option("--scenario", name_filter, "Runs the scenarios whose names contain this");
  CLI11_PARSE(program, argument_count, arguments);

  options.rack_count = options.server_count / 20;
  options.capacity_bytes = static_cast<std::uint64_t>(kUsedBytesPerServer / options.usage);
  options.writes_per_second = kWritesPerServer * static_cast<double>(options.server_count);
  options.settings.scrub_interval = 0s;
  options.settings.is_rebalance_enabled = false;
  fmt::print(
      "| Fault | Copied | New copies | Two copies after | Three copies after | Deadline | Blocked "
      "| No copy | Peak of a budget | Longest call |\n|---|---|---|---|---|---|---|---|---|---|\n");
  for (const Scenario& scenario : list_scenarios()) {
    if (scenario.name.contains(name_filter)) {
      run_scenario(scenario, options);
    }
  }
  return 0;
}

}  // namespace
}  // namespace catena::recovery

int main(int argument_count, char** arguments) {
  return catena::recovery::run_program(argument_count, arguments);
}
