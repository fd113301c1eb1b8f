#include "store/recovery.h"

#include <algorithm>
#include <deque>

#include "base/assign_or_return.h"
#include "base/probe.h"
#include "store/block_loader.h"
#include "store/checkpoint.h"

namespace catena {
namespace {

constexpr std::uint64_t kReadSize = kMiB;
// How far beyond the first invalid group recovery searches for proof that it had been durable.
constexpr std::uint64_t kSearchBlocks = count_blocks(64 * kMiB);

class Recovery : public std::enable_shared_from_this<Recovery> {
 public:
  using Completion = Store::Completion<std::unique_ptr<StoreState>>;

  Recovery(EventLoop& loop, Disk& disk, std::optional<StoreIdentity> identity,
           const StoreOptions& options, Completion completion)
      : loop_(loop),
        disk_(disk),
        identity_(identity),
        options_(options),
        completion_(std::move(completion)) {}

  void start() {
    const std::uint64_t size = std::min(kReadSize, disk_.get_size() / kBlockSize * kBlockSize);
    if (size == 0) {
      loop_.defer([self = shared_from_this()] {
        self->completion_(make_error(ErrorCode::kFailedPrecondition, "disk has only {} bytes",
                                     self->disk_.get_size()));
      });
      return;
    }
    read_buffer(0, size, &Recovery::handle_superblock);
  }

 private:
  using Step = Status (Recovery::*)();

  struct Group {
    GroupHeader header;
    Buffer payload;
    Buffer inline_blocks;
    Status inline_status;  // Of their read, which matters only if the group is not settled.
  };

  void finish_step(Status status) {
    if (!status) {
      completion_(std::unexpected(std::move(status.error())));
    }
  }

  // Reads into `buffer_` and continues with `step`. The bytes from `wrap_size` on come from the
  // start of the log.
  void read_buffer(std::uint64_t offset, std::uint64_t size, Step step,
                   std::uint64_t wrap_size = std::numeric_limits<std::uint64_t>::max()) {
    buffer_ = Buffer::allocate_aligned(size);
    unreadable_offsets_ = {};
    for (std::uint64_t done = 0; done < size;) {
      const bool is_wrapped = done >= wrap_size;
      const std::uint64_t length =
          std::min(kReadSize, (is_wrapped ? size : std::min(size, wrap_size)) - done);
      read_part(is_wrapped ? get_geometry().get_log_offset(0) + done - wrap_size : offset + done,
                {done, done + length}, step, 1);
      done += length;
    }
  }

  // A failed read is repeated block by block, since recovery may not need the unreadable one.
  void read_part(std::uint64_t offset, Interval part, Step step, int attempt) {
    ++pending_count_;
    const Buffer destination = buffer_.slice(part.begin, part.end - part.begin);
    disk_.read(offset, destination, [=, this, self = shared_from_this()](Status status) {
      if (!status && attempt < kMaxDiskAttemptCount) {
        loop_.start_timer(get_disk_retry_delay(attempt), [=, this, self = self] {
          --pending_count_;
          for (std::uint64_t done = 0; done < destination.size(); done += kBlockSize) {
            read_part(offset + done, {part.begin + done, part.begin + done + kBlockSize}, step,
                      attempt + 1);
          }
        });
        return;
      }
      if (!status) {
        std::ranges::fill(destination.get_bytes(), std::byte{0});
        unreadable_offsets_.add(part);
        read_status_ = std::move(status);
      }
      if (--pending_count_ == 0) {
        finish_step((this->*step)());
      }
    });
  }

  // Returns the error of the read if a part of `offsets` in `buffer_` was unreadable.
  [[nodiscard]] Status require_readable(Interval offsets) const {
    return unreadable_offsets_.overlaps(offsets) ? read_status_ : Status();
  }

  Status handle_superblock() {
    const Result<Superblock> superblock = decode_superblock(buffer_, disk_.get_size());
    if (superblock) {
      return load_checkpoint(*superblock);
    }
    superblock_status_ = std::unexpected(superblock.error());
    if (superblock.error().code == ErrorCode::kCorruption || !has_superblock_magic(buffer_)) {
      collect_log_disk_ids();
    }
    if (!log_disk_ids_.empty() && superblock.error().code != ErrorCode::kCorruption) {
      superblock_status_ =
          make_error(ErrorCode::kCorruption,
                     "disk holds the log of a store, but its superblock at offset 0 is destroyed");
    }
    if (Status status = require_readable({0, buffer_.size()}); !status) {  // It may look blank.
      superblock_status_ = std::move(status);
    }
    if (log_disk_ids_.empty()) {
      return superblock_status_;
    }
    read_buffer(get_superblock_backup_offset(disk_.get_size()), kBlockSize,
                &Recovery::handle_superblock_backup);
    return {};
  }

