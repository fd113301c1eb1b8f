#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <memory>
#include <vector>

#include "base/backoff.h"
#include "store/block_reader.h"

namespace catena {

// Finds out whether read errors last. It reads unreadable pages and blocks again until they are
// readable or replaced, and fails the store if the disk does not return repaired blocks either.
class ReadErrorMonitor {
 public:
  ReadErrorMonitor(StoreState& state, BlockReader& reader) : state_(state), reader_(reader) {}

  void set_listener(StoreListener* listener) { listener_ = listener; }
  void watch_page(const DamagedPage& page, Backoff backoff = kBackoff);
  // Watches one block of each map at a time.
  void watch_block(const std::shared_ptr<BlockMap>& map, std::uint64_t block);
  // Reads the data of `entries` from the disk once it is flushed, which is when the data of the log
  // below `position` is. Until then a read would return it from memory.
  void verify_repair(const std::shared_ptr<BlockMap>& map, std::vector<MapEntry> entries,
                     std::uint64_t position);
  void make_progress();

 private:
  static constexpr Backoff kBackoff{1s, 30s};

  struct Repair {
    std::shared_ptr<BlockMap> map;
    std::vector<MapEntry> entries;
    std::uint64_t position;
    std::shared_ptr<void> protection;
  };

  void poll_block(const std::shared_ptr<BlockMap>& map, std::uint64_t block, Backoff backoff);
  void handle_read_back(const Repair& repair, const LoadedBlocks& loaded);
  void report_readable_blocks(const BlockMap& map);

  StoreState& state_;
  BlockReader& reader_;
  StoreListener* listener_ = nullptr;
  absl::btree_set<std::uint64_t> watched_map_ids_;
  std::deque<Repair> repairs_;

  // The current series of failed read-backs.
  int failure_count_ = 0;
  TimePoint first_failure_time_;
  TimePoint last_failure_time_;
};

}  // namespace catena
