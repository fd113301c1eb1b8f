#include "recovery/copy_queue.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/check.h"
#include "base/probe.h"
#include "base/units.h"
#include "recovery/damage.h"
#include "wire/grant.h"

namespace catena::recovery {
namespace {

constexpr Duration kRenewalInterval = 1s;
constexpr Duration kRaiseInterval = 100ms;
// A copy that its preferred rate finishes within this time is not worth the messages of a raise.
constexpr Duration kShortCopyDuration = 500ms;
constexpr Duration kReportTimeout = 10s;
// A server's clock may run this much slower than the leader's over kGrantDuration.
constexpr Duration kExpiryMargin =
    from_seconds(to_seconds(kGrantDuration) * 2 * kMaxClockDrift / (1 - kMaxClockDrift));
// A raise must add this fraction to the rate, and a new grant needs this fraction of a budget
// unless it prefers less.
constexpr std::uint64_t kMinRaiseDivisor = 32;
constexpr std::uint64_t kMinRateDivisor = 16;
// A copy that needs longer is suspended for a more urgent one, or one this many times smaller.
constexpr Duration kLongCopyDuration = 4 * kGrantDuration;
constexpr std::uint64_t kPreemptionSizeRatio = 64;
constexpr Duration kInitialRetryDelay = 250ms;
constexpr std::uint32_t kMaxRetryDoublings = 5;

constexpr std::size_t kMaxZoneGrantCount = 4096;
constexpr std::size_t kMaxServerGrantCount = 32;
constexpr std::size_t kHeadScanCount = 256;
constexpr std::size_t kShortScanCount = 32;
constexpr std::size_t kCursorScanCount = 1024;
constexpr std::uint32_t kMaxFailureCount = 4;
constexpr Duration kFailedReplicaExclusion = 30s;
constexpr Duration kRefusalDuration = 10s;
constexpr std::uint64_t kScrubShareDivisor = 10;
constexpr Duration kMinScrubTimeout = 1h;  // An interval of seconds asks for a continuous scrub.
// Tenants may allocate this fraction of a server between the placement of a new copy and its grant
// without making the server refuse the copy.
constexpr std::uint64_t kGrowthDivisor = 200;

constexpr std::pair<Priority, CopyKey> kQueueHead{{.virtual_time = TimePoint::min()}, {}};

bool is_scrub(proto::Grant::Kind kind) { return kind == proto::Grant::SCRUB; }
bool is_backfill(proto::Grant::Kind kind) { return kind == proto::Grant::BACKFILL; }

Duration get_retry_delay(std::uint32_t failure_count) {
  return kInitialRetryDelay * (1U << std::min(failure_count - 1, kMaxRetryDoublings));
}

bool can_scrub(const Zone& zone, const Volume& volume, const Replica& replica) {
  return !volume.is_changing && volume.copy_count >= kMinMemberCount && volume.is_active(replica) &&
         volume.is_full(replica) && zone.is_present(replica);
}

// Keeps the first of `sources` after `replica`, in the cyclic order of the volume's replicas.
void keep_successor(ReplicaList& sources, const Replica* replica) {
  if (!sources.empty()) {
    const auto* successor = std::ranges::upper_bound(sources, replica);
    sources = {successor != sources.end() ? *successor : sources.front()};
  }
}

}  // namespace

std::uint64_t get_window_bytes(const RecoverySettings& settings, std::uint64_t bytes) {
  return std::min<std::uint64_t>(std::max(bytes, kBlockSize),
                                 get_smallest_budget(settings) * (kAdmissionWindow / 1s));
}

CopyQueue::CopyQueue(Zone& zone, std::uint64_t term, TimePoint first_grant_time)
    : zone_(zone),
      ledger_(zone),
      next_grant_id_((term << kGrantTermShift) + 1),
      first_grant_time_(first_grant_time) {}

void CopyQueue::set_backfills(VolumeId volume_id, const ReplicaList& destinations) {
  const Volume* volume = zone_.find_volume(volume_id);
  absl::InlinedVector<Key, 4> obsolete_keys;
  for (auto entry = copies_.lower_bound({volume_id});
       entry != copies_.end() && entry->first.volume_id == volume_id; ++entry) {
    const auto& [key, copy] = *entry;
    // A destination can report that it is full before it reports that its grant has finished.
    const Replica* replica = volume != nullptr ? volume->find_replica(key.destination) : nullptr;
    const bool is_finishing = copy.grant_id != 0 && replica != nullptr &&
                              volume->is_full(*replica) && zone_.is_present(*replica);
    const bool is_needed = !is_backfill(key.kind)
                               ? volume != nullptr
                               : std::ranges::count(destinations, replica) > 0 || is_finishing;
    if (!is_needed) {
      obsolete_keys.push_back(key);
    }
  }
  for (const Key& key : obsolete_keys) {
    remove_copy(key);
  }
  // A third copy waits for the second copies of other volumes.
  for (std::size_t index = 0; index < destinations.size(); ++index) {
    const Urgency urgency =
        volume->get_urgency(volume->copy_count == 0 ? 0 : volume->copy_count + index);
    add_or_update_copy({volume_id, destinations[index]->server}, *volume, *destinations[index],
                       urgency);
  }
  queue_due_scrubs(volume_id);
}

void CopyQueue::add_backfill(const Volume& volume, const Replica& destination) {
  add_or_update_copy({volume.id, destination.server}, volume, destination,
                     volume.get_urgency(volume.copy_count));
}

void CopyQueue::add_scrub(const Volume& volume) {
  for (const Replica& replica : volume.replicas) {
    const Key key{volume.id, replica.server, proto::Grant::SCRUB};
    due_scrubs_.insert(key);
    scrub_due_times_.try_emplace(key, zone_.now);
  }
  queue_due_scrubs(volume.id);
}

std::optional<Advice> CopyQueue::find_overdue_scrub() const {
  const Duration timeout = std::max(zone_.settings.scrub_interval, kMinScrubTimeout);
  for (const auto& [key, due_time] : scrub_due_times_) {
    const Volume* volume = zone_.find_volume(key.volume_id);
    if (zone_.now > due_time + timeout && zone_.settings.scrub_interval != 0s &&
        volume != nullptr && volume->is_healthy) {
      return Advice{
          key.volume_id,
          fmt::format("its scrub on {} has not finished within {}",
                      zone_.get_server(key.destination).view.id, format_duration(timeout)),
          zone_.settings.is_paused ? "catena recovery resume" : ""};
    }
  }
  return std::nullopt;
}

void CopyQueue::add_verification(const Volume& volume, const Replica& member) {
  const Key key{volume.id, member.server, proto::Grant::SCRUB};
  if (copies_.contains(key) && is_periodic(key)) {
    remove_copy(key);
  }
  const bool is_new = !copies_.contains(key);
  add_or_update_copy(key, volume, member, volume.get_urgency(volume.copy_count));
  if (is_new) {
    copies_.at(key).min_scrub_grant_id = next_grant_id_;
  }
}

void CopyQueue::queue_due_scrubs(VolumeId volume_id) {
  const Volume* volume = zone_.find_volume(volume_id);
  for (auto entry = scrub_due_times_.lower_bound({volume_id});
       entry != scrub_due_times_.end() && entry->first.volume_id == volume_id;) {
    const bool has_replica =
        volume != nullptr && volume->find_replica(entry->first.destination) != nullptr;
    entry = has_replica ? std::next(entry) : scrub_due_times_.erase(entry);
  }
  auto key = due_scrubs_.lower_bound({volume_id});
  while (key != due_scrubs_.end() && key->volume_id == volume_id) {
    const Replica* replica = volume != nullptr ? volume->find_replica(key->destination) : nullptr;
    if (replica == nullptr) {
      key = due_scrubs_.erase(key);
    } else if (can_scrub(zone_, *volume, *replica)) {
      if (!copies_.contains(*key)) {
        add_or_update_copy(*key, *volume, *replica, kScrubUrgency);
      }
      key = due_scrubs_.erase(key);
    } else {
      ++key;
    }
  }
}

void CopyQueue::update_repairs(const Volume& volume) {
  for (const Replica& replica : volume.replicas) {
    if (!find_repair_sources(zone_, volume, replica).empty()) {
      add_or_update_copy({volume.id, replica.server, proto::Grant::REPAIR}, volume, replica,
                         volume.get_urgency(subtract_saturating(volume.copy_count, 1)));
    }
  }
}

void CopyQueue::add_or_update_copy(const Key& key, const Volume& volume, const Replica& destination,
                                   Urgency urgency) {
  const auto [entry, is_new] = copies_.try_emplace(key);
  Copy& copy = entry->second;
  if (is_scrub(key.kind)) {
    scrub_count_ += is_new ? 1 : 0;
    copy.expected_bytes = volume.used_bytes;
  } else if (key.kind == proto::Grant::REPAIR) {
    copy.expected_bytes =
        std::min(volume.used_bytes, destination.damage->blocks.count_values() * kBlockSize);
  } else {
    const std::uint64_t bytes = volume.get_remaining_bytes(destination);
    copy.remaining_bytes = bytes;
    copy.expected_bytes =
        std::max(volume.get_allocation_bytes(destination), estimator_.estimate_bytes(bytes));
  }
  const Priority priority =
      make_copy_priority(zone_, volume, destination, urgency, copy.expected_bytes);
  if (!is_new && priority.rank == copy.priority.rank && priority.urgency == copy.priority.urgency) {
    return;
  }
  if (!is_new && copy.grant_id == 0) {
    dequeue(key, copy);
  }
  copy.priority = priority;
  if (copy.grant_id == 0) {
    enqueue(key, copy);
  }
}

void CopyQueue::remove_copy(const Key& key) {
  const auto entry = copies_.find(key);
  Copy& copy = entry->second;
  if (copy.grant_id != 0) {
    cancel_grant(copy.grant_id);
  } else {
    dequeue(key, copy);
  }
  scrub_count_ -= is_scrub(key.kind) ? 1 : 0;
  copies_.erase(entry);
}

void CopyQueue::enqueue(const Key& key, Copy& copy) {
  copy.grant_id = 0;
  copy.window_bytes = get_window_bytes(zone_.settings, copy.expected_bytes);
  waiting_window_bytes_[copy.priority.urgency] += copy.window_bytes;
  waiting_.emplace(copy.priority, key);
}

void CopyQueue::dequeue(const Key& key, Copy& copy) {
  CATENA_CHECK(copy.window_bytes <= waiting_window_bytes_[copy.priority.urgency],
               "volume={} waits with window_bytes={} of total={}", key.volume_id, copy.window_bytes,
               waiting_window_bytes_[copy.priority.urgency]);
  waiting_window_bytes_[copy.priority.urgency] -= std::exchange(copy.window_bytes, 0);
  waiting_.erase({copy.priority, key});
}

void CopyQueue::suspend_all() {
  for (const auto& [id, grant] : grants_) {
    if (!grant.is_cancelled) {
      suspend_grant(id);
    }
  }
}

void CopyQueue::handle_report(ServerIndex server, const proto::GrantReport& report) {
  const auto entry = grants_.find(report.id());
  if (entry == grants_.end() || entry->second.route.destination != server) {
    return;
  }
  Grant& grant = entry->second;
  const Key key = grant.key;
  const std::uint64_t new_bytes = subtract_saturating(report.copied_bytes(), grant.copied_bytes);
  grant.copied_bytes += new_bytes;
  copied_bytes_ += is_backfill(key.kind) ? new_bytes : 0;
  if (is_scrub(key.kind) && !grant.is_periodic) {
    // Its reports count only the blocks that it repairs, so it is assumed to use its rate.
    verified_bytes_ += static_cast<std::uint64_t>(static_cast<double>(grant.rate) *
                                                  to_seconds(zone_.now - grant.report_time));
  }
  grant.report_time = zone_.now;
  if (report.state() == proto::GrantReport::RUNNING) {
    return;
  }
  // The destination never resumes a grant that it has ended. It finishes after the last reply.
  const bool is_finished = report.state() == proto::GrantReport::FINISHED;
  grant.has_destination_stopped = true;
  if (is_finished) {
    scrub_due_times_.erase(key);
  }
  if (grant.is_cancelled) {
    if (is_finished || grant.has_source_stopped) {
      release_grant(report.id());
    }
    return;
  }

  const bool is_complete = is_finished && report.status().gaps().empty() && is_backfill(key.kind);
  Copy& copy = copies_.at(key);
  if (is_complete) {
    record_completion(grant);
  } else if (key.kind == proto::Grant::REPAIR) {
    record_repair(grant, copy, report.status());
  } else if (is_scrub(key.kind) && is_finished && !grant.is_periodic) {
    record_verification(key);
  } else if (is_backfill(key.kind) && (!is_finished || grant.copied_bytes == 0)) {
    record_failure(grant, copy, report.state() == proto::GrantReport::OUT_OF_SPACE);
  }
  if (is_finished) {
    release_grant(report.id());
  } else {
    cancel_grant(report.id());
  }
  enqueue(key, copy);
  const bool is_scrub_retried =
      is_scrub(key.kind) && !is_finished && ++copy.failure_count < kMaxFailureCount;
  if (is_scrub_retried) {
    copy.retry_time = zone_.now + get_retry_delay(copy.failure_count);
  } else if (is_complete || is_scrub(key.kind) ||
             (key.kind == proto::Grant::REPAIR && !report.status().has_damage())) {
    remove_copy(key);
  }
}

void CopyQueue::confirm_cancellation(ServerIndex source, std::uint64_t grant_id) {
  const auto entry = grants_.find(grant_id);
  if (entry == grants_.end() || entry->second.route.source != source) {
    return;
  }
  entry->second.has_source_stopped = true;
  if (entry->second.has_destination_stopped) {
    release_grant(grant_id);
  }
}

void CopyQueue::record_completion(const Grant& grant) {
  estimator_.record_size(grant.copied_bytes, grant.initial_remaining_bytes);
  if (grant.start_time) {
    estimator_.record_duration(grant.copied_bytes, grant.rate, zone_.now - *grant.start_time);
  }
}

void CopyQueue::record_verification(const Key& key) {
  if (Volume* volume = zone_.find_volume(key.volume_id)) {
    volume->is_verified = true;
    zone_.refresh_volume(*volume);
  }
}

// A repair stays queued until no source is left. It waits only if that is no nearer.
void CopyQueue::record_repair(const Grant& grant, Copy& copy, const proto::ReplicaStatus& status) {
  const Volume* volume = zone_.find_volume(grant.key.volume_id);
  const Replica* replica =
      volume != nullptr ? volume->find_replica(grant.key.destination) : nullptr;
  // An answer that helps replaces the asked servers by its source.
  const auto is_newly_asked = [&](std::uint32_t server) {
    return replica == nullptr || !replica->damage ||
           std::ranges::count(replica->damage->asked_servers, NodeId{server}) == 0;
  };
  if (std::ranges::any_of(status.damage().asked_servers(), is_newly_asked)) {
    copy.failure_count = 0;
  } else {
    copy.retry_time = zone_.now + get_retry_delay(++copy.failure_count);
  }
  copy.failed_source = grant.route.source;
}

void CopyQueue::record_failure(const Grant& grant, Copy& copy, bool is_out_of_space) {
  count_probe(is_out_of_space ? "recovery.grant_out_of_space" : "recovery.grant_failed");
  // A grant that ends at the reserve may have copied the same blocks as the one before it.
  copy.failure_count = grant.copied_bytes > 0 && !is_out_of_space ? 1 : copy.failure_count + 1;
  copy.failed_source = grant.route.source;
  if (is_out_of_space) {
    zone_.get_server(grant.route.destination).refusal_end = zone_.now + kRefusalDuration;
  }
  copy.retry_time = zone_.now + get_retry_delay(copy.failure_count);
  // A destination that keeps failing is replaced. Running out of space is the less likely to pass.
  Volume* volume = zone_.find_volume(grant.key.volume_id);
  Replica* replica = volume != nullptr ? volume->find_replica(grant.key.destination) : nullptr;
  if (replica == nullptr) {
    return;
  }
  // In a merge, each holder may have tombstones that release space.
  const bool is_merge = volume->copy_count == 0;
  const std::size_t max_failure_count =
      (kMaxFailureCount * (is_out_of_space ? 1 : 2)) + (is_merge ? volume->replicas.size() - 2 : 0);
  if (copy.failure_count >= max_failure_count) {
    volume->is_merge_short_of_space |= is_merge && is_out_of_space;
    abandon_destination(grant.key);
  }
}

void CopyQueue::abandon_destination(const Key& key) {
  Volume* volume = zone_.find_volume(key.volume_id);
  if (Replica* replica = volume != nullptr ? volume->find_replica(key.destination) : nullptr) {
    count_probe("recovery.destination_abandoned");
    replica->exclusion_end = zone_.now + kFailedReplicaExclusion;
    zone_.refresh_volume(*volume);
  }
}

std::vector<proto::Grant> CopyQueue::schedule(double required_share) {
  required_share_ = required_share;
  renew_grants();
  is_zone_exhausted_ = true;
  if (may_grant()) {
    raise_rates_to_preferred();
    start_grants();
    preempt_grants();
    if (!is_zone_exhausted_) {
      raise_rates_beyond_preferred();
    }
  }
  return std::exchange(messages_, {});
}

std::vector<proto::Grant> CopyQueue::reassign_bandwidth() {
  if (may_grant()) {
    // Otherwise each remainder of a budget would become a grant, with a burst of its own.
    raise_rates_to_preferred();
    WaitingEntry cursor = kQueueHead;
    start_grants_from(cursor, kShortScanCount);
  }
  return std::exchange(messages_, {});
}

bool CopyQueue::is_periodic(const Key& key) const {
  return is_scrub(key.kind) && copies_.at(key).priority.urgency == kScrubUrgency;
}

bool CopyQueue::may_grant() const {
  return !zone_.settings.is_paused && zone_.now >= first_grant_time_;
}

void CopyQueue::renew_grants() {
  std::vector<std::uint64_t> expired_ids;
  for (auto& [id, grant] : grants_) {
    if (grant.is_cancelled) {
      if (zone_.now >= grant.send_time + kGrantDuration + kExpiryMargin) {
        expired_ids.push_back(id);
      }
    } else if (zone_.now >= grant.send_time + kRenewalInterval) {
      if (zone_.now < grant.report_time + kReportTimeout &&
          zone_.get_server(grant.route.source).is_up() &&
          zone_.get_server(grant.route.destination).is_up()) {
        send_grant(id, grant);
      } else {
        count_probe("recovery.grant_abandoned");
        suspend_grant(id);
      }
    }
  }
  for (const std::uint64_t id : expired_ids) {
    release_grant(id);
  }
}

// Runs after every batch of reports, so it must not visit all grants. It precedes the new grants,
// so it leaves what is released to the waiting copies of a higher rank.
void CopyQueue::raise_rates_to_preferred() {
  const Rank waiting_rank = waiting_.empty() ? Rank::kScrub : waiting_.begin()->first.rank;
  for (auto id = throttled_grant_ids_.begin(); id != throttled_grant_ids_.end();) {
    const auto entry = grants_.find(*id);
    if (entry == grants_.end() || entry->second.rate >= entry->second.preferred_rate) {
      id = throttled_grant_ids_.erase(id);
    } else if (entry->second.rank > waiting_rank) {
      ++id;
    } else {
      raise_rate(*id++, entry->second, entry->second.preferred_rate);
    }
  }
}

void CopyQueue::raise_rates_beyond_preferred() {
  for (auto& [id, grant] : grants_) {
    // copied_bytes exceeds the others if the statuses were outdated.
    const std::uint64_t bytes =
        std::max({grant.initial_remaining_bytes, grant.expected_bytes, grant.copied_bytes});
    if (!grant.is_periodic && static_cast<double>(bytes) > static_cast<double>(grant.rate) *
                                                               to_seconds(kShortCopyDuration)) {
      raise_rate(id, grant, std::numeric_limits<std::uint64_t>::max());
    }
  }
}

// A rate is never lowered, because the source may miss the message.
void CopyQueue::raise_rate(std::uint64_t id, Grant& grant, std::uint64_t max_rate) {
  if (grant.is_cancelled || zone_.now < grant.send_time + kRaiseInterval) {
    return;
  }
  const std::uint64_t spare_rate = get_spare_rate(grant.key, grant.route);
  if (spare_rate < std::max(grant.rate / kMinRaiseDivisor, kBlockSize)) {
    return;
  }
  count_probe("recovery.grant_raised");
  const std::uint64_t rate = std::min(grant.rate + spare_rate, max_rate);
  scrub_rate_ += grant.is_periodic ? rate - grant.rate : 0;
  ledger_.remove_grant(grant.route, std::exchange(grant.rate, rate));
  ledger_.add_grant(grant.route, rate);
  grant.start_time.reset();
  send_grant(id, grant);
}

std::vector<std::uint64_t> CopyQueue::list_long_grants() const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, grant] : grants_) {
    if (!grant.is_cancelled &&
        copies_.at(grant.key).expected_bytes / grant.rate > kLongCopyDuration / 1s) {
      ids.push_back(id);
    }
  }
  return ids;
}