  void collect_log_disk_ids() {
    for (std::size_t offset = kBlockSize; offset < buffer_.size(); offset += kBlockSize) {
      const auto header = *buffer_.slice(offset, kBlockSize).take_value<GroupHeader>();
      if (header.disk_id != 0 && header.header_checksum == header.compute_header_checksum()) {
        log_disk_ids_.insert(header.disk_id);
      }
    }
  }

  // The log must confirm the backup, which could be a guest's data or remain from an erased store.
  Status handle_superblock_backup() {
    const Result<Superblock> backup = decode_superblock(buffer_, disk_.get_size());
    if (!backup || !log_disk_ids_.contains(backup->disk_id)) {
      return superblock_status_;
    }
    count_probe("store.superblock_backup_used");
    return load_checkpoint(*backup);
  }

  Status load_checkpoint(const Superblock& superblock) {
    const StoreIdentity owner = superblock.get_identity();
    if (identity_ && owner.cluster_id != identity_->cluster_id) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "store belongs to cluster {:016x}, not to cluster {:016x}",
                        owner.cluster_id, identity_->cluster_id);
    }
    if (identity_ && owner.node != identity_->node) {
      return make_error(ErrorCode::kFailedPrecondition, "store belongs to node {}, not to node {}",
                        owner.node, identity_->node);
    }
    state_ = std::make_unique<StoreState>(loop_, disk_, superblock, options_);
    if (superblock.checkpoint_size == 0) {
      return handle_checkpoint();
    }
    read_buffer(get_geometry().get_checkpoint_offset(superblock.checkpoint_sequence),
                count_blocks(superblock.checkpoint_size) * kBlockSize,
                &Recovery::handle_checkpoint);
    return {};
  }

  Status handle_checkpoint() {
    const Superblock& superblock = state_->superblock;
    CATENA_RETURN_IF_ERROR(require_readable({0, superblock.checkpoint_size}));
    const Buffer checkpoint = std::exchange(buffer_, {}).slice(0, superblock.checkpoint_size);
    std::uint32_t checksum = 0;
    for (ByteSpan rest = checkpoint.get_bytes(); !rest.empty();) {
      const std::size_t size = std::min(rest.size(), kReadSize);
      checksum = compute_crc32c(rest.first(size), checksum);
      rest = rest.subspan(size);
    }
    const Status status = checksum == superblock.checkpoint_checksum
                              ? restore_checkpoint(*state_, checkpoint)
                              : make_error(ErrorCode::kCorruption, "checksum mismatch");
    if (!status) {
      return make_error(ErrorCode::kCorruption, "checkpoint at offset {} is damaged: {}",
                        get_geometry().get_checkpoint_offset(superblock.checkpoint_sequence),
                        status.error().message);
    }
    cursor_ = superblock.log_start;
    window_position_ = cursor_.position;
    return read_groups();
  }

  // Returns whether `buffer_` holds the log from `position` to `end`. Otherwise it reads that part
  // and then continues with `step`.
  bool require_window(std::uint64_t position, std::uint64_t end, Step step) {
    if (end <= window_position_ + (buffer_.size() / kBlockSize)) {
      return true;
    }
    const std::uint64_t log_blocks = get_geometry().log_blocks;
    const std::uint64_t window_blocks =
        std::clamp(log_blocks / 64, count_blocks(kReadSize), count_blocks(16 * kReadSize));
    window_position_ = position;
    end = std::min(std::max(end, position + window_blocks), get_log_limit());
    read_buffer(get_geometry().get_log_offset(position), (end - position) * kBlockSize, step,
                (log_blocks - (position % log_blocks)) * kBlockSize);
    return false;
  }

  [[nodiscard]] std::size_t get_window_offset(std::uint64_t position) const {
    return (position - window_position_) * kBlockSize;
  }

  [[nodiscard]] std::optional<GroupHeader> find_header(std::uint64_t position) const {
    const auto header =
        *buffer_.slice(get_window_offset(position), kBlockSize).take_value<GroupHeader>();
    const bool is_valid = header.disk_id == state_->superblock.disk_id &&
                          header.position == position &&
                          header.header_checksum == header.compute_header_checksum() &&
                          header.get_end() <= get_log_limit();
    return is_valid ? std::optional(header) : std::nullopt;
  }

