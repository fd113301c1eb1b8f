#include "wire/rollback.h"

#include <algorithm>

namespace catena {
namespace {

constexpr int kMaxRollbackCount = 8;  // They are part of each replica's 4 KiB of metadata.

}  // namespace

std::uint64_t get_known_epoch(std::uint64_t previous_epoch, std::uint64_t activated_epoch,
                              const proto::ChainDecision& decision) {
  return decision.epoch() == activated_epoch ? previous_epoch
                                             : std::max(previous_epoch, activated_epoch);
}

LogPosition get_log_position(const proto::ReplicaStatus& status) {
  return {.prepared_epoch = status.prepared_epoch(),
          .known_epoch =
              get_known_epoch(status.previous_epoch(), status.activated_epoch(), status.decision()),
          .commit_index = status.commit_index()};
}

bool is_divergent(const LogPosition& position, const Rollbacks& rollbacks) {
  return std::ranges::any_of(rollbacks, [&](const proto::Rollback& rollback) {
    // A Prepare of the rollback's epoch or a later one, complete or not, has checked the replica.
    return std::max(position.prepared_epoch, position.known_epoch) < rollback.epoch() &&
           (position.known_epoch > rollback.previous_epoch() ||
            position.commit_index > rollback.last_index());
  });
}

bool is_divergent(const proto::ReplicaStatus& status, const proto::Volume& volume) {
  return status.previous_epoch() > volume.epoch() ||
         is_divergent(get_log_position(status), volume.rollbacks());
}

void append_rollback(Rollbacks& rollbacks, const proto::Rollback& rollback) {
  *rollbacks.Add() = rollback;
  if (rollbacks.size() > kMaxRollbackCount) {
    rollbacks[1].set_previous_epoch(rollbacks[0].previous_epoch());
    rollbacks[1].set_last_index(std::min(rollbacks[0].last_index(), rollbacks[1].last_index()));
    rollbacks.erase(rollbacks.begin());
  }
}

}  // namespace catena
