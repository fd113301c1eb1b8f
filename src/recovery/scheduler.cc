#include "recovery/scheduler.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/check.h"
#include "recovery/catch_up_space.h"
#include "recovery/change_queue.h"
#include "recovery/copy_queue.h"
#include "recovery/damage.h"
#include "recovery/explain.h"
#include "recovery/heal_deadline.h"
#include "recovery/heal_progress.h"
#include "recovery/hold_down.h"
#include "recovery/load_relief.h"
#include "recovery/merge.h"
#include "recovery/move_table.h"
#include "recovery/placement.h"
#include "recovery/planner.h"
#include "recovery/rebalancer.h"
#include "recovery/role_balancer.h"
#include "recovery/space_outlook.h"
#include "recovery/space_problems.h"
#include "recovery/space_relief.h"
#include "recovery/status_request_queue.h"
#include "recovery/zone.h"

namespace catena {
namespace {

using recovery::Replica;
using recovery::Volume;
using recovery::VolumePlan;

constexpr std::size_t kVolumesPerCall = 2000;
constexpr Duration kServerScanInterval = 100ms;
constexpr Duration kMaintenanceInterval = 1s;
// The members of a new epoch have this long to report it before they count as restarted.
constexpr Duration kActivationDelay = 1s;
constexpr Duration kDeletionTimeout = 5s;
constexpr Duration kInitialChangeDelay = 250ms;
constexpr Duration kMaxChangeDelay = 8s;
constexpr std::size_t kMaxPeriodicScrubCount = 256;

}  // namespace

class RecoveryScheduler::Implementation {
 public:
  Implementation(const RecoverySettings& settings, std::uint64_t term, TimePoint now)
      : zone(settings, now),
        placement(zone, term),
        // The extra second keeps the bursts of both leaders' grants in separate windows.
        copies(zone, term, term > 1 ? now + kGrantDuration + 1s : now) {}

  RecoveryDecisions schedule(bool may_change_chains) {
    if (zone.now >= next_server_scan_time_) {
      next_server_scan_time_ = zone.now + kServerScanInterval;
      hold_down.update();
      if (!zone.settings.is_paused) {
        moves.update();
        space_relief_.relieve_servers();
      }
      space_outlook_.update_servers();
    }
    if (topology_version_ != zone.get_topology_version()) {
      topology_version_ = zone.get_topology_version();
      changes.retry_blocked_volumes();
    }
    if (zone.now >= next_maintenance_time_) {
      next_maintenance_time_ = zone.now + kMaintenanceInterval;
      run_maintenance();
      deadline.count_postponed_work();
      heal_progress.update(get_heal_status());
    }
    fire_timers();
    RecoveryDecisions decisions;
    for (std::size_t count = 0; count < kVolumesPerCall; ++count) {
      const VolumeId id = zone.take_dirty_volume();
      if (id == 0) {
        break;
      }
      apply_plan(id, decisions);
    }
    decisions.status_requests = status_requests_.take_due_requests(zone.now);
    decisions.grants = copies.schedule(deadline.get_required_share());
    if (may_change_chains) {
      decisions.chain_requests = changes.schedule();
    }
    deadline.update();
    return decisions;
  }

  // Returns the volume counts, the remaining and blocked bytes, and the deadline.
  [[nodiscard]] RecoveryStatus get_heal_status() const {
    RecoveryStatus status = zone.get_counts();
    changes.add_to_status(status);
    status.sourceless_volume_count = zone.get_volumes_without_copy().size();
    status.operator_wait_count = deadline.get_postponed_work().operator_wait_count;
    status.heal_deadline = deadline.get_deadline();
    return status;
  }

  // Returns the volumes with a preserved replica for which recovery has nothing left to do.
  [[nodiscard]] std::vector<VolumeId> list_volumes_awaiting_confirmation() const {
    std::vector<VolumeId> ids;
    for (const VolumeId id : volumes_with_preserved_replica) {
      const Volume* volume = zone.find_volume(id);
      if (volume == nullptr || volume->copy_count < kCopyCount) {
        continue;
      }
      if (const VolumePlan plan = plan_volume(zone, *volume);
          !plan.change && plan.new_copy_count == 0 && plan.backfills.empty() &&
          plan.deletions.empty() && plan.verification == nullptr) {
        ids.push_back(id);
      }
    }
    return ids;
  }

