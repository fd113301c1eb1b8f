#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/block.h"
#include "store/store.h"
#include "wire/chain_messages.h"
#include "wire/client_messages.h"

namespace catena {

enum class RecordKind : std::uint32_t {
  // Formats 1 and 2, with a RecordTag. See SessionTable.
  kSessionWrite = 1,
  kSessionZero = 2,
  kOpenSession = 3,
  kCloseSession = 4,
  kAttachSession = 5,
  // The owner's writes, with a RecordTag.
  kWrite = 6,
  kZero = 7,
  // The following have an OwnerTag and no blocks. See OwnerTable.
  kEndSessions = 8,
  kBarrier = 9,  // Its commit proves that the head is current.
  kOpenClient = 10,
  kAcquire = 11,
  kRelease = 12,
  kVoidWrites = 13,  // The owner must acquire the volume again.
  kAttach = 14,
  kFill = 15,            // Blocks of a clone's parent, with a RecordTag. See Operation::kFill.
  kSnapshotChange = 16,  // See chain/snapshot_record.h.
};

// The request that produced a record, as stored in Record::tag.
struct RecordTag {
  std::uint64_t session_token = 0;
  std::uint64_t request_number = 0;  // For kAttachSession, the attachment sequence.
  std::uint64_t watermark = 0;       // For an operation on a session, its generation.
  NodeId gateway = NodeId::kNone;
  NodeId reply_server = NodeId::kNone;  // Acknowledges the commit to `gateway`.
  RecordKind kind = RecordKind::kWrite;
  std::uint32_t client = 0;  // For kOpenSession and kAttachSession.

  [[nodiscard]] bool is_write() const {
    return kind == RecordKind::kSessionWrite || kind == RecordKind::kSessionZero ||
           kind == RecordKind::kWrite || kind == RecordKind::kZero;
  }
};

// The same for a change of ownership. It can be read as a RecordTag to find its kind.
struct OwnerTag {
  std::uint64_t session_token = 0;  // For kAcquire.
  // Of the client. For kAttach, the attachment sequence. For kBarrier, 0 or in format 4 the new
  // OwnerTable::State::released_client_count.
  std::uint64_t number = 0;
  std::uint32_t process_id = 0;  // For kAcquire, as is the next field.
  std::uint32_t never_expires = 0;
  NodeId gateway = NodeId::kNone;       // Of the client or attachment. Without its shard.
  NodeId reply_server = NodeId::kNone;  // Always kNone: the head answers.
  RecordKind kind = RecordKind::kBarrier;
  // For kOpenClient. In format 3 it is 0, because those nodes refuse a table with a list.
  std::uint32_t keeps_reader_list = 0;
};
static_assert(offsetof(OwnerTag, kind) == offsetof(RecordTag, kind));
static_assert(offsetof(OwnerTag, reply_server) == offsetof(RecordTag, reply_server));

template <typename Tag = RecordTag>
Tag get_tag(const Record& record) {
  return std::bit_cast<Tag>(record.tag);
}
template <typename Tag>
void set_tag(Record& record, const Tag& tag) {
  record.tag = std::bit_cast<decltype(record.tag)>(tag);
}

RecordTag make_tag(const WriteRequest& request);

RecordHeader make_record_header(const Record& record);
// Removes a RecordHeader and its blocks from the start of `body`. Returns nullopt if they are
// malformed or a checksum does not match.
std::optional<Record> take_record(Buffer& body);

}  // namespace catena
