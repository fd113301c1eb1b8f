#include "recovery/priority.h"

#include <algorithm>
#include <array>

#include "recovery/budget.h"

namespace catena::recovery {
namespace {

// A copy is passed by later, smaller ones for this many times its own duration.
constexpr double kSizePenaltyFactor = 4;
// A catch-up shares its budgets with others, so it may take this many times its own duration.
constexpr double kCatchUpAdvanceFactor = 64;
constexpr std::array<Rank, kScrubUrgency + 1> kRanksByUrgency{
    Rank::kFirstCopy, Rank::kSecondCopy, Rank::kThirdCopy, Rank::kMove, Rank::kScrub};

Priority make_shifted_priority(const Zone& zone, Urgency urgency, std::uint64_t bytes,
                               double factor) {
  if (!zone.settings.is_priority_enabled) {
    urgency = std::max<Urgency>(urgency, kCopyCount);
    return {kRanksByUrgency.at(urgency), urgency, zone.now};
  }
  const double seconds =
      static_cast<double>(bytes) / static_cast<double>(get_smallest_budget(zone.settings));
  return {kRanksByUrgency.at(urgency), urgency, zone.now + from_seconds(factor * seconds)};
}

}  // namespace

Priority make_priority(const Zone& zone, Urgency urgency, std::uint64_t bytes) {
  return make_shifted_priority(zone, urgency, bytes, kSizePenaltyFactor);
}

Priority make_copy_priority(const Zone& zone, const Volume& volume, const Replica& destination,
                            Urgency urgency, std::uint64_t bytes) {
  Priority priority = make_priority(zone, urgency, bytes);
  if (priority.rank == Rank::kSecondCopy && volume.copy_count >= kMinMemberCount &&
      volume.is_moving_for_space()) {
    priority.rank = Rank::kSpaceRelief;
  }
  if ((priority.rank == Rank::kSpaceRelief || priority.rank == Rank::kThirdCopy) &&
      !volume.is_full(destination) && !destination.is_new()) {
    priority.rank = Rank::kCatchUp;
  }
  return priority;
}

Priority make_change_priority(const Zone& zone, Urgency urgency, std::uint64_t missed_bytes) {
  return make_shifted_priority(zone, urgency, missed_bytes, -kCatchUpAdvanceFactor);
}

void VolumeQueue::insert(VolumeId id, Priority priority) {
  const auto known = priorities_.find(id);
  if (known == priorities_.end() || known->second.urgency != priority.urgency) {
    erase(id);
    priorities_.emplace(id, priority);
    entries_.emplace(priority, id);
  }
}

void VolumeQueue::erase(VolumeId id) {
  if (const auto node = priorities_.extract(id)) {
    entries_.erase({node.mapped(), id});
  }
}

std::optional<VolumeQueue::Entry> VolumeQueue::find_next(const std::optional<Entry>& cursor) const {
  const auto next = cursor ? entries_.upper_bound(*cursor) : entries_.begin();
  return next == entries_.end() ? std::nullopt : std::optional(*next);
}

bool VolumeQueue::contains(VolumeId id, Urgency urgency) const {
  const auto known = priorities_.find(id);
  return known != priorities_.end() && known->second.urgency == urgency;
}

}  // namespace catena::recovery
