#include "recovery/heal_deadline.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "recovery/change_window.h"
#include "recovery/planner.h"

namespace catena::recovery {
namespace {

constexpr Duration kFixedAllowance = 30s;
constexpr double kTransferFactor = 1.25;
// The parts of the two allowances above that sources may spend by yielding to guest I/O.
constexpr Duration kYieldAllowance = 20s;
constexpr double kYieldFactor = 1.1;
constexpr double kShareWithoutDeadline = 0.1;  // For rebalancing and scrub.
// The estimate waits for the statuses that follow a change of servers, but not for a quiet zone.
constexpr Duration kSettleDelay = 1s;
constexpr Duration kMaxSettleDelay = 5s;
constexpr Duration kHoldDownEstimateInterval = 5s;
constexpr std::size_t kVolumesPerUpdate = 2000;
constexpr Duration kMaxUncountedTime = 5s;     // For the tombstones of one copy.
constexpr std::uint64_t kTombstoneBytes = 32;  // In a block reply.

// Returns a bound on the tombstones that `destination`, which is null for a new copy, has to
// receive. They are no used space, and those above a snapshot or a parent are never joined. Each is
// left by a record that it has missed, and takes a block of one layer.
std::uint64_t estimate_tombstone_bytes(const Volume& volume, const Replica* destination) {
  const Replica& newest = *std::ranges::max_element(volume.replicas, {}, &Replica::commit_index);
  const std::uint64_t layer_count = newest.snapshot_count + (volume.has_parent ? 1 : 0);
  std::uint64_t record_count = newest.commit_index;
  if (destination != nullptr) {
    record_count = destination->gaps.count_values() +
                   (volume.is_active(*destination) ? 0 : record_count - destination->commit_index);
  }
  return kTombstoneBytes * std::min(record_count, layer_count * (volume.size_bytes / kBlockSize));
}

}  // namespace

bool HealDeadline::has_work() const {
  return zone_.get_unsettled_volumes().size() > blocked_volumes_.size();
}

std::optional<TimePoint> HealDeadline::get_deadline() const {
  const bool has_source = zone_.get_unsettled_volumes().size() >
                          blocked_volumes_.size() + zone_.get_volumes_without_copy().size() +
                              postponed_work_.volume_count;
  return has_source && !zone_.settings.is_paused ? deadline_ : std::nullopt;
}

double HealDeadline::get_required_share() const {
  if (zone_.settings.is_reflex_enabled) {
    return 1;
  }
  return deadline_ ? transfer_seconds_ /
                         ((kYieldFactor * transfer_seconds_) + to_seconds(kYieldAllowance))
                   : kShareWithoutDeadline;
}

void HealDeadline::reset() {
  deadline_.reset();
  estimate_.reset();
  outdated_time_.reset();
}

bool HealDeadline::awaits_operator(VolumeId id) const {
  return std::ranges::binary_search(operator_waits_, id);
}

void HealDeadline::count_postponed_work() {
  const std::vector<VolumeId> previous_waits =
      std::exchange(operator_waits_, operator_wait_source_());
  // The heal of a resumed volume starts only now.
  is_outdated_ |= !std::ranges::includes(operator_waits_, previous_waits);
  postponed_work_ = {};
  const auto count_volume = [this](VolumeId id, std::size_t min_copy_count) {
    const Volume* volume = zone_.find_volume(id);
    if (volume != nullptr && volume->is_unsettled && volume->copy_count >= min_copy_count &&
        !blocked_volumes_.contains(id)) {
      ++postponed_work_.volume_count;
      postponed_work_.byte_count += volume->uncopied_bytes;
    }
  };
  for (const VolumeId id : operator_waits_) {
    count_volume(id, 1);
  }
  postponed_work_.operator_wait_count = postponed_work_.volume_count;
  for (const VolumeId id : maintenance_volumes_) {
    if (!awaits_operator(id)) {
      count_volume(id, kMinMemberCount);
    }
  }
}

void HealDeadline::check_targets(const Volume& volume, const ReplicaList& destinations) {
  if (!volume.is_unsettled || !deadline_ || estimate_ ||
      zone_.now > estimate_time_ + kFixedAllowance) {
    return;
  }
  const auto counted = tombstone_bytes_.find(volume.id);
  const std::uint64_t max_bytes = (counted == tombstone_bytes_.end() ? 0 : counted->second) +
                                  (get_smallest_budget(zone_.settings) * (kMaxUncountedTime / 1s));
  is_outdated_ |= std::ranges::any_of(destinations, [&](const Replica* destination) {
    return volume.is_active(*destination) && !volume.is_full(*destination) &&
           !awaits_operator(volume.id) && estimate_tombstone_bytes(volume, destination) > max_bytes;
  });
}

void HealDeadline::update() {
  if (topology_version_ != zone_.get_topology_version()) {
    topology_version_ = zone_.get_topology_version();
    topology_time_ = zone_.now;
    is_outdated_ = true;
  }
  if (!has_work()) {
    reset();
    return;
  }
  // What guests write during a hold-down adds to the copies that follow it.
  is_outdated_ |=
      estimate_time_ < hold_down_end_ &&
      zone_.now >= std::min<TimePoint>(estimate_time_ + kHoldDownEstimateInterval, hold_down_end_);
  if (!estimate_ && (is_outdated_ || !deadline_)) {
    outdated_time_ = outdated_time_.value_or(zone_.now);
    if (deadline_ &&
        zone_.now < std::min(topology_time_ + kSettleDelay, *outdated_time_ + kMaxSettleDelay)) {
      return;
    }
    // A first estimate is published at once, and replaced when the statuses have arrived.
    is_outdated_ = !deadline_;
    topology_time_ = zone_.now;
    outdated_time_.reset();
    estimate_time_ = zone_.now;
    estimate_.emplace(UnplacedCopies(zone_)).hold_down_end = zone_.now;
  }
  if (!estimate_) {
    return;
  }
  estimate_->outbound_bytes.resize(zone_.get_servers().size());
  estimate_->inbound_bytes.resize(zone_.get_servers().size());
  const auto& volume_ids = zone_.get_unsettled_volumes();
  auto id = volume_ids.upper_bound(estimate_->cursor);
  for (std::size_t count = 0; id != volume_ids.end() && count < kVolumesPerUpdate; ++id, ++count) {
    estimate_->cursor = *id;
    add_volume(*zone_.find_volume(*id), *estimate_);
  }
  if (id == volume_ids.end()) {
    // One copy has one source, and the largest may start last.
    const double largest_copy_seconds =
        estimate_->largest_copy_bytes / static_cast<double>(get_smallest_budget(zone_.settings));
    const double change_seconds =
        static_cast<double>(estimate_->change_count) / ChangeWindow::get_required_rate(zone_);
    tombstone_bytes_ = std::move(estimate_->tombstone_bytes);
    maintenance_volumes_ = std::move(estimate_->maintenance_volumes);
    count_postponed_work();
    transfer_seconds_ = get_budget_seconds(*estimate_) + largest_copy_seconds;
    hold_down_end_ = estimate_->hold_down_end;
    deadline_ = hold_down_end_ + kFixedAllowance +
                from_seconds(kTransferFactor *
                             std::max(transfer_seconds_, change_seconds + largest_copy_seconds));
    estimate_.reset();
  }
}

void HealDeadline::add_volume(const Volume& volume, Estimate& estimate) const {
  if (volume.epoch == 0 || volume.replicas.empty() || awaits_operator(volume.id)) {
    return;
  }
  const VolumePlan plan = plan_volume(zone_, volume);
  const auto add_copy = [&](std::uint64_t byte_count, ServerIndex destination) {
    const auto bytes = static_cast<double>(byte_count);
    if (destination == kNoServer) {
      estimate.unplaced_copies.add_copy(byte_count, plan.targets);
    } else {
      estimate.inbound_bytes[destination] += bytes;
    }
    estimate.largest_copy_bytes = std::max(estimate.largest_copy_bytes, bytes);
    if (const auto grant = copies_.find_grant(volume.id, destination)) {
      estimate.outbound_bytes[grant->first] += bytes;
      return;
    }
    for (const Replica* source : plan.members) {
      if (volume.copy_count == 0 || volume.is_full(*source)) {
        estimate.outbound_bytes[source->server] += bytes / std::max<double>(volume.copy_count, 1);
      }
    }
  };
  const auto add_tombstone_bytes = [&](const Replica* destination) {
    const std::uint64_t bytes = estimate_tombstone_bytes(volume, destination);
    if (bytes != 0) {
      estimate.tombstone_bytes[volume.id] = std::max(estimate.tombstone_bytes[volume.id], bytes);
    }
    return bytes;
  };
  for (const Replica* target : plan.targets) {
    if (!volume.is_full(*target)) {
      add_copy(volume.get_remaining_bytes(*target) + add_tombstone_bytes(target), target->server);
    }
  }
  const std::size_t missing_count = kCopyCount - plan.targets.size();
  for (std::size_t count = 0; count < missing_count; ++count) {
    add_copy(volume.used_bytes + add_tombstone_bytes(nullptr), kNoServer);
  }
  if (zone_.needs_verification(volume)) {
    add_verification(volume, plan, estimate);
  }
  estimate.change_count += missing_count + (plan.change ? 1 : 0);
  std::size_t maintenance_count = 0;
  for (const Replica* replica : plan.awaited) {
    const Server& server = zone_.get_server(replica->server);
    if (server.view.is_in_maintenance && !server.view.is_reachable) {
      ++maintenance_count;
    } else if (missing_count > 0 && (server.outage_start_time || server.held_down_time)) {
      estimate.hold_down_end =
          std::max(estimate.hold_down_end, hold_down_.get_replacement_time(server));
    }
  }
  if (maintenance_count > 0) {
    estimate.maintenance_volumes.push_back(volume.id);
  }
  for (const Replica& replica : volume.replicas) {
    if (!replica.is_member() && zone_.is_present(replica) &&
        std::ranges::count(plan.targets, &replica) == 0) {
      estimate.reclaimable_bytes += static_cast<double>(replica.used_bytes);
    }
  }
}

// The first full member scrubs, and compares its blocks with those of the next member.
void HealDeadline::add_verification(const Volume& volume, const VolumePlan& plan,
                                    Estimate& estimate) {
  if (plan.members.size() < kMinMemberCount) {
    return;
  }
  const auto bytes = static_cast<double>(volume.used_bytes);
  estimate.inbound_bytes[plan.members[0]->server] += bytes;
  estimate.outbound_bytes[plan.members[1]->server] += bytes;
  estimate.largest_copy_bytes = std::max(estimate.largest_copy_bytes, bytes);
}

// Returns the time at the binding budget.
double HealDeadline::get_budget_seconds(Estimate& estimate) const {
  const GrantBudgets budgets(zone_);
  estimate.unplaced_copies.add_inbound_bytes(estimate.reclaimable_bytes, estimate.inbound_bytes);
  const auto divide = [](double bytes, std::uint64_t rate) {
    return bytes / static_cast<double>(rate);
  };
  double seconds = 0;
  for (const std::vector<double>* server_bytes :
       {&estimate.outbound_bytes, &estimate.inbound_bytes}) {
    std::vector<double> rack_bytes(zone_.get_topology().get_rack_count());
    std::vector<double> host_bytes(zone_.get_topology().get_host_count());
    double zone_bytes = 0;
    for (const Server& server : zone_.get_servers()) {
      const double bytes = (*server_bytes)[server.index];
      seconds = std::max({seconds, divide(bytes, budgets.server_bandwidth),
                          divide(host_bytes[server.get_host()] += bytes, budgets.host_bandwidth),
                          divide(rack_bytes[server.get_rack()] += bytes, budgets.rack_bandwidth),
                          divide(zone_bytes += bytes, budgets.zone_bandwidth)});
    }
  }
  return seconds;
}

}  // namespace catena::recovery
