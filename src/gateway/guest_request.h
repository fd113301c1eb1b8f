#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "base/block.h"
#include "base/checksum.h"
#include "gateway/attachment.h"
#include "wire/client_messages.h"

namespace catena {

class VolumeAttachment;

enum class RequestKind : std::uint8_t {
  kRead,
  kQueryAllocation,
  kWrite,
  kZero,
  kQueryChanges,
  kQueryTable,  // The data of its result is an encoded proto::SnapshotTable.
};

// Returns kOk if `range` is valid for a request to a volume of that size.
constexpr IoStatus check_range(Interval range, std::uint64_t size_bytes) {
  if (range.end < range.begin || range.end > size_bytes) {
    return IoStatus::kOutOfRange;
  }
  const bool is_aligned = (range.begin | range.end) % kSectorSize == 0;
  return is_aligned && range.begin != range.end ? IoStatus::kOk : IoStatus::kInvalid;
}

// Returns the bytes of data that a request for `range` or its reply carries.
constexpr std::uint64_t get_transfer_size(RequestKind kind, Interval range) {
  return kind == RequestKind::kRead || kind == RequestKind::kWrite ? range.end - range.begin : 0;
}

// Expires when nobody waits for the request's result any more.
using Requester = std::weak_ptr<const void>;

// A request of an attachment. It is cut into fragments as the window admits them.
struct GuestRequest {
  VolumeAttachment* attachment = nullptr;  // Null once the request is abandoned.
  RequestKind kind = RequestKind::kRead;
  Interval remaining_range;           // The bytes that are in no fragment yet.
  Buffer remaining_data;              // Only for kWrite; empty if it writes zeroes.
  std::uint32_t max_range_count = 0;  // Only for kQueryAllocation and kQueryChanges.
  ReadView view;
  bool is_fill = false;  // A kWrite that is sent as Operation::kFill.
  // See WriteRequest::must_leave_reserve.
  bool must_leave_reserve = false;
  bool is_metered = false;      // Set by the sender of a probe that is a guest's request.
  bool is_first_write = false;  // Of its attachment.
  bool is_probe = false;        // The gateway's own request, which has no attachment.
  bool is_acquisition = false;  // Writes nothing, and completes once the client may write.
  bool is_prepaid = false;      // The rate limits have been charged for it already.
  bool has_credential = false;  // It is from a tenant's client. See kCredentialLeaseDuration.
  std::uint64_t prepayment_bytes =
      0;  // Still to be charged for a later request, before this starts.
  // A guest's request that is sent as several counts once, with the `extra_bytes` of the others,
  // which are prepaid and `is_secondary`.
  bool is_secondary = false;
  std::uint64_t extra_bytes = 0;
  std::optional<Requester> requester;  // See VolumeClient::cancel_orphaned_requests.
  TimePoint arrival_time;
  std::uint64_t transfer_size = 0;
  std::uint32_t fragment_count = 0;
  std::uint32_t finished_fragment_count = 0;
  IoResult result;
  Attachment::Completion completion;

  [[nodiscard]] bool is_write() const {
    return kind == RequestKind::kWrite || kind == RequestKind::kZero;
  }
  [[nodiscard]] bool has_remaining_range() const {
    return remaining_range.begin < remaining_range.end;
  }
};

using GuestRequestList = std::list<GuestRequest>;

// The part of a guest request that fits into one message to a storage server.
struct Fragment {
  GuestRequestList::iterator request;
  std::uint32_t index = 0;  // Within the request.
  RequestKind kind = RequestKind::kRead;
  Interval range;     // Bytes.
  BlockData payload;  // Only for kWrite.

  [[nodiscard]] std::uint64_t get_transfer_size() const {
    return catena::get_transfer_size(kind, range);
  }
};

// Removes the next fragment from `request`: whole blocks, or for a write the sectors of one partial
// block. A partial block of a kZero request becomes a write whose data comes from `zeroes`.
// A fragment of a request that is not small transfers at most `max_size` bytes.
Fragment take_fragment(GuestRequestList::iterator request, const Buffer& zeroes,
                       std::uint64_t max_size);

// Returns the first small request of `waiting`, if it may start before the large ones in front of
// it. Otherwise returns `waiting.end()`.
GuestRequestList::iterator find_overtaking_request(GuestRequestList& waiting);

}  // namespace catena
