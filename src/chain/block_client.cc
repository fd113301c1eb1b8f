#include "chain/block_client.h"

#include "wire/codec.h"
#include "wire/grant.h"

namespace catena {
namespace {

Result<FetchedBlocks> decode_blocks(const BlockQuery& query, const proto::BlockReply& reply,
                                    Buffer payload) {
  const auto make_failure = [&] {
    return make_error(ErrorCode::kCorruption, "peer cannot supply volume={} first_block={}",
                      query.volume, query.range.begin);
  };
  if (reply.is_layout_newer()) {
    return make_error(ErrorCode::kFailedPrecondition, "peer has passed volume={} layout_index={}",
                      query.volume, query.layer.layout_index);
  }
  if (reply.is_failed() || reply.next_block() <= query.range.begin ||
      reply.next_block() > query.range.end ||
      std::cmp_greater(reply.snapshot_deletions().kept_size(), kMaxSnapshotCount)) {
    return make_failure();
  }
  FetchedBlocks fetched{decode_intervals(reply.covered_versions()).intersect(query.versions),
                        reply.next_block()};
  fetched.batch.layer_versions = query.layer.versions;
  fetched.batch.layout_index = query.layer.layout_index;
  std::uint64_t position = query.range.begin;
  std::uint64_t data_block_count = 0;
  for (const proto::BlockReply::Extent& extent : reply.extents()) {
    const Extent decoded{extent.first_block(), extent.block_count(), extent.version(),
                         static_cast<ExtentKind>(extent.kind())};
    if (extent.first_block() < position || extent.first_block() >= query.range.end ||
        extent.block_count() == 0 ||
        extent.block_count() > query.range.end - extent.first_block() ||
        extent.kind() != std::to_underlying(decoded.kind) || !decoded.has_valid_kind() ||
        (!decoded.has_version_bound() && !query.versions.contains(extent.version()))) {
      return make_failure();
    }
    position = extent.first_block() + extent.block_count();
    data_block_count += decoded.get_data_block_count();
    fetched.batch.extents.push_back(decoded);
  }
  if (data_block_count > kMaxTransferBlockCount) {
    return make_failure();
  }
  if (auto blocks = BlockData::take_verified(
          payload, query.include_data ? data_block_count * kBlockSize : 0)) {
    fetched.batch.blocks = std::move(*blocks);
  } else {
    return make_failure();
  }
  fetched.snapshot_deletions = reply.snapshot_deletions();
  fetched.has_read_error = reply.has_read_error();
  fetched.commit_index = reply.commit_index();
  fetched.source_position = reply.source_position();
  if (reply.next_covered_version() > query.first_covered_version) {
    fetched.next_covered_version = reply.next_covered_version();
  }
  fetched.has_continuation = reply.has_continuation() && query.max_continuation_count != 0;
  return fetched;
}

}  // namespace

void continue_query(BlockQuery& query, const FetchedBlocks& fetched) {
  query.range.begin = fetched.next_block;
  query.versions = fetched.covered_versions;
  --query.max_continuation_count;
}

bool BlockClient::can_fetch_without_grant(std::uint64_t bandwidth) {
  return ungranted_replies_.count_bytes(loop_.get_time()) +
             ((ungranted_request_count_ + 1) * kMaxUngrantedReplyBytes) <=
         bandwidth;
}

void BlockClient::fetch(NodeId peer, BlockQuery query, Duration timeout, Completion completion) {
  const std::uint64_t request_id = next_request_id_++;
  proto::BlockRequest message;
  message.set_request_id(request_id);
  message.set_volume_id(query.volume);
  message.set_grant_id(query.grant_id);
  message.set_first_block(query.range.begin);
  message.set_end_block(query.range.end);
  *message.mutable_versions() = encode_intervals(query.versions);
  if (query.layer.layout_index != 0) {
    *message.mutable_layer_versions() = encode_intervals(query.layer.versions);
    message.set_layout_index(query.layer.layout_index);
    message.set_forgotten_revert_index(query.forgotten_revert_index);
  }
  message.set_omit_data(!query.include_data);
  message.set_omit_data_extents(!query.include_data_extents);
  message.set_max_continuation_count(query.max_continuation_count);
  message.set_is_repair(query.is_repair);
  message.set_first_covered_version(query.first_covered_version);
  *message.mutable_rollbacks() = query.rollbacks;
  for (const proto::RetainedReplica& retained : query.retained) {
    if (NodeId{retained.server()} == peer) {
      *message.mutable_retained() = retained;
    }
  }
  send_protobuf(transport_, peer, Lane::kBulk, MessageType::kBlockRequest, message);

  Request& request = requests_.try_emplace(request_id, loop_).first->second;
  ungranted_request_count_ += query.grant_id == 0 ? 1 : 0;
  request.peer = peer;
  request.query = std::move(query);
  request.completion = std::move(completion);
  request.timeout = timeout;
  start_timer(request_id, request);
}

void BlockClient::start_timer(std::uint64_t request_id, Request& request) {
  request.timer.start(request.timeout, [this, request_id, peer = request.peer] {
    complete(request_id, make_error(ErrorCode::kTimeout, "no blocks received from {}", peer),
             kMaxUngrantedReplyBytes);
  });
}

void BlockClient::handle_reply(NodeId sender, Buffer body) {
  const std::uint64_t reply_bytes = body.size();
  const auto size = body.take_value<std::uint32_t>();
  if (!size || *size > body.size()) {
    return;
  }
  const auto reply = parse_protobuf<proto::BlockReply>(body.take_prefix(*size));
  if (!reply) {
    return;
  }
  const auto entry = requests_.find(reply->request_id());
  // After a lost or repeated reply, the next one would skip blocks.
  if (entry == requests_.end() || entry->second.peer != sender ||
      entry->second.continued_block != reply->continued_block()) {
    return;
  }
  Request& request = entry->second;
  Result<FetchedBlocks> fetched = decode_blocks(request.query, *reply, std::move(body));
  if (!fetched || !fetched->has_continuation) {
    complete(entry->first, std::move(fetched), reply_bytes);
    return;
  }
  continue_query(request.query, *fetched);
  request.continued_block = fetched->next_block;
  start_timer(entry->first, request);
  request.completion(std::move(fetched));
}

void BlockClient::complete(std::uint64_t request_id, Result<FetchedBlocks> result,
                           std::uint64_t reply_bytes) {
  const auto request = requests_.extract(request_id);
  if (request.mapped().query.grant_id == 0) {
    --ungranted_request_count_;
    ungranted_replies_.add_bytes(reply_bytes, loop_.get_time());
  }
  request.mapped().completion(std::move(result));
}

}  // namespace catena