// Suspends long copies that hold a budget for which a more urgent or much smaller copy waits.
void CopyQueue::preempt_grants() {
  if (waiting_.empty() || zone_.now < next_preemption_time_ ||
      !zone_.settings.is_priority_enabled) {
    return;
  }
  next_preemption_time_ = zone_.now + kGrantDuration + kRenewalInterval;
  // Small periodic scrubs recur for ever, so they would keep a large one from finishing.
  const auto is_outranked = [&](const Copy& running, const Copy& waiting) {
    return waiting.priority.rank < running.priority.rank ||
           (waiting.priority.rank == running.priority.rank &&
            waiting.priority.rank != Rank::kScrub &&
            waiting.expected_bytes < running.expected_bytes / kPreemptionSizeRatio);
  };
  std::vector<std::uint64_t> long_grant_ids = list_long_grants();
  std::size_t scan_count = 0;
  for (auto entry = waiting_.begin(); entry != waiting_.end() && scan_count < kShortScanCount;
       ++entry, ++scan_count) {
    const Copy& waiting = copies_.at(entry->second);
    const Volume* volume = zone_.find_volume(entry->second.volume_id);
    const bool is_retry_urgent =
        waiting.priority.urgency < kMinMemberCount && zone_.now >= waiting.retry_time;
    if (volume == nullptr || (waiting.failure_count > 0 && !is_retry_urgent)) {
      continue;
    }
    const std::uint64_t min_rate = get_min_rate(entry->second, waiting.expected_bytes);
    const auto long_grant = std::ranges::find_if(long_grant_ids, [&](std::uint64_t id) {
      const Grant& grant = grants_.at(id);
      const Replica* source = volume->find_replica(grant.route.source);
      const auto is_route_blocked = [&](const Replica& replica) {
        const Route route = ledger_.make_route(replica.server, entry->second.destination,
                                               get_preferred_burst_bytes(waiting.expected_bytes));
        return replica.server != route.destination && volume->is_active(replica) &&
               ledger_.is_blocking(grant.route, route, min_rate);
      };
      const bool is_competing = is_zone_exhausted_ ||
                                grant.route.destination == entry->second.destination ||
                                (source != nullptr && volume->is_full(*source));
      return is_outranked(copies_.at(grant.key), waiting) &&
             (is_competing || std::ranges::any_of(volume->replicas, is_route_blocked));
    });
    if (long_grant != long_grant_ids.end()) {
      count_probe("recovery.grant_preempted");
      const WaitingEntry current = *entry;
      suspend_grant(*long_grant);
      long_grant_ids.erase(long_grant);
      entry = waiting_.find(current);
    }
  }
}

