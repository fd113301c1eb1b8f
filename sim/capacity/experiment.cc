#include "sim/capacity/experiment.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "sim/cluster/trace.h"
#include "wire/message_type.h"

namespace catena::sim {
namespace {

constexpr Duration kStartDuration = 3s;
constexpr Duration kDrainTimeout = 5s;
constexpr std::size_t kOnsetSeconds = 2;
constexpr double kMaxRatio = 1.5;
constexpr double kMaxDegradedShare = 0.001;
constexpr double kMaxNoiseFactor = 100;

double to_milliseconds(Duration duration) { return to_seconds(duration) * 1000; }

void schedule_noise(CapacityZone& zone, NodeId node, const ExperimentOptions& options) {
  Random& random = zone.get_world().get_random();
  const Duration delay = random.draw_duration(0ns, 2 * options.noise_interval);
  zone.get_world().get_loop().start_timer(delay, [&zone, &options, &random, node] {
    if (zone.get_node(node).process && !zone.get_loop(node).is_paused()) {
      zone.get_loop(node).pause(from_seconds(
          to_seconds(options.noise) / std::max(random.draw_fraction(), 1 / kMaxNoiseFactor)));
    }
    schedule_noise(zone, node, options);
  });
}

bool meets_target(Target target, const ExperimentResult& result) {
  const bool is_return_invisible = result.heal_ratio <= kMaxRatio;
  switch (target) {
    case Target::kCrash:
      return result.longest_request <= 50ms && is_return_invisible;
    case Target::kSilence:
      return result.longest_request <= 100ms && is_return_invisible;
    case Target::kGrayFault:
      return result.longest_request <= 500ms && result.fault_ratio <= kMaxRatio &&
             is_return_invisible && result.healthy_dropped_count == 0 &&
             result.redundancy.single_copy_count == 0;
    case Target::kConfigFault:
      return result.longest_request <= 3s;
    case Target::kNoVerdict:
      return result.degraded_share < kMaxDegradedShare;
    case Target::kHeal:
      return result.unfinished_request_count == 0 && result.final_degraded_count == 0;
  }
  return false;
}

// The state of the zone at the end of one second.
struct ZoneSample {
  std::uint64_t degraded_count = 0;
  std::uint64_t change_count = 0;
  Duration config_time{0};  // The processor time that the config replicas have consumed.
};

ZoneSample sample_zone(CapacityZone& zone, RedundancyMonitor& redundancy) {
  ZoneSample sample{redundancy.get_degraded_count(), redundancy.get_report().change_count};
  for (const NodeId node : zone.list_nodes(Role::kConfig)) {
    sample.config_time += zone.get_loop(node).get_consumed_time();
  }
  return sample;
}

void print_seconds(const OpenLoop& load, const std::vector<ZoneSample>& samples) {
  fmt::print("second  requests   p50_ms   p99_ms   max_ms below_three  changes config_cores\n");
  for (std::size_t index = 0; index + 1 < samples.size(); ++index) {
    const LatencySummary summary = load.summarize_seconds(index, index + 1);
    const ZoneSample& sample = samples[index + 1];
    fmt::print("{:>6} {:>9} {:>8.2f} {:>8.2f} {:>8.1f} {:>11} {:>8} {:>12.2f}\n", index,
               summary.request_count, to_milliseconds(summary.p50), to_milliseconds(summary.p99),
               to_milliseconds(summary.maximum), sample.degraded_count, sample.change_count,
               to_seconds(sample.config_time - samples[index].config_time));
  }
}

double find_worst_ratio(const OpenLoop& load, std::size_t begin, std::size_t end,
                        Duration baseline) {
  double ratio = 0;
  for (std::size_t index = begin; index < end; ++index) {
    ratio = std::max(
        ratio, to_seconds(load.summarize_seconds(index, index + 1).p99) / to_seconds(baseline));
  }
  return ratio;
}

}  // namespace

ExperimentResult run_experiment(const Scenario& scenario, const ExperimentOptions& options) {
  World world(options.seed);
  const TraceLog trace_log(world, options.prints_log);
  CapacityZone zone(world, options.zone);
  RedundancyMonitor redundancy(zone);
  world.run_for(kStartDuration);
  OpenLoop load(zone, options.load);
  if (options.noise > 0ns) {
    for (const NodeId node : zone.list_nodes(Role::kNone)) {
      schedule_noise(zone, node, options);
    }
  }
  if (options.starved_share > 0) {
    start_starvation(zone, options.starved_share, options.path_delays);
  }
  // The load then starts at a whole second of the log.
  world.run_for(std::chrono::ceil<std::chrono::seconds>(world.get_time()) - world.get_time());
  spdlog::info("second 0 starts");
  redundancy.reset_report();
  std::map<Role, double> probe_counts;
  zone.get_network().set_send_observer([&probe_counts](const Message& message) {
    if (message.type == MessageType::kPing) {
      ++probe_counts[get_role(message.sender)];
    }
  });
  load.start_arrivals();
  std::vector<ZoneSample> samples{sample_zone(zone, redundancy)};
  const auto run_seconds = [&](std::uint32_t count) {
    for (; count > 0; --count) {
      world.run_for(1s);
      samples.push_back(sample_zone(zone, redundancy));
    }
  };
  run_seconds(options.baseline_seconds);

  const std::vector<NodeId> members = redundancy.list_members(load.get_busiest_volume());
  FaultContext context{
      zone,          load,
      redundancy,    members[options.seed % members.size()],
      options.share, world.get_time() + std::chrono::seconds(options.fault_seconds)};
  spdlog::info("fault {} starts with victim={}", scenario.name, context.victim);
  scenario.start_fault(context);
  run_seconds(options.fault_seconds);
  spdlog::info("fault {} ends", scenario.name);
  run_seconds(options.heal_seconds);

  ExperimentResult result{.redundancy = redundancy.get_report(),
                          .final_degraded_count = redundancy.get_degraded_count()};
  zone.get_network().set_send_observer(nullptr);
  const auto get_probe_rate = [&](Role role) {
    return probe_counts[role] /
           static_cast<double>(zone.list_nodes(role).size() * (samples.size() - 1));
  };
  result.gateway_probe_rate = get_probe_rate(Role::kGateway);
  result.server_probe_rate = get_probe_rate(Role::kStorage);
  load.set_load_factor(0);
  std::ignore = world.run_until([&] { return load.get_pending_count() == 0; }, kDrainTimeout);
  const std::size_t onset = options.baseline_seconds;
  const std::size_t fault_end = onset + options.fault_seconds;
  const std::size_t end = fault_end + options.heal_seconds;
  result.baseline_p99 = load.summarize_seconds(1, onset).p99;
  result.longest_request = load.summarize_seconds(onset, end).maximum;
  result.fault_ratio =
      find_worst_ratio(load, onset + kOnsetSeconds, fault_end, result.baseline_p99);
  result.heal_ratio = find_worst_ratio(load, fault_end, end, result.baseline_p99);
  result.degraded_share =
      result.redundancy.degraded_volume_seconds /
      static_cast<double>(redundancy.get_metadata().get_volumes().size() * (end - onset));
  result.healthy_dropped_count = std::ranges::count_if(
      result.redundancy.dropped_servers,
      [&](NodeId server) { return !context.faulty_servers.contains(server); });
  result.unfinished_request_count = load.get_pending_count();
  result.is_target_met = meets_target(scenario.target, result);
  if (options.prints_seconds) {
    print_seconds(load, samples);
  }
  return result;
}

std::string format_result_header() {
  return "scenario             base_p99_ms longest_ms fault_x  heal_x below_three one_copy "
         "healthy_dropped changes unhealed  probes target";
}

std::string format_result(const Scenario& scenario, const ExperimentResult& result) {
  return fmt::format(
      "{:<20} {:>11.2f} {:>10.1f} {:>7.2f} {:>7.2f} {:>10.3f}% {:>8} {:>15} {:>7} "
      "{:>8} {:>7} {}",
      scenario.name, to_milliseconds(result.baseline_p99), to_milliseconds(result.longest_request),
      result.fault_ratio, result.heal_ratio, 100 * result.degraded_share,
      result.redundancy.single_copy_count, result.healthy_dropped_count,
      result.redundancy.change_count, result.final_degraded_count,
      fmt::format("{:.0f}/{:.0f}", result.gateway_probe_rate, result.server_probe_rate),
      result.is_target_met ? "met" : "missed");
}

}  // namespace catena::sim
