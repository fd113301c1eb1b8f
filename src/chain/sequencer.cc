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
                    : (request.offset % kBlockSize) + request.length <= kBlockSize;
}

// Returns the verified blocks of a well-formed request.
std::optional<BlockData> validate_request(const WriteRequest& request, Buffer payload) {
  if (request.session_token == 0) {
    return std::nullopt;
  }
  if (request.operation == Operation::kOpenSession ||
      request.operation == Operation::kCloseSession) {
    return BlockData{};
  }
  if ((request.operation != Operation::kWrite && request.operation != Operation::kZero) ||
      request.request_number <= request.watermark ||
      request.request_number - request.watermark > kRequestWindow || !has_valid_range(request)) {
    return std::nullopt;
  }
  return BlockData::take_verified(payload,
                                  request.operation == Operation::kWrite ? request.length : 0);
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
  if (content.empty() && request.session_version != kAllocatingWrite &&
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
                     BlockRepairer& repairer, SessionOrder::History& session_history)
    : context_(context),
      log_(log),
      replicator_(replicator),
      repairer_(repairer),
      sessions_(log.get_sessions()),
      session_order_(sessions_, session_history) {}

void Sequencer::handle_request(NodeId sender, const WriteRequest& request, Buffer payload) {
  if (redirect_waiting_copy(sender, request)) {
    count_probe("chain.waiting_write_resent");
    return;
  }
  RequestMemory::Reservation memory = context_.request_memory.try_reserve(payload.size());
  const ClaimDetails claim_details =
      request.operation == Operation::kOpenSession
          ? payload.take_value<ClaimDetails>().value_or(ClaimDetails{})
          : ClaimDetails{};
  auto blocks = validate_request(request, std::move(payload));
  if (!blocks || !memory || queue_.size() >= kMaxQueuedRequestCount) {
    send_write_reply(context_.transport, sender, request,
                     blocks ? ReplyStatus::kRetryLater : ReplyStatus::kInvalid);
    return;
  }
  const QueuedRequest& queued = queue_.emplace_back(
      QueuedRequest{sender, request, std::move(*blocks), std::move(memory),
                    replicator_.get_space_probe(), context_.loop.get_time(), claim_details});
  queued_blocks_ += queued.blocks.get_block_count();
  if (queued.is_sub_block()) {
    acquire_block(queued.get_range().begin);
  }
  admit_requests();
}

Sequencer::RequestKey Sequencer::get_key(const WriteRequest& request) {
  return {request.session_token, request.request_number, request.operation};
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
  append_attachment();
  while (!queue_.empty() && try_complete(queue_.front())) {
    pop_request();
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
    if (--entry->second.reference_count == 0) {
      cached_blocks_.erase(entry);
    }
  }
  queued_blocks_ -= queued.blocks.get_block_count();
  queue_.pop_front();
  ++dequeued_count_;
}

bool Sequencer::try_complete(QueuedRequest& queued) {
  // An answer from a chain that was never complete could precede a member's durable activation.
  if (!replicator_.has_credit(0) || !replicator_.has_record_space()) {
    return false;
  }
  const WriteRequest& request = queued.request;
  const RecordTag tag = make_tag(request);
  if (sessions_.has_applied(tag)) {
    answer_duplicate(queued);
  } else if (request.operation == Operation::kOpenSession) {
    open_session(queued);
  } else if (const auto error = find_session_error(request)) {
    reject(queued, *error);
  } else if (request.operation == Operation::kWrite) {
    return try_append_write(queued);
  } else if (request.operation == Operation::kZero) {
    append({.first_block = request.offset / kBlockSize, .block_count = request.length / kBlockSize},
           tag);
  } else {
    append({}, sessions_.make_session_tag(request));
  }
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
    const auto& content = cached_blocks_.at(range.begin).content;
    if (!content) {
      return false;
    }
    if (!*content) {
      reject(queued, get_failed_read_status(content->error()));
      return true;
    }
    blocks = merge_into_block(**content, queued.request, blocks.data);
  }
  if (!blocks.data.empty() && !replicator_.may_allocate()) {
    if (!queued.is_overwrite) {
      start_overwrite_lookup(queued);
      return false;
    }
    if (!*queued.is_overwrite) {
      if (!replicator_.is_space_known(queued.space_probe)) {
        return false;
      }
      // The write waits in its gateway, so that it delays no overwrite and no trim.
      const bool is_space_expected = replicator_.is_space_expected();
      count_probe(is_space_expected ? "chain.space_awaited" : "chain.no_space");
      reject(queued, is_space_expected ? ReplyStatus::kRetryLater : ReplyStatus::kNoSpace);
      return true;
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
         make_tag(queued.request));
  return true;
}

// A temporary member is replaced instead, and part of a write would only use up its space.
bool Sequencer::should_split(const WriteRequest& request) const {
  return is_credit_overdue_ && request.session_version == kSplittableWrite &&
         log_.get_records().empty() && !replicator_.is_credit_request_pending() &&
         std::ranges::none_of(log_.get_activation().members(), &proto::Member::is_temporary);
}

void Sequencer::answer_duplicate(const QueuedRequest& queued) {
  count_probe("chain.duplicate_request");
  const bool is_committed = log_.get_sessions().has_applied(make_tag(queued.request));
  const Session* session =
      (is_committed ? log_.get_sessions() : sessions_).find_session(queued.request.session_token);
  const LogIndex index = is_committed ? log_.get_commit_index() : log_.get_last_index();
  const std::uint64_t generation = session == nullptr ? 0 : session->generation;
  reply_after_commit(index, queued, ReplyStatus::kOk,
                     make_tag(queued.request).is_write() ? kCommitIndexFlag | index : generation);
}

std::optional<ReplyStatus> Sequencer::find_session_error(const WriteRequest& request) const {
  if (request.operation == Operation::kCloseSession) {
    return std::nullopt;
  }
  const Session* session = sessions_.find_session(request.session_token);
  if (session == nullptr || session->gateway != strip_shard(request.gateway)) {
    return ReplyStatus::kSessionMismatch;
  }
  if (sessions_.is_fenced(*session)) {
    count_probe("chain.write_fenced");
    return ReplyStatus::kFenced;
  }
  if (log_.get_activation().spec().is_read_only()) {
    return ReplyStatus::kFenced;
  }
  const auto rejection = rejections_.find({request.request_number, request.session_token});
  if (rejection != rejections_.end()) {
    return rejection->second;
  }
  return is_fence_unknown(session->generation) ? std::optional(ReplyStatus::kRetryLater)
                                               : std::nullopt;
}

bool Sequencer::is_fence_unknown(std::uint32_t generation) const {
  const proto::VolumeSpec& spec = log_.get_activation().spec();
  return spec.may_lack_fence() && generation != 0 && generation < spec.rollback_session_version();
}

void Sequencer::reject(const QueuedRequest& queued, ReplyStatus status) {
  const std::pair key(queued.request.request_number, queued.request.session_token);
  if (status != ReplyStatus::kRetryLater && status != ReplyStatus::kSessionMismatch &&
      rejections_.emplace(key, status).second) {
    rejection_order_.push_back(key);
    if (rejection_order_.size() > kMaxRejectionCount) {
      rejections_.erase(rejection_order_.front());
      rejection_order_.pop_front();
    }
  }
  const bool is_read_only =
      status == ReplyStatus::kFenced && log_.get_activation().spec().is_read_only();
  // A session version is revealed only once it is committed. A chain change could otherwise undo
  // it, and a delayed kOpenSession with that version would later replace its successor's token.
  reply_after_commit(status == ReplyStatus::kSessionMismatch ? log_.get_last_index() : LogIndex{0},
                     queued, status,
                     is_read_only ? kReadOnlyVolume : sessions_.get_counters().version);
}

void Sequencer::reply_after_commit(LogIndex index, const QueuedRequest& queued, ReplyStatus status,
                                   std::uint64_t value) {
  const WriteRequest& request = queued.request;
  if (index <= log_.get_commit_index()) {
    send_write_reply(context_.transport, queued.sender, request, status, value);
    return;
  }
  DeferredReply reply{queued.sender, context_.request_memory.try_reserve(0)};
  if (!reply.memory) {
    send_write_reply(context_.transport, queued.sender, request, ReplyStatus::kRetryLater);
    return;
  }
  const auto [entry, is_new] = deferred_replies_.emplace(get_key(request), std::move(reply));
  CATENA_CHECK(is_new, "volume={} request_number={} already awaits a commit", request.volume,
               request.request_number);
  replicator_.wait_for_commit(index, [this, entry, request, status, value] {
    send_write_reply(context_.transport, entry->second.receiver, request, status, value);
    deferred_replies_.erase(entry);
  });
}

void Sequencer::append(Record record, const RecordTag& tag) {
  record.index = log_.get_last_index() + 1;
  set_tag(record, tag);
  const SessionTable::Counters previous = sessions_.get_counters();
  sessions_.apply(record);
  for (auto entry = cached_blocks_.lower_bound(record.first_block);
       entry != cached_blocks_.end() && entry->first < record.get_range().end; ++entry) {
    entry->second.content = get_block_content(record, entry->first);
  }
  replicator_.append(std::move(record));
  // The config service learns from the status where the volume is attached.
  if (sessions_.get_counters().version != previous.version ||
      sessions_.get_counters().writer_generation != previous.writer_generation) {
    replicator_.wait_for_commit(log_.get_last_index(),
                                [this] { context_.host.report_status(log_.get_volume()); });
  }
}

void Sequencer::open_session(const QueuedRequest& queued) {
  // These renewals depend on which sessions are fenced.
  if (const SessionClaim claim = get_session_claim(queued.request);
      is_fence_unknown(claim.generation) && claim.renewal != Renewal::kNever &&
      (claim.renewal != Renewal::kAlways || queued.claim_details.keeps_fence != 0)) {
    reject(queued, ReplyStatus::kRetryLater);
    return;
  }
  if (session_order_.needs_new_attempt(queued.request, queued.claim_details, queued.arrival_time)) {
    reject(queued, ReplyStatus::kSessionMismatch);
    return;
  }
  for (const RecordTag& tag :
       session_order_.make_open_tags(queued.request, queued.claim_details, queued.arrival_time,
                                     log_.get_activation().spec())) {
    append({}, tag);
  }
}

void Sequencer::append_attachment() {
  const proto::VolumeSpec& spec = log_.get_activation().spec();
  if (spec.fence().generation() > sessions_.get_counters().writer_generation &&
      replicator_.has_credit(0)) {
    count_probe("chain.fence_restored");
    const proto::Fence& fence = spec.fence();
    append({}, sessions_.make_fence_tag(
                   fence.generation(), fence.attachment_sequence(),
                   sessions_.find_client(NodeId{fence.writer_gateway()}, fence.writer_client())));
  }
  while (spec.rollback_session_version() != 0 &&
         sessions_.get_counters().version <= spec.rollback_session_version() &&
         replicator_.has_credit(0)) {
    append({}, sessions_.make_version_tag(spec.rollback_session_version()));
  }
  if (spec.attachment_sequence() <= sessions_.get_counters().attachment_sequence ||
      !replicator_.has_credit(0)) {
    return;
  }
  count_probe("chain.session_attached");
  for (const RecordTag& tag : session_order_.make_attach_tags(
           spec, context_.loop.get_time(),
           spec.attachment_sequence() == initial_attachment_sequence_)) {
    append({}, tag);
  }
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
      {block, block + 1},
      lifetime_.guard([this, block, load_number = load_count_](const Result<ReadResult>& result) {
        // A record that was appended meanwhile has set a newer content.
        const auto entry = cached_blocks_.find(block);
        if (entry == cached_blocks_.end() || entry->second.load_number != load_number ||
            entry->second.content) {
          return;
        }
        if (result) {
          entry->second.content = result->blocks.data;
        } else {
          entry->second.content = std::unexpected(result.error());
        }
        admit_requests();
      }));
}

void Sequencer::start_overwrite_lookup(QueuedRequest& queued) {
  if (const Record* overlap = log_.find_last_overlap(queued.get_range())) {
    replicator_.await_commit(overlap->index);
  } else if (!std::exchange(queued.is_lookup_started, true)) {
    count_probe("chain.overwrite_lookup");
    look_up_allocation(queued.get_range(), dequeued_count_, true);
  }
}

// A lost block may never have been written, which its repair reveals. If none succeeds, the block
// counts as allocated, so that the guest can restore it.
void Sequencer::look_up_allocation(Interval range, std::uint64_t sequence, bool should_repair) {
  auto handle_scan = [this, range, sequence, should_repair](const Result<RangeMap>& map) {
    if (sequence != dequeued_count_) {
      return;
    }
    IntervalSet new_blocks{range};
    if (map) {
      const IntervalSet lost_blocks = select_blocks(map->extents, ExtentKind::kLost);
      if (should_repair && !lost_blocks.empty()) {
        repairer_.read_repairing(
            range, lifetime_.guard([this, range, sequence](const Result<ReadResult>&) {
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
  load_range_map(context_.store, log_.get_volume(), range, lifetime_.guard(handle_scan));
}

}  // namespace catena
