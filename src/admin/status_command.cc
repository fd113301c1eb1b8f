#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include <algorithm>
#include <cmath>
#include <thread>

#include "admin/command_support.h"
#include "base/assign_or_return.h"
#include "base/units.h"

namespace catena {
namespace {

using ClusterStatus = admin::ClusterStatus;

constexpr Duration kWaitPollInterval = 250ms;
// Longer than the config service takes to notice a node that has just stopped.
constexpr Duration kMinHealthyDuration = 3s;

struct WaitOptions {
  bool is_enabled = false;
  Duration timeout = 30min;
  std::string ignored_replica;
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

std::uint64_t count_volumes_with(const ClusterStatus::Volumes& volumes, int copy_count) {
  return copy_count < volumes.by_copy_count_size() ? volumes.by_copy_count(copy_count) : 0;
}

std::string describe_safety(const ClusterStatus& status) {
  const ClusterStatus::Volumes& volumes = status.volumes();
  if (status.config().rolled_back()) {
    return "UNKNOWN: the metadata store is behind the storage servers";
  }
  std::vector<std::string> dangers;
  if (volumes.with_lost_blocks() > 0) {
    dangers.push_back(fmt::format("DATA LOST: {} with blocks that are damaged on every copy",
                                  format_count(volumes.with_lost_blocks(), "volume")));
  }
  if (volumes.unavailable() > 0) {
    dangers.push_back(fmt::format("UNAVAILABLE: {} cannot serve I/O",
                                  format_count(volumes.unavailable(), "volume")));
  }
  if (const std::uint64_t count = count_volumes_with(volumes, 1); count > 0) {
    dangers.push_back(
        fmt::format("AT RISK: {} with one reachable copy", format_count(count, "volume")));
  }
  if (volumes.on_one_host() > 0) {
    dangers.push_back(fmt::format("AT RISK: {} with all reachable copies on one host",
                                  format_count(volumes.on_one_host(), "volume")));
  }
  if (!dangers.empty()) {
    return absl::StrJoin(dangers, "; ");
  }
  if (volumes.with_damaged_copies() > 0) {
    return fmt::format("safe, with less redundancy: {} with damaged blocks on some copies",
                       format_count(volumes.with_damaged_copies(), "volume"));
  }
  if (const std::uint64_t count = count_volumes_with(volumes, 2); count > 0) {
    return fmt::format("safe, with less redundancy: {} with two reachable copies",
                       format_count(count, "volume"));
  }
  return "safe: every volume has three copies";
}

// Names each level that survives more losses than the levels above it.
std::string describe_survivable_loss(const ClusterStatus& status) {
  const ClusterStatus::Survives& survives = status.survives();
  std::vector<std::string> losses;
  std::uint64_t highest_count = 0;
  for (const auto& [count, noun] : {std::pair{survives.rows(), "row"},
                                    {survives.racks(), "rack"},
                                    {survives.hosts(), "host"},
                                    {survives.servers(), "server"}}) {
    if (count > highest_count) {
      highest_count = count;
      losses.push_back("any " + format_count(count, noun));
    }
  }
  std::string text =
      losses.empty() ? "no further loss" : "the loss of " + absl::StrJoin(losses, ", or of ");
  if (const std::uint64_t count = status.volumes().underspread(); count > 0) {
    text += fmt::format("; {} not fully spread", format_count(count, "volume"));
  }
  return text;
}

std::string describe_space(const ClusterStatus::Space& space) {
  return fmt::format("{} of {} used, {} reserved; the fullest server has {:.0f}% free",
                     format_size(space.used_bytes()), format_size(space.capacity_bytes()),
                     format_size(space.reserved_bytes()),
                     std::floor(100 * space.lowest_free_fraction()));
}

std::string describe_deadline(double deadline, double now) {
  const std::string distance =
      format_duration(std::chrono::seconds(std::llround(std::abs(deadline - now))));
  return fmt::format(
      "{} ({})",
      absl::FormatTime("%Y-%m-%d %H:%M:%S UTC", absl::FromUnixSeconds(std::llround(deadline)),
                       absl::UTCTimeZone()),
      deadline >= now ? "in " + distance : "MISSED by " + distance);
}

std::string describe_recovery(const ClusterStatus& status) {
  const ClusterStatus::Recovery& recovery = status.recovery();
  std::string text = "idle";
  if (recovery.paused()) {
    text = "PAUSED; continue with `catena recovery resume`";
  } else if (recovery.active_grants() > 0) {
    text = fmt::format(
        "{} at {}/s of a {}/s budget, {} left", format_count(recovery.active_grants(), "transfer"),
        format_size(recovery.granted_bandwidth()), format_size(recovery.zone_bandwidth()),
        format_size(recovery.remaining_bytes()));
  } else if (status.volumes().degraded() > 0 && status.servers().unreachable() > 0) {
    text = "waiting for unreachable servers to return";
  }
  return recovery.correlated_fault() ? text + " (correlated fault)" : text;
}

// Only a leader knows the health, the usage and the progress of recovery.
std::vector<TableRow> describe_records(const ClusterStatus& status) {
  return {{"Data:", "UNKNOWN: no config leader answers"},
          {"Volumes:", fmt::format("{} of unknown health", status.volumes().total())},
          {"Servers:", fmt::format("{} in an unknown state", status.servers().total())},
          {"Config:", fmt::format("no leader answers; last term {}", status.config().term())}};
}

std::vector<TableRow> describe_live_state(const ClusterStatus& status) {
  const ClusterStatus::Volumes& volumes = status.volumes();
  const ClusterStatus::Servers& servers = status.servers();
  const ClusterStatus::Recovery& recovery = status.recovery();
  std::vector<TableRow> rows{
      {"Data:", (status.stale_reason().empty() ? "" : "UNCONFIRMED, last seen as ") +
                    describe_safety(status)},
      {"Survives:", describe_survivable_loss(status)},
      {"Volumes:", format_counts({{volumes.healthy(), "healthy"},
                                  {volumes.degraded(), "degraded"},
                                  {volumes.unavailable(), "unavailable"},
                                  {volumes.creating(), "being created"}})},
      {"Servers:", format_counts({{servers.up(), "up"},
                                  {servers.unreachable(), "unreachable"},
                                  {servers.draining(), "draining"},
                                  {servers.maintenance(), "in maintenance"}})},
      {"Space:", describe_space(status.space())},
      {"Recovery:", describe_recovery(status)},
  };
  if (recovery.has_heal_deadline()) {
    rows.push_back({"Healed by:", describe_deadline(recovery.heal_deadline(), status.time())});
  }
  if (recovery.volumes_blocked_on_space() > 0) {
    rows.push_back(
        {"Blocked:", fmt::format("{} until {} of capacity is added",
                                 format_count(recovery.volumes_blocked_on_space(), "volume"),
                                 format_size(recovery.needed_capacity_bytes()))});
  }
  rows.push_back({"Config:", fmt::format("leader {}, term {}", status.config().leader(),
                                         status.config().term())});
  return rows;
}

void print_status(const ClusterStatus& status) {
  const ClusterStatus::Volumes& volumes = status.volumes();
  std::vector<TableRow> rows =
      status.config().leader().empty() ? describe_records(status) : describe_live_state(status);
  for (const ClusterStatus::Problem& problem : status.problems()) {
    rows.push_back(
        {"Problem:", (problem.volume().empty() ? "" : problem.volume() + ": ") + problem.reason()});
    if (!problem.command().empty()) {
      rows.push_back({"", "Run: " + problem.command()});
    }
  }
  if (status.problems().empty() && volumes.degraded() + volumes.unavailable() > 0) {
    rows.push_back({"Details:", "`catena volume list --unhealthy`, `catena volume explain NAME`"});
  }
  print_table(rows);
}

// Fails if stopping one more rack or config host would be unsafe.
Status check_health(const ClusterStatus& status, const WaitOptions& options) {
  constexpr ErrorCode kCode = ErrorCode::kUnavailable;
  if (status.config().rolled_back() || status.volumes().healthy() != status.volumes().total()) {
    return make_error(kCode, "{} of {} healthy; data is {}", status.volumes().healthy(),
                      format_count(status.volumes().total(), "volume"), describe_safety(status));
  }
  if (status.config().replicas().empty()) {
    return make_error(kCode, "the config replicas have not been polled yet");
  }
  for (const ClusterStatus::Replica& replica : status.config().replicas()) {
    if (!replica.reachable() && replica.id() != options.ignored_replica) {
      return make_error(kCode, "{} is unreachable", replica.id());
    }
    if (replica.etcd_state() != "voter") {
      return make_error(kCode, "the etcd member of {} is in the state \"{}\"", replica.id(),
                        replica.etcd_state());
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

void add_status_command(CLI::App& program) {
  const AdminCommand command(program, "status", "Say whether data is safe and what recovery does");
  command.request->mutable_get_status();
  const auto options = std::make_shared<WaitOptions>();
  CLI::Option* wait = command.app.add_flag(
      "--wait", options->is_enabled, "First wait until every volume and config replica is healthy");
  add_duration_option(command.app, "--timeout", options->timeout, "Longest wait; default 30m")
      ->needs(wait);
  command.app
      .add_option("--ignore", options->ignored_replica, "A config replica that may be stopped")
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
