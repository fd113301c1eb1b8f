#include "recovery/change_queue.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"
#include "wire/grant.h"

namespace catena::recovery {
namespace {

// A change that waits for a witness or an operator stops counting against the in-flight limit.
constexpr Duration kInFlightTimeout = 10s;
// A failed placement visits every server, so their number per call is bounded.
constexpr std::size_t kMaxBusyCount = 16;
constexpr std::size_t kMaxBlockedCount = 128;
constexpr std::size_t kMaxRequestsPerCall = 2048;
// Within the fixed allowance of the heal deadline.
constexpr Duration kNewCopyRetryDelay = 16s;

Urgency get_urgency(const Volume& volume, const VolumePlan& plan) {
  // A copy that is under way counts, so that each volume gets a second copy before any gets a
  // third.
  return volume.get_urgency(std::max<std::size_t>(volume.copy_count, plan.targets.size()));
}

std::uint64_t sum_missed_bytes(const Volume& volume, const VolumePlan& plan) {
  std::uint64_t bytes = 0;
  for (const Replica* member : plan.members) {
    bytes += member->is_member() ? 0 : volume.get_remaining_bytes(*member);
  }
  return bytes;
}

}  // namespace

void ChangeQueue::update_volume(const Volume& volume, const VolumePlan& plan) {
  if (plan.change) {
    changes_.insert(volume.id, make_change_priority(zone_, volume.get_urgency(volume.copy_count),
                                                    sum_missed_bytes(volume, plan)));
  } else {
    changes_.erase(volume.id);
  }
  if (plan.new_copy_count == 0) {
    new_copies_.erase(volume.id);
    set_blocked(volume.id, std::nullopt);
  } else if (blocked_volumes_.contains(volume.id)) {
    set_blocked(volume.id, volume.used_bytes);
  } else {
    new_copies_.insert(volume.id,
                       make_priority(zone_, get_urgency(volume, plan), volume.used_bytes));
  }
}

void ChangeQueue::remove_volume(VolumeId id) {
  changes_.erase(id);
  new_copies_.erase(id);
  set_blocked(id, std::nullopt);
  finish_change(id);
}

void ChangeQueue::finish_change(VolumeId id) {
  if (const auto node = in_flight_.extract(id)) {
    in_flight_window_bytes_ -= node.mapped().window_bytes;
  }
}

void ChangeQueue::set_blocked(VolumeId id, std::optional<std::uint64_t> bytes) {
  if (const auto node = blocked_volumes_.extract(id)) {
    blocked_bytes_ -= node.mapped();
  }
  if (bytes) {
    blocked_volumes_.emplace(id, *bytes);
    blocked_bytes_ += *bytes;
  }
}

void ChangeQueue::retry_blocked_volumes() {
  std::uint64_t headroom = 0;
  for (const Server& server : zone_.get_servers()) {
    if (accepts_missing_copies(server)) {
      headroom = std::max(headroom, server.get_headroom(kNewCopyFloorPercent));
    }
  }
  headroom = std::min(headroom, hold_down_.get_copy_allowance());
  for (const auto& [id, bytes] : blocked_volumes_) {
    Volume* volume = zone_.find_volume(id);
    if (volume == nullptr) {
      continue;
    }
    // A volume with fewer than two copies may also fit where one of its replicas lies.
    const bool is_endangered = volume->copy_count < kMinMemberCount;
    if (is_endangered && plan_volume(zone_, *volume).change) {
      zone_.refresh_volume(*volume);
    } else if (is_endangered || (bytes <= headroom && headroom > 0)) {
      new_copies_.insert(
          id, make_priority(zone_, get_urgency(*volume, plan_volume(zone_, *volume)), bytes));
    }
  }
}

// Space has appeared, so the volumes that may fit now wait for bandwidth, and get a deadline.
void ChangeQueue::unblock_queued_volumes() {
  absl::erase_if(blocked_volumes_, [&](const auto& entry) {
    const bool is_queued = new_copies_.contains(entry.first);
    blocked_bytes_ -= is_queued ? entry.second : 0;
    return is_queued;
  });
}

std::vector<ChainRequest> ChangeQueue::schedule() {
  absl::erase_if(in_flight_, [&](const auto& entry) {
    const bool is_expired = zone_.now >= entry.second.start_time + kInFlightTimeout;
    in_flight_window_bytes_ -= is_expired ? entry.second.window_bytes : 0;
    return is_expired;
  });
  CATENA_CHECK((!in_flight_.empty() || in_flight_window_bytes_ == 0) &&
                   (!blocked_volumes_.empty() || blocked_bytes_ == 0),
               "in_flight_window_bytes={} blocked_bytes={} belong to no volume",
               in_flight_window_bytes_, blocked_bytes_);
  window_.begin_round(changes_.size() + new_copies_.size(), is_limited_);
  // New copies could otherwise use up the window while volumes with one copy wait to rejoin.
  start_queued_changes(Rank::kSecondCopy);
  if (!zone_.settings.is_paused && zone_.now >= next_admission_time_) {
    admit_new_copies();
  }
  start_queued_changes(Rank::kScrub);
  is_limited_ = !has_capacity();
  return std::exchange(requests_, {});
}

void ChangeQueue::start_queued_changes(Rank last_rank) {
  for (std::size_t count = 0; count < kMaxRequestsPerCall && has_capacity();) {
    const auto entry = changes_.find_next(std::nullopt);
    if (!entry || entry->first.rank > last_rank) {
      break;
    }
    for (const VolumeId id : list_batch(*entry)) {
      if (window_.may_run(in_flight_.size())) {
        start_queued_change(id);
        ++count;
      }
    }
  }
}

// Returns the volume of `entry`, and the equally urgent ones that wait to join the same server and
// have the same head. Their changes then share most messages.
std::vector<VolumeId> ChangeQueue::list_batch(const VolumeQueue::Entry& entry) const {
  std::vector<VolumeId> ids{entry.second};
  const Volume* volume = zone_.find_volume(entry.second);
  if (volume == nullptr) {
    return ids;
  }
  const auto* joining = std::ranges::find_if(volume->replicas, [&](const Replica& replica) {
    return !volume->is_active(replica) && zone_.is_present(replica);
  });
  if (joining != volume->replicas.end()) {
    std::ranges::copy_if(
        zone_.get_server(joining->server).volumes, std::back_inserter(ids), [&](VolumeId id) {
          return id != entry.second && changes_.contains(id, entry.first.urgency) &&
                 zone_.find_volume(id)->replicas.front().server == volume->replicas.front().server;
        });
  }
  return ids;
}

void ChangeQueue::start_queued_change(VolumeId id) {
  changes_.erase(id);
  // A volume that is changing or has changed is planned again in any case.
  Volume* volume = zone_.find_volume(id);
  if (volume == nullptr || volume->is_changing || volume->is_dirty) {
    return;
  }
  const VolumePlan plan = plan_volume(zone_, *volume);
  if (plan.change) {
    request_change(*volume, make_chain(zone_, *volume, plan.members), *plan.change);
  } else {
    zone_.refresh_volume(*volume);
  }
}

void ChangeQueue::admit_new_copies() {
  const std::uint64_t window_bytes = zone_.settings.zone_bandwidth * (kAdmissionWindow / 1s);
  std::size_t busy_count = 0;
  std::size_t blocked_count = 0;
  for (auto entry = new_copies_.find_next(std::nullopt);
       entry && has_capacity() && requests_.size() < kMaxRequestsPerCall &&
       busy_count < kMaxBusyCount && blocked_count < kMaxBlockedCount;
       entry = new_copies_.find_next(entry)) {
    if (in_flight_window_bytes_ + copies_.get_backlog_bytes(entry->first.urgency) >= window_bytes) {
      break;
    }
    Volume* volume = zone_.find_volume(entry->second);
    if (volume != nullptr && (volume->is_changing || volume->is_dirty)) {
      continue;
    }
    const AdmissionResult result =
        volume != nullptr ? admit_new_copy(*volume) : AdmissionResult::kDone;
    const bool is_blocked = result == AdmissionResult::kBlocked;
    if (!is_blocked && blocked_volumes_.contains(entry->second)) {
      unblock_queued_volumes();
    }
    set_blocked(entry->second, is_blocked ? std::optional(volume->used_bytes) : std::nullopt);
    blocked_count += is_blocked ? 1 : 0;
    if (result == AdmissionResult::kBusy) {
      ++busy_count;
    } else {
      new_copies_.erase(entry->second);
    }
  }
  if (busy_count == kMaxBusyCount) {
    next_admission_time_ = zone_.now + (kAdmissionWindow / 20);
  }
}

ChangeQueue::AdmissionResult ChangeQueue::admit_new_copy(Volume& volume) {
  VolumePlan plan = plan_volume(zone_, volume);
  if (plan.new_copy_count == 0) {
    return AdmissionResult::kDone;
  }
  const ServerIndex destination = choose_destination(volume, plan);
  if (destination == kNoServer && volume.has_move()) {
    for (Replica& replica : volume.replicas) {
      replica.move.reset();
    }
    zone_.refresh_volume(volume);
    return AdmissionResult::kDone;
  }
  if (destination == kNoServer) {
    count_probe("recovery.blocked_on_space");
    if (!std::exchange(volume.is_new_copy_blocked, true)) {
      zone_.refresh_volume(volume);
    }
    return AdmissionResult::kBlocked;
  }
  if (placement_.is_busy(zone_.get_server(destination), get_urgency(volume, plan))) {
    return AdmissionResult::kBusy;
  }
  volume.is_new_copy_blocked = false;

  // The new member takes over from the temporary ones, of which it may be one.
  const auto [first, last] = std::ranges::remove_if(plan.members, [&](const Replica* member) {
    return member->server == destination ||
           (member->is_temporary && !volume.is_full(*member) && volume.copy_count > 0);
  });
  plan.members.erase(first, last);
  PlannedChain members = make_chain(zone_, volume, plan.members);
  members.push_back({.server = zone_.get_server(destination).view.id});
  request_change(volume, std::move(members), ChangeReason::kNewCopy);
  const std::uint64_t window_bytes = get_window_bytes(zone_.settings, volume.used_bytes);
  in_flight_[volume.id].window_bytes = window_bytes;
  in_flight_window_bytes_ += window_bytes;
  hold_down_.consume_copy_allowance(volume.is_moving_for_space() ? 0 : volume.used_bytes);
  zone_.add_joining_replica(volume, destination);
  ++new_copy_count_;
  // A volume whose copies keep failing must not leave a replica on every server.
  if (++volume.new_copy_count > kCopyCount && !zone_.settings.is_reflex_enabled) {
    count_probe("recovery.new_copy_backoff");
    volume.next_new_copy_time = zone_.now + kNewCopyRetryDelay;
  }
  return AdmissionResult::kDone;
}

ServerIndex ChangeQueue::choose_destination(const Volume& volume, const VolumePlan& plan) {
  // A move returns the space that it takes.
  if (volume.used_bytes > hold_down_.get_copy_allowance() && !volume.is_moving_for_space()) {
    return kNoServer;
  }
  PlacementRequest request = make_new_copy_request(volume, plan);
  if (volume.is_merge_short_of_space) {
    return choose_merge_destination(volume, plan, std::move(request));
  }
  for (const Replica& replica : volume.replicas) {
    const ServerIndex destination = replica.move ? replica.move->destination : kNoServer;
    if (destination != kNoServer && std::ranges::count(request.peers, destination) == 0) {
      return placement_.is_eligible(zone_.get_server(destination), request) ? destination
                                                                            : kNoServer;
    }
  }
  for (const Replica* member : plan.members) {
    const Server& server = zone_.get_server(member->server);
    if (member->is_temporary && placement_.is_eligible(server, request) &&
        (volume.is_full(*member) ||
         (!placement_.is_busy(server) && placement_.has_best_spread(server, request.peers)))) {
      count_probe("recovery.convert_temporary_member");
      return member->server;
    }
  }
  return placement_.choose_server(request);
}

// The volume is larger than the free space of each member. Its recorded size may be too low, or too
// high after a trim, so a server that has merely more space is tried too.
ServerIndex ChangeQueue::choose_merge_destination(const Volume& volume, const VolumePlan& plan,
                                                  PlacementRequest request) {
  const ServerIndex best_server = find_member_with_most_space(zone_, volume, plan.members).server;
  const std::uint64_t min_bytes =
      zone_.get_usable_space(volume, best_server, kSpaceReservePercent) + kBlockSize;
  request.floor_percent = kSpaceReservePercent;
  request.bytes = std::max(volume.used_bytes, min_bytes);
  if (const ServerIndex server = placement_.choose_server(request); server != kNoServer) {
    return server;
  }
  request.bytes = min_bytes;
  return placement_.choose_server(request);
}

void ChangeQueue::request_change(Volume& volume, PlannedChain members, ChangeReason reason) {
  const auto is_unique = [&](const PlannedMember& member) {
    return std::ranges::count(members, member.server, &PlannedMember::server) == 1;
  };
  CATENA_CHECK(!volume.is_changing && members.size() >= kMinMemberCount &&
                   std::ranges::all_of(members, is_unique),
               "volume={} with is_changing={} is planned with member_count={}", volume.id,
               volume.is_changing, members.size());
  requests_.push_back({volume.id, std::move(members), reason});
  changes_.erase(volume.id);
  finish_change(volume.id);
  in_flight_[volume.id] = {.start_time = zone_.now};
  window_.record_start();
  zone_.set_changing(volume, true);
}

void ChangeQueue::add_to_status(RecoveryStatus& status) const {
  status.blocked_volume_count = blocked_volumes_.size();
  status.blocked_bytes = blocked_bytes_;
  status.new_copies_started = new_copy_count_;
}

}  // namespace catena::recovery