// The head of the queue is examined on each call. A cursor visits the rest, so that copies that
// wait for one busy server do not leave the budgets of the other servers unused.
void CopyQueue::start_grants() {
  is_scrub_share_used_ = false;
  WaitingEntry head_cursor = kQueueHead;
  is_zone_exhausted_ = !start_grants_from(head_cursor, kHeadScanCount);
  if (!is_zone_exhausted_ && waiting_.upper_bound(head_cursor) != waiting_.end()) {
    if (scan_cursor_ < head_cursor || waiting_.upper_bound(scan_cursor_) == waiting_.end()) {
      scan_cursor_ = head_cursor;
    }
    is_zone_exhausted_ = !start_grants_from(scan_cursor_, kCursorScanCount);
    if (is_zone_exhausted_) {
      scan_cursor_ = head_cursor;
    }
  }
}

// Returns false if the zone's budget ran out.
bool CopyQueue::start_grants_from(WaitingEntry& cursor, std::size_t max_count) {
  for (std::size_t count = 0; count < max_count; ++count) {
    const auto entry = waiting_.upper_bound(cursor);
    if (entry == waiting_.end()) {
      break;
    }
    cursor = *entry;
    const StartResult result = start_grant(cursor.second, copies_.at(cursor.second));
    if (result == StartResult::kZoneExhausted) {
      return false;
    }
    if (result == StartResult::kObsolete) {
      remove_copy(cursor.second);
      if (is_scrub(cursor.second.kind)) {
        due_scrubs_.insert(cursor.second);
        queue_due_scrubs(cursor.second.volume_id);  // Discards it if the replica is gone.
      }
    }
  }
  return true;
}

