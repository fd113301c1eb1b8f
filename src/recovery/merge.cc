#include "recovery/merge.h"

#include <algorithm>
#include <limits>

#include "base/probe.h"

namespace catena::recovery {
namespace {

constexpr Interval kAllIndexes{1, std::numeric_limits<LogIndex>::max()};

IntervalSet get_missing_indexes(const Volume& volume, const Replica& replica) {
  if (volume.is_full(replica)) {
    return {};
  }
  if (replica.prepared_epoch == 0 || volume.is_divergent(replica)) {
    return {kAllIndexes};
  }
  IntervalSet indexes = replica.gaps;
  if (!replica.is_member() || replica.prepared_epoch < volume.epoch) {
    indexes.add({replica.last_index + 1, kAllIndexes.end});
  }
  return indexes;
}

bool adds_coverage(const Volume& volume, const Replica& replica, ReplicaList others) {
  others.erase(std::ranges::remove(others, &replica).begin(), others.end());
  IntervalSet indexes = find_uncovered_indexes(volume, others);
  indexes.remove_all(get_missing_indexes(volume, replica));
  return !indexes.empty();
}

}  // namespace

IntervalSet find_uncovered_indexes(const Volume& volume, const ReplicaList& replicas) {
  IntervalSet indexes{kAllIndexes};
  for (const Replica* replica : replicas) {
    indexes = indexes.intersect(get_missing_indexes(volume, *replica));
  }
  return indexes;
}

bool remove_redundant_member(const Volume& volume, ReplicaList& members) {
  ReplicaList candidates;
  std::ranges::copy_if(members, std::back_inserter(candidates), [&](const Replica* member) {
    return !adds_coverage(volume, *member, members);
  });
  if (candidates.empty()) {
    return false;
  }
  members.erase(std::ranges::find(members, std::ranges::max(candidates, {}, [](const auto* member) {
                                    return member->gaps.count_values();
                                  })));
  return true;
}

void add_merge_member(const Volume& volume, ReplicaList& members, const Replica& holder,
                      std::size_t max_member_count) {
  if (members.size() < max_member_count) {
    members.push_back(&holder);
  } else if (adds_coverage(volume, holder, members)) {
    count_probe("recovery.merge_at_member_limit");
    members.push_back(&holder);
    if (!remove_redundant_member(volume, members)) {
      members.pop_back();
    }
  }
}

bool is_sole_holder(const Zone& zone, const Volume& volume, ServerIndex server) {
  ReplicaList holders;
  for (const Replica& replica : volume.replicas) {
    if (!zone.is_destroyed(replica) &&
        (replica.is_member() || replica.role == ReplicaRole::kRetained)) {
      holders.push_back(&replica);
    }
  }
  const auto* holder = std::ranges::find(holders, server, &Replica::server);
  if (holder == holders.end()) {
    return false;
  }
  return (*holder)->has_status ? adds_coverage(volume, **holder, holders)
                               : std::ranges::none_of(holders, [&](const Replica* other) {
                                   return other != *holder && volume.is_full(*other);
                                 });
}

}  // namespace catena::recovery
