#pragma once

#include <list>

#include "gateway/view_reader.h"
#include "gateway/volume_attachment.h"

namespace catena {

class CloneAttachment;

// A write of a clone that the write window does not hold yet, or may have to get again.
struct CloneWrite {
  CloneAttachment* attachment = nullptr;
  Interval range;
  Callback start;  // Empty once it has started.
};

// The Attachment of a clone. It adds the parent's blocks to reads, and copies an inherited block
// into the clone before a write changes a part of it.
class CloneAttachment final : public VolumeAttachment {
 public:
  CloneAttachment(EventLoop& loop, VolumeClient& volume, ClientSession& session, std::string socket,
                  ParentReaders& parents);
  ~CloneAttachment() override;

  void read(std::uint64_t offset, std::uint64_t length, Completion completion) override;
  void query_allocation(std::uint64_t offset, std::uint64_t length, std::uint32_t max_range_count,
                        Completion completion) override;

 private:
  using WriteList = std::list<CloneWrite>;

  void submit_write(RequestKind kind, Interval range, Buffer data, Completion completion) override;
  void queue_write(GuestRequest request);
  void write_partial_block(GuestRequest request, bool has_filled_block);
  [[nodiscard]] bool must_wait(WriteList::const_iterator write) const;
  void start_waiting_writes();
  // Delays close() until the returned completion has run.
  Completion track_request(Completion completion);

  ViewReader reader_;
  // Of all attachments of the client, in their order of arrival. A client that has resent a write
  // on another connection does not wait for the original, which must not overtake later writes.
  std::shared_ptr<WriteList> writes_;
};

}  // namespace catena
