#include "drill/observer.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/assign_or_return.h"
#include "base/units.h"
#include "drill/interruption.h"
#include "drill/progress.h"
#include "drill/record_files.h"
#include "drill/scenarios.h"

namespace catena::drill {
namespace {

// Returns the ids of the servers that `record.targets` names, and sums their data.
Result<NodeNames> resolve_targets(ZoneRecord& record, const admin::ClusterStatus& status) {
  std::set<std::string> servers;
  for (const std::string& name : record.targets) {
    bool is_known = false;
    for (const admin::ServerInfo& server : status.server_list()) {
      if (server.id() == name || server.rack() == name) {
        is_known = true;
        record.target_bytes += servers.insert(server.id()).second ? server.used_bytes() : 0;
      }
    }
    if (!is_known) {
      return make_error(ErrorCode::kNotFound, "target '{}' is neither a server nor a rack", name);
    }
  }
  return NodeNames(servers.begin(), servers.end());
}

void print_sample(const StatusSample& sample) {
  const admin::ClusterStatus& status = sample.status;
  print_progress(fmt::format(
      "{:6.1f} s  term {}  down {} (targets {})  copies {}  changes {}+{}  remaining {}  deadline "
      "{:.0f} s",
      sample.seconds, status.config().term(), sample.down_count, sample.unreachable_target_count,
      fmt::join(status.volumes().by_copy_count(), "/"), status.config().running_chain_changes(),
      status.config().queued_chain_changes(), format_size(status.recovery().remaining_bytes()),
      sample.get_deadline_seconds().value_or(0)));
}

// A timeout and a signal are regular ends.
void wait_for_end(Monitor& monitor, const ObserveOptions& options) {
  constexpr double kTailSeconds = 3;
  double printed_seconds = 0;
  std::optional<double> unsettled_seconds;  // The last such time since the fault.
  const auto has_ended = [&](const StatusSample& sample) {
    if (std::floor(sample.seconds) > printed_seconds) {
      printed_seconds = std::floor(sample.seconds);
      print_sample(sample);
    }
    if (!sample.is_settled() && (unsettled_seconds || sample.unreachable_target_count > 0)) {
      unsettled_seconds = sample.seconds;
    }
    return options.stops_after_heal && unsettled_seconds &&
           sample.seconds > *unsettled_seconds + kTailSeconds;
  };
  std::ignore = monitor.wait_for_sample(has_ended, options.duration, "the zone heals");
}

Status record_final_state(AdminClient& client, ZoneRecord& record) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status(client));
  for (const admin::ServerInfo& server : status.server_list()) {
    if (server.mode() == "removed") {
      record.removed_servers.push_back(server.id());
    }
  }
  CATENA_ASSIGN_OR_RETURN(const auto volumes, list_volumes(client));
  record.chains = list_chains(volumes);
  record.rejoins = list_rejoins(volumes, record.origin);
  return {};
}

}  // namespace

Status observe_zone(const ObserveOptions& options, const ClusterConfig& cluster) {
  install_interruption_handler();
  CATENA_ASSIGN_OR_RETURN(const Scenario scenario, find_scenario(options.scenario));
  if (has_targets(scenario.fault_kind) && options.targets.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "scenario '{}' needs --targets", scenario.name);
  }
  ZoneRecord record{.scenario = std::string(scenario.name), .targets = options.targets};
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  CATENA_ASSIGN_OR_RETURN(record.initial_status, get_status(client));
  CATENA_ASSIGN_OR_RETURN(const NodeNames servers, resolve_targets(record, record.initial_status));
  // An unwritable record fails now rather than after the run.
  CATENA_RETURN_IF_ERROR(save_file(options.output_file, record));
  if (options.fault_duration > 0s) {
    CATENA_RETURN_IF_ERROR(set_settings(
        client,
        compute_budgets(record.initial_status, record.target_bytes, options.fault_duration)));
  }

  const Origin origin = get_origin();
  record.origin = origin.unix_seconds;
  CATENA_ASSIGN_OR_RETURN(const auto monitor,
                          Monitor::start(cluster, origin.time, std::string(kLoadPrefix) + "0-0"));
  monitor->set_targets(servers);
  if (is_outage(scenario.fault_kind)) {
    CATENA_ASSIGN_OR_RETURN(record.initial_chains, list_chains(client));
  }
  wait_for_end(*monitor, options);
  record.observations = monitor->stop();
  const Status status = record_final_state(client, record);
  CATENA_RETURN_IF_ERROR(save_file(options.output_file, record));
  return status;
}

}  // namespace catena::drill
