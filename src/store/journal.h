#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "store/allocator.h"
#include "store/log_format.h"
#include "store/store_io.h"
#include "store/superblock.h"

namespace catena {

// Collects log entries and data blocks into groups. It writes a group's entries and data in
// parallel and then flushes once.
//
// Recovery verifies the data of each group that no later group confirms as durable. So a released
// block is reused only when the group that released it is confirmed, and an idle journal writes an
// empty group to confirm the last one.
class Journal {
 public:
  Journal(StoreIo& io, const Superblock& superblock, LogCursor end, BlockAllocator allocator,
          ReleaseQueue& releases);

  // Returns the size above which a group is sealed. No single entry is much larger.
  [[nodiscard]] std::size_t get_group_size_limit() const { return group_size_limit_; }
  [[nodiscard]] bool has_room(std::uint64_t block_count, std::size_t entry_size) const;
  // Allocates a location for a data block and adds the block to the open group.
  Location add_block(ByteSpan block) {
    const Location location = allocator_.allocate();
    data_.add_block(location, block);
    return location;
  }
  GroupEncoder& get_open_group() { return entries_; }
  // Must follow the entries and the effects of each mutation.
  void finish_mutation();

  void sync(Callback callback);
  // Seals the open group, also if it is empty.
  void seal_group();
  // Seals the open group if it has entries, and returns the end of the log.
  LogCursor cut_log();
  // Seals a group if one is due, frees blocks and runs sync callbacks. If `is_urgent`, a mutation
  // is waiting for room.
  void make_progress(bool is_urgent);

  // Returns the content of `location` if its write is not yet complete, and else an empty span.
  [[nodiscard]] ByteSpan find_unwritten_block(Location location) const;
  [[nodiscard]] std::uint64_t get_durable_position() const { return durable_position_; }
  [[nodiscard]] std::uint64_t get_used_log_blocks() const {
    return end_.position - superblock_.log_start.position;
  }

 private:
  struct Group {
    GroupHeader header;
    std::vector<BlockRun> data;  // Until it is written.
    unsigned pending_write_count = 0;
    bool is_flushed = false;
  };
  struct SyncWaiter {
    std::uint64_t position;  // The log must be durable up to this.
    Callback callback;
  };

  [[nodiscard]] bool needs_group() const;
  void start_lazy_timer();
  void stage_log_blocks(const GroupHeader& header, ByteSpan payload);
  void handle_write(Group& group);
  void handle_flush(Group& group);
  void run_sync_callbacks();

  StoreIo& io_;
  const Superblock& superblock_;
  BlockAllocator allocator_;
  ReleaseQueue& releases_;
  std::size_t group_size_limit_;

  GroupEncoder entries_;
  RunBuilder data_;
  RunBuilder log_blocks_;
  std::deque<Group> groups_;  // Sealed and not yet durable.
  std::deque<SyncWaiter> waiters_;
  Timer lazy_timer_;
  bool is_group_due_ = false;

  LogCursor end_;
  std::uint64_t content_end_;  // End of the last group that has entries.
  std::uint64_t durable_position_;
  std::uint64_t confirmed_position_ = 0;  // Highest durable_position in a durable group.
};

}  // namespace catena
