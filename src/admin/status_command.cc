#include <absl/strings/str_join.h>

#include <algorithm>
#include <thread>

#include "admin/command_support.h"
#include "admin/status_summary.h"
#include "base/assign_or_return.h"
#include "base/units.h"

namespace catena {
namespace {

using ClusterStatus = admin::ClusterStatus;

constexpr Duration kWaitPollInterval = 250ms;
// Longer than the config service takes to notice a node that has just stopped: 5 s for a gateway.
constexpr Duration kMinHealthyDuration = 6s;

struct WaitOptions {
  bool is_enabled = false;
  Duration timeout = 30min;
  std::vector<std::string> ignored_nodes;
};

// Joins the counts that are not zero, for example "5 up, 1 unreachable".
std::string format_counts(std::initializer_list<std::pair<std::uint64_t, const char*>> counts) {
  std::vector<std::string> parts;
  for (const auto& [count, label] : counts) {
    if (count != 0) {
      parts.push_back(fmt::format("{} {}", count, label));
    }
  }
  return parts.empty() ? "none" : absl::StrJoin(parts, ", ");
}

// Only a leader knows the health, the usage and the progress of recovery.
std::vector<TableRow> describe_records(const ClusterStatus& status) {
  return {{"Status:", status.summary().headline()},
          {"Volumes:", fmt::format("{} of unknown health", status.volumes().total())},
          {"Servers:", fmt::format("{} in an unknown state", status.servers().total())},
          {"Config:", fmt::format("no leader answers; last term {}", status.config().term())}};
}

// Names the nodes of each version, except for those of the most common one.
std::string describe_versions(const ClusterStatus& status) {
  constexpr int kMaxNodeCount = 10;
  std::vector<admin::NodeVersion> versions(status.versions().begin(), status.versions().end());
  std::ranges::stable_sort(versions, std::greater(), &admin::NodeVersion::nodes_size);
  std::vector<std::string> parts;
  parts.reserve(versions.size());
  for (const admin::NodeVersion& entry : versions) {
    parts.push_back(fmt::format("{} on {}", entry.version().empty() ? "unknown" : entry.version(),
                                parts.empty() || entry.nodes_size() > kMaxNodeCount
                                    ? format_count(entry.nodes_size(), "node")
                                    : join_names(entry.nodes())));
  }
  return parts.empty() ? "unknown" : absl::StrJoin(parts, "; ");
}

std::vector<TableRow> describe_live_state(const ClusterStatus& status) {
  const ClusterStatus::Volumes& volumes = status.volumes();
  const ClusterStatus::Servers& servers = status.servers();
  const ClusterStatus::Summary& summary = status.summary();
  const bool are_guests_affected =
      std::ranges::any_of(status.problems(), [](const admin::Problem& problem) {
        return problem.kind().starts_with("guest_") || problem.kind().starts_with("gateway_");
      });
  std::vector<TableRow> rows{
      {"Status:", summary.headline()},
      {"Guests:", summary.guests()},
      {"Data:", summary.data()},
      {"Survives:", summary.survives()},
      {"Volumes:",
       format_counts({{volumes.healthy(), are_guests_affected ? "with three copies" : "healthy"},
                      {volumes.degraded(), "degraded"},
                      {volumes.unavailable(), "unavailable"},
                      {volumes.unknown(), "unknown"},
                      {volumes.creating(), "being created"}})},
      {"Servers:", format_counts({{servers.up(), "up"},
                                  {servers.unreachable(), "unreachable"},
                                  {servers.unknown(), "unknown"},
                                  {servers.disk_failed(), "with a failed disk"},
                                  {servers.draining(), "draining"},
                                  {servers.maintenance(), "in maintenance"}})},
      {"Space:", summary.space()},
      {"Recovery:", summary.recovery()},
  };
  if (!summary.heal().empty()) {
    rows.push_back({"Healed by:", summary.heal()});
  }
  rows.push_back({"Config:", fmt::format("leader {}, term {}", status.config().leader(),
                                         status.config().term())});
  rows.push_back({"Version:", describe_versions(status)});
  return rows;
}

void print_status(const ClusterStatus& status) {
  const ClusterStatus::Volumes& volumes = status.volumes();
  std::vector<TableRow> rows =
      status.config().leader().empty() ? describe_records(status) : describe_live_state(status);
  for (const admin::Problem& problem : status.problems()) {
    rows.push_back(
        {"Problem:", (problem.volume().empty() ? "" : problem.volume() + ": ") + problem.reason()});
    if (problem.volume().empty() && !problem.volumes().empty()) {
      const std::uint64_t more_count = problem.volume_count() - problem.volumes_size();
      rows.push_back({"", "Volumes: " + join_names(problem.volumes()) +
                              (more_count == 0 ? "" : fmt::format(" and {} more", more_count))});
    }
    for (const std::string& location : problem.locations()) {
      rows.push_back({"", location});
    }
    add_advice_rows(problem.action(), problem.command(), problem.warning(), rows);
  }
  if (volumes.degraded() + volumes.unavailable() > 0) {
    rows.push_back({"Details:", "`catena volume list --unhealthy`, `catena volume explain NAME`"});
  }
  print_table(rows);
}

// Fails if stopping one more rack or config host would be unsafe.
Status check_health(const ClusterStatus& status, const WaitOptions& options) {
  constexpr ErrorCode kCode = ErrorCode::kUnavailable;
  const auto is_ignored = [&](const std::string& id) {
    return std::ranges::count(options.ignored_nodes, id) != 0;
  };
  if (is_store_empty(status) || needs_rebuild(status) ||
      status.volumes().healthy() != status.volumes().total()) {
    return make_error(kCode, "{} of {} healthy; data is {}", status.volumes().healthy(),
                      format_count(status.volumes().total(), "volume"), status.summary().data());
  }
  if (status.config().replicas().empty()) {
    return make_error(kCode, "the config replicas have not been polled yet");
  }
  for (const ClusterStatus::Replica& replica : status.config().replicas()) {
    if (!replica.reachable() && !is_ignored(replica.id())) {
      return make_error(kCode, "{} is unreachable", replica.id());
    }
    if (replica.etcd_state() != "voter") {
      return make_error(kCode, "the etcd member of {} is in the state \"{}\"", replica.id(),
                        replica.etcd_state());
    }
  }
  for (const admin::Problem& problem : status.problems()) {
    if ((problem.kind() == "gateway_unreachable" || problem.kind() == "gateway_unknown") &&
        !std::ranges::all_of(problem.nodes(), is_ignored)) {
      return make_error(kCode, "{}", problem.reason());
    }
  }
  return {};
}

Status wait_until_healthy(AdminClient& client, const admin::Request& request,
                          const WaitOptions& options) {
  using Clock = std::chrono::steady_clock;
  const auto start_time = Clock::now();
  for (auto unhealthy_time = start_time; Clock::now() < unhealthy_time + kMinHealthyDuration;) {
    std::this_thread::sleep_for(kWaitPollInterval);
    const Result<admin::Response> response = client.call(request);
    const Status health =
        response ? check_health(response->status(), options) : std::unexpected(response.error());
    if (health) {
      continue;
    }
    unhealthy_time = Clock::now();
    if (health.error().code != ErrorCode::kUnavailable) {
      return health;
    }
    if (unhealthy_time >= start_time + options.timeout) {
      return make_error(ErrorCode::kTimeout, "the cluster is not healthy after {}: {}",
                        format_duration(options.timeout), health.error().message);
    }
  }
  return {};
}

}  // namespace

void add_advice_rows(const std::string& action, const std::string& command,
                     const std::string& warning, std::vector<TableRow>& rows) {
  for (const auto& [label, text] :
       {std::pair{"Action: ", &action}, {"Run: ", &command}, {"CAN LOSE DATA: ", &warning}}) {
    if (!text->empty()) {
      rows.push_back({"", label + *text});
    }
  }
}

void add_status_command(CLI::App& program) {
  const AdminCommand command(program, "status", "Say whether data is safe and what recovery does");
  command.request->mutable_get_status();
  const auto options = std::make_shared<WaitOptions>();
  CLI::Option* wait =
      command.app.add_flag("--wait", options->is_enabled,
                           "First wait until every volume, config replica and gateway is healthy");
  add_duration_option(command.app, "--timeout", options->timeout, "Longest wait; default 30m")
      ->needs(wait);
  command.app
      .add_option("--ignore", options->ignored_nodes,
                  "Config replicas and gateways that may be stopped")
      ->type_name("NODE_ID")
      ->needs(wait);
  command.set_action([options](const CommandContext& context, admin::Request& request) -> Status {
    if (options->is_enabled) {
      CATENA_RETURN_IF_ERROR(wait_until_healthy(context.client, request, *options));
    }
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.read(request));
    context.is_json ? print_json(convert_selected_field(response))
                    : print_status(response.status());
    return {};
  });
}

}  // namespace catena
