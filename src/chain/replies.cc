#include "chain/replies.h"

#include "wire/message_type.h"

namespace catena {
namespace {

std::uint16_t get_retry_after_ms(ReplyStatus status) {
  return status == ReplyStatus::kRetryLater ? 10 : 0;
}

}  // namespace

void send_write_reply(Transport& transport, NodeId receiver, const WriteRequest& request,
                      ReplyStatus status, std::uint64_t session_version) {
  WriteReply reply = make_write_reply(request.volume, request.epoch, make_tag(request), status);
  reply.retry_after_ms = get_retry_after_ms(status);
  reply.session_version = session_version;
  transport.send(receiver, Lane::kData, MessageType::kWriteReply, get_object_bytes(reply));
}

void send_read_reply(Transport& transport, NodeId gateway, const ReadRequest& request,
                     ReplyStatus status, std::uint64_t block_count, const BlockData& payload,
                     Contention contention) {
  const ReadReply reply{.volume = request.volume,
                        .epoch = request.epoch,
                        .request_id = request.request_id,
                        .block_count = block_count,
                        .status = status,
                        .retry_after_ms = get_retry_after_ms(status),
                        .contention = contention};
  transport.send(gateway, Lane::kData, MessageType::kReadReply, get_object_bytes(reply),
                 payload.checksums, payload.data);
}

}  // namespace catena