  [[nodiscard]] bool is_recovery_needed() const {
    const absl::btree_set<VolumeId>& ids = zone.get_unsettled_volumes();
    return ids.size() > volumes_with_preserved_replica.size() ||
           !std::ranges::includes(list_volumes_awaiting_confirmation(), ids);
  }

  // A change that ends without a new epoch is retried with exponential backoff.
  void finish_change(const Volume& volume) {
    changes.finish_change(volume.id);
    if (volume.epoch != volume.epoch_before_change) {
      retries_.erase(volume.id);
      return;
    }
    Retry& retry = retries_[volume.id];
    retry.delay = std::clamp(retry.delay * 2, kInitialChangeDelay, kMaxChangeDelay);
    retry.time = zone.now + retry.delay;
  }

  recovery::Zone zone;
  recovery::Placement placement;
  recovery::HoldDown hold_down{zone};
  recovery::CopyQueue copies;
  recovery::ChangeQueue changes{zone, placement, hold_down, copies};
  recovery::HealDeadline deadline{zone, hold_down, copies, changes.get_blocked_volumes()};
  recovery::HealProgress heal_progress{zone, deadline, copies};
  recovery::MoveTable moves{zone};
  recovery::LoadRelief load_relief{zone, placement, moves};
  absl::btree_set<VolumeId> damaged_volumes;
  absl::btree_set<VolumeId> volumes_with_preserved_replica;
  VolumeId scrub_cursor = 0;
  double scrub_credit = 0;

 private:
  struct Retry {
    Duration delay{};
    TimePoint time;
  };

  void fire_timers() {
    while (!timers_.empty() && timers_.begin()->first <= zone.now) {
      if (Volume* volume = zone.find_volume(timers_.begin()->second)) {
        zone.refresh_volume(*volume);
      }
      timers_.erase(timers_.begin());
    }
  }

  void apply_plan(VolumeId id, RecoveryDecisions& decisions) {
    Volume* volume = zone.find_volume(id);
    if (volume != nullptr && std::ranges::any_of(volume->replicas, [](const Replica& replica) {
          return replica.damage != nullptr;
        })) {
      damaged_volumes.insert(id);
    } else {
      damaged_volumes.erase(id);
    }
    if (volume != nullptr && !zone.list_preserved_replicas(*volume).empty()) {
      volumes_with_preserved_replica.insert(id);
    } else {
      volumes_with_preserved_replica.erase(id);
    }
    if (volume == nullptr) {
      copies.set_backfills(id, {});
      changes.remove_volume(id);
      retries_.erase(id);
      return;
    }
    if (volume->is_changing || volume->epoch == 0) {
      // The change may be failing for want of these.
      for (const Replica* replica : find_backfills_at_gap_limit(zone, *volume)) {
        copies.add_backfill(*volume, *replica);
      }
      return;
    }
    VolumePlan plan = plan_volume(zone, *volume);
    copies.set_backfills(id, plan.backfills);
    deadline.check_targets(*volume, plan.targets);
    copies.update_repairs(*volume);
    if (plan.verification != nullptr) {
      copies.add_verification(*volume, *plan.verification);
    }
    request_statuses(*volume, plan);
    request_holder_statuses(*volume);
    for (const Replica* replica : plan.deletions) {
      CATENA_CHECK(!replica->is_member() && volume->copy_count >= kMinMemberCount,
                   "I5: volume={} with copy_count={} deletes a replica with is_member={}", id,
                   volume->copy_count, replica->is_member());
      decisions.deletions.push_back({id, zone.get_server(replica->server).view.id});
      volume->find_replica(replica->server)->exclusion_end = zone.now + kDeletionTimeout;
    }
    for (const Replica& replica : volume->replicas) {
      if (replica.exclusion_end > zone.now) {
        timers_.emplace(replica.exclusion_end, id);
      } else if (lacks_space_to_rejoin(zone, *volume, replica)) {
        timers_.emplace(next_maintenance_time_, id);
      }
    }
    if (const TimePoint time = get_earliest_change_time(*volume, plan); time > zone.now) {
      timers_.emplace(time, id);
      plan.change.reset();
      plan.new_copy_count = 0;
    }
    if (plan.new_copy_count > 0 && volume->next_new_copy_time > zone.now) {
      timers_.emplace(volume->next_new_copy_time, id);
      plan.new_copy_count = 0;
    }
    changes.update_volume(*volume, plan);
  }

