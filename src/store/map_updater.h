#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "store/mapped_blocks.h"
#include "store/merge_policy.h"
#include "store/open.h"
#include "store/page_cache.h"

namespace catena {

struct DamagedPage {
  std::shared_ptr<BlockMap> map;
  Interval range;
};

// Returns the failure of a store whose checkpoint contradicts the data entry in a page of `map`.
Error describe_unallocated_block(const BlockMap& map, const MapEntry& entry);

// Owns the block maps and makes every change to them. A change never waits: if its page cannot be
// modified now, it enters the overlay, and a background merge loads the page and applies it.
// While the MergePolicy defers merges, a cursor circles over each map and merges only the entries
// beyond the map's limit. Entries without data are never deferred, because they free space.
class MapUpdater {
 public:
  // Runs when a page of a map that is not removed was found damaged.
  using DamageHandler = std::move_only_function<void(BlockMap&, PageCache::Page)>;

  MapUpdater(StoreIo& io, PageCache& cache, ReleaseQueue& releases, const StoreGeometry& geometry,
             const StoreOptions& options);

  void set_damage_handler(DamageHandler handler) { damage_handler_ = std::move(handler); }
  // `base_map` is the lowest map of the replica, or null for that map itself.
  std::shared_ptr<BlockMap> create_map(VolumeId volume, LogIndex first_version,
                                       const BlockMap* base_map = nullptr);
  // Releases the blocks of `map` in the background, and then unregisters it.
  void remove_map(BlockMap& map);
  // Replaces whatever `map` holds in the range of `entry`, and releases the replaced data.
  void put(BlockMap& map, const MapEntry& entry);
  // Puts a hole, and merges it at once as far as its pages are loaded. In an exhausted store it
  // frees the pages that it empties instead.
  void erase_entries(BlockMap& map, Interval range);

  void set_tombstone_merging(BlockMap& map, TombstoneMerging merging);
  void update_repair_space(BlockMap& map, void (RepairSpace::*update)(std::uint64_t),
                           std::uint64_t block_count);
  // Returns the sum of RepairSpace::count_reserved_blocks over all maps.
  [[nodiscard]] std::uint64_t get_reserved_blocks() const { return reserved_blocks_; }

  // While frozen, no page and no mapped reference changes. The initial state is frozen.
  void set_frozen(bool is_frozen) { is_frozen_ = is_frozen; }
  void make_progress();
  // Returns whether background work remains that depends neither on a damaged page nor on the end
  // of an exhaustion.
  [[nodiscard]] bool is_busy() const;
  // Declares whether a page can get a location only after another was freed. Until then, entries
  // stay in the overlays.
  void set_exhausted(bool is_exhausted);
  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }
  [[nodiscard]] bool can_merge() const { return !is_frozen_ && cache_.can_modify_pages(); }
  [[nodiscard]] bool can_free_pages() const { return !is_frozen_ && is_exhausted_; }
  // Queues the pages of `map` that can be joined or compacted.
  void find_sparse_pages(BlockMap& map);

  [[nodiscard]] const MapRegistry& get_maps() const { return maps_; }
  [[nodiscard]] MappedBlocks& get_mapped_blocks() { return mapped_; }
  [[nodiscard]] std::uint64_t get_overlay_size() const { return overlay_size_; }
  // Returns whether appends and checkpoints must wait until more entries are merged.
  [[nodiscard]] bool is_overlay_full() {
    return overlay_size_ > policy_.get_overlay_limit(get_used_blocks()) && is_busy();
  }
  [[nodiscard]] std::uint64_t get_used_blocks() {
    return mapped_.get_references().get_total() + overlay_data_count_;
  }
  [[nodiscard]] const MergePolicy& get_policy() const { return policy_; }
  void report_damage(const BlockMap& map, Interval range) {
    damaged_pages_.push_back({maps_.at(map.id), range});
  }
  // Returns the damaged pages that were found since the previous call. Each is dropped once the
  // overlay covers its range.
  std::vector<DamagedPage> take_damaged_pages() { return std::exchange(damaged_pages_, {}); }
  // Returns the excess pages for which the page area has no reserve, so that they need data blocks.
  [[nodiscard]] std::uint64_t count_overflow_pages() const;
  // Declares that the unreadable page with `range` may be loaded again.
  void restore_page(BlockMap& map, Interval range);
  // Returns how many lost blocks of `map` can be restored without other free space.
  [[nodiscard]] std::uint64_t count_replaceable_blocks(const BlockMap& map) const;
  [[nodiscard]] bool has_excess_pages() const { return excess_page_count_ != 0; }
  // The following two return whether the replica of `map` may get another excess page.
  [[nodiscard]] bool has_share_for_trims(const BlockMap& map);
  [[nodiscard]] bool has_share_for_recovery(const BlockMap& map, MapDemand demand);
  // Returns whether more entries above the unreadable pages of `map` would fill the store.
  [[nodiscard]] bool is_blocked_by_unreadable_pages(const BlockMap& map);
  // Returns whether background work has lowered the used blocks since the previous call.
  bool take_background_release() { return std::exchange(has_background_release_, false); }

