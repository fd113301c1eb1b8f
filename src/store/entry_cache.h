#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "store/map_entry.h"

namespace catena {

// Caches where single blocks are. Frequently read blocks are scattered over the pages of a map, so
// a page cache of the same size holds far fewer of them. Memory follows the content. Eviction is by
// a clock with use counts. See journal/store-real-size.md.
class EntryCache {
 public:
  // `map_id` is a BlockMap::id. It is never reused, so the entries of a removed map need only age.
  std::optional<DataReference> find(std::uint64_t map_id, std::uint64_t block);
  // Requires a data entry that is current.
  void insert(std::uint64_t map_id, const MapEntry& entry);
  // Must receive every change of a map. It adds no block to the cache.
  void update(std::uint64_t map_id, const MapEntry& entry);
  // Evicts entries beyond `max_bytes`. Returns false if it stopped early to bound its duration.
  bool evict_entries(std::uint64_t max_bytes);

  [[nodiscard]] std::uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  static constexpr unsigned kOffsetBits = 11;
  static constexpr unsigned kUseCountBits = 2;

#pragma pack(push, 2)
  struct Slot {
    std::uint16_t offset : kOffsetBits = 0;  // From the first block of the bucket.
    std::uint16_t use_count : kUseCountBits = 0;
    std::uint16_t checksum_type : 1 = 0;
    Location location = kNoLocation;
    std::uint32_t checksum = 0;

    void assign_data(DataReference data);
  };
#pragma pack(pop)
  static_assert(sizeof(Slot) == 10);

  using Bucket = std::vector<Slot>;                     // Sorted by offset.
  using Key = std::pair<std::uint64_t, std::uint64_t>;  // Map id and first block.
  using Buckets = absl::btree_map<Key, Bucket>;

  static Key make_key(std::uint64_t map_id, std::uint64_t block) {
    return {map_id, block >> kOffsetBits << kOffsetBits};
  }
  // Returns the first slot whose block is at least `block`.
  static Bucket::iterator find_slot(Buckets::iterator bucket, std::uint64_t block);
  void reallocate_bucket(Bucket& slots);
  // Frees the memory of erased slots, and returns the next bucket.
  Buckets::iterator shrink_bucket(Buckets::iterator bucket);

  Buckets buckets_;
  Key clock_position_;
  std::uint64_t memory_bytes_ = 0;
};

}  // namespace catena
