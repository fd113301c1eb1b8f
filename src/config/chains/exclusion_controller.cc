#include "config/chains/exclusion_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "config/chains/exclusion_notices.h"
#include "config/chains/volume_controller.h"
#include "config/chains/volume_prefetch.h"
#include "health/report_timing.h"

namespace catena::config {
namespace {

using Progress = Exclusion::Progress;

constexpr Duration kStepInterval = 10ms;
constexpr Duration kReportResendInterval = 500ms;
// The statuses of the other members arrive within this time, so none has to be requested.
constexpr Duration kAdoptionDelay = kMaxStatusDelay + 20ms;
constexpr std::size_t kMaxAdoptionCount = 256;  // Per loop iteration; a few milliseconds.
constexpr std::size_t kMaxReplicaCount = 4096;  // The same.
// After one failure timeout, an exclusion stays open for up to this many more while the survivors
// decide more changes per second than the leader would run promptly.
constexpr int kMaxOpenFactor = 8;
constexpr double kMaxLeaderChangeRate = 2000;
constexpr Duration kRateInterval = 100ms;
constexpr Duration kCrashQuietInterval = 50ms;  // Without a further crash.
// The chains of a participant that fails may have to wait for the closure, and an early closure
// leaves all other chains to the leader. The exclusion stays open if the excluded replicas exceed
// this multiple of such participants' by as many as the leader changes in about a second.
constexpr std::uint64_t kLostReplicaFactor = 8;
constexpr std::uint64_t kLeaderReplicaCount = 8192;

}  // namespace

ExclusionController::ExclusionController(ChainTable& chains)
    : chains_(chains),
      record_(chains.catalog.committed.get_exclusion()),
      timer_(chains.get_loop()) {
  load_record();
}

void ExclusionController::start() {
  is_started_ = true;
  schedule_step(0ns);
}

void ExclusionController::stop() {
  is_started_ = false;
  timer_.cancel();
  crash_timer_.cancel();
  outage_.reset();
  closing_time_ = kDistantPast;
  for (const NodeId server : std::exchange(unpublished_servers_, {})) {
    chains_.publish_server(chains_.get_server(server));
  }
}

void ExclusionController::handle_outage(std::span<const NodeId> servers, bool is_confirmed) {
  std::uint64_t replica_count = 0;
  for (const NodeId server : servers) {
    replica_count += chains_.get_inventory(server).volumes.size();
  }
  if (is_started_ && exclusion_.epoch == 0 &&
      replica_count >= chains_.options.min_excluded_replica_count) {
    outage_ = {{servers.begin(), servers.end()},
               is_confirmed,
               chains_.get_time() + chains_.get_failure_timeout()};
    try_open_exclusion();
    schedule_step(kStepInterval);
  }
}

void ExclusionController::record_crash(NodeId server) {
  const TimePoint now = chains_.get_time();
  if (now - std::exchange(crash_time_, now) > chains_.get_failure_timeout()) {
    crashed_servers_.clear();
  }
  if (std::ranges::count(crashed_servers_, server) == 0) {
    crashed_servers_.push_back(server);
  }
  crash_timer_.start(kCrashQuietInterval, [this] { exclude_crashed_servers(); });
}

// Closed connections give one verdict each, on which the leader has begun to change chains. So the
// exclusion does not wait for a server that is restarting.
void ExclusionController::exclude_crashed_servers() {
  std::erase_if(crashed_servers_, [&](NodeId id) { return is_reachable(chains_.get_server(id)); });
  if (crashed_servers_.size() > 1 && !outage_ &&
      std::ranges::none_of(chains_.health.get_servers() | std::views::values, is_unknown)) {
    count_probe("config.mass_crash");
    handle_outage(crashed_servers_, false);
  }
}

bool ExclusionController::handle_server_change(const ServerState& server) {
  if (server.is_connection_closed && is_unreachable(server)) {
    record_crash(server.id);
  }
  if ((!outage_ && chains_.get_time() >= closing_time_) || is_commandable(server)) {
    return false;
  }
  if (exclusion_.participants.contains(server.id)) {
    count_probe("config.exclusion_lost_participant");
    if (should_close_early()) {
      closing_time_ = chains_.get_time();
      is_closing_ = true;
    }
    return false;
  }
  postponed_servers_.push_back(server.id);
  unpublished_servers_.push_back(server.id);
  chains_.queue.stop();
  return true;
}

bool ExclusionController::should_close_early() const {
  std::uint64_t excluded_replica_count = 0;
  std::uint64_t lost_replica_count = 0;
  for (const auto& [id, server] : chains_.health.get_servers()) {
    if (!is_commandable(server)) {
      (exclusion_.participants.contains(id) ? lost_replica_count : excluded_replica_count) +=
          chains_.get_inventory(id).volumes.size();
    }
  }
  return excluded_replica_count <= (kLostReplicaFactor * lost_replica_count) + kLeaderReplicaCount;
}

void ExclusionController::handle_report(const ServerState& server,
                                        const proto::ExclusionReport& report) {
  const auto entry = exclusion_.participants.find(server.id);
  if (report.epoch() != exclusion_.epoch || entry == exclusion_.participants.end() ||
      entry->second.progress != Progress::kOpen) {
    return;
  }
  bool has_every_decision = true;
  for (const VolumeId id : report.activated_volume_ids()) {
    if (const VolumeState* volume = chains_.find_volume(id);
        volume != nullptr && !volume->decision && is_successor_adoptable(chains_, *volume)) {
      count_probe("config.exclusion_decision_requested");
      chains_.request_status(server.id, id);
      has_every_decision = false;
    }
  }
  if (!has_every_decision || !is_started_) {
    return;
  }
  const auto& inventory = chains_.get_inventory(server.id).volumes;
  std::vector<VolumeId> ids(inventory.begin(), inventory.end());
  ids.insert(ids.end(), report.activated_volume_ids().begin(), report.activated_volume_ids().end());
  for (const VolumeId id : ids) {
    adopt_decision(id);
  }
  Exclusion::Participant& participant = entry->second;
  if (server.heartbeat.incarnation() == participant.record.incarnation()) {
    participant.progress = Progress::kReported;
  } else {
    count_probe("config.exclusion_restarted_report");
    participant.restarted_incarnation = server.heartbeat.incarnation();
    participant.is_disk_fresh = report.is_disk_fresh();
    for (const VolumeId id : chains_.get_inventory(server.id).volumes) {
      chains_.queue.push(chains_.get_volume(id));
    }
    evaluate_waiting_volumes();
  }
}

void ExclusionController::schedule_step(Duration delay) {
  if (is_started_ && !timer_.is_running() &&
      (outage_ || exclusion_.epoch != 0 || !postponed_servers_.empty())) {
    timer_.start(delay, [this] { run_step(); });
  }
}

void ExclusionController::run_step() {
  try_open_exclusion();
  if (is_scheduler_outdated()) {
    const bool is_announced = !outage_ && closing_time_ != kNever;
    if (is_announced) {
      publish_servers();
    }
    schedule_step(is_announced ? 0ns : kStepInterval);
    return;
  }
  adopt_decisions();
  const TimePoint now = chains_.get_time();
  if (exclusion_.epoch == 0 && !outage_) {
    evaluate_postponed_volumes();
  } else if (exclusion_.epoch != 0 && now >= closing_time_) {
    is_closing_ = is_closing_ || !is_closure_postponed();
    commit_closures();
    if (is_closing_) {
      advance_closure();
    }
  }
  const auto& decided = exclusion_.decided_volumes;
  const bool is_lagging = !decided.empty() && now - decided.front().first >= kAdoptionDelay;
  schedule_step(is_lagging ? 0ns : kStepInterval);
}

bool ExclusionController::is_closure_postponed() {
  const TimePoint now = chains_.get_time();
  if (now - rate_check_time_ < kRateInterval) {
    return true;
  }
  const double rate = static_cast<double>(std::exchange(recent_adoption_count_, 0)) /
                      to_seconds(now - std::exchange(rate_check_time_, now));
  request_urgent_reports();
  return rate > kMaxLeaderChangeRate &&
         now < closing_time_ + (kMaxOpenFactor * chains_.options.failure_timeout);
}

// The survivors have failed to change a chain that still stalls.
void ExclusionController::request_urgent_reports() {
  for (const VolumeId id : exclusion_.waiting_volumes) {
    if (const VolumeState* volume = chains_.find_volume(id);
        volume != nullptr && !volume->decision && is_stalled(*volume, chains_.get_time()) &&
        volume->stall.report_time + kRateInterval >= closing_time_) {
      for (const NodeId server : list_open_successor(chains_, *volume)) {
        request_report(server);
      }
    }
  }
}

void ExclusionController::evaluate_postponed_volumes() {
  for (std::size_t count = 0; count < kMaxReplicaCount && !postponed_servers_.empty();
       postponed_servers_.pop_back()) {
    for (const VolumeId id : chains_.get_inventory(postponed_servers_.back()).volumes) {
      chains_.queue.push(chains_.get_volume(id));
      ++count;
    }
  }
}

void ExclusionController::advance_closure() {
  bool is_report_expected = false;
  for (const proto::ExclusionRecord::Participant& entry : record_.participants()) {
    is_report_expected |= request_report(NodeId{entry.server()});
  }
  if (is_report_expected || is_committing_ || !exclusion_.decided_volumes.empty()) {
    return;
  }
  evaluate_postponed_volumes();
  if (postponed_servers_.empty() && !has_open_successor()) {
    erase_exclusion();
  }
}

// Without its stamp, a participant that restarts could not vouch for its disk.
bool ExclusionController::is_zone_ready() const {
  absl::flat_hash_set<NodeId> stamped_servers;
  for (const auto& entry : chains_.catalog.committed.get_stamps().entries()) {
    stamped_servers.insert(NodeId{entry.server()});
  }
  const auto is_ready = [&](const ServerState& server) {
    return !is_commandable(server) || stamped_servers.contains(server.id);
  };
  return chains_.catalog.is_format_3_enabled() && !chains_.catalog.is_commit_stalled() &&
         !chains_.needs_new_term &&
         std::ranges::all_of(chains_.health.get_servers() | std::views::values, is_ready);
}

// An unknown server would be omitted although it works, so the exclusion waits for its
// registration.
void ExclusionController::try_open_exclusion() {
  const auto has_returned = [&](NodeId id) { return is_commandable(chains_.get_server(id)); };
  if (outage_ && (chains_.get_time() > outage_->deadline || !is_zone_ready() ||
                  std::ranges::all_of(outage_->servers, has_returned))) {
    outage_.reset();
  }
  if (!outage_ ||
      std::ranges::any_of(chains_.health.get_servers() | std::views::values, is_unknown)) {
    return;
  }
  const bool is_confirmed = std::exchange(outage_, std::nullopt)->is_confirmed;
  record_ = make_exclusion_record(chains_, chains_.allocate_zone_epoch());
  chains_.allocate_zone_epoch();  // The notices' reversion_epoch.
  count_probe("config.exclusion_opened");
  spdlog::info("exclusion epoch={} has participant_count={} of server_count={}", record_.epoch(),
               record_.participants_size(), chains_.health.get_servers().size());
  load_record();
  closing_time_ = kNever;
  is_closing_ = false;
  rate_check_time_ = chains_.get_time();
  recent_adoption_count_ = 0;
  is_committing_ = true;
  chains_.get_mutable_catalog().write_exclusion(record_);
  chains_.get_mutable_catalog().call_after_commit([this, is_confirmed] {
    is_committing_ = false;
    if (closing_time_ == kNever) {
      closing_time_ = chains_.get_time() + chains_.options.failure_timeout;
      send_exclusion_notices(chains_, is_confirmed);
    }
    // They may wait for a change of the leader, or for one that it has begun.
    for (const VolumeId id : chains_.get_irregular_volumes()) {
      if (exclusion_.unsettled_volumes.contains(id)) {
        chains_.queue.push(chains_.get_volume(id));
      }
    }
  });
}

void ExclusionController::load_record() {
  exclusion_ = {.epoch = record_.epoch()};
  resolved_count_ = 0;
  for (const proto::ExclusionRecord::Participant& participant : record_.participants()) {
    exclusion_.participants[NodeId{participant.server()}] = {
        .record = participant,
        .progress = participant.is_closed() ? Progress::kClosed : Progress::kOpen};
  }
}

// The scheduler visits every replica of such a server.
void ExclusionController::publish_servers() {
  for (std::size_t count = 0; count < kMaxReplicaCount && is_scheduler_outdated();
       unpublished_servers_.pop_back()) {
    chains_.publish_server(chains_.get_server(unpublished_servers_.back()));
    count += chains_.get_inventory(unpublished_servers_.back()).volumes.size();
  }
  if (!is_scheduler_outdated()) {
    chains_.queue.start();
  }
}

void ExclusionController::adopt_decisions() {
  auto& decided = exclusion_.decided_volumes;
  std::vector<VolumeId> ids;
  for (; !decided.empty() && ids.size() < kMaxAdoptionCount &&
         chains_.get_time() - decided.front().first >= kAdoptionDelay;
       decided.pop_front()) {
    ids.push_back(decided.front().second);
  }
  for_each_prefetched(ids, std::identity(), make_prefetcher(chains_, PrefetchPurpose::kEvaluation),
                      [this](VolumeId id) { adopt_decision(id); });
  recent_adoption_count_ += ids.size();
}

void ExclusionController::adopt_decision(VolumeId id) {
  if (VolumeState* volume = chains_.find_volume(id); volume != nullptr && volume->decision) {
    evaluate_volume(chains_, *volume);
  }
}

bool ExclusionController::request_report(NodeId id) {
  const ServerState& server = chains_.get_server(id);
  Exclusion::Participant& participant = exclusion_.participants.at(id);
  if (participant.progress != Progress::kOpen || !is_commandable(server) ||
      participant.restarted_incarnation == server.heartbeat.incarnation()) {
    return false;
  }
  if (const TimePoint now = chains_.get_time();
      now - participant.command_time >= kReportResendInterval) {
    participant.command_time = now;
    proto::ServerCommands command;
    command.set_closed_exclusion_epoch(exclusion_.epoch);
    chains_.get_actions().queue_commands(id, command);
  }
  return true;
}

// The decisions of a server that has reported are queued, so none is committed later than this.
void ExclusionController::commit_closures() {
  if (is_committing_) {
    return;
  }
  std::vector<NodeId> servers;
  for (proto::ExclusionRecord::Participant& entry : *record_.mutable_participants()) {
    if (Progress& progress = exclusion_.participants.at(NodeId{entry.server()}).progress;
        progress == Progress::kReported) {
      progress = Progress::kClosing;
      entry.set_is_closed(true);
      servers.push_back(NodeId{entry.server()});
    }
  }
  if (servers.empty()) {
    return;
  }
  is_committing_ = true;
  chains_.get_mutable_catalog().write_exclusion(record_);
  chains_.get_mutable_catalog().call_after_commit([this, servers = std::move(servers)] {
    is_committing_ = false;
    for (const NodeId server : servers) {
      exclusion_.participants.at(server).progress = Progress::kClosed;
    }
    evaluate_waiting_volumes();
  });
}

void ExclusionController::evaluate_waiting_volumes() {
  for (const VolumeId id : std::exchange(exclusion_.waiting_volumes, {})) {
    if (VolumeState* volume = chains_.find_volume(id)) {
      chains_.queue.push(*volume);
    }
  }
}

// Every open successor has a survivor whose closure is not committed.
bool ExclusionController::has_open_successor() {
  for (; resolved_count_ < record_.participants_size(); ++resolved_count_) {
    const auto& entry = record_.participants(resolved_count_);
    const auto is_open = [&](VolumeId id) {
      return !list_open_successor(chains_, chains_.get_volume(id)).empty();
    };
    if (!entry.is_closed() &&
        std::ranges::any_of(chains_.get_inventory(NodeId{entry.server()}).volumes, is_open)) {
      return true;
    }
  }
  return false;
}

void ExclusionController::erase_exclusion() {
  is_committing_ = true;
  chains_.get_mutable_catalog().erase_exclusion();
  chains_.get_mutable_catalog().call_after_commit([this] {
    count_probe("config.exclusion_erased");
    spdlog::info("exclusion epoch={} is closed", exclusion_.epoch);
    is_committing_ = false;
    evaluate_waiting_volumes();
    record_.Clear();
    load_record();
  });
}

}  // namespace catena::config