  Status read_groups() {
    while (cursor_.position < get_log_limit()) {
      if (!require_window(cursor_.position, cursor_.position + 1, &Recovery::read_groups)) {
        return {};
      }
      // An unreadable group must not pass as a torn one.
      CATENA_RETURN_IF_ERROR(require_readable(
          {get_window_offset(cursor_.position), get_window_offset(cursor_.position + 1)}));
      const std::optional<GroupHeader> header = find_header(cursor_.position);
      if (!header || header->previous_id != cursor_.previous_id) {
        break;
      }
      if (!require_window(cursor_.position, header->get_end(), &Recovery::read_groups)) {
        return {};
      }
      const Interval inline_offsets{
          get_window_offset(header->get_end() - header->inline_block_count),
          get_window_offset(header->get_end())};
      CATENA_RETURN_IF_ERROR(
          require_readable({get_window_offset(cursor_.position), inline_offsets.begin}));
      Buffer payload = buffer_.slice(get_window_offset(cursor_.position) + sizeof(GroupHeader),
                                     header->payload_size);
      if (compute_crc32c(payload.get_bytes()) != header->payload_checksum) {
        break;
      }
      cursor_ = {header->get_end(), header->id};
      groups_.push_back(
          {*header, std::move(payload),
           buffer_.slice(inline_offsets.begin, header->inline_block_count * kBlockSize),
           require_readable(inline_offsets)});
      CATENA_RETURN_IF_ERROR(apply_confirmation(*header));
    }
    search_position_ = cursor_.position;
    return search_later_groups();
  }

  // Tells a torn tail from damage: only damage is followed by a group that calls it durable.
  Status search_later_groups() {
    const std::uint64_t limit = std::min(get_log_limit(), cursor_.position + kSearchBlocks);
    for (; search_position_ < limit; ++search_position_) {
      if (!require_window(search_position_, search_position_ + 1, &Recovery::search_later_groups)) {
        return {};
      }
      const std::optional<GroupHeader> header = find_header(search_position_);
      if (!header) {
        continue;
      }
      if (header->durable_position > cursor_.position) {
        return make_error(ErrorCode::kCorruption,
                          "log group at offset {} is damaged, but was durable before the group at "
                          "offset {} was written",
                          get_geometry().get_log_offset(cursor_.position),
                          get_geometry().get_log_offset(search_position_));
      }
      CATENA_RETURN_IF_ERROR(apply_confirmation(*header));
    }
    return verify_next_group();
  }

  Status apply_confirmation(const GroupHeader& header) {
    CATENA_RETURN_IF_ERROR(replay_through(header.durable_position));
    while (!unsettled_groups_.empty() &&
           unsettled_groups_.front().header.get_end() <= header.settled_position) {
      unsettled_groups_.pop_front();
    }
    return {};
  }