CopyQueue::StartResult CopyQueue::start_grant(const Key& key, Copy& copy) {
  const RecoverySettings& settings = zone_.settings;
  const std::uint64_t preferred_rate = get_preferred_rate(key, copy.expected_bytes);
  const std::uint64_t min_rate = get_min_rate(key, copy.expected_bytes);
  if (ledger_.get_available_zone_rate(get_preferred_burst_bytes(copy.expected_bytes)) < min_rate ||
      (grants_.size() >= kMaxZoneGrantCount && !settings.is_reflex_enabled)) {
    return StartResult::kZoneExhausted;
  }
  // Later scrubs wait too, or smaller ones would overtake this one for ever.
  is_scrub_share_used_ |=
      is_periodic(key) && scrub_rate_ + min_rate > settings.zone_bandwidth / kScrubShareDivisor;
  if (zone_.now < copy.retry_time || (is_periodic(key) && is_scrub_share_used_)) {
    return StartResult::kSkipped;
  }
  const Volume* volume = zone_.find_volume(key.volume_id);
  const Replica* destination = volume != nullptr ? volume->find_replica(key.destination) : nullptr;
  const bool is_at_gap_limit = destination != nullptr && is_backfill(key.kind) &&
                               zone_.is_at_gap_limit(*volume, *destination);
  if (volume != nullptr && volume->is_changing && !is_at_gap_limit) {
    // A change that waits for an operator must not keep other volumes out of the scrub queue.
    return is_scrub(key.kind) && zone_.now >= volume->change_time + kReportTimeout
               ? StartResult::kObsolete
               : StartResult::kSkipped;
  }
  if (destination == nullptr || !(volume->is_active(*destination) || is_at_gap_limit) ||
      !zone_.is_present(*destination) ||
      (key.kind == proto::Grant::REPAIR ? find_repair_sources(zone_, *volume, *destination).empty()
                                        : volume->is_full(*destination) == is_backfill(key.kind)) ||
      (is_scrub(key.kind) && volume->copy_count < kMinMemberCount)) {
    return StartResult::kObsolete;
  }
  const std::optional<Route> route = choose_route(*volume, *destination, key, copy);
  const std::uint64_t rate = route ? std::min(get_spare_rate(key, *route), preferred_rate) : 0;
  if (!route || rate < min_rate) {
    return StartResult::kSkipped;
  }
  issue_grant(key, copy, *volume, *route, rate);
  return StartResult::kStarted;
}

