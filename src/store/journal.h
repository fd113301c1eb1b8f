#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "store/store_state.h"

namespace catena {

// Collects log entries and data blocks into groups and makes them durable.
//
// A large group writes its entries and its data in parallel. A small group is one
// durable write to the log that includes a copy of its data; the data area follows in the
// background. A group is settled once it is durable and its data is durable in the data area.
//
// Recovery verifies or rewrites the data of each group that no later group confirms as settled. So
// a released block is reused only when the group that released it is confirmed, and an idle journal
// writes an empty group to confirm the last one.
class Journal {
 public:
  using PayloadHandler = std::move_only_function<void(ByteSpan)>;

  Journal(StoreState& state, BlockAllocator allocator);

  // `handler` receives the entries of each group when it is sealed.
  void set_payload_handler(PayloadHandler handler) { payload_handler_ = std::move(handler); }
  // Returns the size above which a group is sealed. No single entry is much larger.
  [[nodiscard]] std::size_t get_group_size_limit() const { return group_size_limit_; }
  [[nodiscard]] bool has_free_space(std::uint64_t block_count, std::size_t entry_size) const;
  // Allocates a location for a data block and adds the block to the open group.
  Location add_block(ByteSpan block, Temperature temperature);
  BlockAllocator& get_allocator() { return allocator_; }
  GroupEncoder& get_open_group() { return entries_; }
  // Must follow the entries and the effects of each mutation.
  void finish_mutation();

  void release_spare_memory();

  // Never runs `callback` if the store has failed.
  void sync(Callback callback);
  // Like sync, but writes a group also if it is empty. It confirms the groups that are durable now.
  void confirm_groups(Callback callback);
  // Seals the open group, also if it is empty.
  void seal_group();
  // Seals the open group if it has entries, starts settling all groups, and returns their end.
  LogCursor cut_log();
  // Starts the writes that are due, frees blocks and runs sync callbacks. If `is_urgent`, a
  // mutation is waiting for space.
  void make_progress(bool is_urgent);

  [[nodiscard]] std::uint64_t get_settled_position() const {
    return std::min(durable_position_, data_.get_flushed_position());
  }
  [[nodiscard]] std::uint64_t get_used_log_blocks() const {
    return end_.position - superblock_.log_start.position;
  }

 private:
  struct Group {
    GroupHeader header;
    unsigned pending_write_count = 0;
    bool is_durable = false;
  };
  struct SyncWaiter {
    std::uint64_t position;  // The log must be durable up to this.
    Callback callback;
  };

  [[nodiscard]] bool needs_confirmation() const { return confirmed_position_ < content_end_; }
  [[nodiscard]] bool can_seal_group() const;
  void start_lazy_timer();
  void stage_log_blocks(const GroupHeader& header, ByteSpan payload);
  void write_group(Group& group);
  void handle_durable_group(Group& group);
  void write_inline_data();
  void settle_groups();
  void run_sync_callbacks();

  StoreIo& io_;
  const Superblock& superblock_;
  DataWriter& data_;
  ReleaseQueue& releases_;
  BlockAllocator allocator_;
  std::size_t group_size_limit_;
  std::size_t max_inline_blocks_;
  std::size_t max_unflushed_blocks_;  // Bounds the delay until released blocks are reused.

  PayloadHandler payload_handler_;
  GroupEncoder entries_;
  std::vector<ByteSpan> open_blocks_;
  RunBuilder log_blocks_;
  std::deque<Group> groups_;  // Sealed and not yet durable.
  std::deque<SyncWaiter> waiters_;
  Timer lazy_timer_;
  std::size_t staged_group_count_ = 0;  // Groups whose inline data awaits the next batch.
  double average_group_blocks_ = 0;     // Exponential moving average.
  bool is_group_due_ = false;
  bool is_settling_flush_running_ = false;

  LogCursor end_;
  std::uint64_t content_end_;  // End of the last group that has entries.
  std::uint64_t durable_position_;
  std::uint64_t settle_target_ = 0;       // Groups below this are settled without delay.
  std::uint64_t confirmed_position_ = 0;  // Highest settled_position in a durable group.
};

}  // namespace catena