  [[nodiscard]] TimePoint get_earliest_change_time(const Volume& volume,
                                                   const VolumePlan& plan) const {
    const auto retry = retries_.find(volume.id);
    const TimePoint time = retry != retries_.end() ? retry->second.time : zone.now;
    return plan.change == ChangeReason::kReactivate
               ? std::max(time, volume.epoch_time + kActivationDelay)
               : time;
  }

  // Overwrites are not reported unasked. The heal deadline and the order of the rejoins depend on
  // how much a returning replica has missed, so the request does not wait for its hold-down.
  void request_statuses(Volume& volume, const VolumePlan& plan) {
    const auto has_returned = [this](const Replica* replica) { return zone.is_present(*replica); };
    if ((plan.change == ChangeReason::kRejoin || std::ranges::any_of(plan.awaited, has_returned)) &&
        zone.now >= volume.status_request_time + kMaxChangeDelay) {
      volume.status_request_time = zone.now;
      const auto* source = std::ranges::find_if(plan.members, &Replica::is_member);
      if (source != plan.members.end()) {
        status_requests_.add_request({volume.id, zone.get_server((*source)->server).view.id});
      }
    }
  }

  // A member that was dropped without a seal may hold more than it has reported, and a merge at its
  // member limit admits only a holder that is known to add something.
  void request_holder_statuses(Volume& volume) {
    if (volume.copy_count != 0) {
      return;
    }
    const bool is_due = zone.now >= volume.status_request_time + kMaxChangeDelay;
    for (const Replica& replica : volume.replicas) {
      if (replica.role != recovery::ReplicaRole::kRetained || replica.active_epoch == 0 ||
          !zone.is_present(replica)) {
        continue;
      }
      if (is_due) {
        volume.status_request_time = zone.now;
        status_requests_.add_request({volume.id, zone.get_server(replica.server).view.id});
      }
      timers_.emplace(volume.status_request_time + kMaxChangeDelay, volume.id);
    }
  }

  void run_maintenance() {
    changes.retry_blocked_volumes();
    moves.update();
    load_relief.update_servers(kMaintenanceInterval);
    if (zone.settings.is_paused) {
      return;
    }
    queue_periodic_scrubs();
    if (hold_down.is_correlated()) {
      return;
    }
    free_space_for_catch_ups(zone, placement, moves, changes.get_blocked_volumes());
    rebalancer_.free_space_for_copies(changes.get_blocked_volumes());
    if (!zone.settings.is_rebalance_enabled) {
      return;
    }
    rebalancer_.restore_spread();
    load_relief.relieve_servers();
    if (!is_recovery_needed()) {
      rebalancer_.balance_servers();
      recovery::balance_roles(zone);
    }
  }

  void queue_periodic_scrubs() {
    const absl::btree_set<VolumeId>& ids = zone.get_volume_ids();
    if (zone.settings.scrub_interval == 0s || ids.empty()) {
      return;
    }
    const auto volume_count = static_cast<double>(ids.size());
    scrub_credit = std::min({scrub_credit + (volume_count * to_seconds(kMaintenanceInterval) /
                                             to_seconds(zone.settings.scrub_interval)),
                             volume_count, double{kVolumesPerCall}});
    while (scrub_credit >= 1 && copies.get_scrub_count() < kMaxPeriodicScrubCount) {
      scrub_credit -= 1;
      const Volume& volume = zone.get_next_volume(scrub_cursor);
      scrub_cursor = volume.id;
      copies.add_scrub(volume);
    }
  }

