#pragma once

// Until the format gate opens, a client writes through a session of wire version 2, which a head of
// release 0.2.1 understands. A new session gets a generation above all others, and its first write
// fences the older ones. Send and parse these with the functions of wire/write_codec.h.

#include <cstdint>

#include "wire/client_messages.h"

namespace catena {

enum class SessionOperation : std::uint32_t {
  kOpen = 3,   // Binds `session_token` to the client's session, which voids its previous token.
  kClose = 4,  // Ends the session if `session_token` is its token.
};

// May be sent to any member, which relays it to the head.
struct SessionRequest {
  VolumeId volume{};
  Epoch epoch{};
  std::uint64_t session_token = 0;  // Random and nonzero; chosen anew for each attempt to open.
  NodeId gateway = NodeId::kNone;   // As in WriteRequest.
  NodeId reply_server = NodeId::kNone;
  SessionOperation operation = SessionOperation::kOpen;
  // The next fields are for kOpen.
  std::uint32_t table_version = 0;  // Must be current, so that a delayed request has no effect.
  std::uint32_t client = 0;  // Nonzero, and unique among the volume's clients on the gateway.
  std::uint32_t generation =
      0;                   // Applies if the session is not in the table. 0 asks for a new one.
  bool is_fenced = false;  // Overrides `generation`. Only a gateway of release 0.2.1 sends it.
};

struct SessionReply {
  VolumeId volume{};
  Epoch epoch{};
  std::uint64_t session_token = 0;
  NodeId gateway = NodeId::kNone;
  SessionOperation operation = SessionOperation::kOpen;
  // kNotOwner: repeat kOpen with `table_version` and a new token.
  ReplyStatus status = ReplyStatus::kOk;
  std::uint16_t retry_after_ms = 0;
  std::uint32_t table_version = 0;
  std::uint32_t generation = 0;  // Of an opened session. 0 is always fenced.
};

}  // namespace catena
