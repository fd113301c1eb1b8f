#include "chain/log_transfer.h"

#include <algorithm>
#include <vector>

#include "base/arithmetic.h"
#include "base/probe.h"
#include "wire/replica_limits.h"

namespace catena {
namespace {

constexpr std::size_t kMaxReplySize = kMiB;
constexpr Duration kRetryInterval = 400ms;
constexpr int kMaxAttemptCount = 3;
constexpr int kLinkDelayFactor = 3;

void append_bytes(std::vector<std::byte>& output, ByteSpan bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

}  // namespace

void serve_log_request(Transport& transport, NodeId sender, const LogRequest& request,
                       ReplicaLog& log) {
  if (log.get_commit_index() > request.base_index || request.base_index > request.last_index ||
      log.get_last_index() < request.last_index) {
    return;
  }
  log.commit_through(request.base_index);
  OwnerTable::Encoding encoding;
  std::vector<std::byte> body;
  append_bytes(body, log.get_owner_table().encode(encoding));
  const std::string snapshot_table = log.get_snapshot_table().encode();
  const LogReply reply{request.volume, request.epoch, static_cast<std::uint32_t>(body.size()),
                       static_cast<std::uint32_t>(snapshot_table.size())};
  append_bytes(body, to_bytes(snapshot_table));
  for (const Record& record : log.get_records()) {
    if (record.index > request.last_index || body.size() > kMaxReplySize) {
      break;
    }
    if (record.index >= request.first_index) {
      append_bytes(body, get_object_bytes(make_record_header(record)));
      append_bytes(body, record.blocks.checksums.get_bytes());
      append_bytes(body, record.blocks.data.get_bytes());
    }
  }
  transport.send(sender, Lane::kData, MessageType::kLogReply, get_object_bytes(reply),
                 Buffer::copy_from(body));
}

LogFetcher::LogFetcher(ChainContext& context, ReplicaLog& log, proto::Prepare prepare,
                       bool is_reply_announced, Completion completion)
    : context_(context),
      log_(log),
      prepare_(std::move(prepare)),
      completion_(std::move(completion)),
      timer_(context.loop) {
  context_.transport.set_address(NodeId{prepare_.source()}, prepare_.source_address());
  if (is_reply_announced) {
    attempt_count_ = 1;
    start_timer();
  } else {
    send_request();
  }
}

void LogFetcher::handle_reply(NodeId sender, const LogReply& reply, Buffer body) {
  if (sender != NodeId{prepare_.source()} ||
      std::uint64_t{reply.state_size} + reply.table_size > body.size()) {
    return;
  }
  const auto table = OwnerTable::decode(body.take_prefix(reply.state_size).get_bytes());
  auto snapshot_table =
      SnapshotTable::decode(to_string_view(body.take_prefix(reply.table_size).get_bytes()));
  if (!table || !snapshot_table) {
    return;
  }
  const LogIndex previous_last_index = log_.get_last_index();
  if (previous_last_index < prepare_.base_index()) {
    if (const Status status = validate_snapshot_table(*snapshot_table); !status) {
      complete(status);
      return;
    }
    if (!prepare_.rollbacks().empty()) {
      // The commit index may now pass a rollback's last index, and the Prepare may never complete.
      log_.set_previous_epoch(prepare_.previous_epoch());
    }
    log_.skip_to(prepare_.base_index(), *table, std::move(*snapshot_table));
  } else if (snapshot_table->has_parent(kLiveView)) {
    log_.attach_parent();
  }
  const RecoveryAccount& account = context_.ledger.get_account(log_.get_volume());
  while (auto record = take_record(body)) {
    if (record->index != log_.get_last_index() + 1 || record->index > prepare_.last_index()) {
      continue;
    }
    // A leader of 0.2.1 tells no member what it lacks.
    const std::uint64_t available_blocks =
        account.is_limited() || log_.get_prepared_epoch() == 0
            ? account.get_available_blocks()
            : context_.ledger.get_available_blocks(SpaceLimit::kPhysical);
    if (record->blocks.get_block_count() > available_blocks ||
        !context_.ledger.has_record_space(RecordLimit::kReconciliation) || log_.is_map_full()) {
      complete(make_error(ErrorCode::kNoSpace, "no space for record index={}", record->index));
      return;
    }
    count_probe("chain.record_reconciled");
    log_.append(std::move(*record));
  }
  if (log_.get_last_index() == prepare_.last_index()) {
    complete({});
  } else if (log_.get_last_index() > previous_last_index) {
    attempt_count_ = 0;
    send_request();
  }
}

Status LogFetcher::validate_snapshot_table(const SnapshotTable& table) const {
  const LogIndex commit_index = log_.get_commit_index();
  if (const LogIndex revert_index = table.get_message().forgotten_revert_index();
      commit_index != 0 && commit_index < revert_index) {
    return make_error(ErrorCode::kCorruption,
                      "commit_index={} precedes the forgotten revert at index={}", commit_index,
                      revert_index);
  }
  const LayerLayout layout = table.make_layout();
  // The slots of the deleted snapshots are free once their layers have merged.
  const std::uint64_t new_count = subtract_saturating(layout.snapshot_indexes.size(),
                                                      log_.get_layout().snapshot_indexes.size());
  if (const SpaceUsage usage = context_.store.get_space_usage();
      new_count != 0 &&
      usage.used_slot_count + new_count > add_slot_reserve(usage.max_replica_count)) {
    return make_error(ErrorCode::kNoSpace, "no metadata space for snapshot_count={}", new_count);
  }
  return validate_layout_change(log_.get_layout(), commit_index, layout, prepare_.base_index());
}

void LogFetcher::send_request() {
  const NodeId source{prepare_.source()};
  if (++attempt_count_ > kMaxAttemptCount) {
    complete(make_error(ErrorCode::kTimeout, "source={} sent no records", source));
    return;
  }
  const LogRequest request{
      .volume = log_.get_volume(),
      .epoch = prepare_.epoch(),
      .base_index = prepare_.base_index(),
      .first_index = std::max<LogIndex>(log_.get_last_index(), prepare_.base_index()) + 1,
      .last_index = prepare_.last_index()};
  context_.transport.send(source, Lane::kData, MessageType::kLogRequest, get_object_bytes(request));
  start_timer();
}

void LogFetcher::start_timer() {
  timer_.start(kRetryInterval, [this] { handle_timeout(kRetryInterval); });
}

// On a saturated link, each further request would add a reply to the queue.
void LogFetcher::handle_timeout(Duration waited) {
  const NodeId source{prepare_.source()};
  PeerMonitor& monitor = context_.host.get_peer_monitor();
  monitor.probe_peer(source);
  // A joining server has yet to measure its link to a source that is slow for everyone.
  const Duration source_delay(attempt_count_ == 1 ? prepare_.source_delay_ns() : 0);
  if (waited < std::max(kLinkDelayFactor * monitor.get_link_delay(source), source_delay)) {
    timer_.start(kRetryInterval, [this, waited] { handle_timeout(waited + kRetryInterval); });
  } else {
    send_request();
  }
}

void LogFetcher::complete(Status status) {
  Completion completion = std::move(completion_);
  completion(std::move(status));
}

}  // namespace catena
