#pragma once

#include <bit>
#include <cstdint>
#include <optional>

#include "base/block.h"
#include "store/store.h"
#include "wire/chain_messages.h"
#include "wire/client_messages.h"

namespace catena {

// The request that produced a record, as stored in Record::tag.
struct RecordTag {
  std::uint64_t session_token = 0;
  std::uint64_t request_number = 0;  // For kAttachSession, the attachment sequence.
  std::uint64_t watermark = 0;       // For an operation on a session, its generation.
  NodeId gateway = NodeId::kNone;
  NodeId reply_server = NodeId::kNone;
  Operation operation = Operation::kWrite;
  std::uint32_t client = 0;  // For kOpenSession and kAttachSession.

  [[nodiscard]] bool is_write() const {
    return operation == Operation::kWrite || operation == Operation::kZero;
  }
};

inline RecordTag get_tag(const Record& record) { return std::bit_cast<RecordTag>(record.tag); }
inline void set_tag(Record& record, const RecordTag& tag) {
  record.tag = std::bit_cast<decltype(record.tag)>(tag);
}

RecordTag make_tag(const WriteRequest& request);
WriteReply make_write_reply(VolumeId volume, Epoch epoch, const RecordTag& tag, ReplyStatus status);

RecordHeader make_record_header(const Record& record);
// Removes a RecordHeader and its blocks from the start of `body`. Returns nullopt if they are
// malformed or a checksum does not match.
std::optional<Record> take_record(Buffer& body);

}  // namespace catena
