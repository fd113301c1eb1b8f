#include "store/journal.h"

#include <algorithm>

#include "base/checksum.h"

namespace catena {
namespace {

constexpr std::size_t kMaxGroupsInFlight = 2;  // Full groups are written in addition.
constexpr std::size_t kMaxGroupSize = 256 * kKiB;
constexpr std::size_t kMaxGroupDataBlocks = 256;
// The longest time that a mutation without a sync, or the confirmation of a group, is delayed.
constexpr Duration kLazyDelay = 200ms;

ByteSpan find_in_runs(const std::vector<BlockRun>& runs, Location location) {
  for (const BlockRun& run : runs) {
    const std::size_t offset = Location{location - run.location} * kBlockSize;
    if (offset < run.data.size()) {
      return run.data.get_bytes().subspan(offset, kBlockSize);
    }
  }
  return {};
}

}  // namespace

Journal::Journal(StoreIo& io, const Superblock& superblock, LogCursor end, BlockAllocator allocator,
                 ReleaseQueue& releases)
    : io_(io),
      superblock_(superblock),
      allocator_(std::move(allocator)),
      releases_(releases),
      group_size_limit_(std::min(kMaxGroupSize, superblock.geometry.log_blocks * kBlockSize / 8)),
      lazy_timer_(io.get_loop()),
      end_(end),
      content_end_(end.position),
      durable_position_(end.position) {}

bool Journal::has_room(std::uint64_t block_count, std::size_t entry_size) const {
  const std::size_t group_size =
      sizeof(GroupHeader) + entries_.size() + sizeof(EntryHeader) + entry_size;
  return block_count <= allocator_.get_free_count() &&
         get_used_log_blocks() + count_blocks(group_size) <= superblock_.geometry.log_blocks;
}

void Journal::finish_mutation() {
  if (entries_.size() >= group_size_limit_ || data_.get_block_count() >= kMaxGroupDataBlocks) {
    seal_group();
  }
  start_lazy_timer();
}

void Journal::sync(Callback callback) {
  const bool has_entries = entries_.size() != 0;
  is_group_due_ |= has_entries;
  waiters_.push_back({has_entries ? end_.position + 1 : content_end_, std::move(callback)});
  io_.request_progress();
}

void Journal::seal_group() {
  const ByteSpan payload = entries_.finish();
  Group& group = groups_.emplace_back();
  group.header = {.disk_id = superblock_.disk_id,
                  .position = end_.position,
                  .id = io_.get_loop().get_random(),
                  .previous_id = end_.previous_id,
                  .durable_position = durable_position_,
                  .payload_size = payload.size(),
                  .payload_checksum = compute_crc32c(payload)};
  group.header.header_checksum = group.header.compute_header_checksum();
  stage_log_blocks(group.header, payload);
  end_ = {group.header.get_end(), group.header.id};
  if (!payload.empty()) {
    content_end_ = end_.position;
  }
  entries_.clear();
  releases_.close_batch(content_end_);
  is_group_due_ = false;

  const StoreGeometry& geometry = superblock_.geometry;
  group.data = data_.take_runs();
  group.pending_write_count = group.data.empty() ? 1 : 2;
  if (!group.data.empty()) {
    io_.write_runs(geometry.get_data_offset(), group.data, [this, &group] { handle_write(group); });
  }
  io_.write_runs(geometry.get_log_offset(0), log_blocks_.take_runs(),
                 [this, &group] { handle_write(group); });
}

LogCursor Journal::cut_log() {
  if (entries_.size() != 0) {
    seal_group();
  }
  return end_;
}

void Journal::make_progress(bool is_urgent) {
  if ((is_group_due_ || is_urgent) && groups_.size() < kMaxGroupsInFlight && needs_group()) {
    seal_group();
  }
  if (entries_.size() == 0) {
    releases_.close_batch(content_end_);
  }
  releases_.reclaim(confirmed_position_, allocator_);
  run_sync_callbacks();
  if (confirmed_position_ < content_end_) {
    start_lazy_timer();
  }
}

ByteSpan Journal::find_unwritten_block(Location location) const {
  ByteSpan block = find_in_runs(data_.get_runs(), location);
  for (auto group = groups_.begin(); block.empty() && group != groups_.end(); ++group) {
    block = find_in_runs(group->data, location);
  }
  return block;
}

bool Journal::needs_group() const {
  return entries_.size() != 0 ||
         (groups_.empty() && confirmed_position_ < content_end_ && has_room(0, 0));
}

void Journal::start_lazy_timer() {
  if (!lazy_timer_.is_running()) {
    lazy_timer_.start(kLazyDelay, [this] {
      is_group_due_ |= needs_group();
      io_.request_progress();
    });
  }
}

void Journal::stage_log_blocks(const GroupHeader& header, ByteSpan payload) {
  ByteSpan prefix = get_object_bytes(header);
  for (std::uint64_t position = header.position; position < header.get_end(); ++position) {
    const std::size_t size = std::min(payload.size(), kBlockSize - prefix.size());
    log_blocks_.add_block(position % superblock_.geometry.log_blocks, std::exchange(prefix, {}),
                          payload.first(size));
    payload = payload.subspan(size);
  }
}

void Journal::handle_write(Group& group) {
  if (--group.pending_write_count == 0) {
    group.data.clear();
    io_.flush([this, &group] { handle_flush(group); });
  }
}

void Journal::handle_flush(Group& group) {
  group.is_flushed = true;
  for (; !groups_.empty() && groups_.front().is_flushed; groups_.pop_front()) {
    durable_position_ = groups_.front().header.get_end();
    confirmed_position_ = groups_.front().header.durable_position;
  }
  run_sync_callbacks();
}

void Journal::run_sync_callbacks() {
  // A callback may add a waiter that is satisfied already, which the next iteration runs.
  for (std::size_t count = waiters_.size();
       count != 0 && waiters_.front().position <= durable_position_; --count) {
    Callback callback = std::move(waiters_.front().callback);
    waiters_.pop_front();
    callback();
  }
}

}  // namespace catena
