#include "store/memory_trimmer.h"

#include <malloc.h>

#include <algorithm>

namespace catena {
namespace {

constexpr Duration kIdlePeriod = 5s;
constexpr Duration kWriteBackDelay = 1s;
constexpr std::uint64_t kMinIdlePages = count_blocks(kMiB);

}  // namespace

void MemoryTrimmer::end_idle_period() {
  is_active_ = true;
  state_.cache.set_max_page_count(state_.options.map_cache_pages);
  timer_.start(kIdlePeriod, [this] { handle_timer(); });
}

void MemoryTrimmer::handle_timer() {
  if (std::exchange(is_active_, false)) {
    timer_.start(kIdlePeriod, [this] { handle_timer(); });
    return;
  }
  const std::uint64_t idle_pages =
      std::max(kMinIdlePages, get_proportional_cache_pages(state_.maps.get_used_blocks()));
  const bool has_spare_memory = state_.data.release_spare_memory();
  if (has_spare_memory || state_.cache.get_page_count() > idle_pages) {
    state_.cache.set_max_page_count(std::min(idle_pages, state_.options.map_cache_pages));
    state_.io.request_progress();
    timer_.start(kWriteBackDelay, [] { malloc_trim(0); });
  }
}

}  // namespace catena
