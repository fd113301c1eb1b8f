#include "store/journal.h"

#include <algorithm>

#include "base/checksum.h"

namespace catena {
namespace {

// While groups average fewer blocks than this, two may be in flight. Under load the second waits
// and grows instead, because the disk's cost is per request. Full groups never wait.
constexpr double kMaxOverlappedBlocks = 2;
constexpr double kAverageWeight = 1.0 / 8;
constexpr std::size_t kMaxGroupSize = 256 * kKiB;
constexpr std::size_t kMaxGroupDataBlocks = 256;
// Each durable write flushes the disk's cache, so a group with more runs shares one flush instead.
constexpr std::size_t kMaxDurableRuns = 1;
// Inline blocks go to the data area in batches, which end at the first of these limits.
constexpr std::size_t kInlineBatchGroups = 16;
constexpr std::size_t kInlineBatchRuns = 16;
// How long a mutation without a sync, or the confirmation of a group, is delayed.
constexpr Duration kMinLazyDelay = 175ms;
constexpr Duration kMaxLazyDelay = 200ms;

}  // namespace

Journal::Journal(StoreState& state, BlockAllocator allocator)
    : io_(state.io),
      superblock_(state.superblock),
      data_(state.data),
      releases_(state.releases),
      allocator_(std::move(allocator)),
      group_size_limit_(std::min(kMaxGroupSize, superblock_.geometry.log_blocks * kBlockSize / 8)),
      max_inline_blocks_(state.options.max_inline_blocks.value()),
      max_unflushed_blocks_(
          std::clamp<std::size_t>(superblock_.geometry.spare_blocks / 2, 16, 1024)),
      lazy_timer_(io_.get_loop()),
      end_(state.log_end),
      content_end_(end_.position),
      durable_position_(end_.position) {}

bool Journal::has_free_space(std::uint64_t block_count, std::size_t entry_size) const {
  const std::size_t group_size =
      sizeof(GroupHeader) + entries_.size() + sizeof(EntryHeader) + entry_size;
  return block_count <= allocator_.get_free_count() &&
         get_used_log_blocks() + count_blocks(group_size) <= superblock_.geometry.log_blocks;
}

Location Journal::add_block(ByteSpan block, Temperature temperature) {
  const Location location = allocator_.allocate(temperature);
  open_blocks_.push_back(data_.stage_block(location, block, temperature));
  return location;
}

void Journal::finish_mutation() {
  if (entries_.size() >= group_size_limit_ || open_blocks_.size() >= kMaxGroupDataBlocks) {
    seal_group();
  }
  start_lazy_timer();
}

void Journal::release_spare_memory() {
  log_blocks_.release_spare_memory();
  data_.release_spare_memory();
}

void Journal::sync(Callback callback) {
  if (io_.get_failure()) {
    return;
  }
  const bool has_entries = entries_.size() != 0;
  is_group_due_ |= has_entries;
  waiters_.push_back({has_entries ? end_.position + 1 : content_end_, std::move(callback)});
  io_.request_progress();
}

void Journal::confirm_groups(Callback callback) {
  if (!io_.get_failure()) {
    seal_group();
    waiters_.push_back({end_.position, std::move(callback)});
  }
}

void Journal::seal_group() {
  const bool is_inline = open_blocks_.size() <= max_inline_blocks_ &&
                         has_free_space(0, open_blocks_.size() * kBlockSize);
  const ByteSpan payload = entries_.finish();
  payload_handler_(payload);
  Group& group = groups_.emplace_back();
  group.header = {
      .disk_id = superblock_.disk_id,
      .position = end_.position,
      .id = io_.get_loop().get_random(),
      .previous_id = end_.previous_id,
      .durable_position = durable_position_,
      .settled_position = get_settled_position(),
      .payload_size = static_cast<std::uint32_t>(payload.size()),
      .inline_block_count = static_cast<std::uint32_t>(is_inline ? open_blocks_.size() : 0),
      .payload_checksum = compute_crc32c(payload)};
  group.header.header_checksum = group.header.compute_header_checksum();
  stage_log_blocks(group.header, payload);
  end_ = {group.header.get_end(), group.header.id};
  if (!payload.empty()) {
    content_end_ = end_.position;
  }
  data_.close_group(end_.position);
  releases_.close_batch(content_end_);
  write_group(group);
  staged_group_count_ = data_.get_staged_count() == 0 ? 0 : staged_group_count_ + 1;
  average_group_blocks_ +=
      kAverageWeight * (static_cast<double>(open_blocks_.size()) - average_group_blocks_);
  entries_.clear();
  open_blocks_.clear();
  is_group_due_ = false;
  write_inline_data();
}

LogCursor Journal::cut_log() {
  if (entries_.size() != 0) {
    seal_group();
  }
  settle_target_ = end_.position;
  write_inline_data();
  io_.request_progress();
  return end_;
}

void Journal::make_progress(bool is_urgent) {
  if ((is_group_due_ || is_urgent) && can_seal_group()) {
    seal_group();
  }
  if (is_urgent) {
    settle_target_ = end_.position;
  }
  settle_groups();
  if (entries_.size() == 0) {
    releases_.close_batch(content_end_);
  }
  if (!releases_.reclaim(confirmed_position_, allocator_)) {
    io_.request_progress_after_poll();
  }
  run_sync_callbacks();
  if (needs_confirmation()) {
    start_lazy_timer();
  }
}

bool Journal::can_seal_group() const {
  if (entries_.size() != 0) {
    return groups_.size() < (average_group_blocks_ < kMaxOverlappedBlocks ? 2 : 1);
  }
  return groups_.empty() && needs_confirmation() && get_settled_position() >= content_end_ &&
         has_free_space(0, 0);
}

void Journal::start_lazy_timer() {
  if (!lazy_timer_.is_running()) {
    lazy_timer_.start_deferrable(kMinLazyDelay, kMaxLazyDelay, [this] {
      is_group_due_ = entries_.size() != 0 || needs_confirmation();
      settle_target_ = end_.position;
      io_.request_progress();
    });
  }
}

void Journal::stage_log_blocks(const GroupHeader& header, ByteSpan payload) {
  const std::uint64_t log_blocks = superblock_.geometry.log_blocks;
  std::uint64_t position = header.position;
  for (ByteSpan prefix = get_object_bytes(header); !prefix.empty() || !payload.empty();) {
    const std::size_t size = std::min(payload.size(), kBlockSize - prefix.size());
    log_blocks_.add_block(position++ % log_blocks, std::exchange(prefix, {}), payload.first(size));
    payload = payload.subspan(size);
  }
  for (const ByteSpan block : std::span(open_blocks_).first(header.inline_block_count)) {
    log_blocks_.add_block(position++ % log_blocks, block);
  }
}

void Journal::write_group(Group& group) {
  const std::uint64_t log_offset = superblock_.geometry.get_log_offset(0);
  if (group.header.inline_block_count == open_blocks_.size()) {
    io_.write_runs(log_offset, log_blocks_.take_runs(), Durability::kDurable,
                   [this, &group] { handle_durable_group(group); });
    return;
  }
  const Durability durability =
      data_.get_staged_run_count() <= kMaxDurableRuns ? Durability::kDurable : Durability::kCached;
  const auto handle_write = [this, &group, durability] {
    if (--group.pending_write_count != 0) {
      return;
    }
    if (durability == Durability::kDurable) {
      handle_durable_group(group);
    } else {
      data_.flush([this, &group] { handle_durable_group(group); });
    }
  };
  group.pending_write_count = 2;
  data_.write_staged_blocks(durability, handle_write);
  io_.write_runs(log_offset, log_blocks_.take_runs(), durability, handle_write);
}

void Journal::handle_durable_group(Group& group) {
  group.is_durable = true;
  for (; !groups_.empty() && groups_.front().is_durable; groups_.pop_front()) {
    durable_position_ = groups_.front().header.get_end();
    confirmed_position_ = groups_.front().header.settled_position;
  }
  run_sync_callbacks();
}

void Journal::write_inline_data() {
  const bool is_due = data_.get_written_position() < settle_target_ ||
                      staged_group_count_ >= kInlineBatchGroups ||
                      data_.get_staged_run_count() >= kInlineBatchRuns;
  if (is_due && open_blocks_.empty() && data_.get_staged_count() != 0) {
    staged_group_count_ = 0;
    data_.write_staged_blocks(Durability::kCached, [] {});
  }
}

void Journal::settle_groups() {
  const bool is_due = data_.get_flushed_position() < settle_target_;
  write_inline_data();
  if (!is_settling_flush_running_ && ((is_due && data_.get_written_position() >= settle_target_) ||
                                      data_.get_unflushed_count() >= max_unflushed_blocks_)) {
    is_settling_flush_running_ = true;
    data_.flush([this] { is_settling_flush_running_ = false; });
  }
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
