#include "config/liveness/automatic_drain.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/arithmetic.h"
#include "base/probe.h"
#include "config/liveness/penalty.h"
#include "recovery/types.h"

namespace catena::config {
namespace {

constexpr Duration kCheckInterval = 1s;
// A shorter hold-down is not worth an operator's attention.
constexpr double kReportedPenalty = 1.5 * kEvictionPenalty;

// With a larger share of impaired servers, the cause is the load or a common fault.
constexpr double kMaxImpairedFraction = 0.2;
// Limits of the drains that no operator has confirmed or cancelled.
constexpr double kMaxDrainedFraction = 0.125;
constexpr std::size_t kMaxDrainedRackCount = 2;

constexpr Duration kMaxBlockedDuration = 10s;
constexpr Duration kDelayAfterCancellation = 1h;

bool is_active(const ServerState& server) {
  return server.record.mode() == proto::ServerRecord::ACTIVE && server.record.disk_id() != 0;
}

bool is_drained_automatically(const ServerState& server) {
  return !server.record.drain_reason().empty();
}

// One server never exceeds it, however small the zone.
bool exceeds_fraction(std::size_t count, double fraction, std::size_t total) {
  return count > 1 && static_cast<double>(count) > fraction * static_cast<double>(total);
}

bool is_zone_healthy(const ServerTable& table) {
  std::size_t active_count = 0;
  std::size_t impaired_count = 0;
  for (const auto& [id, server] : table.servers) {
    if (is_active(server)) {
      ++active_count;
      impaired_count += static_cast<std::size_t>(is_held_down(server) || !is_commandable(server));
    }
  }
  return !exceeds_fraction(impaired_count, kMaxImpairedFraction, active_count);
}

// The zone as it would be with one more drained server.
struct DrainSurvey {
  std::size_t drained_count = 0;
  std::set<std::string_view> drained_racks;
  std::uint64_t drained_bytes = 0;
  std::size_t remaining_count = 0;
  std::set<std::string_view> remaining_racks;
  std::uint64_t headroom_bytes = 0;
};

DrainSurvey survey_drain(const ServerTable& table, const ServerState& candidate) {
  DrainSurvey survey;
  for (const auto& [id, server] : table.servers) {
    const std::uint64_t used_bytes = server.heartbeat.space().used_bytes();
    if (id == candidate.id || is_drained_automatically(server)) {
      ++survey.drained_count;
      survey.drained_racks.insert(server.record.rack());
      survey.drained_bytes += used_bytes;
    } else if (is_active(server) && is_commandable(server)) {
      ++survey.remaining_count;
      survey.remaining_racks.insert(server.record.rack());
      survey.headroom_bytes += subtract_saturating(
          server.record.capacity_bytes() / 100 * (100 - kNewCopyFloorPercent), used_bytes);
    }
  }
  return survey;
}

}  // namespace

AutomaticDrain::AutomaticDrain(ServerTable& table, Host& host)
    : table_(table), host_(host), task_(table.loop, kCheckInterval, [this] { check_servers(); }) {}

void AutomaticDrain::check_servers() {
  if (table_.catalog.get_phase() != LeaderPhase::kActive) {
    return;
  }
  cancel_blocked_drains();
  const bool is_healthy = is_zone_healthy(table_);
  for (auto& [id, server] : table_.servers) {
    const bool is_due = is_healthy && is_active(server) && is_commandable(server) &&
                        is_held_down(server) && server.penalty >= kReplacementPenalty;
    server.drain_blocker = is_due ? find_blocker(server) : "";
    if (is_due && server.drain_blocker.empty()) {
      count_probe("config.server_drained_automatically");
      spdlog::warn("{} is drained automatically: {}", id, server.hold_down_reason);
      host_.set_server_mode(id, proto::ServerRecord::DRAINING, server.hold_down_reason);
    }
  }
}

std::string_view AutomaticDrain::find_blocker(const ServerState& server) const {
  const RecoverySettings settings = table_.catalog.get_settings();
  if (!settings.is_automatic_drain_enabled) {
    return "recovery.automatic_drain is false";
  }
  if (settings.is_paused) {
    return "recovery is paused";
  }
  const DrainSurvey survey = survey_drain(table_, server);
  if (survey.drained_racks.size() > kMaxDrainedRackCount ||
      exceeds_fraction(survey.drained_count, kMaxDrainedFraction,
                       survey.drained_count + survey.remaining_count)) {
    return "the limit of automatic drains is reached";
  }
  if (survey.remaining_count < kCopyCount ||
      (survey.remaining_racks.size() < kCopyCount &&
       !survey.remaining_racks.contains(server.record.rack()))) {
    return "too few servers or racks would remain";
  }
  if (2 * survey.drained_bytes > survey.headroom_bytes || blocked_duration_ > 0s ||
      table_.get_time() - cancellation_time_ < kDelayAfterCancellation) {
    return "the other servers have too little free space";
  }
  return "";
}

// A slow copy is better than none.
void AutomaticDrain::cancel_blocked_drains() {
  const bool is_blocked = host_.is_copy_blocked();
  blocked_duration_ = is_blocked ? blocked_duration_ + kCheckInterval : 0s;
  if (blocked_duration_ < kMaxBlockedDuration) {
    return;
  }
  for (auto& [id, server] : table_.servers) {
    if (is_drained_automatically(server)) {
      count_probe("config.automatic_drain_cancelled");
      spdlog::warn("{} is readmitted, because no other server can take a needed copy", id);
      cancellation_time_ = table_.get_time();
      host_.set_server_mode(id, proto::ServerRecord::ACTIVE, {});
    }
  }
}

std::optional<Blocker> describe_drain_problem(const ServerState& server,
                                              std::size_t replica_count) {
  if (is_drained_automatically(server)) {
    return Blocker{fmt::format("{} was drained automatically, because {}; it has {} replicas left, "
                               "and can be readmitted after its repair",
                               server.id, server.record.drain_reason(), replica_count),
                   fmt::format("catena server add {}", server.id)};
  }
  if (!is_active(server) || !is_commandable(server) || !is_held_down(server) ||
      server.penalty < (is_suspected(server) ? kVerdictPenalty : kReportedPenalty)) {
    return std::nullopt;
  }
  std::string reason =
      fmt::format("{} is kept out of its chains, because {}", server.id, server.hold_down_reason);
  if (!server.drain_blocker.empty()) {
    reason += fmt::format("; it is not drained automatically, because {}", server.drain_blocker);
  }
  return Blocker{std::move(reason), fmt::format("catena server drain {}", server.id)};
}

}  // namespace catena::config