void CopyQueue::issue_grant(const Key& key, Copy& copy, const Volume& volume, const Route& route,
                            std::uint64_t rate) {
  CATENA_CHECK(copy.grant_id == 0 && rate != 0 && route.source != route.destination && may_grant(),
               "volume={} with grant_id={} gets rate={} from server={} to server={}", volume.id,
               copy.grant_id, rate, route.source, route.destination);
  const Replica& destination = *volume.find_replica(key.destination);
  dequeue(key, copy);
  copy.grant_id = next_grant_id_++;
  ledger_.add_grant(route, rate);
  scrub_rate_ += is_periodic(key) ? rate : 0;
  const Server& server = zone_.get_server(key.destination);
  const std::uint64_t floor_percent = volume.get_floor_percent(destination);
  std::uint64_t reserve_bytes =
      is_backfill(key.kind) ? volume.get_allocation_bytes(destination) : 0;
  if (volume.copy_count == 0) {
    // The size is only an estimate, so the merge starts with whatever space there is.
    reserve_bytes = std::min(reserve_bytes, server.get_headroom(floor_percent));
  }
  const std::uint64_t floor_bytes = std::max(
      server.get_floor_bytes(floor_percent) - (server.view.capacity_bytes / kGrowthDivisor),
      server.get_floor_bytes(kSpaceReservePercent));
  Grant& grant =
      grants_[copy.grant_id] = {.key = key,
                                .route = route,
                                .rank = copy.priority.rank,
                                .is_periodic = is_periodic(key),
                                .rate = rate,
                                .preferred_rate = get_preferred_rate(key, copy.expected_bytes),
                                .reserve_bytes = reserve_bytes,
                                .reserve_floor_bytes = reserve_bytes > 0 ? floor_bytes : 0,
                                .initial_remaining_bytes = copy.remaining_bytes,
                                .expected_bytes = copy.expected_bytes,
                                .report_time = zone_.now,
                                .start_time = zone_.now};
  if (rate < grant.preferred_rate) {
    throttled_grant_ids_.insert(copy.grant_id);
  }
  send_grant(copy.grant_id, grant);
}

