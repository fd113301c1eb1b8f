#pragma once

#include "chain/record.h"
#include "io/transport.h"
#include "wire/client_messages.h"

namespace catena {

// Answers a request other than by its commit. `receiver` is the gateway or the relaying member.
void send_write_reply(Transport& transport, NodeId receiver, const WriteRequest& request,
                      ReplyStatus status, std::uint64_t session_version = 0);
// `block_count` is the number of blocks that `payload` describes.
void send_read_reply(Transport& transport, NodeId gateway, const ReadRequest& request,
                     ReplyStatus status, std::uint64_t block_count = 0,
                     const BlockData& payload = {}, Contention contention = Contention::kNone);

// Returns the status for an error of BlockRepairer.
inline ReplyStatus get_failed_read_status(const Error& error) {
  return error.code == ErrorCode::kCorruption ? ReplyStatus::kDamaged : ReplyStatus::kRetryLater;
}

}  // namespace catena
