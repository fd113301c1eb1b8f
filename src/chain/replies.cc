#include "chain/replies.h"

#include "wire/codec.h"
#include "wire/message_type.h"
#include "wire/write_codec.h"

namespace catena {
namespace {

std::uint16_t get_retry_after_ms(ReplyStatus status) {
  return status == ReplyStatus::kRetryLater ? 10 : 0;
}

}  // namespace

WriteReply make_reply(const WriteRequest& request, ReplyStatus status) {
  return {.volume = request.volume,
          .epoch = request.epoch,
          .session_token = request.session_token,
          .acquire_index = request.acquire_index,
          .request_number = request.request_number,
          .gateway = request.gateway,
          .operation = request.operation,
          .status = status,
          .retry_after_ms = get_retry_after_ms(status),
          .is_version_2 = request.is_version_2};
}

SessionReply make_reply(const SessionRequest& request, ReplyStatus status) {
  return {.volume = request.volume,
          .epoch = request.epoch,
          .session_token = request.session_token,
          .gateway = request.gateway,
          .operation = request.operation,
          .status = status,
          .retry_after_ms = get_retry_after_ms(status)};
}

proto::OwnershipReply make_reply(const proto::OwnershipRequest& request,
                                 proto::OwnershipReply::Result result) {
  proto::OwnershipReply reply;
  reply.set_volume_id(request.volume_id());
  reply.set_epoch(request.epoch());
  reply.set_gateway(request.gateway());
  reply.set_request_id(request.request_id());
  reply.set_operation(request.operation());
  reply.set_result(result);
  return reply;
}

proto::OwnershipReply make_reply(const proto::OwnershipRequest& request, ReplyStatus status) {
  proto::OwnershipReply reply =
      make_reply(request, status == ReplyStatus::kStaleEpoch ? proto::OwnershipReply::STALE_EPOCH
                                                             : proto::OwnershipReply::RETRY_LATER);
  reply.set_retry_after_ms(get_retry_after_ms(status));
  return reply;
}

void send_reply(Transport& transport, NodeId receiver, const WriteReply& reply) {
  send_write_reply(transport, receiver, reply);
}

void send_reply(Transport& transport, NodeId receiver, const SessionReply& reply) {
  send_session_reply(transport, receiver, reply);
}

void send_reply(Transport& transport, NodeId receiver, const proto::OwnershipReply& reply) {
  send_protobuf(transport, receiver, Lane::kData, MessageType::kOwnershipReply, reply);
}

void acknowledge_record(Transport& transport, VolumeId volume, Epoch epoch, const Record& record) {
  const RecordTag tag = get_tag(record);
  if (!tag.is_write()) {  // Only a head of release 0.2.1 names a reply server for it.
    send_session_reply(transport, tag.gateway,
                       {.volume = volume,
                        .epoch = epoch,
                        .session_token = tag.session_token,
                        .gateway = tag.gateway,
                        .operation = SessionOperation{std::to_underlying(tag.kind)},
                        .generation = static_cast<std::uint32_t>(tag.watermark)});
    return;
  }
  const bool is_zero = tag.kind == RecordKind::kZero || tag.kind == RecordKind::kSessionZero;
  send_write_reply(
      transport, tag.gateway,
      {.volume = volume,
       .epoch = epoch,
       .session_token = tag.session_token,
       .request_number = tag.request_number,
       .commit_index = record.index,
       .gateway = tag.gateway,
       .operation = is_zero ? Operation::kZero : Operation::kWrite,
       .is_version_2 = static_cast<std::uint8_t>(tag.kind == RecordKind::kSessionWrite ||
                                                 tag.kind == RecordKind::kSessionZero)});
}

// The gateway may have restarted with another number of shards.
void send_owner_query(Transport& transport, const proto::OwnerQuery& query) {
  for (std::uint32_t shard = 0; shard < kMaxShardCount; ++shard) {
    send_protobuf(transport,
                  make_node_id(Role::kGateway, get_number(NodeId{query.gateway()}), shard),
                  Lane::kData, MessageType::kOwnerQuery, query);
  }
}

void send_read_reply(Transport& transport, NodeId gateway, const ReadRequest& request,
                     ReplyStatus status, std::uint64_t block_count, const BlockData& payload,
                     const ViewReply* view_reply, LogIndex commit_index, bool is_snapshot_hidden) {
  const bool has_commit_index = status == ReplyStatus::kOk && request.kind == ReadKind::kData;
  const ReadReply reply{.volume = request.volume,
                        .epoch = request.epoch,
                        .request_id = request.request_id,
                        .block_count = has_commit_index ? std::uint64_t{commit_index} : block_count,
                        .status = status,
                        .retry_after_ms = get_retry_after_ms(status),
                        .has_commit_index = static_cast<std::uint8_t>(has_commit_index),
                        .is_snapshot_hidden = static_cast<std::uint8_t>(is_snapshot_hidden)};
  struct Header {
    ReadReply reply;
    ViewReply view_reply;
  };
  const Header header{reply, view_reply == nullptr ? ViewReply() : *view_reply};
  transport.send(gateway, Lane::kData, MessageType::kReadReply,
                 view_reply == nullptr ? get_object_bytes(reply) : get_object_bytes(header),
                 payload.checksums, payload.data);
}

}  // namespace catena
