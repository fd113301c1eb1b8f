#include "store/memory_trimmer.h"

#include <malloc.h>

#include <algorithm>

#include "base/huge_page_pool.h"

namespace catena {
namespace {

constexpr Duration kIdlePeriod = 5s;
constexpr Duration kWriteBackDelay = 1s;
constexpr std::uint64_t kMinActivePages = count_blocks(64 * kMiB);
constexpr std::uint64_t kMinIdlePages = count_blocks(kMiB);
constexpr std::uint64_t kCacheBytesPerTebibyte = 600 * kMiB;

}  // namespace

void MemoryTrimmer::end_idle_period() {
  is_active_ = true;
  set_cache_limit(kMinActivePages);
  timer_.start(kIdlePeriod, [this] { handle_timer(); });
}

void MemoryTrimmer::handle_timer() {
  if (std::exchange(is_active_, false)) {
    timer_.start(kIdlePeriod, [this] { handle_timer(); });
    return;
  }
  set_cache_limit(kMinIdlePages);
  state_.io.request_progress();
  timer_.start(kWriteBackDelay, [this] {
    release_memory_();
    HugePagePool::get_thread_instance().release_memory();
    malloc_trim(0);
  });
}

void MemoryTrimmer::set_cache_limit(std::uint64_t min_page_count) {
  const std::uint64_t proportional_count =
      state_.maps.get_used_blocks() * (kCacheBytesPerTebibyte / kMiB) / (kTiB / kMiB);
  const std::uint64_t fixed_count = state_.options.map_cache_pages;
  state_.cache.set_max_page_count(fixed_count != 0 ? fixed_count
                                                   : std::max(min_page_count, proportional_count));
}

}  // namespace catena