  // Replays an unconfirmed group only if all its data reached the disk.
  Status verify_next_group() {
    if (groups_.empty()) {
      return finish();
    }
    const Group& group = groups_.front();
    CATENA_ASSIGN_OR_RETURN(const DataReferences blocks, list_blocks(group));
    const auto resume = [self = shared_from_this()](const LoadedBlocks& loaded) {
      self->finish_step(self->handle_group_data(loaded));
    };
    if (group.inline_blocks.empty()) {
      load_blocks(*state_, blocks, resume);
      return {};
    }
    LoadedBlocks loaded;
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      if (get_inline_block(group, blocks, index).empty()) {
        loaded.damaged_indexes.push_back(index);
      }
    }
    loop_.defer([resume, loaded] { resume(loaded); });
    return {};
  }

  // Stages the inline blocks that may be missing from the data area, and completes the recovery.
  Status finish() {
    for (const Group& group : unsettled_groups_) {
      CATENA_ASSIGN_OR_RETURN(const DataReferences blocks, list_blocks(group));
      for (std::size_t index = 0; index < blocks.size(); ++index) {
        if (const ByteSpan block = get_inline_block(group, blocks, index); !block.empty()) {
          count_probe("store.inline_block_recovered");
          state_->data.stage_block(blocks[index].location, block, Temperature::kCold);
        }
      }
    }
    completion_(std::move(state_));
    return {};
  }

  [[nodiscard]] Result<DataReferences> list_blocks(const Group& group) {
    CATENA_RETURN_IF_ERROR(group.inline_status);
    auto blocks = list_group_blocks(group.payload, get_geometry().get_data_blocks());
    const std::size_t inline_count = group.header.inline_block_count;
    if (blocks && inline_count != 0 && inline_count != blocks->size()) {
      blocks = make_error(ErrorCode::kCorruption, "it has {} blocks but inline_block_count={}",
                          blocks->size(), inline_count);
    }
    if (!blocks) {
      return describe_invalid_group(group, blocks.error());
    }
    std::ranges::transform(*blocks, std::back_inserter(state_->unconfirmed_locations),
                           &DataReference::location);
    return blocks;
  }

  // Returns an empty span if the block fails its checksum.
  static ByteSpan get_inline_block(const Group& group, const DataReferences& blocks,
                                   std::size_t index) {
    const ByteSpan block = group.inline_blocks.get_bytes().subspan(index * kBlockSize, kBlockSize);
    return blocks[index].matches(block) ? block : ByteSpan();
  }

  Status handle_group_data(const LoadedBlocks& loaded) {
    if (!loaded.io_status) {
      return loaded.io_status;
    }
    if (loaded.damaged_indexes.empty()) {
      const Buffer payload = groups_.front().payload;
      CATENA_RETURN_IF_ERROR(replay_through(groups_.front().header.get_end()));
      CATENA_RETURN_IF_ERROR(collect_unverified_blocks(payload));
    } else {
      count_probe("store.torn_data");
      groups_.clear();
    }
    return verify_next_group();
  }

  // Lists the blocks that an unconfirmed group of format 1 has installed. Their CRC32C may also
  // match the previous content of their locations.
  Status collect_unverified_blocks(const Buffer& payload) {
    return parse_entries(payload, [this](const LogEntry& entry) {
      const auto entries = entry.type == EntryType::kPut
                               ? decode_map_entries(entry.payload, get_geometry().get_data_blocks())
                               : std::nullopt;
      for (const MapEntry& block : entries.value_or(std::vector<MapEntry>())) {
        if (block.is_data() && block.get_data_reference().checksum_type == ChecksumType::kCrc32c) {
          state_->unverified_blocks.emplace_back(entry.key, block);
        }
      }
      return true;
    });
  }

  Status replay_through(std::uint64_t position) {
    for (; !groups_.empty() && groups_.front().header.get_end() <= position; groups_.pop_front()) {
      const Group& group = groups_.front();
      const Status status = parse_entries(group.payload, [&](LogEntry& entry) {
        return state_->replicas.replay(entry, get_geometry().get_data_blocks());
      });
      if (!status) {
        return describe_invalid_group(group, status.error());
      }
      state_->releases.discard_open_batch();  // The allocator is built from the final state.
      state_->log_end = {group.header.get_end(), group.header.id};
      if (!group.inline_blocks.empty()) {
        unsettled_groups_.push_back(group);
      }
    }
    return {};
  }

  [[nodiscard]] std::unexpected<Error> describe_invalid_group(const Group& group,
                                                              const Error& error) const {
    return make_error(ErrorCode::kCorruption, "log group at offset {} is invalid: {}",
                      get_geometry().get_log_offset(group.header.position), error.message);
  }

  [[nodiscard]] const StoreGeometry& get_geometry() const { return state_->superblock.geometry; }
  [[nodiscard]] std::uint64_t get_log_limit() const {
    return state_->superblock.log_start.position + get_geometry().log_blocks;
  }

  EventLoop& loop_;
  Disk& disk_;
  std::optional<StoreIdentity> identity_;
  StoreOptions options_;
  Completion completion_;
  std::unique_ptr<StoreState> state_;
  Status superblock_status_;                     // Why block 0 is unusable.
  absl::btree_set<std::uint64_t> log_disk_ids_;  // Of the groups after an unusable block 0.

  Buffer buffer_;
  std::size_t pending_count_ = 0;
  Status read_status_;                 // Of the last failed read.
  IntervalSet unreadable_offsets_;     // In `buffer_`, which has zeroes there.
  std::uint64_t window_position_ = 0;  // Log position of `buffer_`.
  LogCursor cursor_;
  std::uint64_t search_position_ = 0;
  std::deque<Group> groups_;            // Intact but not yet replayed.
  std::deque<Group> unsettled_groups_;  // Replayed, with inline blocks.
};

}  // namespace

void recover_state(EventLoop& loop, Disk& disk, std::optional<StoreIdentity> identity,
                   const StoreOptions& options,
                   Store::Completion<std::unique_ptr<StoreState>> completion) {
  std::make_shared<Recovery>(loop, disk, identity, options, std::move(completion))->start();
}

}  // namespace catena
