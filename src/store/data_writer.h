#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <vector>

#include "store/store_io.h"
#include "store/temperature.h"

namespace catena {

// Writes blocks to their locations in the data area, and tracks up to which log position the data
// of all groups is durable there.
class DataWriter {
 public:
  DataWriter(StoreIo& io, std::uint64_t area_offset) : io_(io), area_offset_(area_offset) {}

  // Returns the staged copy of `block`, which is valid until write_staged_blocks.
  ByteSpan stage_block(Location location, ByteSpan block, Temperature temperature) {
    return staged_[std::to_underlying(temperature)].add_block(location, block);
  }
  // Declares that the staged blocks belong to the groups below `position`.
  void close_group(std::uint64_t position);
  // Requires that all staged blocks belong to closed groups, and that there is one.
  void write_staged_blocks(Durability durability, Callback callback);
  void flush(Callback callback);
  void release_spare_memory() { std::ranges::for_each(staged_, &RunBuilder::release_spare_memory); }

  // Returns the content of `location` if its write is not yet complete, and else an empty span.
  [[nodiscard]] ByteSpan find_unwritten_block(Location location) const;
  [[nodiscard]] std::size_t get_staged_count() const {
    return staged_[0].get_block_count() + staged_[1].get_block_count();
  }
  [[nodiscard]] std::size_t get_staged_run_count() const {
    return staged_[0].get_runs().size() + staged_[1].get_runs().size();
  }
  // Returns the number of blocks that were written since the last flush started.
  [[nodiscard]] std::size_t get_unflushed_count() const { return unflushed_count_; }
  [[nodiscard]] std::uint64_t get_written_position() const { return written_position_; }
  [[nodiscard]] std::uint64_t get_flushed_position() const { return flushed_position_; }

 private:
  struct Batch {
    std::vector<BlockRun> runs;  // Until they are written.
    std::uint64_t position;
  };

  StoreIo& io_;
  std::uint64_t area_offset_;
  std::array<RunBuilder, 2> staged_;  // By temperature.
  std::deque<Batch> batches_;
  std::size_t unflushed_count_ = 0;
  std::uint64_t closed_position_ = 0;
  std::uint64_t written_position_ = 0;
  std::uint64_t flushed_position_ = 0;
};

}  // namespace catena
