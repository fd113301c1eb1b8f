#include "drill/server_fault_scenario.h"

#include <algorithm>
#include <cmath>
#include <csignal>

#include "base/assign_or_return.h"
#include "drill/interruption.h"
#include "drill/server_fault_types.h"

namespace catena::drill {
namespace {

// A fault starts this late in a second, so that the second which is judged as its onset is short.
constexpr double kOnsetFraction = 0.9;
// The link emulator measures the link's rate for this long before a fault.
constexpr double kRateSampleSeconds = 0.9;

struct Target {
  std::string server;
  std::string link_node;  // The node whose link has the fault.
  NodeNames link_peers;   // Empty for all.
};

Result<Target> choose_target(Drill& drill, const ServerFaultType& type, const std::string& server) {
  if (type.fault_class != ServerFaultClass::kConfig) {
    return Target{server, server};
  }
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, drill.get_status());
  Target target{server, status.config().leader()};
  if (type.injection == Injection::kLeaderLinkToSurvivors) {
    admin::Request request;
    request.mutable_show_volume()->set_name(std::string(kLoadPrefix) + "0");
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, drill.get_client().call(request));
    for (const admin::ChainMemberInfo& member : response.volume().chain()) {
      target.link_peers.push_back(member.server());
    }
    target.server = target.link_peers.back();
    target.link_peers.pop_back();
  }
  return target;
}

Status wait_until_seconds(Drill& drill, double seconds) {
  const TimePoint time = get_time() + from_seconds(seconds - drill.get_monitor().get_seconds());
  CATENA_RETURN_IF_ERROR(wait_for_duration(time - get_time() - 100ms));
  std::this_thread::sleep_until(time);
  return {};
}

Status pause_server(Drill& drill, const ServerFaultType& type, const std::string& server) {
  const Duration duration = drill.get_options().fault_duration;
  const bool is_periodic = type.pause_period > 0s;
  const TimePoint end_time = get_time() + duration;
  for (TimePoint time = get_time(); time < end_time && check_interruption();
       time += is_periodic ? type.pause_period : duration) {
    std::this_thread::sleep_until(time);
    CATENA_RETURN_IF_ERROR(drill.get_injector().signal_nodes({server}, SIGSTOP));
    std::this_thread::sleep_until(time + (is_periodic ? type.pause_duration : duration));
    CATENA_RETURN_IF_ERROR(drill.get_injector().signal_nodes({server}, SIGCONT));
  }
  return check_interruption();
}

// Returns when the fault has ended.
Status inject_fault(Drill& drill, const ServerFaultType& type, const Target& target,
                    double begin_seconds) {
  FaultInjector& injector = drill.get_injector();
  std::unique_ptr<LinkEmulator> link;
  if (type.injection != Injection::kKill && type.injection != Injection::kPause) {
    CATENA_RETURN_IF_ERROR(wait_until_seconds(drill, begin_seconds - kRateSampleSeconds));
    CATENA_ASSIGN_OR_RETURN(link, injector.emulate_link(target.link_node, target.link_peers));
  }
  CATENA_RETURN_IF_ERROR(wait_until_seconds(drill, begin_seconds));
  drill.record_event(fmt::format("{}: {}", type.name, target.server));
  if (type.injection == Injection::kPause) {
    return pause_server(drill, type, target.server);
  }
  if (link != nullptr) {
    link->set_fault(type.link_fault);
  }
  const NodeNames killed_servers =
      type.injection == Injection::kLink ? NodeNames() : NodeNames{target.server};
  CATENA_RETURN_IF_ERROR(injector.kill_nodes(killed_servers));
  CATENA_RETURN_IF_ERROR(
      wait_until_seconds(drill, begin_seconds + to_seconds(drill.get_options().fault_duration)));
  link.reset();
  return injector.restart_nodes(killed_servers);
}

Status run_fault(Drill& drill, const ServerFaultType& type, const std::string& server) {
  CATENA_ASSIGN_OR_RETURN(const Target target, choose_target(drill, type, server));
  const double begin_seconds =
      std::ceil(drill.get_monitor().get_seconds()) + kFaultFreeSeconds + kOnsetFraction;
  CATENA_RETURN_IF_ERROR(inject_fault(drill, type, target, begin_seconds));
  const double end_seconds = drill.record_event(fmt::format("end of {}", type.name));
  DrillRecord& record = drill.get_record();
  record.server_faults.push_back(
      {std::string(type.name),
       {target.server},
       {begin_seconds, begin_seconds + to_seconds(drill.get_options().fault_duration)}});
  CATENA_RETURN_IF_ERROR(drill.wait_for_rejoin());
  CATENA_RETURN_IF_ERROR(drill.wait_for_heal(end_seconds));
  CATENA_ASSIGN_OR_RETURN(const auto volumes, list_volumes(drill.get_client()));
  std::ranges::copy_if(list_rejoins(volumes, drill.get_origin_unix_seconds()),
                       std::back_inserter(record.rejoins),
                       [&](const Rejoin& rejoin) { return rejoin.seconds >= begin_seconds; });
  return {};
}

}  // namespace

Status run_server_faults(Drill& drill) {
  const std::vector<std::string>& names = drill.get_options().server_faults;
  CATENA_ASSIGN_OR_RETURN(const NodeNames servers, drill.shuffle_servers(TargetChoice::kRandom));
  if (servers.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--targets names no active server");
  }
  CATENA_RETURN_IF_ERROR(drill.measure_baseline());
  std::size_t index = 0;
  for (const ServerFaultType& type : list_server_fault_types()) {
    if (type.injection != Injection::kOperator &&
        (names.empty() || std::ranges::count(names, type.name) > 0)) {
      CATENA_RETURN_IF_ERROR(run_fault(drill, type, servers[index++ % servers.size()]));
    }
  }
  return {};
}

}  // namespace catena::drill
