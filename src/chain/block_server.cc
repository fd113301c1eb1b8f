#include "chain/block_server.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/probe.h"
#include "chain/range_map.h"
#include "wire/codec.h"
#include "wire/grant.h"

namespace catena {
namespace {

constexpr Duration kEarlyRequestTimeout = 2s;
// An expired stream sends nothing, but keeps its request: the grants of a server whose heartbeats
// are late expire between their renewals.
constexpr Duration kLateRenewalTimeout = 2s;
// A server's traffic up to this rate congests nothing, so its probes would only cost messages.
constexpr double kUnprobedBytesPerSecond = 128 * kKiB;
constexpr double kUnprobedBurstBytes = 2 * kMinGrantBurstBytes;

// Upper bounds on the encoded sizes of the parts of a BlockReply.
constexpr std::uint64_t kFixedReplyBytes = 56;
constexpr std::uint64_t kIntervalBytes = 24;
constexpr std::uint64_t kExtentBytes = 32;

bool is_valid(const proto::BlockRequest& request) {
  return request.first_block() < request.end_block() &&
         request.end_block() <= kMaxVolumeBlockCount &&
         (request.grant_id() != 0 || request.end_block() == request.first_block() + 1 ||
          (request.omit_data() && request.omit_data_extents()));
}

// A retained replica may never learn of a newer layout before its backfill. The versions that it
// lacks then lie in one layer of `log`. A repair needs exactly the requester's layer.
Layer select_layer(const ReplicaLog& log, const proto::BlockRequest& request) {
  IntervalSet versions = decode_intervals(request.layer_versions()).intersect({kVersionRange});
  Layer layer = versions.empty() ? Layer() : Layer{std::move(versions), request.layout_index()};
  if (request.is_repair() || log.get_layout().index <= layer.layout_index) {
    return layer;
  }
  count_probe("chain.older_layout_served");
  return log.get_layer(layer.get_first_version());
}

// Returns whether `log` may hold discarded writes under versions that the request selects.
bool is_divergent(const ReplicaLog& log, const proto::BlockRequest& request) {
  return is_divergent(log.get_position(), request.rollbacks()) ||
         log.has_discarded_source(request.rollbacks()) ||
         log.get_commit_index() < request.forgotten_revert_index();
}

double get_burst_bytes(const proto::Grant& grant) {
  return static_cast<double>(
      get_grant_burst_bytes(grant.bytes_per_second(), grant.preferred_burst_bytes()));
}

std::uint64_t get_required_rate(const proto::Grant& grant) {
  return std::max<std::uint64_t>(
      subtract_saturating(grant.bytes_per_second(), grant.optional_bytes_per_second()), 1);
}

void keep_first_intervals(IntervalSet& set, std::size_t count) {
  if (set.get_intervals().size() > count) {
    set.remove({set.get_intervals()[count].begin, set.get_intervals().back().end});
  }
}

void keep_tombstones(BlockBatch& batch) {
  std::erase_if(batch.extents, [](const Extent& extent) {
    return extent.kind == ExtentKind::kData || extent.kind == ExtentKind::kLost;
  });
}

// Requires count > 0.
void keep_first_extents(ScanResult& result, std::size_t count) {
  if (result.batch.extents.size() > count) {
    count_probe("chain.block_reply_truncated");
    result.next_block = result.batch.extents[count].first_block;
    truncate_batch(result.batch, count);
  }
}

// The requested layer may span several of this replica.
void record_lost_extents(Replica& replica, const BlockBatch& batch) {
  std::map<LogIndex, IntervalSet> lost_blocks;  // By the first version of the layer.
  for (const Extent& extent : batch.extents) {
    if (extent.kind == ExtentKind::kLost) {
      const LogIndex version = std::max(extent.version, get_layer(batch).get_first_version());
      lost_blocks[replica.find_log()->get_layer(version).get_first_version()].add(
          extent.get_range());
    }
  }
  for (const auto& [version, blocks] : lost_blocks) {
    replica.handle_damage(version, blocks);
  }
}

// The map pages of a partial replica are sparse, so one lost page may span most of a volume. A
// merge that copied it would erase the blocks that the other holders have there.
bool has_wide_lost_extent(const BlockBatch& batch) {
  return std::ranges::any_of(batch.extents, [](const Extent& extent) {
    return extent.kind == ExtentKind::kLost && extent.block_count > kMaxTransferBlockCount;
  });
}

}  // namespace

BlockServer::ReplyLimits::ReplyLimits(std::uint64_t max_bytes)
    // Three quarters of the bucket per batch lets tokens accrue while a batch is in flight.
    : block_count(
          std::clamp<std::uint64_t>(max_bytes * 3 / 4 / kBlockSize, 1, kMaxTransferBlockCount)) {
  const std::uint64_t list_bytes =
      max_bytes - kFixedReplyBytes - (block_count * (kBlockSize + kChecksumSize));
  interval_count = list_bytes / 2 / kIntervalBytes;
  extent_count = list_bytes / 2 / kExtentBytes;
}

BlockServer::BlockServer(ChainContext& context, ReplicaLookup find_replica)
    : context_(context),
      find_replica_(std::move(find_replica)),
      window_(context.loop, context.transport, [this] { send_waiting_replies(); }),
      unprobed_bucket_(kUnprobedBytesPerSecond, kUnprobedBurstBytes, context.loop.get_time()) {}

void BlockServer::handle_grant(const proto::Grant& grant) {
  const TimePoint now = context_.loop.get_time();
  if (grant.bytes_per_second() == 0) {
    streams_.erase(grant.id());
    context_.host.get_reports().add_cancelled_grant_ids(grant.id());
    return;
  }
  if (get_expiry(grant) <= now) {
    return;
  }
  Stream& stream = get_stream(grant.id());
  if (stream.grant && get_expiry(grant) < get_expiry(*stream.grant)) {
    return;
  }
  stream.grant = grant;
  // The rate holds in real time even if this clock is fast.
  stream.bucket.set_rate(static_cast<double>(grant.bytes_per_second()) / (1 + kMaxClockDrift),
                         get_burst_bytes(grant), now);
  stream.required_bucket.set_rate(static_cast<double>(get_required_rate(grant)),
                                  get_burst_bytes(grant), now);
  stream.expiry_timer.start(get_expiry(grant) - now + kLateRenewalTimeout,
                            [this, grant_id = grant.id()] { streams_.erase(grant_id); });
  if (auto request = std::exchange(stream.early_request, std::nullopt)) {
    serve(stream, std::move(*request));
  } else if (stream.reply) {
    send_when_allowed(stream);
  }
}

void BlockServer::handle_request(NodeId sender, proto::BlockRequest request) {
  if (!is_valid(request)) {
    return;
  }
  if (Replica* replica = request.has_retained() ? find_replica_(request.volume_id()) : nullptr) {
    replica->commit_retained_records(request.retained());
  }
  if (request.grant_id() == 0) {
    serve_without_grant({sender, std::move(request)});
    return;
  }
  Stream& stream = get_stream(request.grant_id());
  if (stream.grant) {
    serve(stream, {sender, std::move(request)});
  } else {
    stream.early_request = Request{sender, std::move(request)};
  }
}

// A reply that exceeds the bandwidth is dropped, and its request times out.
void BlockServer::serve_without_grant(Request request) {
  ReplyLimits limits(kMinGrantBurstBytes);
  if (request.message.omit_data()) {
    limits.extent_count = kBlockSize / kExtentBytes;
  }
  load_reply(std::move(request), limits, [this](const Reply& reply) {
    const TimePoint now = context_.loop.get_time();
    const std::uint64_t byte_count = sizeof(std::uint32_t) + reply.message.ByteSizeLong() +
                                     reply.blocks.checksums.size() + reply.blocks.data.size();
    if (ungranted_replies_.count_bytes(now) + byte_count > context_.ungranted_bandwidth) {
      count_probe("chain.ungranted_reply_dropped");
      return;
    }
    ungranted_replies_.add_bytes(byte_count, now);
    send(reply);
  });
}

BlockServer::Stream& BlockServer::get_stream(std::uint64_t grant_id) {
  auto [entry, is_new] = streams_.try_emplace(grant_id, context_.loop, context_.loop.get_time());
  if (is_new) {
    entry->second.expiry_timer.start(kEarlyRequestTimeout,
                                     [this, grant_id] { streams_.erase(grant_id); });
  }
  return entry->second;
}

void BlockServer::serve(Stream& stream, Request request) {
  const proto::Grant& grant = *stream.grant;
  if (request.sender != NodeId{grant.destination()} ||
      request.message.volume_id() != grant.volume_id()) {
    return;
  }
  stream.request_lifetime.reset();
  stream.send_timer.cancel();
  stream.reply.reset();
  load_reply(std::move(request), get_reply_limits(grant),
             stream.request_lifetime.guard([this, &stream](Reply reply) {
               stream.reply = std::move(reply);
               send_when_allowed(stream);
             }));
}

// A guest's message waits for at most one reply, so a reply is no larger than the window or the
// required rate calls for.
BlockServer::ReplyLimits BlockServer::get_reply_limits(const proto::Grant& grant) const {
  const std::uint64_t rate = grant.bytes_per_second();
  const auto get_burst = [&](std::uint64_t bytes_per_second) {
    return get_grant_burst_bytes(std::min(bytes_per_second, rate), grant.preferred_burst_bytes());
  };
  return ReplyLimits(
      std::clamp(window_.get_size(), get_burst(2 * get_required_rate(grant)), get_burst(rate)));
}

void BlockServer::load_reply(Request request, ReplyLimits limits, ReplyCallback callback) {
  const VolumeId volume = request.message.volume_id();
  const Replica* replica = find_replica_(volume);
  // A divergent replica may be emptied during the scan, and is then no longer divergent.
  if (replica == nullptr || replica->find_log() == nullptr ||
      is_divergent(*replica->find_log(), request.message)) {
    handle_scan(std::move(request), limits, {},
                make_error(ErrorCode::kNotFound, "volume={}", volume), std::move(callback));
    return;
  }
  Layer layer = select_layer(*replica->find_log(), request.message);
  ScanRequest scan{.range = {request.message.first_block(), request.message.end_block()},
                   .versions = decode_intervals(request.message.versions()),
                   .max_block_count = limits.block_count,
                   .include_data = !request.message.omit_data(),
                   .layer_versions = std::move(layer.versions),
                   .layout_index = layer.layout_index};
  if (request.message.omit_data() && request.message.omit_data_extents()) {
    scan.max_block_count = kMaxBatchExtentCount;
  }
  IntervalSet covered_versions = scan.versions.intersect(replica->find_log()->get_coverage());
  if (request.message.is_repair()) {
    request.commit_index = replica->find_log()->get_commit_index();
    covered_versions.remove({0, request.message.first_covered_version()});
    // A reply without a grant has no burst to fit into.
    if (request.message.grant_id() != 0 &&
        covered_versions.get_intervals().size() > limits.interval_count) {
      count_probe("chain.repair_coverage_paged");
      request.next_covered_version = covered_versions.get_intervals()[limits.interval_count].begin;
      keep_first_intervals(covered_versions, limits.interval_count);
    }
  } else if (request.message.grant_id() != 0) {
    scan.versions = covered_versions;
    keep_first_intervals(covered_versions, limits.interval_count);
    // The blocks of the other versions would be sent again by a later pass.
    if (scan.include_data) {
      scan.versions = covered_versions;
    }
  }
  scan.versions.remove_all(replica->find_log()->get_layout().discarded_versions);
  context_.store.scan(
      volume, std::move(scan),
      lifetime_.guard([this, request = std::move(request), limits,
                       covered_versions = std::move(covered_versions),
                       callback = std::move(callback)](Result<ScanResult> result) mutable {
        handle_scan(std::move(request), limits, std::move(covered_versions), std::move(result),
                    std::move(callback));
      }));
}

void BlockServer::handle_scan(Request request, ReplyLimits limits, IntervalSet covered_versions,
                              Result<ScanResult> result, ReplyCallback callback) {
  Reply reply{request.sender};
  reply.message.set_request_id(request.message.request_id());
  reply.message.set_is_failed(true);
  reply.message.set_continued_block(request.is_continuation ? request.message.first_block() : 0);
  Replica* replica = find_replica_(request.message.volume_id());
  const ReplicaLog* log = replica == nullptr ? nullptr : replica->find_log();
  if (log == nullptr || is_divergent(*log, request.message) || !result) {
    reply.message.set_is_layout_newer(!result &&
                                      result.error().code == ErrorCode::kFailedPrecondition);
    callback(std::move(reply));
    return;
  }
  record_lost_extents(*replica, result->batch);
  if (request.message.omit_data_extents()) {
    keep_tombstones(result->batch);
  }
  if (!request.message.is_repair() && !request.message.omit_data() && !log->is_full() &&
      has_wide_lost_extent(result->batch)) {
    callback(std::move(reply));
    return;
  }
  keep_first_extents(*result, limits.extent_count);
  // Coverage may have shrunk during the scan.
  *reply.message.mutable_covered_versions() =
      encode_intervals(covered_versions.intersect(log->get_coverage()));
  if (auto deletions = log->find_snapshot_deletions(request.message.layout_index())) {
    *reply.message.mutable_snapshot_deletions() = std::move(*deletions);
  }
  reply.message.set_is_failed(false);
  *reply.message.mutable_source_position() = log->make_source_position();
  reply.message.set_commit_index(request.commit_index);
  reply.message.set_next_covered_version(request.next_covered_version);
  reply.message.set_has_read_error(result->has_read_error);
  reply.message.set_next_block(result->next_block);
  for (const Extent& extent : result->batch.extents) {
    proto::BlockReply::Extent& encoded = *reply.message.add_extents();
    encoded.set_first_block(extent.first_block);
    encoded.set_block_count(extent.block_count);
    encoded.set_version(extent.version);
    reply.data_block_count += extent.get_data_block_count();
    encoded.set_kind(std::to_underlying(extent.kind));
  }
  reply.blocks = std::move(result->batch.blocks);
  add_continuation(reply, std::move(request));
  callback(std::move(reply));
}

void BlockServer::add_continuation(Reply& reply, Request request) {
  proto::BlockRequest& message = request.message;
  if (message.max_continuation_count() == 0 || reply.message.next_block() >= message.end_block() ||
      reply.message.covered_versions().empty()) {
    return;
  }
  message.set_max_continuation_count(message.max_continuation_count() - 1);
  message.set_first_block(reply.message.next_block());
  *message.mutable_versions() = reply.message.covered_versions();
  request.is_continuation = true;
  reply.message.set_has_continuation(true);
  reply.continuation = std::move(request);
}

void BlockServer::send_when_allowed(Stream& stream) {
  const TimePoint now = context_.loop.get_time();
  const proto::Grant& grant = *stream.grant;
  if (now >= get_expiry(grant)) {
    return;
  }
  // A reply without data is charged for the blocks that the scrubbing destination will read.
  const auto cost =
      static_cast<double>((stream.reply->data_block_count * (kBlockSize + kChecksumSize)) +
                          sizeof(std::uint32_t) + stream.reply->message.ByteSizeLong());
  const double tokens = std::min(cost, get_burst_bytes(grant));
  Duration delay = stream.bucket.get_delay(tokens, now);
  if (delay == 0ns && !window_.is_open()) {
    delay = stream.required_bucket.get_delay(tokens, now);
  }
  if (delay > 0ns) {
    stream.send_timer.start(delay, [this, &stream] { send_when_allowed(stream); });
    return;
  }
  stream.send_timer.cancel();
  stream.bucket.consume(cost, now);
  Reply reply = *std::exchange(stream.reply, std::nullopt);
  context_.metrics.sent_recovery_bytes += reply.blocks.data.size();
  send(reply);
  if (!stream.required_bucket.try_consume(tokens, now) &&
      !unprobed_bucket_.try_consume(cost, now)) {
    last_window_grant_id_ = grant.id();
    window_.record_reply(reply.receiver, cost);
  }
  if (reply.continuation) {
    count_probe("chain.block_reply_continued");
    serve(stream, std::move(*reply.continuation));
  }
}

void BlockServer::send_waiting_replies() {
  auto entry = streams_.upper_bound(last_window_grant_id_);
  for (std::size_t count = 0; count < streams_.size() && window_.is_open(); ++count, ++entry) {
    if (entry == streams_.end()) {
      entry = streams_.begin();
    }
    if (entry->second.reply) {
      send_when_allowed(entry->second);
    }
  }
}

void BlockServer::send(const Reply& reply) {
  const auto size = static_cast<std::uint32_t>(reply.message.ByteSizeLong());
  std::string header(to_string_view(get_object_bytes(size)));
  reply.message.AppendToString(&header);
  context_.transport.send(reply.receiver, Lane::kBulk, MessageType::kBlockReply, to_bytes(header),
                          reply.blocks.checksums, reply.blocks.data);
}

}  // namespace catena
