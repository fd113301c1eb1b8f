#include "store/discarder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace catena {
namespace {

constexpr std::uint64_t kMaxRunBlocks = count_blocks(32 * kMiB);
// A run takes at most this fraction of the free blocks, so that writes do not wait for it.
constexpr std::uint64_t kFreeSpaceDivisor = 4;
constexpr std::uint64_t kMinFreeBlocks = kFreeSpaceDivisor * ReferenceCounts::kWordBits;
constexpr Duration kMinPause = 100ms;
// A discard may delay other requests, so it runs for under 1% of the time.
constexpr int kPauseFactor = 200;
constexpr Duration kMaxPause = 1min;

}  // namespace

void Discarder::make_progress() {
  if (state_.options.discards_free_space && !has_failed_ && !is_discarding_ &&
      !timer_.is_running() && allocator_.has_discardable_regions() &&
      allocator_.get_free_count() >= kMinFreeBlocks) {
    timer_.start(kMinPause, [this] { discard_next_run(); });
  }
}

void Discarder::discard_next_run() {
  if (state_.io.get_failure()) {
    return;
  }
  const Interval locations = allocator_.take_discardable_run(
      std::min(kMaxRunBlocks, allocator_.get_free_count() / kFreeSpaceDivisor));
  if (locations.begin == locations.end) {
    make_progress();
    return;
  }
  count_probe("store.discard");
  is_discarding_ = true;
  const EventLoop& loop = state_.io.get_loop();
  state_.io.discard(state_.superblock.geometry.get_data_offset() + (locations.begin * kBlockSize),
                    (locations.end - locations.begin) * kBlockSize,
                    [this, locations, &loop, start_time = loop.get_time()](const Status& status) {
                      finish_discard(locations, loop.get_time() - start_time, status);
                    });
}

void Discarder::finish_discard(Interval locations, Duration duration, const Status& status) {
  is_discarding_ = false;
  allocator_.release_discarded_run(locations);
  if (!status) {
    has_failed_ = true;
    spdlog::info("free space is no longer discarded: {}", status.error().message);
  } else if (allocator_.has_discardable_regions()) {
    timer_.start(std::clamp(duration * kPauseFactor, kMinPause, kMaxPause),
                 [this] { discard_next_run(); });
  }
}

}  // namespace catena
