#include "store/page_cache.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/probe.h"
#include "store/log_format.h"

namespace catena {
namespace {

using State = CachedPage::State;

constexpr std::size_t kWriteBatchPages = 64;
constexpr unsigned kMaxWriteBatches = 2;
constexpr std::size_t kMaxEvictionSteps = 1024;  // In one iteration of the loop.
constexpr std::size_t kMaxFreeSteps = 2048;      // The same.
constexpr std::uint64_t kMaxPagesPerChange = 2;  // A split dirties two pages.
constexpr std::uint64_t kMaxMarginPages = 16384;

std::optional<std::vector<MapEntry>> decode_page(const Buffer& block, const PageSummary& summary,
                                                 Interval range, std::uint64_t data_blocks) {
  if (compute_crc32c(block.get_bytes()) != summary.stored.checksum) {
    return std::nullopt;
  }
  auto entries =
      decode_map_entries(block.slice(0, summary.entry_count * sizeof(MapEntry)), data_blocks);
  if (!entries || std::ranges::count_if(*entries, &MapEntry::is_data) != summary.data_count ||
      std::ranges::count_if(*entries, &MapEntry::is_lost) != summary.lost_count) {
    return std::nullopt;
  }
  for (const MapEntry& entry : *entries) {
    if (entry.get_begin() < range.begin || entry.get_end() > range.end ||
        entry.get_kind() == EntryKind::kHole) {
      return std::nullopt;
    }
    range.begin = entry.get_end();
  }
  return entries;
}

}  // namespace

PageCache::PageCache(StoreIo& io, const StoreGeometry& geometry, std::uint64_t max_page_count)
    : io_(io), geometry_(geometry), max_page_count_(max_page_count) {}

PageCache::~PageCache() {
  for (const auto& page : busy_) {
    page->load_waiters.clear();  // They own pins of their page.
  }
}

void PageCache::start_allocating(ReferenceCounts used_locations,
                                 absl::btree_set<Location> borrowed_blocks) {
  allocator_.emplace(geometry_.page_blocks, std::move(used_locations));
  borrowed_blocks_ = std::move(borrowed_blocks);
}

void PageCache::adjust_borrowed_blocks(BlockAllocator& data_allocator, bool is_urgent) {
  const std::uint64_t margin =
      std::clamp(geometry_.page_blocks / 32, 2 * kMaxPagesPerChange, kMaxMarginPages);
  const std::uint64_t pending_count =
      is_urgent ? 0 : replaced_locations_.size() + retiring_locations_.size();
  while (count_available_locations() + pending_count < margin &&
         data_allocator.get_free_count() != 0) {
    io_.request_progress_after_poll();
    const Location block = data_allocator.allocate();
    if (geometry_.page_blocks + block >= kNoLocation) {  // Only near the maximum capacity.
      data_allocator.free(block);
      return;
    }
    count_probe("store.data_block_borrowed");
    borrowed_blocks_.insert(block);
    free_borrowed_blocks_.push_back(block);
  }
  for (; !free_borrowed_blocks_.empty() && count_available_locations() > margin;
       free_borrowed_blocks_.pop_back()) {
    data_allocator.free(free_borrowed_blocks_.back());
    borrowed_blocks_.erase(free_borrowed_blocks_.back());
  }
}

void PageCache::fetch(const Requests& requests, FetchCallback callback) {
  struct Fetch {
    FetchCallback callback;
    Pins pins;
    std::size_t pending_count = 0;
  };
  const auto fetch = std::make_shared<Fetch>(Fetch{std::move(callback), {}});
  std::vector<CachedPage*> run;
  Location run_location = 0;
  const auto request_page = [&](BlockMap& map, std::uint32_t key) {
    const auto page = map.pages.find(key);
    if (page->second.cached == nullptr) {
      add_page(map, page, State::kLoading);
      if (page->second.stored.location != run_location + run.size()) {
        read_adjacent_pages(run_location, std::exchange(run, {}));
        run_location = page->second.stored.location;
      }
      run.push_back(page->second.cached);
    }
    CachedPage& cached = *page->second.cached;
    fetch->pins.push_back(*cached.position);
    if (cached.state == State::kLoading) {
      ++fetch->pending_count;
      cached.load_waiters.emplace_back([fetch] {
        if (--fetch->pending_count == 0) {
          fetch->callback(std::move(fetch->pins));
        }
      });
    }
  };
  for (const Request& request : requests) {
    for (const std::uint32_t key : request.keys) {
      request_page(*request.map, key);
    }
  }
  read_adjacent_pages(run_location, std::move(run));
  CATENA_CHECK(fetch->pending_count != 0, "all {} pages are loaded", fetch->pins.size());
}

bool PageCache::can_modify_pages() const {
  return dirty_.size() <= max_page_count_ && has_free_locations();
}

void PageCache::create_page(BlockMap& map, Page page) {
  release_location(page->second);
  page->second = {};
  add_page(map, page, State::kDirty);
}

void PageCache::mark_dirty(PageSummary& summary) {
  if (summary.stored.location != kNoLocation) {
    release_location(summary);
    set_state(*summary.cached, State::kDirty);
  }
}

void PageCache::remove_page(PageSummary& summary) {
  release_location(summary);
  if (CachedPage* cached = std::exchange(summary.cached, nullptr); cached != nullptr) {
    cached->map = nullptr;
    get_list(cached->state).erase(cached->position);
  }
}

void PageCache::make_progress(std::uint64_t dirty_page_limit) {
  free_retired_locations(kMaxFreeSteps);
  const std::uint64_t max_dirty_count = std::min(dirty_page_limit, get_page_limit() * 3 / 4);
  while (dirty_.size() > max_dirty_count && write_count_ < kMaxWriteBatches) {
    write_dirty_pages();
  }
  evict_clean_pages();
}

bool PageCache::needs_checkpoint() const {
  return !replaced_locations_.empty() &&
         replaced_locations_.size() + kMaxPagesPerChange > count_available_locations();
}

std::uint64_t PageCache::count_map_pages() const {
  return geometry_.page_blocks + borrowed_blocks_.size() - replaced_locations_.size() -
         retiring_locations_.size() - count_available_locations();
}

bool PageCache::has_free_locations() const {
  return count_available_locations() >= kMaxPagesPerChange;
}

bool PageCache::is_area_full() const {
  return replaced_locations_.empty() && retiring_locations_.empty() && !has_free_locations();
}

void PageCache::advance_generation() {
  free_retired_locations(retiring_locations_.size());
  is_checkpoint_durable_ = false;
  ++generation_;
  retiring_locations_ = std::exchange(replaced_locations_, {});
}

void PageCache::finish_checkpoint() {
  is_checkpoint_durable_ = true;
  free_retired_locations(kMaxFreeSteps);
}

void PageCache::free_retired_locations(std::size_t max_count) {
  if (!is_checkpoint_durable_) {
    return;
  }
  for (; max_count != 0 && !retiring_locations_.empty(); --max_count) {
    free_location(retiring_locations_.back());
    retiring_locations_.pop_back();
  }
  if (retiring_locations_.empty()) {
    retiring_locations_.shrink_to_fit();
  } else {
    io_.request_progress_after_poll();
  }
}

PageCache::PageList& PageCache::get_list(State state) {
  if (state == State::kClean) {
    return clean_;
  }
  return state == State::kDirty ? dirty_ : busy_;
}

void PageCache::set_state(CachedPage& page, State state) {
  PageList& list = get_list(state);
  list.splice(list.end(), get_list(page.state), page.position);
  page.state = state;
}

void PageCache::add_page(BlockMap& map, Page page, State state) {
  PageList& list = get_list(state);
  CachedPage& cached = *list.emplace_back(std::make_shared<CachedPage>());
  cached.state = state;
  cached.first_block = page->first;
  cached.map = &map;
  cached.position = std::prev(list.end());
  page->second.cached = &cached;
}

Location PageCache::allocate_location() {
  if (allocator_->get_free_count() != 0) {
    return allocator_->allocate();
  }
  const Location block = free_borrowed_blocks_.back();
  free_borrowed_blocks_.pop_back();
  return geometry_.page_blocks + block;
}

void PageCache::free_location(Location location) {
  if (location < geometry_.page_blocks) {
    allocator_->free(location);
  } else {
    free_borrowed_blocks_.push_back(location - geometry_.page_blocks);
  }
}

void PageCache::release_location(PageSummary& summary) {
  const Location location = std::exchange(summary.stored.location, kNoLocation);
  if (location == kNoLocation) {
    return;
  }
  const bool is_being_written =
      summary.cached != nullptr && summary.cached->state == State::kWriting;
  if (summary.write_generation == generation_ && !is_being_written) {
    free_location(location);
  } else {
    replaced_locations_.push_back(location);
  }
}

// A page that the shared request fails to deliver is read by itself.
void PageCache::read_adjacent_pages(Location location, std::vector<CachedPage*> pages) {
  if (pages.size() <= 1) {
    std::ranges::for_each(pages, [this](CachedPage* cached) { read_page(*cached, 1); });
    return;
  }
  count_probe("store.pages_read_together");
  const Buffer blocks = Buffer::allocate_aligned(pages.size() * kBlockSize);
  io_.read(geometry_.get_page_offset() + (location * kBlockSize), blocks,
           [this, pages = std::move(pages), rest = blocks](const Status& status) mutable {
             for (CachedPage* cached : pages) {
               const Buffer block = rest.take_prefix(kBlockSize);
               auto entries = status ? decode_loaded_page(*cached, block) : std::nullopt;
               entries ? finish_load(*cached, std::move(entries)) : read_page(*cached, 1);
             }
           });
}

std::optional<std::vector<MapEntry>> PageCache::decode_loaded_page(const CachedPage& cached,
                                                                   const Buffer& block) const {
  const auto page = cached.map->pages.find(cached.first_block);
  return decode_page(block, page->second, cached.map->get_page_range(page),
                     geometry_.get_data_blocks());
}

void PageCache::read_page(CachedPage& cached, int attempt) {
  const Location location = cached.map->pages.at(cached.first_block).stored.location;
  const Buffer block = Buffer::allocate_aligned(kBlockSize);
  io_.read(geometry_.get_page_offset() + (location * kBlockSize), block,
           [this, &cached, block, attempt](const Status& status) {
             auto entries = status ? decode_loaded_page(cached, block) : std::nullopt;
             if (!entries && attempt < kMaxDiskAttemptCount) {
               io_.retry_later(attempt,
                               [this, &cached, attempt] { read_page(cached, attempt + 1); });
               return;
             }
             PageSummary& summary = cached.map->pages.at(cached.first_block);
             summary.is_unreadable = !status && summary.max_version != 0;
             finish_load(cached, std::move(entries));
           });
}

void PageCache::finish_load(CachedPage& cached, std::optional<std::vector<MapEntry>> entries) {
  BlockMap& map = *cached.map;
  const auto page = map.pages.find(cached.first_block);
  std::vector<Callback> waiters = std::exchange(cached.load_waiters, {});
  if (entries) {
    cached.entries = std::move(*entries);
    set_state(cached, State::kClean);
  } else {
    count_probe("store.page_damaged");
    page->second.is_damaged = true;
    page->second.cached = nullptr;
    busy_.erase(cached.position);
  }
  load_handler_(map, page);
  for (Callback& waiter : waiters) {
    waiter();
  }
}

void PageCache::write_dirty_pages() {
  std::vector<std::pair<std::shared_ptr<CachedPage>, Location>> batch;
  for (auto page = dirty_.begin(); page != dirty_.end() && batch.size() < kWriteBatchPages;
       ++page) {
    batch.emplace_back(*page, kNoLocation);
  }
  // Neighbours get adjacent locations, so that one request can load them again.
  std::ranges::sort(batch, {}, [](const auto& item) {
    return std::pair(item.first->map->id, item.first->first_block);
  });
  for (auto& [page, location] : batch) {
    CachedPage& cached = *page;
    PageSummary& summary = cached.map->pages.at(cached.first_block);
    location = allocate_location();
    const ByteSpan block = runs_.add_block(location, std::as_bytes(std::span(cached.entries)));
    summary.stored = {location, compute_crc32c(block)};
    summary.write_generation = generation_;
    set_state(cached, State::kWriting);
  }
  ++write_count_;
  io_.write_runs(geometry_.get_page_offset(), runs_.take_runs(), Durability::kCached,
                 [this, batch = std::move(batch)] {
                   --write_count_;
                   for (const auto& [cached, location] : batch) {
                     if (cached->map != nullptr &&
                         cached->map->pages.at(cached->first_block).stored.location == location) {
                       set_state(*cached, State::kClean);
                     }
                   }
                 });
}

void PageCache::evict_clean_pages() {
  const std::size_t step_count = std::min(2 * clean_.size(), kMaxEvictionSteps);
  for (std::size_t step = 0; !clean_.empty() && get_page_count() > get_page_limit(); ++step) {
    if (step == step_count) {
      if (step == kMaxEvictionSteps) {
        io_.request_progress_after_poll();
      }
      return;
    }
    CachedPage& cached = *clean_.front();
    if (std::exchange(cached.is_referenced, false) || clean_.front().use_count() > 1) {
      set_state(cached, State::kClean);
    } else {
      cached.map->pages.at(cached.first_block).cached = nullptr;
      clean_.pop_front();
    }
  }
}

std::uint64_t PageCache::get_page_limit() const {
  return max_page_count_ - std::min(overlay_page_count_, max_page_count_ / 2);
}

// Returns the free locations that remain after each dirty page has received one.
std::uint64_t PageCache::count_available_locations() const {
  return allocator_->get_free_count() + free_borrowed_blocks_.size() - dirty_.size();
}

}  // namespace catena
