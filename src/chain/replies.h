#pragma once

#include "chain/record.h"
#include "io/transport.h"
#include "wire/client_messages.h"
#include "wire/ownership.pb.h"
#include "wire/session_messages.h"

namespace catena {

WriteReply make_reply(const WriteRequest& request, ReplyStatus status);
SessionReply make_reply(const SessionRequest& request, ReplyStatus status);
proto::OwnershipReply make_reply(const proto::OwnershipRequest& request,
                                 proto::OwnershipReply::Result result);
// `status` is kRetryLater or kStaleEpoch.
proto::OwnershipReply make_reply(const proto::OwnershipRequest& request, ReplyStatus status);

// `receiver` is the gateway or the member that relayed the request.
void send_reply(Transport& transport, NodeId receiver, const WriteReply& reply);
void send_reply(Transport& transport, NodeId receiver, const SessionReply& reply);
void send_reply(Transport& transport, NodeId receiver, const proto::OwnershipReply& reply);
template <typename Request>
void send_refusal(Transport& transport, NodeId receiver, const Request& request,
                  ReplyStatus status) {
  send_reply(transport, receiver, make_reply(request, status));
}

// Tells the gateway of `record`, which names this server as its reply server, that it is committed.
void acknowledge_record(Transport& transport, VolumeId volume, Epoch epoch, const Record& record);
// Sends `query` to each connected shard of its gateway.
void send_owner_query(Transport& transport, const proto::OwnerQuery& query);

// `block_count` is the number of blocks that `payload` describes. A reply with data carries
// `commit_index` instead.
void send_read_reply(Transport& transport, NodeId gateway, const ReadRequest& request,
                     ReplyStatus status, std::uint64_t block_count = 0,
                     const BlockData& payload = {}, const ViewReply* view_reply = nullptr,
                     LogIndex commit_index = {}, bool is_snapshot_hidden = false);

// Returns the status for an error of BlockRepairer.
inline ReplyStatus get_failed_read_status(const Error& error) {
  return error.code == ErrorCode::kCorruption ? ReplyStatus::kDamaged : ReplyStatus::kRetryLater;
}

}  // namespace catena
