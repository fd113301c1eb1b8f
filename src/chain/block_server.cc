#include "chain/block_server.h"

#include <algorithm>

#include "base/probe.h"
#include "wire/codec.h"
#include "wire/grant.h"

namespace catena {
namespace {

constexpr Duration kEarlyRequestTimeout = 2s;
// The stated heal time allows 1.25 times the time at the full rate.
constexpr double kSlowForegroundCostFactor = 1.1;

bool is_valid(const proto::BlockRequest& request) {
  return request.first_block() < request.end_block() &&
         request.end_block() <= kMaxVolumeBlockCount &&
         (request.grant_id() != 0 || request.end_block() == request.first_block() + 1);
}

double get_burst_bytes(const proto::Grant& grant) {
  return static_cast<double>(get_grant_burst_bytes(grant.bytes_per_second()));
}

}  // namespace

void BlockServer::handle_grant(const proto::Grant& grant) {
  const TimePoint now = context_.loop.get_time();
  if (grant.bytes_per_second() == 0) {
    streams_.erase(grant.id());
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
  stream.bucket.set_rate(static_cast<double>(grant.bytes_per_second()), get_burst_bytes(grant),
                         now);
  stream.expiry_timer.start(get_expiry(grant) - now,
                            [this, grant_id = grant.id()] { streams_.erase(grant_id); });
  if (auto request = std::exchange(stream.early_request, std::nullopt)) {
    serve(stream, std::move(*request));
  }
}

void BlockServer::handle_request(NodeId sender, proto::BlockRequest request) {
  if (!is_valid(request)) {
    return;
  }
  if (request.grant_id() == 0) {
    load_reply({sender, std::move(request)}, 1, [this](const Reply& reply) { send(reply); });
    return;
  }
  Stream& stream = get_stream(request.grant_id());
  if (stream.grant) {
    serve(stream, {sender, std::move(request)});
  } else {
    stream.early_request = Request{sender, std::move(request)};
  }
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
  // Half of the bucket per batch lets tokens accrue while a batch is in flight.
  const auto max_block_count = static_cast<std::uint32_t>(
      std::clamp<double>(get_burst_bytes(grant) / 2 / kBlockSize, 1, kMaxTransferBlockCount));
  load_reply(std::move(request), max_block_count,
             stream.request_lifetime.guard(
                 [this, &stream](Reply reply) { send_when_allowed(stream, std::move(reply)); }));
}

void BlockServer::load_reply(Request request, std::uint32_t max_block_count,
                             ReplyCallback callback) {
  const VolumeId volume = request.message.volume_id();
  const Replica* replica = find_replica_(volume);
  if (replica == nullptr || replica->find_log() == nullptr) {
    handle_scan(std::move(request), 0, {}, make_error(ErrorCode::kNotFound, "volume={}", volume),
                std::move(callback));
    return;
  }
  ScanRequest scan{.range = {request.message.first_block(), request.message.end_block()},
                   .versions = decode_intervals(request.message.versions()),
                   .max_block_count = max_block_count,
                   .include_data = !request.message.omit_data()};
  IntervalSet covered_versions = scan.versions.intersect(replica->find_log()->get_coverage());
  if (request.message.grant_id() != 0) {
    scan.versions = covered_versions;
  }
  context_.store.scan(
      volume, std::move(scan),
      lifetime_.guard([this, request = std::move(request), max_block_count,
                       covered_versions = std::move(covered_versions),
                       callback = std::move(callback)](Result<ScanResult> result) mutable {
        handle_scan(std::move(request), max_block_count, std::move(covered_versions),
                    std::move(result), std::move(callback));
      }));
}

void BlockServer::handle_scan(Request request, std::uint32_t max_block_count,
                              IntervalSet covered_versions, Result<ScanResult> result,
                              ReplyCallback callback) {
  Reply reply{request.sender};
  reply.message.set_request_id(request.message.request_id());
  reply.message.set_is_failed(true);
  Replica* replica = find_replica_(request.message.volume_id());
  const ReplicaLog* log = replica == nullptr ? nullptr : replica->find_log();
  const bool is_scanned = log != nullptr && result;
  if (is_scanned && result->damaged_blocks.empty()) {
    // Coverage shrinks if the block map was found damaged during the scan.
    *reply.message.mutable_covered_versions() =
        encode_intervals(covered_versions.intersect(log->get_coverage()));
    reply.message.set_is_failed(false);
    reply.message.set_next_block(result->next_block);
    for (const Extent& extent : result->batch.extents) {
      proto::BlockReply::Extent& encoded = *reply.message.add_extents();
      encoded.set_first_block(extent.first_block);
      encoded.set_block_count(extent.block_count);
      encoded.set_version(extent.version);
      encoded.set_is_zero(extent.is_zero);
    }
    reply.blocks = std::move(result->batch.blocks);
    callback(std::move(reply));
  } else if (const auto stream = streams_.find(request.message.grant_id());
             is_scanned && stream != streams_.end()) {
    count_probe("chain.source_block_damaged");
    stream->second.bucket.consume(kBlockSize, context_.loop.get_time());
    replica->find_repairer()->repair(
        result->damaged_blocks.front(),
        lifetime_.guard([this, request = std::move(request), max_block_count, reply,
                         callback = std::move(callback)](const Status& status) mutable {
          if (status) {
            load_reply(std::move(request), max_block_count, std::move(callback));
          } else {
            callback(std::move(reply));
          }
        }));
  } else {
    callback(std::move(reply));
  }
}

void BlockServer::send_when_allowed(Stream& stream, Reply reply) {
  const TimePoint now = context_.loop.get_time();
  if (now >= get_expiry(*stream.grant)) {
    return;
  }
  // A reply without data is charged for the blocks that the scrubbing destination will read.
  auto cost = static_cast<double>((reply.blocks.get_block_count() * (kBlockSize + kChecksumSize)) +
                                  reply.message.ByteSizeLong());
  if (is_foreground_slow_) {
    cost *= kSlowForegroundCostFactor;
  }
  const Duration delay =
      stream.bucket.get_delay(std::min(cost, get_burst_bytes(*stream.grant)), now);
  if (delay > 0ns) {
    stream.send_timer.start(delay, [this, &stream, reply = std::move(reply)]() mutable {
      send_when_allowed(stream, std::move(reply));
    });
    return;
  }
  stream.bucket.consume(cost, now);
  context_.metrics.sent_recovery_bytes += reply.blocks.data.size();
  send(reply);
}

void BlockServer::send(const Reply& reply) {
  const auto size = static_cast<std::uint32_t>(reply.message.ByteSizeLong());
  std::string header(to_string_view(get_object_bytes(size)));
  reply.message.AppendToString(&header);
  context_.transport.send(reply.receiver, Lane::kBulk, MessageType::kBlockReply, to_bytes(header),
                          reply.blocks.checksums, reply.blocks.data);
}

}  // namespace catena
