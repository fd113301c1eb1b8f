#include "chain/sequencer.h"

#include <algorithm>

#include "base/copy_bytes.h"
#include "base/probe.h"
#include "chain/range_map.h"
#include "chain/replies.h"

namespace catena {
namespace {

constexpr std::size_t kMaxQueuedRequestCount = 4 * kRequestWindow;
constexpr std::size_t kMaxRejectionCount = 4 * kRequestWindow;
// A trim that overlaps this many tombstones replaces at least two of them entirely, so it shrinks
// even a map in which adjacent tombstones do not merge.
constexpr std::uint64_t kMinReplacedTombstoneCount = 4;

bool has_valid_range(const WriteRequest& request) {
  if (request.length == 0 || request.offset > kMaxVolumeSize ||
      request.length > kMaxVolumeSize - request.offset) {
    return false;
  }
  const bool is_aligned = (request.offset | request.length) % kBlockSize == 0;
  if (request.operation == Operation::kZero) {
    return is_aligned;
  }
  return is_aligned ? request.length <= kMaxTransferBlockCount * kBlockSize
                    : request.operation == Operation::kWrite &&
                          (request.offset % kBlockSize) + request.length <= kBlockSize;
}

// Returns the verified blocks of a well-formed request.
std::optional<BlockData> validate_request(const WriteRequest& request, Buffer payload) {
  if (request.session_token == 0 ||
      (request.operation != Operation::kWrite && request.operation != Operation::kZero &&
       (request.operation != Operation::kFill || request.is_version_2 != 0)) ||
      request.request_number <= request.watermark ||
      request.request_number - request.watermark > kRequestWindow || !has_valid_range(request)) {
    return std::nullopt;
  }
  return BlockData::take_verified(payload,
                                  request.operation == Operation::kZero ? 0 : request.length);
}

// Returns an empty Buffer if `record` zeroes the block.
Buffer get_block_content(const Record& record, std::uint64_t block) {
  return record.blocks.data.empty()
             ? Buffer{}
             : record.blocks.data.slice((block - record.first_block) * kBlockSize, kBlockSize);
}

// An empty `content` is a hole. A trim within a block neither allocates nor frees it.
BlockData merge_into_block(const Buffer& content, const WriteRequest& request,
                           const Buffer& sectors) {
  if (content.empty() && request.must_allocate == 0 &&
      std::ranges::all_of(sectors.get_bytes(),
                          [](std::byte byte) { return byte == std::byte{0}; })) {
    return {};
  }
  Buffer block = Buffer::allocate(kBlockSize);
  if (content.empty()) {
    std::ranges::fill(block.get_bytes(), std::byte{0});
  } else {
    copy_bytes(content.get_bytes(), block.data());
  }
  copy_bytes(sectors.get_bytes(), block.data() + (request.offset % kBlockSize));
  return BlockData::compute_checksums(std::move(block));
}

}  // namespace

bool Sequencer::QueuedRequest::is_sub_block() const {
  return request.operation == Operation::kWrite && request.length < kBlockSize;
}

Interval Sequencer::QueuedRequest::get_range() const {
  return {request.offset / kBlockSize, count_blocks(request.offset + request.length)};
}

Sequencer::Sequencer(ChainContext& context, const ReplicaLog& log, Replicator& replicator,
                     BlockRepairer& repairer, OwnershipHandler& ownership,
                     SnapshotHandler& snapshots)
    : context_(context),
      log_(log),
      replicator_(replicator),
      repairer_(repairer),
      ownership_(ownership),
      snapshots_(snapshots) {}

void Sequencer::handle_request(NodeId sender, const WriteRequest& request, Buffer payload) {
  if (redirect_waiting_copy(sender, request)) {
    count_probe("chain.waiting_write_resent");
    return;
  }
  RequestMemory::Reservation memory = context_.request_memory.try_reserve(payload.size());
  auto blocks = validate_request(request, std::move(payload));
  if (!blocks || !memory || queue_.size() >= kMaxQueuedRequestCount) {
    send_refusal(context_.transport, sender, request,
                 blocks ? ReplyStatus::kRetryLater : ReplyStatus::kInvalid);
    return;
  }
  const QueuedRequest& queued = queue_.emplace_back(QueuedRequest{
      sender, request, std::move(*blocks), std::move(memory), replicator_.get_space_probe()});
  queued_blocks_ += queued.blocks.get_block_count();
  if (queued.is_sub_block()) {
    acquire_block(queued.get_range().begin);
  }
  admit_requests();
}

Sequencer::RequestKey Sequencer::get_key(const WriteRequest& request) {
  return {request.session_token, request.request_number, request.acquire_index};
}

bool Sequencer::redirect_waiting_copy(NodeId sender, const WriteRequest& request) {
  const RequestKey key = get_key(request);
  if (const auto reply = deferred_replies_.find(key); reply != deferred_replies_.end()) {
    reply->second.receiver = sender;
    return true;
  }
  for (QueuedRequest& queued : queue_) {
    if (get_key(queued.request) == key) {
      queued.sender = sender;
      queued.request.reply_server = request.reply_server;
      return true;
    }
  }
  return false;
}

void Sequencer::admit_requests() {
  ownership_.admit_requests();  // An attachment precedes the writes of the owner that it releases.
  if (snapshots_.has_queued_request()) {
    admit_snapshot_request();
  }
  while (!queue_.empty() && try_complete(queue_.front())) {
    pop_request();
  }
}

void Sequencer::admit_snapshot_request() {
  const auto operation = snapshots_.admit_request(has_queued_requests());
  if (operation != proto::SnapshotChange::OPERATION_NOT_SET && has_queued_requests()) {
    ++lookup_sequence_;
    queue_.front().is_lookup_started = false;
    queue_.front().is_overwrite.reset();
    queue_.front().shrinks_map.reset();
    queue_.front().unwritten_blocks.reset();
  }
  // Their cached blocks are outdated. No client can own the volume before that commit.
  if (operation == proto::SnapshotChange::kRevertId) {
    replicator_.wait_for_commit(log_.get_last_index(), [this] { refuse_queued_requests(); });
  }
}

void Sequencer::refuse_queued_requests() {
  while (!queue_.empty()) {
    count_probe("chain.stalled_write_refused");
    reject(queue_.front(), ReplyStatus::kRetryLater);
    pop_request();
  }
}

void Sequencer::pop_request() {
  const QueuedRequest& queued = queue_.front();
  if (queued.is_sub_block()) {
    const auto entry = cached_blocks_.find(queued.get_range().begin);
    CATENA_CHECK(entry != cached_blocks_.end(), "volume={} block={} is not cached",
                 log_.get_volume(), queued.get_range().begin);
    if (--entry->second.reference_count == 0) {
      cached_blocks_.erase(entry);
    }
  }
  queued_blocks_ -= queued.blocks.get_block_count();
  queue_.pop_front();
  ++lookup_sequence_;
  CATENA_CHECK(!queue_.empty() || (queued_blocks_ == 0 && cached_blocks_.empty()),
               "volume={} has an empty queue with queued_blocks={} and cached_block_count={}",
               log_.get_volume(), queued_blocks_, cached_blocks_.size());
}

bool Sequencer::try_complete(QueuedRequest& queued) {
  if (!replicator_.can_append()) {
    return false;
  }
  const WriteRequest& request = queued.request;
  if (request.operation == Operation::kFill) {
    return try_append_fill(queued);
  }
  if (ownership_.get_table().has_applied(make_tag(request))) {
    answer_duplicate(queued);
  } else if (const ReplyStatus status = check_request(request); status != ReplyStatus::kOk) {
    reject(queued, status);
  } else if (request.operation == Operation::kWrite) {
    return try_append_write(queued);
  } else {
    return try_append_trim(queued);
  }
  return true;
}

bool Sequencer::try_append_trim(QueuedRequest& queued) {
  const WriteRequest& request = queued.request;
  const std::uint64_t block_count = request.length / kBlockSize;
  if (replicator_.refuses_trims()) {
    if (!replicator_.is_space_known(queued.space_probe)) {
      return false;
    }
    const bool may_shrink_map =
        block_count >= kMinReplacedTombstoneCount && !replicator_.refuses_shrinking_trims();
    if (may_shrink_map && !queued.shrinks_map) {
      start_tombstone_lookup(queued);
      return false;
    }
    if (!may_shrink_map || queued.shrinks_map == false) {
      count_probe("chain.trim_refused");
      reject(queued, ReplyStatus::kNoSpace);
      return true;
    }
    count_probe("chain.shrinking_trim_admitted");
  }
  append({.first_block = request.offset / kBlockSize, .block_count = block_count}, request);
  return true;
}

// Appends one record for each run of unwritten blocks.
bool Sequencer::try_append_fill(QueuedRequest& queued) {
  if (!log_.is_full()) {
    reject(queued, ReplyStatus::kRetryLater);
    return true;
  }
  // The probe and the lookup run in parallel.
  const bool must_leave_reserve = queued.request.must_leave_reserve != 0;
  const bool awaits_probe = must_leave_reserve && !replicator_.is_space_known(queued.space_probe);
  if (!queued.unwritten_blocks) {
    start_fill_lookup(queued);
    return false;
  }
  if (awaits_probe) {
    return false;
  }
  if (!*queued.unwritten_blocks) {
    reject(queued, get_failed_read_status(queued.unwritten_blocks->error()));
    return true;
  }
  for (IntervalSet& blocks = **queued.unwritten_blocks; !blocks.empty();) {
    const Interval range = blocks.get_intervals().front();
    const std::uint64_t block_count = range.end - range.begin;
    if (!ownership_.try_end_sessions()) {
      return false;
    }
    if (must_leave_reserve && !replicator_.is_credit_above_reserve()) {
      count_probe("chain.fill_refused_at_reserve");
      reject(queued, ReplyStatus::kNoSpace);
      return true;
    }
    if (!replicator_.may_allocate()) {
      return try_reject_for_space(queued);
    }
    // The members do not count standing credit against their reserves until it is requested.
    if (!replicator_.has_credit(block_count) ||
        (must_leave_reserve && !replicator_.has_requested_credit())) {
      replicator_.request_credit(block_count, queued_blocks_);
      return false;
    }
    if (must_leave_reserve && replicator_.is_credit_request_pending()) {
      return false;
    }
    count_probe("chain.fill_appended");
    const std::uint64_t index = range.begin - queued.get_range().begin;
    append({.first_block = range.begin,
            .block_count = block_count,
            .blocks = {queued.blocks.checksums.slice(index * kChecksumSize,
                                                     block_count * kChecksumSize),
                       queued.blocks.data.slice(index * kBlockSize, block_count * kBlockSize)}},
           queued.request);
    blocks.remove(range);
  }
  reply_after_commit(log_.get_last_index(), queued, ReplyStatus::kOk);
  return true;
}

bool Sequencer::try_reject_for_space(const QueuedRequest& queued) {
  if (!replicator_.is_space_known(queued.space_probe)) {
    return false;
  }
  // The write waits in its gateway, so that it delays no overwrite and no trim.
  const bool is_space_expected = replicator_.is_space_expected();
  count_probe(is_space_expected ? "chain.space_awaited" : "chain.no_space");
  const ReplyStatus wait_status =
      context_.is_format_4_enabled() ? ReplyStatus::kAwaitsSpace : ReplyStatus::kRetryLater;
  reject(queued, is_space_expected ? wait_status : ReplyStatus::kNoSpace);
  return true;
}

bool Sequencer::try_append_write(QueuedRequest& queued) {
  const Interval range = queued.get_range();
  BlockData blocks = queued.blocks;
  // A partial head knows neither the rest of a block nor which blocks are allocated.
  if (!log_.is_full()) {
    reject(queued, ReplyStatus::kRetryLater);
    return true;
  }
  if (queued.is_sub_block()) {
    const CachedBlock& cached = cached_blocks_.at(range.begin);
    const auto& content = cached.content;
    if (!content) {
      return false;
    }
    if (!*content) {
      reject(queued, get_failed_read_status(content->error()));
      return true;
    }
    if (cached.is_unwritten && log_.get_snapshot_table().has_parent(kLiveView)) {
      count_probe("chain.write_needs_parent");
      reject(queued, ReplyStatus::kNeedsParent);
      return true;
    }
    blocks = merge_into_block(**content, queued.request, blocks.data);
    if (blocks.data.empty()) {
      // The block already reads as zeroes. Only try_append_trim may add a tombstone.
      count_probe("chain.trim_within_hole");
      append({}, queued.request);
      return true;
    }
  }
  if (!replicator_.may_allocate()) {
    if (!queued.is_overwrite) {
      start_overwrite_lookup(queued);
      return false;
    }
    if (!*queued.is_overwrite) {
      return try_reject_for_space(queued);
    }
  }
  if (!replicator_.has_credit(blocks.get_block_count())) {
    replicator_.request_credit(blocks.get_block_count(), queued_blocks_);
    if (!should_split(queued.request)) {
      return false;
    }
    reject(queued, ReplyStatus::kMustSplit);
    return true;
  }
  is_credit_overdue_ &= blocks.get_block_count() <= 1;
  append({.first_block = range.begin,
          .block_count = range.end - range.begin,
          .blocks = std::move(blocks)},
         queued.request);
  return true;
}

// A temporary member is replaced instead, and part of a write would only use up its space.
bool Sequencer::should_split(const WriteRequest& request) const {
  return is_credit_overdue_ && request.may_split != 0 && log_.get_records().empty() &&
         !replicator_.is_credit_request_pending() &&
         std::ranges::none_of(log_.get_activation().members(), &proto::Member::is_temporary);
}

void Sequencer::answer_duplicate(const QueuedRequest& queued) {
  count_probe("chain.duplicate_request");
  const bool is_committed = log_.get_owner_table().has_applied(make_tag(queued.request));
  reply_after_commit(is_committed ? log_.get_commit_index() : log_.get_last_index(), queued,
                     ReplyStatus::kOk);
}

ReplyStatus Sequencer::check_request(const WriteRequest& request) const {
  if (const ReplyStatus status = ownership_.get_table().check_writer(request);
      status != ReplyStatus::kOk) {
    count_probe("chain.write_without_ownership");
    return status;
  }
  if (log_.get_activation().spec().is_read_only()) {
    return ReplyStatus::kReadOnly;
  }
  const auto rejection = rejections_.find({request.request_number, request.session_token});
  return rejection == rejections_.end() ? ReplyStatus::kOk : rejection->second;
}

void Sequencer::reject(const QueuedRequest& queued, ReplyStatus status) {
  // A chain change could undo the record that has ended the client's right to write, and a delayed
  // copy of this write would then take effect.
  const bool depends_on_table = status == ReplyStatus::kNotOwner ||
                                status == ReplyStatus::kFormatChanged ||
                                status == ReplyStatus::kFenced;
  const std::pair key(queued.request.request_number, queued.request.session_token);
  // An attachment can lift the fence of a session, which keeps its token. After kNotOwner and
  // kFormatChanged, the gateway uses another token or acquire_index.
  const bool is_final =
      status == ReplyStatus::kFenced || (status != ReplyStatus::kRetryLater && !depends_on_table);
  if (is_final && rejections_.emplace(key, status).second) {
    rejection_order_.push_back(key);
    if (rejection_order_.size() > kMaxRejectionCount) {
      rejections_.erase(rejection_order_.front());
      rejection_order_.pop_front();
    }
  }
  reply_after_commit(depends_on_table ? log_.get_last_index() : LogIndex{0}, queued, status);
}

void Sequencer::reply_after_commit(LogIndex index, const QueuedRequest& queued,
                                   ReplyStatus status) {
  const WriteRequest& request = queued.request;
  WriteReply reply = make_reply(request, status);
  reply.commit_index = status == ReplyStatus::kOk ? index : LogIndex{0};
  if (index <= log_.get_commit_index()) {
    send_reply(context_.transport, queued.sender, reply);
    return;
  }
  DeferredReply deferred{queued.sender, context_.request_memory.try_reserve(0)};
  if (!deferred.memory) {
    send_refusal(context_.transport, queued.sender, request, ReplyStatus::kRetryLater);
    return;
  }
  const auto [entry, is_new] = deferred_replies_.emplace(get_key(request), std::move(deferred));
  CATENA_CHECK(is_new, "volume={} request_number={} already awaits a commit", request.volume,
               request.request_number);
  replicator_.wait_for_commit(index, [this, entry, reply] {
    send_reply(context_.transport, entry->second.receiver, reply);
    deferred_replies_.erase(entry);
  });
}

void Sequencer::append(Record record, const WriteRequest& request) {
  const RecordTag tag = make_tag(request);
  const OwnerTable& table = ownership_.get_table();
  CATENA_CHECK(tag.kind == RecordKind::kFill ||
                   (table.check_writer(request) == ReplyStatus::kOk && !table.has_applied(tag)),
               "volume={} request_number={} acquire_index={} may not be appended", request.volume,
               request.request_number, request.acquire_index);
  set_tag(record, tag);
  for (auto entry = cached_blocks_.lower_bound(record.first_block);
       entry != cached_blocks_.end() && entry->first < record.get_range().end; ++entry) {
    entry->second.content = get_block_content(record, entry->first);
    entry->second.is_unwritten = false;
  }
  ownership_.append(std::move(record));
}

void Sequencer::acquire_block(std::uint64_t block) {
  CachedBlock& cached = cached_blocks_[block];
  if (++cached.reference_count > 1) {
    return;
  }
  if (const Record* record = log_.find_last_overlap({block, block + 1})) {
    cached.content = get_block_content(*record, block);
    return;
  }
  // The replica may be full when the read ends, and the read still predate the block's backfill.
  if (!log_.is_full()) {
    cached.content = make_error(ErrorCode::kUnavailable, "the replica is partial");
    return;
  }
  cached.load_number = ++load_count_;
  repairer_.read_repairing(
      kLiveView, {block, block + 1},
      lifetime_.guard([this, block, load_number = load_count_](const Result<ReadResult>& result) {
        // A record that was appended meanwhile has set a newer content.
        const auto entry = cached_blocks_.find(block);
        if (entry == cached_blocks_.end() || entry->second.load_number != load_number ||
            entry->second.content) {
          return;
        }
        if (result) {
          entry->second.content = result->blocks.data;
          entry->second.is_unwritten = !result->unwritten_blocks.empty();
        } else {
          entry->second.content = std::unexpected(result.error());
        }
        admit_requests();
      }));
}

void Sequencer::start_overwrite_lookup(QueuedRequest& queued) {
  if (const LogIndex index = log_.find_last_dependency(queued.get_range()); index != 0) {
    replicator_.await_commit(index);
  } else if (!std::exchange(queued.is_lookup_started, true)) {
    count_probe("chain.overwrite_lookup");
    look_up_allocation(queued.get_range(), lookup_sequence_, true);
  }
}

// A read, because it repairs lost blocks, which may never have been written.
void Sequencer::start_fill_lookup(QueuedRequest& queued) {
  if (const LogIndex index = log_.find_last_dependency(queued.get_range()); index != 0) {
    replicator_.await_commit(index);
  } else if (!std::exchange(queued.is_lookup_started, true)) {
    repairer_.read_repairing(
        kLiveView, queued.get_range(),
        lifetime_.guard([this, sequence = lookup_sequence_](Result<ReadResult> result) {
          if (sequence != lookup_sequence_) {
            return;
          }
          if (!result) {
            queue_.front().unwritten_blocks = std::unexpected(result.error());
          } else if (log_.get_snapshot_table().has_parent(kLiveView)) {
            queue_.front().unwritten_blocks = std::move(result->unwritten_blocks);
          } else {
            queue_.front().unwritten_blocks = IntervalSet();
          }
          admit_requests();
        }));
  }
}

void Sequencer::start_tombstone_lookup(QueuedRequest& queued) {
  if (const LogIndex index = log_.find_last_dependency(queued.get_range()); index != 0) {
    replicator_.await_commit(index);
  } else if (!std::exchange(queued.is_lookup_started, true)) {
    count_tombstones(queued.get_range(), lookup_sequence_, 0);
  }
}

// Adds those of the open layer in `range` to `count`, until that suffices.
void Sequencer::count_tombstones(Interval range, std::uint64_t sequence, std::uint64_t count) {
  auto handle_scan = [this, range, sequence, count](const Result<ScanResult>& result) mutable {
    if (sequence != lookup_sequence_) {
      return;
    }
    if (result) {
      count += std::ranges::count_if(result->batch.extents, [](const Extent& extent) {
        return extent.kind == ExtentKind::kTombstone || extent.kind == ExtentKind::kMergedTombstone;
      });
    }
    if (result && count < kMinReplacedTombstoneCount && result->next_block < range.end) {
      count_tombstones({result->next_block, range.end}, sequence, count);
      return;
    }
    queue_.front().shrinks_map = count >= kMinReplacedTombstoneCount;
    admit_requests();
  };
  const Layer layer = log_.get_layer(kLiveView);
  context_.store.scan(log_.get_volume(),
                      {.range = range,
                       .versions = layer.versions,
                       .max_block_count = kMaxBatchExtentCount,
                       .include_data = false,
                       .layer_versions = layer.versions,
                       .layout_index = layer.layout_index},
                      lifetime_.guard(std::move(handle_scan)));
}

// A lost block may never have been written, which its repair reveals. If none succeeds, the block
// counts as allocated, so that the guest can restore it.
void Sequencer::look_up_allocation(Interval range, std::uint64_t sequence, bool should_repair) {
  auto handle_scan = [this, range, sequence, should_repair](const Result<RangeMap>& map) {
    if (sequence != lookup_sequence_) {
      return;
    }
    IntervalSet new_blocks{range};
    if (map) {
      const IntervalSet lost_blocks = select_blocks(map->extents, ExtentKind::kLost);
      if (should_repair && !lost_blocks.empty()) {
        repairer_.read_repairing(
            kLiveView, range, lifetime_.guard([this, range, sequence](const Result<ReadResult>&) {
              look_up_allocation(range, sequence, false);
            }));
        return;
      }
      new_blocks.remove_all(lost_blocks);
      new_blocks.remove_all(map->get_allocated_blocks());
    }
    queue_.front().is_overwrite = new_blocks.empty();
    admit_requests();
  };
  load_range_map(context_.store, log_.get_volume(), range, lifetime_.guard(handle_scan), false,
                 log_.get_layer(kLiveView));
}

}  // namespace catena