 private:
  using Page = PageCache::Page;

  [[nodiscard]] bool is_filled_by_duplicates();
  void enqueue(BlockMap& map);
  [[nodiscard]] bool can_defer(const BlockMap& map, const MapEntry& entry) const;
  void request_merge(BlockMap& map, Interval range);
  void replace_in_overlay(BlockMap& map, const MapEntry& entry);
  void remove_from_overlay(BlockMap& map, BlockMap::Overlay::iterator first, Interval range);
  Page find_or_create_page(BlockMap& map, std::uint64_t block);
  void apply_to_page(BlockMap& map, Page page, const MapEntry& entry);
  void split_page(BlockMap& map, Page page, std::size_t changed_index);
  void update_excess_pages(BlockMap& map);
  void set_page_balance(BlockMap& map, std::int64_t balance);
  [[nodiscard]] std::uint64_t get_max_excess_pages() const;
  [[nodiscard]] bool has_overflow_space(std::uint64_t max_used_percent);
  void check_density(BlockMap& map, Page page);
  [[nodiscard]] bool can_join(const BlockMap& map, Page right) const;
  [[nodiscard]] bool can_compact(const BlockMap& map, const PageSummary& summary) const;

  bool work_on_map(BlockMap& map);
  bool merge_requested_ranges(BlockMap& map);
  bool merge_excess_entries(BlockMap& map, std::uint64_t limit);
  std::uint64_t load_pages_to_merge(BlockMap& map, Page first);
  bool merge_range(BlockMap& map, Interval& range);
  bool shrink_sparse_pages(BlockMap& map);
  void shrink_page(BlockMap& map, std::uint32_t key);
  bool require_pages(BlockMap& map, const PageKeys& keys);
  void join_pages(BlockMap& map, Page right);
  void remove_empty_page(BlockMap& map);
  void free_removed_pages(BlockMap& map);
  void free_covered_pages(BlockMap& map, Interval range);
  Page free_page(BlockMap& map, Page page);
  void release_data_entry(BlockMap& map, const MapEntry& entry);
  void keep_repair_space(BlockMap& map, const MapEntry& entry);
  void drop_page(BlockMap& map, Page page);
  void handle_page_load(BlockMap& map, Page page);
  [[nodiscard]] bool can_start_load() const;
  void count_load(std::size_t count = 1);
  bool consume_step();

  StoreIo& io_;
  PageCache& cache_;
  ReleaseQueue& releases_;
  std::size_t max_page_entries_;
  StoreGeometry geometry_;
  std::uint64_t excess_page_count_ = 0;  // The sum of the replicas' positive page balances.
  std::uint64_t reserved_blocks_ = 0;
  DamageHandler damage_handler_;
  MergePolicy policy_;
  MappedBlocks mapped_;
  MapRegistry maps_;
  std::uint64_t next_map_id_ = 0;
  std::deque<std::shared_ptr<BlockMap>> queue_;
  std::vector<DamagedPage> damaged_pages_;
  std::uint64_t overlay_size_ = 0;
  std::uint64_t overlay_data_count_ = 0;
  std::size_t load_count_ = 0;
  std::size_t load_credit_ = 0;
  std::size_t remaining_steps_ = 0;
  bool is_frozen_ = true;
  bool is_exhausted_ = false;
  bool has_unswept_blocks_ = false;  // In the RepairSpace of any map.
  bool has_background_release_ = false;
};

}  // namespace catena