  recovery::SpaceRelief space_relief_{zone, placement, moves};
  recovery::SpaceOutlook space_outlook_{zone};
  recovery::Rebalancer rebalancer_{zone, placement, moves};
  recovery::StatusRequestQueue status_requests_;
  absl::btree_set<std::pair<TimePoint, VolumeId>> timers_;  // When to plan a volume again.
  absl::flat_hash_map<VolumeId, Retry> retries_;
  std::uint64_t topology_version_ = 0;
  TimePoint next_server_scan_time_;
  TimePoint next_maintenance_time_;
};

RecoveryScheduler::RecoveryScheduler(const RecoverySettings& settings, std::uint64_t term,
                                     TimePoint now)
    : implementation_(std::make_unique<Implementation>(settings, term, now)) {}

RecoveryScheduler::~RecoveryScheduler() = default;

RecoveryProgress RecoveryScheduler::get_progress() const {
  const recovery::Zone& zone = implementation_->zone;
  RecoveryProgress progress{.correlation_age = implementation_->hold_down.get_correlation_age(),
                            .scrub_cursor = implementation_->scrub_cursor,
                            .scrub_credit = implementation_->scrub_credit};
  for (const recovery::Server& server : zone.get_servers()) {
    if (server.outage_start_time && !server.view.is_lost) {
      progress.outage_durations.emplace_back(server.view.id, zone.now - *server.outage_start_time);
    }
  }
  return progress;
}

void RecoveryScheduler::restore_progress(const RecoveryProgress& progress) {
  recovery::Zone& zone = implementation_->zone;
  if (progress.correlation_age) {
    implementation_->hold_down.set_correlation_age(*progress.correlation_age);
  }
  implementation_->scrub_cursor = progress.scrub_cursor;
  implementation_->scrub_credit = progress.scrub_credit;
  for (const auto& [node, duration] : progress.outage_durations) {
    const recovery::ServerIndex index = zone.find_server(node);
    if (index == recovery::kNoServer) {
      continue;
    }
    if (std::optional<TimePoint>& start_time = zone.get_server(index).outage_start_time) {
      *start_time -= duration;
    }
  }
}

void RecoveryScheduler::set_settings(const RecoverySettings& settings) {
  recovery::Zone& zone = implementation_->zone;
  const RecoverySettings previous =
      std::exchange(zone.settings, resolve_recovery_settings(settings));
  const RecoverySettings& current = zone.settings;
  if (current == previous) {
    return;
  }
  if (current.is_paused || current.zone_bandwidth < previous.zone_bandwidth ||
      current.rack_bandwidth < previous.rack_bandwidth ||
      current.host_bandwidth < previous.host_bandwidth ||
      current.server_bandwidth < previous.server_bandwidth) {
    implementation_->copies.suspend_all();
  }
  implementation_->deadline.reset();
}

std::uint64_t RecoveryScheduler::get_ungranted_bandwidth() const {
  return recovery::GrantBudgets(implementation_->zone).ungranted_bandwidth;
}

void RecoveryScheduler::update_server(const ServerView& server, TimePoint now) {
  implementation_->zone.now = now;
  implementation_->zone.update_server(server);
}

void RecoveryScheduler::add_latency_sample(NodeId server, Duration latency) {
  implementation_->changes.record_guest_write();
  if (const recovery::ServerIndex index = implementation_->zone.find_server(server);
      index != recovery::kNoServer) {
    implementation_->load_relief.add_latency_sample(index, latency);
  }
}

void RecoveryScheduler::set_load_source(VolumeLoadSource source) {
  implementation_->load_relief.set_load_source(std::move(source));
}

void RecoveryScheduler::set_operator_wait_source(OperatorWaitSource source) {
  implementation_->deadline.set_operator_wait_source(
      [&state = *implementation_, source = std::move(source)] {
        std::vector<VolumeId> ids;
        std::ranges::set_union(source(), state.list_volumes_awaiting_confirmation(),
                               std::back_inserter(ids));
        return ids;
      });
}

void RecoveryScheduler::replace_inventory(
    NodeId server, const google::protobuf::RepeatedPtrField<proto::ReplicaStatus>& replicas) {
  implementation_->zone.replace_inventory(server, replicas);
}

void RecoveryScheduler::update_replica(NodeId server, const proto::ReplicaStatus& status) {
  implementation_->zone.update_replica(server, status);
}

void RecoveryScheduler::handle_grant_report(NodeId server, const proto::GrantReport& report,
                                            TimePoint now) {
  implementation_->zone.now = now;
  implementation_->copies.handle_report(implementation_->zone.find_server(server), report);
  update_replica(server, report.status());
}

void RecoveryScheduler::confirm_grant_cancellation(NodeId source, std::uint64_t grant_id,
                                                   TimePoint now) {
  implementation_->zone.now = now;
  implementation_->copies.confirm_cancellation(implementation_->zone.find_server(source), grant_id);
}

void RecoveryScheduler::update_volume(const proto::Volume& volume) {
  implementation_->zone.update_volume(volume);
}

void RecoveryScheduler::set_changing(VolumeId volume_id, bool is_changing) {
  Volume* volume = implementation_->zone.find_volume(volume_id);
  if (volume != nullptr && volume->is_changing != is_changing) {
    if (!is_changing) {
      implementation_->finish_change(*volume);
    }
    implementation_->zone.set_changing(*volume, is_changing);
  }
}

Result<PlannedChain> RecoveryScheduler::place_volume() const {
  return implementation_->placement.place_volume();
}

Result<PlannedChain> RecoveryScheduler::plan_urgent_chain(VolumeId volume_id,
                                                          std::span<const NodeId> survivors,
                                                          std::span<const NodeId> excluded,
                                                          const SpaceDemand& demand) const {
  const Volume* volume = implementation_->zone.find_volume(volume_id);
  if (volume == nullptr) {
    return make_error(ErrorCode::kNotFound, "volume {} does not exist", volume_id);
  }
  return recovery::plan_urgent_chain(implementation_->zone, implementation_->placement, *volume,
                                     survivors, excluded, demand);
}

RecoveryDecisions RecoveryScheduler::schedule(TimePoint now, bool may_change_chains) {
  implementation_->zone.now = now;
  return implementation_->schedule(may_change_chains);
}

std::optional<IdleBandwidth> RecoveryScheduler::reserve_idle_bandwidth(
    std::span<const NodeId> servers, TimePoint now) {
  implementation_->zone.now = now;
  return implementation_->copies.reserve_idle_bandwidth(servers);
}

void RecoveryScheduler::release_idle_bandwidth(const IdleBandwidth& bandwidth, TimePoint now) {
  implementation_->zone.now = now;
  implementation_->copies.release_idle_bandwidth(bandwidth);
}

std::vector<proto::Grant> RecoveryScheduler::reassign_bandwidth(TimePoint now) {
  implementation_->zone.now = now;
  return implementation_->copies.reassign_bandwidth();
}

RecoveryStatus RecoveryScheduler::get_status() const {
  RecoveryStatus status = implementation_->get_heal_status();
  if (implementation_->heal_progress.is_too_slow(status)) {
    std::swap(status.heal_deadline, status.withdrawn_heal_deadline);
  }
  implementation_->copies.add_to_status(status);
  status.spread = implementation_->zone.get_topology().get_status();
  status.awaited_server_count = std::ranges::count_if(
      implementation_->zone.get_servers(), [](const recovery::Server& server) {
        return !server.view.is_reachable && !server.view.is_lost && !server.is_overdue;
      });
  status.is_correlated_fault = implementation_->hold_down.is_correlated();
  for (const recovery::Server& server : implementation_->zone.get_servers()) {
    if (status.volume_counts_by_copies[1] != 0 && !server.view.is_reachable &&
        !server.view.is_lost && server.outage_start_time && !server.is_overdue_for_single_copy) {
      status.second_copy_time =
          std::max(status.second_copy_time.value_or(TimePoint::min()),
                   *server.outage_start_time + implementation_->zone.settings.single_copy_delay);
    }
  }
  return status;
}

std::optional<Advice> RecoveryScheduler::find_heal_delay() const {
  return implementation_->heal_progress.find_delay(implementation_->get_heal_status());
}

void RecoveryScheduler::prefetch_volumes(std::span<const VolumeId> ids) const {
  implementation_->zone.prefetch_volumes(ids);
}

bool RecoveryScheduler::is_healthy(VolumeId volume_id) const {
  const Volume* volume = implementation_->zone.find_volume(volume_id);
  return volume != nullptr && volume->is_healthy;
}

std::uint64_t RecoveryScheduler::get_allocation_bytes(VolumeId volume_id, NodeId server) const {
  const recovery::Zone& zone = implementation_->zone;
  const Volume* volume = zone.find_volume(volume_id);
  if (volume == nullptr) {
    return 0;
  }
  const Replica* replica = volume->find_replica(zone.find_server(server));
  if (replica == nullptr || zone.is_destroyed(*replica)) {
    return volume->used_bytes;
  }
  return volume->is_full(*replica) ? 0 : volume->get_allocation_bytes(*replica);
}

std::optional<RejoinTimes> RecoveryScheduler::find_rejoin_times(VolumeId volume_id,
                                                                NodeId server) const {
  const recovery::Zone& zone = implementation_->zone;
  const Volume* volume = zone.find_volume(volume_id);
  const Replica* replica =
      volume != nullptr ? volume->find_replica(zone.find_server(server)) : nullptr;
  return replica != nullptr ? replica->rejoin_times : std::nullopt;
}

TimePoint RecoveryScheduler::get_replacement_time(NodeId server) const {
  const recovery::ServerIndex index = implementation_->zone.find_server(server);
  return index == recovery::kNoServer ? TimePoint::min()
                                      : implementation_->hold_down.get_replacement_time(
                                            implementation_->zone.get_server(index));
}

std::vector<VolumeId> RecoveryScheduler::list_volumes_without_copy(std::size_t max_count) const {
  const auto& ids = implementation_->zone.get_volumes_without_copy();
  return {ids.begin(), std::next(ids.begin(), std::min<std::ptrdiff_t>(ids.size(), max_count))};
}

bool RecoveryScheduler::is_merging(VolumeId volume_id) const {
  const Volume* volume = implementation_->zone.find_volume(volume_id);
  if (volume == nullptr || volume->copy_count != 0) {
    return false;
  }
  const VolumePlan plan = recovery::plan_volume(implementation_->zone, *volume);
  return !plan.backfills.empty() || plan.change == ChangeReason::kRejoin;
}

bool RecoveryScheduler::is_sole_holder(VolumeId volume_id, NodeId server) const {
  const recovery::Zone& zone = implementation_->zone;
  const Volume* volume = zone.find_volume(volume_id);
  return volume != nullptr && volume->epoch != 0 &&
         (recovery::is_sole_holder(zone, *volume, zone.find_server(server)) ||
          may_hold_only_intact_block(zone, *volume, zone.find_server(server)));
}

bool RecoveryScheduler::is_needed_for_repair(VolumeId volume_id, NodeId server) const {
  const recovery::Zone& zone = implementation_->zone;
  const Volume* volume = zone.find_volume(volume_id);
  if (volume == nullptr || volume->find_replica(zone.find_server(server)) == nullptr) {
    return false;
  }
  Volume with_retained = *volume;
  Replica& replica = *with_retained.find_replica(zone.find_server(server));
  replica.role = recovery::ReplicaRole::kRetained;
  return !zone.is_destroyed(replica) &&
         recovery::is_needed_for_repair(zone, with_retained, replica);
}

std::vector<NodeId> RecoveryScheduler::list_preserved_replicas(VolumeId volume_id) const {
  const Volume* volume = implementation_->zone.find_volume(volume_id);
  return volume != nullptr ? implementation_->zone.list_preserved_replicas(*volume)
                           : std::vector<NodeId>();
}

std::vector<VolumeId> RecoveryScheduler::list_volumes_with_preserved_replica() const {
  const absl::btree_set<VolumeId>& ids = implementation_->volumes_with_preserved_replica;
  return {ids.begin(), ids.end()};
}

std::vector<BlockedVolume> RecoveryScheduler::list_blocked_volumes(std::size_t max_count) const {
  std::vector<BlockedVolume> volumes;
  for (const auto& [id, bytes] : implementation_->changes.get_blocked_volumes()) {
    if (volumes.size() == max_count) {
      break;
    }
    volumes.push_back({id, bytes});
  }
  return volumes;
}

bool RecoveryScheduler::is_server_full(NodeId server) const {
  const recovery::ServerIndex index = implementation_->zone.find_server(server);
  return index != recovery::kNoServer && implementation_->zone.get_server(index).is_full();
}

bool RecoveryScheduler::is_space_expected(NodeId server) const {
  const recovery::ServerIndex index = implementation_->zone.find_server(server);
  return index != recovery::kNoServer && implementation_->zone.get_server(index).is_space_expected;
}

std::optional<Advice> RecoveryScheduler::find_space_problem(VolumeId volume_id) const {
  const Volume* volume = implementation_->zone.find_volume(volume_id);
  return volume != nullptr ? recovery::find_space_problem(implementation_->zone, *volume)
                           : std::nullopt;
}

std::vector<Advice> RecoveryScheduler::list_space_problems(std::size_t max_count) const {
  return recovery::list_space_problems(implementation_->zone, max_count);
}

std::optional<Advice> RecoveryScheduler::find_overdue_scrub() const {
  return implementation_->copies.find_overdue_scrub();
}

std::vector<VolumeId> RecoveryScheduler::list_damaged_volumes() const {
  return {implementation_->damaged_volumes.begin(), implementation_->damaged_volumes.end()};
}

VolumeDamage RecoveryScheduler::describe_damage(VolumeId volume_id) const {
  const Volume* volume = implementation_->zone.find_volume(volume_id);
  return volume != nullptr ? recovery::describe_damage(implementation_->zone, *volume)
                           : VolumeDamage();
}

std::string RecoveryScheduler::explain_volume(VolumeId volume_id, TimePoint now) const {
  return recovery::explain_volume(implementation_->zone, implementation_->hold_down,
                                  implementation_->copies,
                                  implementation_->changes.get_blocked_volumes(), volume_id, now);
}

}  // namespace catena
