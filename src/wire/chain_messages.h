#pragma once

// Messages between storage servers. The structures are sent as they are laid out in memory:
// little-endian and without padding. Each starts with the volume and the epoch.

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/block.h"
#include "base/ids.h"

namespace catena {

// A value of `needs_reply` and `is_urgent` for the sample of a round trip, which the receiver does
// not pass on. Version 0.3.0 takes it for 1.
inline constexpr std::uint8_t kSingleHop = 2;
// A value of `may_allocate`: the credit that a member has granted extends into its reserve. Version
// 0.3.0 takes it for 1.
inline constexpr std::uint8_t kOnlyInReserve = 2;
// A value of `refuses_trims`: the members still take a trim that shrinks the block map. Version
// 0.3.0 takes it for 1.
inline constexpr std::uint8_t kExceptShrinking = 2;

// From a member to its successor, on Lane::kData, alone or in front of a record.
struct Progress {
  VolumeId volume = 0;
  Epoch epoch = 0;
  LogIndex last_index = 0;     // The last record that the sender has forwarded.
  LogIndex durable_index = 0;  // Durable on the sender and on every member before it.
  LogIndex awaited_index = 0;  // A member waits for its commit, which must not be delayed.
  // Space credit is counted from zero in each round. The head starts a round to release credit.
  std::uint32_t credit_round = 0;
  std::uint16_t credit_demand = 0;   // Blocks that the head asks to have in flight.
  std::uint16_t credit_minimum = 0;  // Blocks of the write that waits for credit, or 0.
  std::uint32_t probe_number = 0;    // The head raises it to get a current `may_allocate`.
  std::uint16_t resend_count = 0;    // How often the sender has resent records, modulo 2^16.
  std::uint8_t needs_reply = 0;      // 1 asks every later member for a Commit.
  std::uint8_t reserved = 0;
};
static_assert(sizeof(Progress) == 56);

// From a member to its predecessor, on Lane::kData. It speaks for all later members too.
struct Commit {
  VolumeId volume = 0;
  Epoch epoch = 0;
  LogIndex commit_index = 0;
  LogIndex resend_index = 0;       // If not 0, the first record that the sender is missing.
  std::uint64_t credit_limit = 0;  // Data blocks that the head may append in `credit_round`.
  std::uint32_t credit_round = 0;
  std::uint32_t probe_number = 0;
  std::uint32_t resend_count = 0;  // Of the Progress that revealed `resend_index`.
  // 0 if a member is full, so that only overwrites are admitted. Otherwise 1 or kOnlyInReserve.
  std::uint8_t may_allocate = 0;
  // 1 or kExceptShrinking if a member's layers have no space for more tombstones.
  std::uint8_t refuses_trims = 0;
  std::uint8_t is_urgent = 0;  // 1 if the receiver must pass it on without delay.
  // 1 if a member is full and each such member expects space. Set only with `is_urgent`, of which
  // version 0.2.1 takes it for a part.
  std::uint8_t is_space_expected = 0;
};
static_assert(sizeof(Commit) == 56);

// Followed by BlockData if `has_data` is 1.
struct RecordHeader {
  LogIndex index = 0;
  std::uint64_t first_block = 0;
  std::uint64_t block_count = 0;
  std::uint64_t has_data = 0;
  std::array<std::byte, 40> tag{};
};
static_assert(sizeof(RecordHeader) == 72);

// A request for a read lease or its grant, on Lane::kControl. It covers the reads of one client.
struct Lease {
  VolumeId volume = 0;
  Epoch epoch = 0;
  std::int64_t request_time_ns = 0;  // On the reader's clock.
  std::int64_t duration_ns = 0;      // Set in the grant.
  std::uint64_t client_id = 0;       // See ReadRequest.
  NodeId gateway = NodeId::kNone;    // Of the client, with its shard.
  std::uint32_t reserved = 0;
};
static_assert(sizeof(Lease) == 48);

// Asks the source of a chain change for its state at `base_index` and its records from
// `first_index` on. On Lane::kData.
struct LogRequest {
  VolumeId volume = 0;
  Epoch epoch = 0;
  LogIndex base_index = 0;
  LogIndex first_index = 0;
  LogIndex last_index = 0;
};
static_assert(sizeof(LogRequest) == 40);

// Followed by `state_size` bytes of owner table, by `table_size` bytes of snapshot table, and by as
// many records as fit a bounded size.
struct LogReply {
  VolumeId volume = 0;
  Epoch epoch = 0;
  std::uint32_t state_size = 0;
  std::uint32_t table_size = 0;  // 0 if the volume has never had a snapshot or a parent.
};
static_assert(sizeof(LogReply) == 24);

}  // namespace catena
