#include "drill/scenarios.h"

#include <absl/strings/match.h>

#include <array>

#include "base/assign_or_return.h"
#include "drill/interruption.h"
#include "drill/server_fault_scenario.h"

namespace catena::drill {
namespace {

constexpr double kPartitionFraction = 0.3;
constexpr double kRestartFraction = 400.0 / 900;

Status wait_for_fault_duration(Drill& drill, double fraction = 1) {
  return wait_for_duration(from_seconds(fraction * to_seconds(drill.get_options().fault_duration)));
}

// Chooses the targets first, so that the baseline covers the same untouched volumes as the fault.
Result<NodeNames> prepare_outage(Drill& drill, double fraction, TargetChoice choice) {
  CATENA_RETURN_IF_ERROR(drill.apply_settings(drill.count_servers(fraction), {}));
  return drill.choose_targets(drill.count_servers(fraction), choice);
}

// Call it before the baseline, so that listing the chains does not disturb the measurement.
Result<Outage> describe_outage(Drill& drill, const NodeNames& targets, FaultKind kind) {
  CATENA_ASSIGN_OR_RETURN(drill.get_record().initial_chains, list_chains(drill.get_client()));
  return Outage{.kind = kind,
                .target_bytes = targets.size() * drill.get_load().get_server_bytes(),
                .targets = targets};
}

Status finish_outage(Drill& drill, Outage outage, double begin_seconds) {
  outage.period = {begin_seconds, drill.get_monitor().get_seconds()};
  drill.get_record().outage = outage;
  CATENA_RETURN_IF_ERROR(drill.wait_for_rejoin());
  return drill.wait_for_heal(outage.period.end_seconds);
}

Status run_partition(Drill& drill, TargetChoice choice, bool includes_leader) {
  CATENA_ASSIGN_OR_RETURN(const NodeNames targets,
                          prepare_outage(drill, kPartitionFraction, choice));
  CATENA_ASSIGN_OR_RETURN(
      const Outage outage,
      describe_outage(drill, targets,
                      includes_leader ? FaultKind::kLeaderPartition : FaultKind::kPartition));
  CATENA_ASSIGN_OR_RETURN(NodeNames nodes,
                          includes_leader ? drill.get_load().choose_gateways() : NodeNames());
  nodes.insert(nodes.end(), targets.begin(), targets.end());
  CATENA_RETURN_IF_ERROR(drill.measure_baseline());
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, drill.get_status());
  if (includes_leader) {
    nodes.push_back(status.config().leader());
  }
  CATENA_RETURN_IF_ERROR(drill.start_partition(nodes));
  const double begin_seconds = drill.get_monitor().get_seconds();
  const TimePoint end_time = get_time() + drill.get_options().fault_duration;
  if (includes_leader) {
    CATENA_RETURN_IF_ERROR(drill.wait_for_new_leader(status.config().term()));
  }
  CATENA_RETURN_IF_ERROR(wait_for_duration(end_time - get_time()));
  CATENA_RETURN_IF_ERROR(drill.end_partition());
  return finish_outage(drill, outage, begin_seconds);
}

Status run_restart(Drill& drill) {
  CATENA_ASSIGN_OR_RETURN(const NodeNames targets,
                          prepare_outage(drill, kRestartFraction, TargetChoice::kRandom));
  CATENA_ASSIGN_OR_RETURN(const Outage outage,
                          describe_outage(drill, targets, FaultKind::kRestart));
  CATENA_RETURN_IF_ERROR(drill.measure_baseline());
  const double begin_seconds = drill.get_monitor().get_seconds();
  CATENA_RETURN_IF_ERROR(drill.kill_nodes(targets));
  CATENA_RETURN_IF_ERROR(wait_for_fault_duration(drill));
  CATENA_RETURN_IF_ERROR(drill.restart_nodes(targets));
  return finish_outage(drill, outage, begin_seconds);
}

// The missing servers share a rack, so every chain keeps two members.
Status run_site_restart(Drill& drill) {
  CATENA_ASSIGN_OR_RETURN(const NodeNames servers,
                          drill.shuffle_servers(TargetChoice::kWholeRacks));
  const std::size_t missing_count = std::min(drill.count_servers(0.01), servers.size());
  const auto first_returning = servers.begin() + static_cast<std::ptrdiff_t>(missing_count);
  const NodeNames missing(servers.begin(), first_returning);
  const NodeNames returning(first_returning, servers.end());
  CATENA_RETURN_IF_ERROR(drill.get_load().mark_targets(missing));
  CATENA_RETURN_IF_ERROR(drill.measure_baseline());
  CATENA_RETURN_IF_ERROR(drill.kill_nodes(servers));
  CATENA_RETURN_IF_ERROR(drill.restart_nodes(returning));
  CATENA_RETURN_IF_ERROR(drill.get_monitor().wait_for_status(
      [&](const admin::ClusterStatus& status) {
        return status.servers().up() + missing_count == status.servers().total();
      },
      drill.get_options().heal_timeout, "the restarted servers are up"));
  drill.record_event("registered");
  CATENA_RETURN_IF_ERROR(wait_for_fault_duration(drill));
  CATENA_RETURN_IF_ERROR(drill.skip_servers(missing));
  CATENA_RETURN_IF_ERROR(wait_for_fault_duration(drill));
  CATENA_RETURN_IF_ERROR(drill.restart_nodes(missing));
  return drill.wait_for_heal(drill.get_monitor().get_seconds());
}

// Kills and restarts a source and a destination of the running copies, and deletes volumes.
Status interrupt_copies(Drill& drill) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus before, drill.get_status());
  NodeNames servers;
  const auto find_active_servers = [&](const admin::ClusterStatus& status) {
    std::string source;
    std::string destination;
    for (int index = 0; index < before.server_list_size(); ++index) {
      const admin::ServerInfo& previous = before.server_list(index);
      const admin::ServerInfo& server = status.server_list(index);
      if (source.empty() && server.sent_recovery_bytes() > previous.sent_recovery_bytes()) {
        source = server.id();
      } else if (server.received_recovery_bytes() > previous.received_recovery_bytes()) {
        destination = server.id();
      }
    }
    servers = {source, destination};
    return !source.empty() && !destination.empty();
  };
  CATENA_RETURN_IF_ERROR(drill.get_monitor().wait_for_status(
      find_active_servers, drill.get_options().heal_timeout, "copies are running"));
  CATENA_RETURN_IF_ERROR(drill.get_load().mark_targets(servers));
  CATENA_RETURN_IF_ERROR(drill.kill_nodes(servers));
  drill.record_event("delete the idle volumes");
  CATENA_RETURN_IF_ERROR(drill.get_load().delete_extra_volumes());
  return drill.restart_nodes(servers);
}

