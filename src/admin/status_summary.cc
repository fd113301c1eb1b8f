#include "admin/status_summary.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "admin/command_support.h"
#include "base/units.h"

namespace catena {
namespace {

using ClusterStatus = admin::ClusterStatus;

constexpr int kMaxProblemCount = 20;
constexpr auto kLevels = std::to_array<std::string_view>({"critical", "warning", "notice", "ok"});

std::uint64_t count_volumes_with(const ClusterStatus::Volumes& volumes, int copy_count) {
  return copy_count < volumes.by_copy_count_size() ? volumes.by_copy_count(copy_count) : 0;
}

std::string describe_safety(const ClusterStatus& status) {
  const ClusterStatus::Volumes& volumes = status.volumes();
  if (is_store_empty(status)) {
    return "UNKNOWN: the metadata store is empty";
  }
  if (needs_rebuild(status)) {
    return "UNKNOWN: the metadata store is behind the storage servers";
  }
  if (volumes.unknown() > 0) {
    return "UNKNOWN: the new config leader has not heard every server yet";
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
  std::string text = fmt::format(
      "{} of {} free, {} reserved; the fullest server has {:.0f}% free",
      format_size(space.free_bytes()), format_size(space.reachable_capacity_bytes()),
      format_size(space.reserved_bytes()), std::floor(100 * space.lowest_free_fraction()));
  if (space.capacity_bytes() > space.reachable_capacity_bytes()) {
    text += fmt::format("; not counted: {} on servers that are down",
                        format_size(space.capacity_bytes() - space.reachable_capacity_bytes()));
  }
  return text;
}

// Returns the published deadline, or the withdrawn one once it has passed.
std::optional<double> find_reported_deadline(const ClusterStatus& status) {
  const ClusterStatus::Recovery& recovery = status.recovery();
  if (recovery.has_heal_deadline()) {
    return recovery.heal_deadline();
  }
  if (recovery.has_withdrawn_heal_deadline() &&
      recovery.withdrawn_heal_deadline() < status.time()) {
    return recovery.withdrawn_heal_deadline();
  }
  return std::nullopt;
}

std::string describe_deadline(const ClusterStatus& status) {
  const ClusterStatus::Recovery& recovery = status.recovery();
  const std::uint64_t excluded_count = recovery.volumes_without_source() +
                                       recovery.volumes_awaiting_operator() +
                                       recovery.volumes_blocked_on_space();
  const std::string excluded =
      format_count(excluded_count, "volume") + " that cannot be copied now";
  const std::optional<double> deadline = find_reported_deadline(status);
  if (!deadline && recovery.has_withdrawn_heal_deadline()) {
    return "no deadline, because recovery is slower than its budgets allow";
  }
  if (!deadline) {
    return excluded_count == 0 ? "" : "no deadline for " + excluded;
  }
  const double seconds = *deadline - status.time();
  return fmt::format(
      "{} ({} {}){}",
      absl::FormatTime("%Y-%m-%d %H:%M:%S UTC", absl::FromUnixSeconds(std::llround(*deadline)),
                       absl::UTCTimeZone()),
      seconds >= 0 ? "in" : "MISSED by",
      format_duration(std::chrono::seconds(std::llround(std::abs(seconds)))),
      excluded_count == 0 ? "" : ", except for " + excluded);
}

// Names the budget that is used most, and the setting that raises it.
std::string describe_budget(const ClusterStatus::Recovery& recovery) {
  const std::string& budget = recovery.binding_budget();
  if (budget.empty() || budget == "zone") {
    return fmt::format("the zone's budget of {}/s", format_size(recovery.zone_bandwidth()));
  }
  return fmt::format("the zone's budget of {}/s, of which {} may use {}/s (recovery.{}_bandwidth)",
                     format_size(recovery.zone_bandwidth()), budget,
                     format_size(recovery.binding_bandwidth()),
                     budget.contains(' ') ? budget.substr(0, budget.find(' ')) : "server");
}

std::string describe_recovery(const ClusterStatus& status) {
  const ClusterStatus::Recovery& recovery = status.recovery();
  std::vector<std::string> parts;
  if (recovery.paused()) {
    parts.emplace_back("PAUSED; continue with `catena recovery resume`");
  } else if (recovery.active_grants() > 0) {
    parts.push_back(fmt::format(
        "{} at up to {}/s within {}", format_count(recovery.active_grants(), "transfer"),
        format_size(recovery.granted_bandwidth()), describe_budget(recovery)));
  }
  if (recovery.remaining_bytes() > 0) {
    parts.push_back(
        fmt::format("at most {} left to copy", format_size(recovery.remaining_bytes())));
  }
  if (recovery.volumes_without_source() > 0) {
    parts.push_back(fmt::format("waiting for any copy of {}",
                                format_count(recovery.volumes_without_source(), "volume")));
  }
  if (recovery.volumes_awaiting_operator() > 0) {
    parts.push_back(fmt::format("waiting for a server or the operator to resume {}",
                                format_count(recovery.volumes_awaiting_operator(), "volume")));
  }
  if (recovery.volumes_blocked_on_space() > 0) {
    parts.push_back(fmt::format("waiting for {} of capacity for {}",
                                format_size(recovery.needed_capacity_bytes()),
                                format_count(recovery.volumes_blocked_on_space(), "volume")));
  }
  if (status.volumes().degraded() > 0 && recovery.awaited_servers() > 0) {
    parts.push_back(fmt::format("waiting for {} to return{}",
                                format_count(recovery.awaited_servers(), "unreachable server"),
                                recovery.correlated_fault() ? " (correlated fault)" : ""));
  } else if (status.volumes().degraded() > 0 && parts.empty()) {
    parts.emplace_back("waiting for chain changes, deletions or servers that are held down");
  }
  return parts.empty() ? "idle" : absl::StrJoin(parts, "; ");
}

std::size_t get_rank(std::string_view level) {
  return std::ranges::find(kLevels, level) - kLevels.begin();
}

// Returns the level and the cause of the worst finding.
std::pair<std::string_view, std::string> find_worst_finding(const ClusterStatus& status) {
  const ClusterStatus::Volumes& volumes = status.volumes();
  const ClusterStatus::Recovery& recovery = status.recovery();
  std::vector<std::pair<std::string_view, std::string>> findings;
  const auto add_count = [&](std::string_view level, std::uint64_t count, std::string_view text) {
    if (count > 0) {
      findings.emplace_back(level, fmt::format("{} {}", format_count(count, "volume"), text));
    }
  };
  add_count("critical", status.config().rolled_back() ? 0 : volumes.unavailable(),
            "cannot serve I/O");
  add_count("critical", volumes.with_lost_blocks(), "with blocks that are damaged on every copy");
  if (volumes.unknown() == 0) {
    add_count("warning", count_volumes_with(volumes, 1), "with one reachable copy");
    add_count("warning", volumes.on_one_host(), "with all reachable copies on one host");
  }
  for (const admin::Problem& problem : status.problems()) {
    findings.emplace_back(
        problem.severity(),
        (problem.volume().empty() ? "" : problem.volume() + ": ") + problem.reason());
  }
  if (find_reported_deadline(status).value_or(status.time()) < status.time()) {
    findings.emplace_back("warning", "recovery has missed its deadline");
  }
  if (recovery.paused()) {
    findings.emplace_back("warning", "recovery is paused");
  }
  add_count("notice", count_volumes_with(volumes, 2), "with two reachable copies");
  findings.emplace_back("ok", "every volume has three copies, and guests see no fault");
  return *std::ranges::min_element(findings, {},
                                   [](const auto& finding) { return get_rank(finding.first); });
}

}  // namespace

bool is_store_empty(const ClusterStatus& status) {
  return std::ranges::count(status.problems(), "config_empty", &admin::Problem::kind) != 0;
}

bool needs_rebuild(const ClusterStatus& status) {
  return status.config().rolled_back() ||
         std::ranges::count(status.problems(), "config_rolled_back", &admin::Problem::kind) != 0;
}

void summarize_status(ClusterStatus& status) {
  auto& problems = *status.mutable_problems();
  std::stable_sort(problems.pointer_begin(), problems.pointer_end(),
                   [](const admin::Problem* left, const admin::Problem* right) {
                     return get_rank(left->severity()) < get_rank(right->severity());
                   });
  if (problems.size() > kMaxProblemCount) {
    problems.DeleteSubrange(kMaxProblemCount, problems.size() - kMaxProblemCount);
  }
  ClusterStatus::Summary& summary = *status.mutable_summary();
  if (status.config().leader().empty()) {
    summary.set_level("unknown");
    summary.set_headline("UNKNOWN: no config leader answers");
    return;
  }
  const auto [level, cause] = find_worst_finding(status);
  const bool is_stale = !status.stale_reason().empty();
  summary.set_level(is_stale ? "unknown" : std::string(level));
  summary.set_headline(fmt::format("{}{}: {}", is_stale ? "UNCONFIRMED, last seen as " : "",
                                   absl::AsciiStrToUpper(std::string(level)), cause));
  summary.set_data(describe_safety(status));
  summary.set_survives(status.volumes().unknown() > 0 ? "an unknown loss"
                                                      : describe_survivable_loss(status));
  summary.set_guests(describe_io(status.guests()));
  summary.set_space(describe_space(status.space()));
  summary.set_recovery(describe_recovery(status));
  summary.set_heal(describe_deadline(status));
}

}  // namespace catena
