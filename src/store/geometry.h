#pragma once

#include <cstdint>

#include "base/error.h"

namespace catena {

// The sizes of the areas of a store, which are fixed when it is formatted. The areas follow the
// superblock in this order: log, two checkpoint slots, map pages, data.
struct StoreGeometry {
  std::uint64_t capacity_blocks = 0;
  std::uint64_t withheld_blocks = 0;
  std::uint64_t spare_blocks = 0;  // Data blocks that cover the delay between release and reuse.
  std::uint64_t log_blocks = 0;
  std::uint64_t checkpoint_blocks = 0;  // Of each slot.
  std::uint64_t page_blocks = 0;
  std::uint64_t max_replica_count = 0;

  // Returns the geometry for `capacity_bytes` of live data, from 1 MiB to 15 TiB.
  static Result<StoreGeometry> for_capacity(std::uint64_t capacity_bytes);
  // Returns the geometry with the largest capacity that fits on a device of `disk_size` bytes.
  static Result<StoreGeometry> for_disk_size(std::uint64_t disk_size);
  // Returns a geometry with a 64 KiB log and minimal metadata, so that checkpoints are frequent.
  static StoreGeometry for_test(std::uint64_t capacity_blocks, std::uint64_t withheld_blocks,
                                std::uint64_t max_replica_count = 16);

  [[nodiscard]] Status validate() const;

  [[nodiscard]] std::uint64_t get_data_blocks() const {
    return capacity_blocks + withheld_blocks + spare_blocks;
  }
  // Returns the number of unmerged block map entries for which a checkpoint always has space.
  [[nodiscard]] std::uint64_t get_overlay_limit() const;
  // The following return the bytes of a checkpoint slot that are meant for the uncommitted records,
  // and for those together with the replicas' metadata and commit states.
  [[nodiscard]] std::uint64_t get_max_record_bytes() const;
  [[nodiscard]] std::uint64_t get_max_replica_bytes() const;

  // The following return byte offsets on the disk.
  [[nodiscard]] std::uint64_t get_log_offset(std::uint64_t position) const;
  [[nodiscard]] std::uint64_t get_checkpoint_offset(std::uint64_t sequence) const;
  [[nodiscard]] std::uint64_t get_page_offset() const;
  [[nodiscard]] std::uint64_t get_data_offset() const;
  [[nodiscard]] std::uint64_t get_disk_size() const;
};

}  // namespace catena