Status replace_until(Drill& drill, std::size_t target_count, double fraction,
                     bool interrupts_copies) {
  CATENA_ASSIGN_OR_RETURN(const NodeNames targets,
                          drill.choose_targets(target_count, TargetChoice::kKeepOneCopy));
  CATENA_ASSIGN_OR_RETURN(const std::uint64_t target_bytes, drill.sum_used_bytes(targets));
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus before, drill.get_status());
  const auto wait_for_progress = [&](double progress) {
    return drill.get_monitor().wait_for_status(
        [&](const admin::ClusterStatus& status) {
          const std::uint64_t bytes =
              status.recovery().copied_bytes() - before.recovery().copied_bytes();
          return static_cast<double>(bytes) >= progress * static_cast<double>(target_bytes) ||
                 (bytes > 0 && !has_pending_recovery(status));
        },
        drill.get_options().heal_timeout, "the replacement has progressed");
  };
  CATENA_RETURN_IF_ERROR(drill.kill_nodes(targets));
  if (interrupts_copies) {
    CATENA_RETURN_IF_ERROR(wait_for_progress(fraction / 2));
    CATENA_RETURN_IF_ERROR(interrupt_copies(drill));
  }
  CATENA_RETURN_IF_ERROR(wait_for_progress(fraction));
  CATENA_RETURN_IF_ERROR(drill.restart_nodes(targets));
  return drill.wait_for_heal(drill.get_monitor().get_seconds());
}

Status run_return(Drill& drill) {
  const std::size_t target_count = drill.count_servers(0.02);
  CATENA_RETURN_IF_ERROR(
      drill.apply_settings(target_count, {{"recovery.replace_delay", "3s"},
                                          {"recovery.correlated_replace_delay", "3s"},
                                          {"recovery.rebalance", "false"}}));
  CATENA_RETURN_IF_ERROR(drill.measure_baseline());
  CATENA_RETURN_IF_ERROR(replace_until(drill, target_count, 0.01, false));
  CATENA_RETURN_IF_ERROR(replace_until(drill, target_count, 0.5, true));
  return replace_until(drill, target_count, 0.99, false);
}

Status lose_servers(Drill& drill, std::size_t count) {
  CATENA_ASSIGN_OR_RETURN(const NodeNames targets,
                          drill.choose_targets(count, TargetChoice::kKeepOneCopy));
  CATENA_RETURN_IF_ERROR(drill.kill_nodes(targets));
  CATENA_RETURN_IF_ERROR(drill.remove_servers(targets));
  return drill.wait_for_heal(drill.get_monitor().get_seconds());
}

Status run_loss(Drill& drill) {
  const std::size_t count = drill.count_servers(0.05);
  drill.get_record().is_budget_binding = true;
  CATENA_RETURN_IF_ERROR(drill.apply_settings(count, {}));
  CATENA_RETURN_IF_ERROR(drill.measure_baseline());
  for (const std::size_t lost_count : {std::size_t{1}, count, count}) {
    CATENA_RETURN_IF_ERROR(lose_servers(drill, lost_count));
  }
  CATENA_RETURN_IF_ERROR(drill.add_servers(1 + (2 * count)));
  return drill.wait_for_heal(drill.get_monitor().get_seconds());
}

