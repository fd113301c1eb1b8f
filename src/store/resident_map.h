#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "store/block_map.h"

namespace catena {

// The locations and checksums of evicted map pages, in 8 bytes for each block instead of 20. With
// them a read of one block needs no page. Everything else needs the versions, and loads the page.
class ResidentMap {
 public:
  explicit ResidentMap(std::uint64_t max_bytes) : available_bytes_(max_bytes) {}

  // Takes the content of the page at `location`, if it has room and the page is one run of data.
  void add_page(Location location, std::span<const MapEntry> entries);
  void remove_page(Location location);

  // Returns nullopt unless a resident page has the current entry of `block`.
  [[nodiscard]] std::optional<DataReference> find_block(BlockMap& map, std::uint64_t block) const;

 private:
  struct Page {
    std::uint32_t first_block = 0;
    std::vector<StoredBlock> blocks;
  };

  static std::uint64_t get_page_bytes(std::size_t block_count) {
    return sizeof(Location) + sizeof(Page) + (block_count * sizeof(StoredBlock));
  }

  std::uint64_t available_bytes_;
  absl::flat_hash_map<Location, Page> pages_;
};

}  // namespace catena
