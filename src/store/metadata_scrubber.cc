#include "store/metadata_scrubber.h"

#include "base/probe.h"

namespace catena {
namespace {

constexpr Duration kRewriteRetryDelay = 100ms;

}  // namespace

void MetadataScrubber::scrub_replica(const LayerStack& layers) {
  // A round begins when a volume is scrubbed again. One checkpoint replaces the shared structures.
  if (scrubbed_volumes_.empty() || !scrubbed_volumes_.insert(layers.get_volume()).second) {
    scrubbed_volumes_ = {layers.get_volume()};
    checkpoints_.request_full_checkpoint();
  }
  for (const auto& map : layers.get_maps()) {
    verify_cached_pages(map, map->pages.begin());
  }
}

void MetadataScrubber::verify_cached_pages(const std::shared_ptr<BlockMap>& map,
                                           BlockMap::Directory::iterator page) {
  page = std::find_if(page, map->pages.end(), [](const auto& candidate) {
    const CachedPage* cached = candidate.second.cached;
    return cached != nullptr && cached->state == CachedPage::State::kClean;
  });
  if (page == map->pages.end() || state_.io.get_failure()) {
    return;
  }
  const StoredBlock stored = page->second.stored;
  const Buffer block = Buffer::allocate_aligned(kBlockSize);
  state_.io.read(
      state_.superblock.geometry.get_page_offset() + (stored.location * kBlockSize), block,
      [this, map, stored, block, pin = *page->second.cached->position](const Status& status) {
        handle_page_read(map, pin->first_block,
                         status && compute_crc32c(block.get_bytes()) == stored.checksum);
      });
}

void MetadataScrubber::handle_page_read(const std::shared_ptr<BlockMap>& map, std::uint32_t key,
                                        bool is_intact) {
  if (const auto page = map->pages.find(key);
      !is_intact && page != map->pages.end() && page->second.is_loaded()) {
    if (!state_.maps.can_merge()) {
      state_.io.start_timer(kRewriteRetryDelay, [this, map, key] {
        verify_cached_pages(map, map->pages.lower_bound(key));
      });
      return;
    }
    count_probe("store.cached_page_rewritten");
    state_.cache.mark_dirty(page->second);
    checkpoints_.request_full_checkpoint();
  }
  verify_cached_pages(map, map->pages.upper_bound(key));
}

}  // namespace catena
