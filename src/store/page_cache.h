#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "store/allocator.h"
#include "store/block_map.h"
#include "store/geometry.h"
#include "store/store_io.h"

namespace catena {

// Loads, writes and evicts the pages of all block maps. A page is never overwritten in place: its
// old location stays intact while the latest checkpoint refers to it.
//
// If the page area runs out, the cache borrows blocks of the data area, which follows it on the
// disk: the page location page_blocks + n is the data location n.
class PageCache {
 public:
  using Page = BlockMap::Directory::iterator;
  using Pins = std::vector<std::shared_ptr<CachedPage>>;
  using FetchCallback = std::move_only_function<void(Pins)>;
  // Runs when a load has succeeded or has marked the page as damaged.
  using LoadHandler = std::move_only_function<void(BlockMap&, Page)>;
  struct Request {
    BlockMap* map;
    PageKeys keys;
  };
  using Requests = absl::InlinedVector<Request, 1>;

  PageCache(StoreIo& io, const StoreGeometry& geometry, std::uint64_t max_page_count);
  PageCache(const PageCache&) = delete;
  PageCache& operator=(const PageCache&) = delete;
  ~PageCache();

  void set_load_handler(LoadHandler handler) { load_handler_ = std::move(handler); }
  void set_max_page_count(std::uint64_t count) { max_page_count_ = count; }
  [[nodiscard]] std::uint64_t get_max_page_count() const { return max_page_count_; }
  // Reduces the cache by the memory of the overlays, but by at most half.
  void set_overlay_memory(std::uint64_t bytes) { overlay_page_count_ = bytes / kBlockSize; }
  // Returns the number of pages in all maps, cached or not.
  [[nodiscard]] std::uint64_t count_map_pages() const;
  [[nodiscard]] std::uint64_t get_page_count() const { return clean_.size() + dirty_.size(); }
  void release_spare_memory() { runs_.release_spare_memory(); }
  // Ends recovery. The arguments hold the locations of all pages in the page and the data area.
  void start_allocating(ReferenceCounts used_locations, absl::btree_set<Location> borrowed_blocks);
  // Borrows blocks from `data_allocator` or returns them, to keep a margin of locations without a
  // current page. If `is_urgent`, no checkpoint can free a location, so only free ones count.
  void adjust_borrowed_blocks(BlockAllocator& data_allocator, bool is_urgent);
  [[nodiscard]] const absl::btree_set<Location>& get_borrowed_blocks() const {
    return borrowed_blocks_;
  }

  // Loads the pages with the given first blocks, of which at least one is neither loaded nor
  // damaged. They stay in memory as long as the pins that `callback` receives.
  void fetch(const Requests& requests, FetchCallback callback);
  void fetch(BlockMap& map, const PageKeys& keys, FetchCallback callback) {
    fetch({{&map, keys}}, std::move(callback));
  }

  // Returns whether there is memory and disk space to modify a few more pages.
  [[nodiscard]] bool can_modify_pages() const;
  // Gives a new or damaged page an empty, dirty content.
  void create_page(BlockMap& map, Page page);
  void mark_dirty(PageSummary& summary);
  // Forgets a page that is not loading, which the caller then erases from its directory.
  void remove_page(PageSummary& summary);

  // Starts writing dirty pages beyond `dirty_page_limit` or 3/4 of the cache. Evicts clean pages.
  void make_progress(std::uint64_t dirty_page_limit);
  [[nodiscard]] bool is_clean() const { return dirty_.empty() && write_count_ == 0; }

  // Returns whether a checkpoint should run to free the locations of replaced pages.
  [[nodiscard]] bool needs_checkpoint() const;
  [[nodiscard]] bool has_free_locations() const;
  [[nodiscard]] bool is_area_full() const;
  // Declares that a new checkpoint refers to the current pages.
  void advance_generation();
  // Declares that the new checkpoint is durable.
  void finish_checkpoint();

 private:
  using PageList = std::list<std::shared_ptr<CachedPage>>;

  PageList& get_list(CachedPage::State state);
  void set_state(CachedPage& page, CachedPage::State state);
  void add_page(BlockMap& map, Page page, CachedPage::State state);
  Location allocate_location();
  void free_location(Location location);
  void release_location(PageSummary& summary);
  void read_adjacent_pages(Location location, std::vector<CachedPage*> pages);
  void read_page(CachedPage& cached, int attempt);
  [[nodiscard]] std::optional<std::vector<MapEntry>> decode_loaded_page(const CachedPage& cached,
                                                                        const Buffer& block) const;
  void finish_load(CachedPage& cached, std::optional<std::vector<MapEntry>> entries);
  void write_dirty_pages();
  void evict_clean_pages();
  void free_retired_locations(std::size_t max_count);
  [[nodiscard]] std::uint64_t count_available_locations() const;
  [[nodiscard]] std::uint64_t get_page_limit() const;

  StoreIo& io_;
  StoreGeometry geometry_;
  std::uint64_t max_page_count_;
  std::uint64_t overlay_page_count_ = 0;
  LoadHandler load_handler_;
  PageList clean_;
  PageList dirty_;  // Oldest first.
  PageList busy_;   // Loading or being written.
  std::optional<BlockAllocator> allocator_;
  absl::btree_set<Location> borrowed_blocks_;   // Data locations.
  std::vector<Location> free_borrowed_blocks_;  // The same.
  std::vector<Location> replaced_locations_;    // The newest checkpoint may refer to these.
  std::vector<Location> retiring_locations_;    // Free once the newest checkpoint is durable.
  bool is_checkpoint_durable_ = false;
  std::uint32_t generation_ = 1;
  RunBuilder runs_;
  unsigned write_count_ = 0;  // Batches in flight.
};

}  // namespace catena