Status cut_repeatedly(Drill& drill, const NodeNames& servers, int count, double fraction) {
  for (int cut = 0; cut < count; ++cut) {
    CATENA_RETURN_IF_ERROR(wait_for_fault_duration(drill, cut == 0 ? 0 : fraction / 2));
    CATENA_RETURN_IF_ERROR(drill.start_partition(servers));
    CATENA_RETURN_IF_ERROR(wait_for_fault_duration(drill, fraction));
    CATENA_RETURN_IF_ERROR(drill.end_partition());
  }
  return {};
}

Status run_flapping(Drill& drill) {
  CATENA_ASSIGN_OR_RETURN(const NodeNames targets,
                          prepare_outage(drill, kPartitionFraction, TargetChoice::kRandom));
  CATENA_RETURN_IF_ERROR(drill.measure_baseline());
  const NodeNames flapping(targets.begin(), targets.begin() + std::ssize(targets) / 6 + 1);
  CATENA_RETURN_IF_ERROR(cut_repeatedly(drill, flapping, 4, 0.2));
  CATENA_RETURN_IF_ERROR(cut_repeatedly(drill, targets, 3, 0.5));

  const auto is_fully_granted = [](const admin::ClusterStatus& status) {
    return status.recovery().granted_bandwidth() * 10 >= status.recovery().zone_bandwidth() * 8 ||
           status.volumes().healthy() == status.volumes().total();
  };
  CATENA_ASSIGN_OR_RETURN(
      const admin::ClusterStatus status,
      drill.get_monitor().wait_for_status(is_fully_granted, drill.get_options().heal_timeout,
                                          "the budget is granted"));
  drill.record_event(fmt::format(
      "kill the leader with {}% of the budget granted",
      100 * status.recovery().granted_bandwidth() / status.recovery().zone_bandwidth()));
  CATENA_RETURN_IF_ERROR(drill.get_injector().kill_nodes({status.config().leader()}));
  CATENA_RETURN_IF_ERROR(drill.wait_for_new_leader(status.config().term()));
  CATENA_RETURN_IF_ERROR(drill.get_injector().restart_nodes({status.config().leader()}));
  return drill.wait_for_heal(drill.get_monitor().get_seconds());
}

Status run_steady(Drill& drill) {
  CATENA_RETURN_IF_ERROR(prepare_outage(drill, kPartitionFraction, TargetChoice::kRandom));
  CATENA_RETURN_IF_ERROR(drill.measure_baseline());
  return wait_for_fault_duration(drill);
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"partition", "A", FaultKind::kPartition, "Cuts off a random 30% of the servers", 90s,
     ExtraVolumes::kNone,
     [](Drill& drill) { return run_partition(drill, TargetChoice::kRandom, false); }},
    {"rack-partition", "A-racks", FaultKind::kPartition, "Cuts off 30% of the racks", 90s,
     ExtraVolumes::kNone,
     [](Drill& drill) { return run_partition(drill, TargetChoice::kWholeRacks, false); }},
    {"leader-partition", "A-leader", FaultKind::kLeaderPartition,
     "Cuts off 30% of the servers, the config leader and gateways", 90s, ExtraVolumes::kNone,
     [](Drill& drill) { return run_partition(drill, TargetChoice::kRandom, true); }},
    {"restart", "B", FaultKind::kRestart, "Kills and restarts four of every nine servers", 20s,
     ExtraVolumes::kNone, run_restart},
    {"site-restart", "B-site", FaultKind::kReturn,
     "Restarts all servers but 1%, which are skipped and return later", 10s, ExtraVolumes::kNone,
     run_site_restart},
    {"return", "C", FaultKind::kReturn,
     "Servers return at 1%, 50% and 99% of their replacement; copies are interrupted", 4s,
     ExtraVolumes::kIdle, run_return},
    {"loss", "D", FaultKind::kLoss,
     "Loses one server, 5%, and 5% more, then adds servers, while tenants fill volumes", 4s,
     ExtraVolumes::kFilling, run_loss},
    {"flapping", "E", FaultKind::kFlapping,
     "Flapping servers, repeated cuts, and a leader change under a full budget", 12s,
     ExtraVolumes::kNone, run_flapping},
    {"slow-server", "F", FaultKind::kServerFaults,
     "One server after another crashes, hangs, pauses or has a faulty link", 10s,
     ExtraVolumes::kNone, run_server_faults, 400'000.0 / 900},
    {"steady", "none", FaultKind::kNone, "No fault; shows the noise of the measurements", 30s,
     ExtraVolumes::kNone, run_steady},
});

}  // namespace

std::span<const Scenario> list_scenarios() { return kScenarios; }

Result<Scenario> find_scenario(std::string_view name) {
  std::vector<std::string_view> names;
  for (const Scenario& scenario : kScenarios) {
    if (name == scenario.name ||
        absl::EqualsIgnoreCase(std::string(name), std::string(scenario.alias))) {
      return scenario;
    }
    names.push_back(scenario.name);
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown scenario '{}': expected one of {}", name,
                    fmt::join(names, ", "));
}

}  // namespace catena::drill
