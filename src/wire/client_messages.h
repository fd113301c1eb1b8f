#pragma once

// Messages between gateways and storage servers, on Lane::kData. The structures are sent as they
// are laid out in memory: little-endian and without padding.

#include <array>
#include <cstdint>

#include "base/block.h"
#include "base/ids.h"

namespace catena {

// A gateway numbers the writes of a session token from 1. `watermark` is the highest number up to
// which it has received every final reply, and request_number - watermark never exceeds this
// window.
inline constexpr std::uint64_t kRequestWindow = 256;

enum class Operation : std::uint32_t {
  // Whole blocks (at most kMaxTransferBlockCount), or whole sectors within one block. The payload
  // is BlockData: the checksums, then `length` bytes.
  kWrite = 1,
  // Any number of whole blocks. No payload.
  kZero = 2,
  // Whole blocks of a clone's parent, with a payload as for kWrite. Each is stored only if the
  // clone
  // has a parent and has neither written nor trimmed that block, so no read changes its result. It
  // needs no ownership, ignores `acquire_index`, and may be repeated. The head answers.
  kFill = 5,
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
  // Write of version 2: a newer session has written. Final.
  kFenced = 4,
  // Write: the acquisition has ended. Acquire the volume again and resend the write. In version 2,
  // the token is unknown, so open the session again.
  kNotOwner = 5,
  // Read: this member's copy of a block is damaged; try another full member. Write: no member
  // could supply the rest of the block for a sub-block write.
  kDamaged = 6,
  // The request is malformed or its checksums do not match.
  kInvalid = 7,
  // Write with `may_split`: a member lacks the space for all of it at once. Final; send each block
  // as a new request.
  kMustSplit = 8,
  // Write: the volume is read-only. Final.
  kReadOnly = 9,
  // Request of version 2: the format gate is open, and the volume has no sessions any more. Import
  // the session, acquire the volume with the same token and resend the write with the same number.
  kFormatChanged = 10,
  // Read: the volume has no snapshot with an id of the ReadView. Final.
  kNoSnapshot = 11,
  // Sub-block write: the rest of the block is the parent's. Final; send Operation::kFill for the
  // block, and then the write as a new request.
  kNeedsParent = 12,
  // Write, from format 4 on: like kNoSpace, but recovery will free space. Final; send it later as a
  // new request, so that it does not hold the watermark.
  kAwaitsSpace = 13,
};

// May be sent to any member, which relays it to the head. Resending is safe: a request is applied
// once. Only kOk is valid regardless of the epoch and the acquisition; any other reply counts only
// if its `epoch` and `acquire_index` are those with which the request was last sent.
//
// Send and parse it and its reply with the functions of wire/write_codec.h.
struct WriteRequest {
  VolumeId volume{};
  Epoch epoch{};
  // Random and nonzero. It names one client's request numbers in one gateway process, and stays the
  // same when the client acquires the volume again.
  std::uint64_t session_token = 0;
  LogIndex acquire_index{};  // From the OwnershipReply. 0 in version 2.
  std::uint64_t request_number = 0;
  std::uint64_t watermark = 0;
  std::uint64_t offset = 0;        // Bytes.
  std::uint64_t length = 0;        // Bytes.
  NodeId gateway = NodeId::kNone;  // The sender, with its shard.
  // The member that acknowledges the commit; the gateway must be connected to it. The tail is the
  // fastest. Duplicates and errors are answered through the member that received the request.
  NodeId reply_server = NodeId::kNone;
  Operation operation = Operation::kWrite;
  // 1 allocates the block even if all of it is zero. Otherwise a sub-block write of zeroes may be
  // part of a trim, and leaves a hole unallocated.
  std::uint8_t must_allocate = 0;
  std::uint8_t may_split = 0;     // 1 allows kMustSplit.
  std::uint8_t is_version_2 = 0;  // 1 for a write of a session; see wire/session_messages.h.
  // 1 for a flattening's kFill, which gets kNoSpace if it might use the reserve of a member.
  std::uint8_t must_leave_reserve = 0;
  std::array<std::uint8_t, 8> reserved{};
};
static_assert(sizeof(WriteRequest) == 88);

struct WriteReply {
  VolumeId volume{};
  Epoch epoch{};  // The epoch of the request, or for kOk the epoch in which it committed.
  std::uint64_t session_token = 0;
  LogIndex acquire_index{};  // That of the request, unless the status is kOk.
  std::uint64_t request_number = 0;
  LogIndex commit_index{};  // For kOk, a committed index that is at least that of the write.
  NodeId gateway = NodeId::kNone;
  Operation operation = Operation::kWrite;
  ReplyStatus status = ReplyStatus::kOk;
  std::uint16_t retry_after_ms = 0;
  std::uint8_t padding = 0;
  std::uint8_t is_version_2 = 0;  // That of the request.
  std::uint64_t reserved = 0;
};
static_assert(sizeof(WriteReply) == 72);

enum class ReadKind : std::uint32_t {
  kData = 0,        // At most kMaxTransferBlockCount blocks.
  kAllocation = 1,  // Any number of blocks.
  // The rest needs a ReadView.
  kChanges = 2,        // Like kAllocation, for the blocks that were written or trimmed.
  kSnapshotTable = 3,  // The payload is the committed proto::SnapshotTable. Ask for one block.
};

// May be sent to any full member. Needs no ownership.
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

// May follow a ReadRequest. A volume with a parent answers a request without it with kInvalid.
struct ReadView {
  std::uint64_t snapshot_id = 0;  // 0 for the live volume.
  // For kChanges: an earlier snapshot, or 0 for everything that the view does not inherit.
  std::uint64_t since_snapshot_id = 0;
};
static_assert(sizeof(ReadView) == 16);

// The `max_interval_count` of a request whose reply is preceded by MessageType::kChainUpdate.
inline constexpr std::uint32_t kRecordQuery = 0xFFFF'FFFF;

// For kData the payload is BlockData, or empty if no block is allocated. For kAllocation it is an
// ascending array of Interval, the allocated blocks among the first `block_count` that were asked.
struct ReadReply {
  VolumeId volume = 0;
  Epoch epoch = 0;  // The epoch of the request.
  std::uint64_t request_id = 0;
  std::uint64_t block_count = 0;  // With has_commit_index, the replica's commit index instead.
  ReplyStatus status = ReplyStatus::kOk;
  std::uint16_t retry_after_ms = 0;
  std::uint8_t unused = 0;  // Versions 0.2.1 and 0.3.0 mark congestion here.
  // Only for kData, whose block count is that of the request.
  std::uint8_t has_commit_index : 1 = 0;
  // Only for a ReadView with a snapshot: 1 if only clones may read it, or its since_snapshot_id.
  std::uint8_t is_snapshot_hidden : 1 = 0;
  std::uint8_t reserved_bits : 6 = 0;
};
static_assert(sizeof(ReadReply) == 40);

// Between a ReadReply with kOk and its payload, if the request had a ReadView.
struct ViewReply {
  // For kData, bit i is set if block `first_block + i` is the parent's. It is zero in the payload.
  std::uint64_t unwritten_mask = 0;
  // 0 if the view has no parent. Otherwise 1 plus the index of the snapshot table, which each
  // revert changes. Version 0.3.0 sends 1.
  std::uint64_t parent_version = 0;
};
static_assert(sizeof(ViewReply) == 16);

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
