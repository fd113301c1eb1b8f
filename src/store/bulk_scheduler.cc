#include "store/bulk_scheduler.h"

#include <memory>

#include "base/probe.h"

namespace catena {
namespace {

constexpr std::uint64_t kMaxInFlightBlocks = count_blocks(4 * kMiB);
constexpr std::uint64_t kMaxContendedBlocks = count_blocks(512 * kKiB);
static_assert(kMaxContendedBlocks >= kMaxTransferBlockCount);
constexpr Duration kContentionDuration = 1s;

}  // namespace

void BulkScheduler::record_request(VolumeId volume, std::uint64_t block_count) {
  if (block_count != 0 && block_count < kMinBulkBlocks && volume != last_bulk_volume_) {
    contention_end_time_ = io_.get_loop().get_time() + kContentionDuration;
  }
}

bool BulkScheduler::try_start(VolumeId volume, std::uint64_t block_count) {
  if (block_count < kMinBulkBlocks) {
    return !queues_.contains(volume);
  }
  last_bulk_volume_ = volume;
  return queues_.empty() && try_admit(block_count);
}

void BulkScheduler::enqueue(VolumeId volume, std::uint64_t block_count, Callback start) {
  std::deque<Operation>& queue = queues_[volume];
  if (queue.empty()) {
    count_probe("store.bulk_waited");
    service_order_.push_back(volume);
  }
  queue.push_back({block_count, std::move(start)});
}

void BulkScheduler::run_after_queues(Callback callback) {
  if (queues_.empty()) {
    callback();
    return;
  }
  const auto pending =
      std::make_shared<std::pair<std::size_t, Callback>>(queues_.size(), std::move(callback));
  for (auto& [volume, queue] : queues_) {
    queue.push_back({0, [pending] {
                       if (--pending->first == 0) {
                         pending->second();
                       }
                     }});
  }
}

void BulkScheduler::make_progress() {
  while (!service_order_.empty()) {
    const VolumeId volume = service_order_.front();
    std::deque<Operation>& queue = queues_.at(volume);
    if (!try_admit(queue.front().block_count)) {
      return;
    }
    // An operation leaves the queue afterwards, so that calls from its callback queue behind it.
    for (bool is_next_due = true; is_next_due;) {
      queue.front().start();
      queue.pop_front();
      is_next_due = !queue.empty() && queue.front().block_count < kMinBulkBlocks;
    }
    service_order_.pop_front();
    if (queue.empty()) {
      queues_.erase(volume);
    } else {
      service_order_.push_back(volume);
    }
  }
}

bool BulkScheduler::try_admit(std::uint64_t block_count) {
  const bool is_contended = io_.get_loop().get_time() < contention_end_time_;
  // Nothing becomes durable after a failure, but the queries that wait must still complete.
  if (in_flight_blocks_ + block_count > (is_contended ? kMaxContendedBlocks : kMaxInFlightBlocks) &&
      !io_.get_failure()) {
    return false;
  }
  in_flight_blocks_ += block_count;
  return true;
}

}  // namespace catena