// Prefers the source with the most spare bandwidth, and avoids the one that failed last. The
// sources of a merge or a repair hold different blocks, so after a failure they take turns.
std::optional<Route> CopyQueue::choose_route(const Volume& volume, const Replica& destination,
                                             const Key& key, const Copy& copy) {
  const bool is_repair = key.kind == proto::Grant::REPAIR;
  ReplicaList sources = is_repair ? find_repair_sources(zone_, volume, destination)
                                  : find_backfill_sources(zone_, volume, destination);
  if (is_backfill(key.kind) && copy.failure_count > 0) {
    // A source that is being repaired would fail the copy again, which counts against its
    // destination.
    const auto removed = std::ranges::remove_if(
        sources, [&](const Replica* source) { return is_being_repaired(zone_, volume, *source); });
    sources.erase(removed.begin(), removed.end());
  }
  if (is_scrub(key.kind)) {
    // The members compare in a ring, so that a block which only one has reaches all of them.
    keep_successor(sources, &destination);
  } else if ((volume.copy_count == 0 || is_repair) && copy.failure_count > 0) {
    keep_successor(sources, volume.find_replica(copy.failed_source));
  }
  std::optional<Route> best_route;
  std::uint64_t best_rate = 0;
  for (const Replica* source : sources) {
    const Route route = ledger_.make_route(source->server, key.destination,
                                           get_preferred_burst_bytes(copy.expected_bytes));
    if ((source->server == copy.failed_source && sources.size() > 1) ||
        (ledger_.get_server_grant_count(route) >= kMaxServerGrantCount &&
         !zone_.settings.is_reflex_enabled)) {
      continue;
    }
    if (const std::uint64_t rate = ledger_.get_available_rate(route); rate > best_rate) {
      best_rate = rate;
      best_route = route;
    }
  }
  return best_route;
}

