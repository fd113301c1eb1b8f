// The order in which copies and chain changes start.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <compare>
#include <cstdint>
#include <optional>

#include "recovery/zone.h"

namespace catena::recovery {

// Lower goes first: the number of full copies up to kCopyCount, or kScrubUrgency.
using Urgency = std::uint8_t;
inline constexpr Urgency kScrubUrgency = kCopyCount + 1;

// Follows the urgency, except that copies of the two kinds in the middle have ranks of their own.
enum class Rank : std::uint8_t {
  kFirstCopy,
  kSecondCopy,
  kCatchUp,      // Of a third copy. It is short, and a relief can take minutes.
  kSpaceRelief,  // See MoveKind::kRelief.
  kThirdCopy,
  kMove,
  kScrub,
};

// Orders work by rank, then by its arrival time plus a penalty in proportion to its size. Small
// copies therefore go first, and a large one is passed only for a bounded time.
struct Priority {
  Rank rank = Rank::kFirstCopy;
  Urgency urgency = 0;
  TimePoint virtual_time;

  auto operator<=>(const Priority&) const = default;
};
Priority make_priority(const Zone& zone, Urgency urgency, std::uint64_t bytes);
Priority make_copy_priority(const Zone& zone, const Volume& volume, const Replica& destination,
                            Urgency urgency, std::uint64_t bytes);
// For a chain change that a catch-up of `missed_bytes` follows. A larger one goes first, so that
// its copy overlaps the other changes.
Priority make_change_priority(const Zone& zone, Urgency urgency, std::uint64_t missed_bytes);

// A set of volumes in priority order.
class VolumeQueue {
 public:
  using Entry = std::pair<Priority, VolumeId>;

  // A queued volume keeps its position unless its urgency changes.
  void insert(VolumeId id, Priority priority);
  void erase(VolumeId id);
  // Returns the first entry, or the first one after `cursor`.
  [[nodiscard]] std::optional<Entry> find_next(const std::optional<Entry>& cursor) const;
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] bool contains(VolumeId id) const { return priorities_.contains(id); }
  [[nodiscard]] bool contains(VolumeId id, Urgency urgency) const;

 private:
  absl::btree_set<Entry> entries_;
  absl::flat_hash_map<VolumeId, Priority> priorities_;
};

}  // namespace catena::recovery
