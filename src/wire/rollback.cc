#include "wire/rollback.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>

namespace catena {
namespace {

constexpr int kMaxRollbackCount = 8;  // They are part of each replica's metadata.

// A Prepare of a rollback's epoch or a later one, complete or not, has checked the replica.
bool precedes(const LogPosition& position, const proto::Rollback& rollback) {
  return std::max(position.prepared_epoch, position.known_epoch) < rollback.epoch();
}

// An epoch acknowledges writes only once every member has activated it.
bool has_discarded_write(const LogPosition& position, const proto::Rollback& rollback) {
  return position.commit_index > rollback.last_index() ||
         (position.known_epoch > rollback.previous_epoch() &&
          position.known_epoch != rollback.unserved_epoch());
}

void merge_rollbacks(const proto::Rollback& earlier, proto::Rollback& later) {
  Rollbacks ends;
  *ends.Add() = earlier.merged_ends().empty() ? earlier : *earlier.merged_ends().begin();
  *ends.Add() = later.merged_ends().empty() ? later : *later.merged_ends().rbegin();
  later.mutable_merged_ends()->Swap(&ends);
  later.set_previous_epoch(std::min(earlier.previous_epoch(), later.previous_epoch()));
  later.set_last_index(std::min(earlier.last_index(), later.last_index()));
  later.set_is_assumed(earlier.is_assumed() && later.is_assumed());
}

// Does not consider the merges of version 0.3.0.
const proto::Rollback* find_evidence(const LogPosition& position, const Rollbacks& rollbacks) {
  const auto get_evidence = [](const proto::Rollback& rollback) {
    return rollback.is_assumed() ? nullptr : &rollback;
  };
  for (const proto::Rollback& rollback : rollbacks) {
    if (!precedes(position, rollback) || !has_discarded_write(position, rollback)) {
      continue;
    }
    if (rollback.merged_ends().empty()) {
      return get_evidence(rollback);
    }
    if (const proto::Rollback& first = *rollback.merged_ends().begin(); precedes(position, first)) {
      return get_evidence(first);
    }
    // A forgotten rollback may have discarded the write, with an accepted loss.
    const proto::Rollback& last = *rollback.merged_ends().rbegin();
    if (position.known_epoch < last.previous_epoch()) {
      return nullptr;
    }
    if (has_discarded_write(position, last)) {
      return get_evidence(last);
    }
  }
  return nullptr;
}

// Returns whether version 0.3.0 may have merged `rollback` from one before `position` and one after
// it. It has merged only in a full list, which never shrinks.
bool may_span_position(const proto::Rollback& rollback, const LogPosition& position,
                       const Rollbacks& rollbacks) {
  return rollbacks.size() >= kMaxRollbackCount && !rollback.is_single() &&
         position.known_epoch > rollback.previous_epoch();
}

}  // namespace

std::uint64_t get_known_epoch(std::uint64_t previous_epoch, std::uint64_t activated_epoch,
                              const proto::ChainDecision& decision) {
  // An exclusion's successor is skipped after an activation only if a disk was old or lost.
  return decision.epoch() == activated_epoch && !decision.is_exclusion()
             ? previous_epoch
             : std::max(previous_epoch, activated_epoch);
}

LogPosition get_log_position(const proto::ReplicaStatus& status) {
  return {.prepared_epoch = status.prepared_epoch(),
          .known_epoch =
              get_known_epoch(status.previous_epoch(), status.activated_epoch(), status.decision()),
          .commit_index = status.commit_index()};
}

const proto::Rollback* find_discarding_rollback(const LogPosition& position,
                                                const Rollbacks& rollbacks) {
  const auto first = std::ranges::find_if(rollbacks, [&](const proto::Rollback& rollback) {
    return precedes(position, rollback) && (position.known_epoch > rollback.previous_epoch() ||
                                            position.commit_index > rollback.last_index());
  });
  return first == rollbacks.end() ? nullptr : &*first;
}

const proto::Rollback* find_proven_rollback(const LogPosition& position,
                                            const Rollbacks& rollbacks) {
  const proto::Rollback* rollback = find_evidence(position, rollbacks);
  return rollback == nullptr || may_span_position(*rollback, position, rollbacks) ? nullptr
                                                                                  : rollback;
}

const proto::Rollback* find_unverified_rollback(const LogPosition& position,
                                                std::uint64_t last_index,
                                                const Rollbacks& rollbacks) {
  if (const proto::Rollback* evidence = find_evidence(position, rollbacks);
      evidence != nullptr && may_span_position(*evidence, position, rollbacks)) {
    return evidence;
  }
  const auto precedes_rollback = std::bind_front(precedes, position);
  auto rollback = std::ranges::find_if(rollbacks, precedes_rollback);
  if (rollback == rollbacks.end()) {
    return nullptr;
  }
  if (!rollback->merged_ends().empty()) {
    rollback = std::ranges::find_if(rollback->merged_ends(), precedes_rollback);
  }
  return rollback->is_unverified() && position.prepared_epoch >= rollback->previous_epoch() &&
                 last_index > rollback->last_index()
             ? &*rollback
             : nullptr;
}

bool is_divergent(const LogPosition& position, const Rollbacks& rollbacks) {
  return find_discarding_rollback(position, rollbacks) != nullptr;
}

bool is_divergent(const proto::ReplicaStatus& status, const proto::Volume& volume) {
  return status.previous_epoch() > volume.epoch() ||
         (status.decision().is_exclusion() && status.activated_epoch() > volume.epoch()) ||
         is_divergent(get_log_position(status), volume.rollbacks());
}

void append_rollback(Rollbacks& rollbacks, const proto::Rollback& rollback,
                     const google::protobuf::RepeatedPtrField<proto::RetainedReplica>& retained) {
  if (rollbacks.size() < kMaxRollbackCount) {
    for (proto::Rollback& earlier : rollbacks) {
      earlier.set_is_single(true);
    }
  }
  (*rollbacks.Add() = rollback).set_is_single(true);
  for (int index = rollbacks.size() - 1;
       index > 0 && rollbacks[index - 1].epoch() > rollback.epoch(); --index) {
    rollbacks.SwapElements(index - 1, index);
  }
  if (rollbacks.size() <= kMaxRollbackCount) {
    return;
  }
  // Counts the full and then all replicas between the rollbacks at `index - 1` and `index`. An
  // unknown disk can lie between them only if an epoch was activated there.
  const auto count_affected_replicas = [&](int index) {
    std::pair counts(0, 0);
    for (const proto::RetainedReplica& replica : retained) {
      if (replica.dropped_from_epoch() >= rollbacks[index - 1].epoch() &&
          replica.dropped_from_epoch() < rollbacks[index].epoch()) {
        counts.first += replica.was_full() ? 1 : 0;
        ++counts.second;
      }
    }
    const bool has_epoch_between =
        rollbacks[index - 1].previous_epoch() != rollbacks[index].previous_epoch();
    // Running clients have seen the epoch before the newest rollback, and would be stopped.
    return std::tuple(has_epoch_between && index == rollbacks.size() - 1, counts,
                      has_epoch_between);
  };
  const int index =
      std::ranges::min(std::views::iota(1, rollbacks.size()), {}, count_affected_replicas);
  merge_rollbacks(rollbacks[index - 1], rollbacks[index]);
  rollbacks.DeleteSubrange(index - 1, 1);
}

}  // namespace catena
