#pragma once

// Messages between gateways and storage servers, on Lane::kData. The structures are sent as they
// are laid out in memory: little-endian and without padding.

#include <array>
#include <bit>
#include <cstdint>

#include "base/ids.h"
#include "wire/contention.h"

namespace catena {

// A gateway numbers the requests of a session from 1. `watermark` is the highest number up to which
// it has received every final reply, and request_number - watermark never exceeds this window.
inline constexpr std::uint64_t kRequestWindow = 256;

enum class Operation : std::uint32_t {
  // Whole blocks (at most kMaxTransferBlockCount), or whole sectors within one block. The payload
  // is BlockData: the checksums, then `length` bytes.
  kWrite = 1,
  // Any number of whole blocks. No payload.
  kZero = 2,
  // Binds `session_token` to the session that the request's SessionClaim describes, which
  // invalidates its previous token. Requires the current `session_version`, so that a delayed
  // request has no effect. `request_number` is only echoed.
  kOpenSession = 3,
  // Ends the session if `session_token` is its token. `request_number` is only echoed.
  kCloseSession = 4,
  // Written by the head for `catena volume attach` or after a rollback; not accepted from a
  // gateway.
  kAttachSession = 5,
};

// When a client that has a generation gets a new one, which is above all others.
enum class Renewal : std::uint32_t {
  kNever = 0,
  kIfUnused = 1,    // Every other session is fenced.
  kIfUnfenced = 2,  // Its present generation is not fenced.
  kAlways = 3,
};

// Whose session a kOpenSession request opens. It is sent in `offset` and `length`.
struct SessionClaim {
  std::uint32_t client = 0;  // Unique among the volume's clients on the gateway.
  // Applies if the session is not in the table. 0 asks for a new generation.
  std::uint32_t generation = 0;
  Renewal renewal = Renewal::kNever;
  // Nonzero if the client may take over the gateway's session from format 1, which has no client.
  std::uint32_t may_adopt = 0;
};

enum class ReplyStatus : std::uint32_t {
  kOk = 0,
  // The request's epoch is below the server's active epoch. Retry with the new chain.
  kStaleEpoch = 1,
  // The server does not serve the request's epoch now: it is sealed, restarted, not yet activated,
  // partial or overloaded. Retry after `retry_after_ms`, and report the stall.
  kRetryLater = 2,
  // Write: a block is not allocated and a member is full. Final.
  kNoSpace = 3,
  // Write: a newer session has written, or see kReadOnlyVolume. Final.
  kFenced = 4,
  // kOpenSession: repeat with the reply's `session_version`. Write: the token is unknown, because
  // the session was dropped from a full session table. Open it again and resend the write.
  kSessionMismatch = 5,
  // Read: this member's copy of a block is damaged; try another full member. Write: no member
  // could supply the rest of the block for a sub-block write.
  kDamaged = 6,
  // The request is malformed or its checksums do not match.
  kInvalid = 7,
  // Write with kSplittableWrite: a member lacks the space for all of it at once. Final; send each
  // block as a new request.
  kMustSplit = 8,
};

// May be sent to any member, which relays it to the head. Resending is safe: a request is applied
// once. Only kOk is valid regardless of the epoch; any other reply counts only if its epoch is the
// one to which the request was last sent.
struct WriteRequest {
  VolumeId volume = 0;
  Epoch epoch = 0;
  std::uint64_t session_token = 0;  // Random and nonzero; chosen anew for each kOpenSession.
  std::uint64_t request_number = 0;
  std::uint64_t watermark = 0;
  std::uint64_t offset = 0;        // Bytes.
  std::uint64_t length = 0;        // Bytes.
  NodeId gateway = NodeId::kNone;  // The sender, with its shard.
  // The member that acknowledges the commit; the gateway must be connected to it. The tail is the
  // fastest. Duplicates and errors are answered through the member that received the request.
  NodeId reply_server = NodeId::kNone;
  Operation operation = Operation::kWrite;
  std::uint32_t session_version = 0;  // For kOpenSession; see also kAllocatingWrite.
};
static_assert(sizeof(WriteRequest) == 72);

// The `session_version` of a kWrite that allocates its block even if all of it is zero. Without
// this value, a sub-block write of zeroes may be part of a trim, and leaves a hole unallocated.
inline constexpr std::uint32_t kAllocatingWrite = 0xFFFF'FFFF;
// The `session_version` of a kWrite of several blocks whose sender understands kMustSplit.
inline constexpr std::uint32_t kSplittableWrite = 0xFFFF'FFFE;

inline SessionClaim get_session_claim(const WriteRequest& request) {
  return std::bit_cast<SessionClaim>(std::array{request.offset, request.length});
}
inline void set_session_claim(WriteRequest& request, const SessionClaim& claim) {
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(claim);
  request.offset = words[0];
  request.length = words[1];
}

struct WriteReply {
  VolumeId volume = 0;
  Epoch epoch = 0;  // The epoch of the request, or for kOk the epoch in which it committed.
  std::uint64_t session_token = 0;
  std::uint64_t request_number = 0;
  NodeId gateway = NodeId::kNone;
  Operation operation = Operation::kWrite;
  ReplyStatus status = ReplyStatus::kOk;
  std::uint16_t retry_after_ms = 0;
  Contention contention = Contention::kNone;
  std::uint8_t reserved = 0;
  // For kSessionMismatch, the table's version. For an opened or closed session, its generation, or
  // 0 if that is not known. For an acknowledged write, see kCommitIndexFlag.
  std::uint64_t session_version = 0;
};
static_assert(sizeof(WriteReply) == 56);

// Set in the `session_version` of a kOk reply to a kWrite or kZero, unless it is from version
// 0.2.0. The other bits are a committed log index that is at least that of the write.
inline constexpr std::uint64_t kCommitIndexFlag = std::uint64_t{1} << 63U;

// The `session_version` of a kFenced reply if the volume is read-only. A gateway of version 0.2.0
// would resend a write with any other status forever.
inline constexpr std::uint32_t kReadOnlyVolume = 0xFFFF'FFFF;

enum class ReadKind : std::uint32_t {
  kData = 0,        // At most kMaxTransferBlockCount blocks.
  kAllocation = 1,  // Any number of blocks.
};

// May be sent to any full member. Needs no session.
struct ReadRequest {
  VolumeId volume = 0;
  Epoch epoch = 0;
  std::uint64_t request_id = 0;  // Only echoed. Must not repeat across gateway restarts.
  std::uint64_t first_block = 0;
  std::uint64_t block_count = 0;
  ReadKind kind = ReadKind::kData;
  std::uint32_t max_interval_count = 0;  // For kAllocation. 0 leaves the limit to the server.
  std::uint64_t client_id = 0;  // Random; identifies one gateway process's handle of the volume.
};
static_assert(sizeof(ReadRequest) == 56);

// The `max_interval_count` of a request whose reply is preceded by MessageType::kChainUpdate.
inline constexpr std::uint32_t kRecordQuery = 0xFFFF'FFFF;

// For kData the payload is BlockData, or empty if no block is allocated. For kAllocation it is an
// ascending array of Interval, the allocated blocks among the first `block_count` that were asked.
struct ReadReply {
  VolumeId volume = 0;
  Epoch epoch = 0;  // The epoch of the request.
  std::uint64_t request_id = 0;
  std::uint64_t block_count = 0;
  ReplyStatus status = ReplyStatus::kOk;
  std::uint16_t retry_after_ms = 0;
  Contention contention = Contention::kNone;
  std::uint8_t reserved = 0;
};
static_assert(sizeof(ReadReply) == 40);

// From the config leader to a gateway, on Lane::kBulk, once a member of `epoch` is sealed. The
// client echoes it, and from then on discards the data in read replies of `epoch` and earlier ones.
struct LeaseRevocation {
  VolumeId volume = 0;
  Epoch epoch = 0;
  std::uint64_t client_id = 0;  // See ReadRequest. No other client may confirm.
};
static_assert(sizeof(LeaseRevocation) == 24);

// From the config leader to a gateway, on Lane::kBulk. The gateway returns it with the position of
// the last write that it saw acknowledged, or with zeroes.
struct CommitQuery {
  VolumeId volume = 0;
  Epoch epoch = 0;  // The proposed one. Only echoed.
  Epoch commit_epoch = 0;
  LogIndex commit_index = 0;
};
static_assert(sizeof(CommitQuery) == 32);

}  // namespace catena