std::uint64_t CopyQueue::get_preferred_rate(const Key& key, std::uint64_t bytes) const {
  const RecoverySettings& settings = zone_.settings;
  // Below this rate the limits on the number of grants would bind before any budget does.
  const std::uint64_t free_rate =
      std::min(settings.zone_bandwidth / kMaxZoneGrantCount,
               get_smallest_budget(settings) / (2 * kMaxServerGrantCount));
  const std::uint64_t budget = get_smallest_budget(settings);
  return std::min(std::max(estimator_.get_efficient_rate(bytes), free_rate),
                  is_periodic(key) ? budget / kScrubShareDivisor : budget);
}

std::uint64_t CopyQueue::get_min_rate(const Key& key, std::uint64_t bytes) const {
  return std::min(get_preferred_rate(key, bytes),
                  get_smallest_budget(zone_.settings) / kMinRateDivisor);
}

std::uint64_t CopyQueue::get_spare_rate(const Key& key, const Route& route) {
  const std::uint64_t rate = ledger_.get_available_rate(route);
  const std::uint64_t scrub_budget = zone_.settings.zone_bandwidth / kScrubShareDivisor;
  return is_periodic(key) ? std::min(rate, subtract_saturating(scrub_budget, scrub_rate_)) : rate;
}

void CopyQueue::send_grant(std::uint64_t id, Grant& grant) {
  proto::Grant& message = messages_.emplace_back();
  message.set_id(id);
  message.set_kind(grant.key.kind);
  message.set_volume_id(grant.key.volume_id);
  message.set_source(std::to_underlying(zone_.get_server(grant.route.source).view.id));
  message.set_destination(std::to_underlying(zone_.get_server(grant.route.destination).view.id));
  if (!grant.is_cancelled) {
    grant.send_time = zone_.now;
    message.set_bytes_per_second(grant.rate);
    // Yielding to the guests that fill a server would make their writes fail.
    const Volume* volume = zone_.find_volume(grant.key.volume_id);
    const double share = volume != nullptr && volume->is_moving_for_space() && !grant.is_periodic
                             ? 1
                             : required_share_;
    message.set_optional_bytes_per_second(
        static_cast<std::uint64_t>((1 - share) * static_cast<double>(grant.rate)));
    message.set_preferred_burst_bytes(grant.route.preferred_burst_bytes);
    message.set_min_scrub_grant_id(copies_.at(grant.key).min_scrub_grant_id);
    message.set_reserve_bytes(grant.reserve_bytes);
    message.set_reserve_floor_bytes(grant.reserve_floor_bytes);
    if (const Replica* source =
            volume != nullptr ? volume->find_replica(grant.route.source) : nullptr) {
      allow_lost_blocks(zone_, *volume, *source, message);
      message.set_has_no_better_source(copies_.at(grant.key).failure_count >=
                                       std::max<std::size_t>(volume->copy_count, 1));
    }
  }
}

