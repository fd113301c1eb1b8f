#include "storage/live_block_counter.h"

namespace catena {
namespace {

constexpr std::uint64_t kMinUsedPercent = 75;  // The leader warns from 80%.
constexpr Duration kStepInterval = 10ms;       // A step reads at most 16 pages.
constexpr int kIdleFactor = 20;                // The pause after a pass, in its durations.
constexpr std::size_t kMaxIntervalCount = 4096;

}  // namespace

void LiveBlockCounter::handle_tick() {
  const TimePoint now = context_.loop.get_time();
  if (const SpaceUsage usage = context_.store.get_space_usage();
      now >= next_start_time_ &&
      usage.used_blocks * 100 >= usage.capacity_blocks * kMinUsedPercent) {
    start_time_ = now;
    next_start_time_ = TimePoint::max();
    volume_ = 0;
    start_next_replica();
  }
}

void LiveBlockCounter::start_next_replica() {
  for (auto entry = replicas_.upper_bound(volume_); entry != replicas_.end(); ++entry) {
    if (entry->second->needs_live_block_count()) {
      volume_ = entry->first;
      live_blocks_ = {.commit_index = entry->second->find_log()->get_commit_index()};
      timer_.start(kStepInterval, [this] { count_blocks(0); });
      return;
    }
  }
  const TimePoint now = context_.loop.get_time();
  next_start_time_ = now + (kIdleFactor * (now - start_time_));
}

void LiveBlockCounter::count_blocks(std::uint64_t first_block) {
  if (find_full_replica() == nullptr) {
    start_next_replica();
    return;
  }
  context_.store.find_allocated(
      volume_, kLiveView, {first_block, kMaxVolumeBlockCount}, kMaxIntervalCount,
      lifetime_.guard([this](const Result<AllocatedBlocks>& result) {
        if (Replica* replica = find_full_replica(); replica != nullptr && result) {
          live_blocks_.count += result->blocks.count_values();
          if (result->next_block < kMaxVolumeBlockCount) {
            timer_.start(kStepInterval, [this, next = result->next_block] { count_blocks(next); });
            return;
          }
          replica->set_live_blocks(live_blocks_);
        }
        start_next_replica();
      }));
}

Replica* LiveBlockCounter::find_full_replica() const {
  const auto entry = replicas_.find(volume_);
  const ReplicaLog* log = entry == replicas_.end() ? nullptr : entry->second->find_log();
  return log != nullptr && log->is_full() ? entry->second.get() : nullptr;
}

}  // namespace catena