void CopyQueue::cancel_grant(std::uint64_t id) {
  Grant& grant = grants_.at(id);
  grant.is_cancelled = true;
  scrub_rate_ -= grant.is_periodic ? grant.rate : 0;
  send_grant(id, grant);
}

void CopyQueue::suspend_grant(std::uint64_t id) {
  cancel_grant(id);
  const Key key = grants_.at(id).key;
  Copy& copy = copies_.at(key);
  copy.priority.virtual_time =
      make_priority(zone_, copy.priority.urgency, copy.expected_bytes).virtual_time;
  enqueue(key, copy);
}

void CopyQueue::release_grant(std::uint64_t id) {
  const auto entry = grants_.find(id);
  const Grant& grant = entry->second;
  ledger_.remove_grant(grant.route, grant.rate);
  scrub_rate_ -= grant.is_periodic && !grant.is_cancelled ? grant.rate : 0;
  grants_.erase(entry);
}

std::uint64_t CopyQueue::get_backlog_bytes(Urgency urgency) const {
  const auto urgent_bytes = std::span(waiting_window_bytes_).first(urgency + 1);
  return is_zone_exhausted_
             ? std::accumulate(urgent_bytes.begin(), urgent_bytes.end(), std::uint64_t{0})
             : 0;
}

std::optional<std::pair<ServerIndex, std::uint64_t>> CopyQueue::find_grant(
    VolumeId volume_id, ServerIndex destination) const {
  const auto entry = copies_.find({volume_id, destination});
  if (entry == copies_.end() || entry->second.grant_id == 0) {
    return std::nullopt;
  }
  const Grant& grant = grants_.at(entry->second.grant_id);
  return std::pair(grant.route.source, grant.rate);
}

void CopyQueue::add_to_status(RecoveryStatus& status) const {
  status.running_grant_count = copies_.size() - waiting_.size();
  status.granted_bytes_per_second = ledger_.get_zone_account().get_granted_rate();
  status.copied_bytes = copied_bytes_;
  ledger_.add_to_status(status);
}

}  // namespace catena::recovery
