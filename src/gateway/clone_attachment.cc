#include "gateway/clone_attachment.h"

#include <algorithm>

#include "base/block.h"
#include "base/probe.h"
#include "gateway/volume_client.h"

namespace catena {
namespace {

bool has_whole_blocks(Interval range) { return (range.begin | range.end) % kBlockSize == 0; }

}  // namespace

CloneAttachment::CloneAttachment(EventLoop& loop, VolumeClient& volume, ClientSession& session,
                                 std::string socket, ParentReaders& parents)
    : VolumeAttachment(loop, volume, session, std::move(socket)),
      reader_(parents, volume, {},
              [this](GuestRequest request) {
                request.requester.reset();  // The attachment abandons it.
                request.is_prepaid = request.kind == RequestKind::kQueryChanges;
                submit_request(std::move(request));
              }),
      writes_(session.clone_writes != nullptr ? session.clone_writes
                                              : std::make_shared<WriteList>()) {
  session.clone_writes = writes_;
}

CloneAttachment::~CloneAttachment() {
  writes_->remove_if([this](const CloneWrite& write) { return write.attachment == this; });
  start_waiting_writes();
}

Attachment::Completion CloneAttachment::track_request(Completion completion) {
  handle_request_started();
  return [this, completion = std::move(completion)](IoResult result) mutable {
    if (result.status == IoStatus::kNoParent) {
      reader_.get_volume().count_missing_parent();
    }
    handle_request_finished();
    completion(std::move(result));
  };
}

void CloneAttachment::read(std::uint64_t offset, std::uint64_t length, Completion completion) {
  reader_.read({offset, offset + length}, reader_.get_requester(),
               track_request(std::move(completion)));
}

void CloneAttachment::query_allocation(std::uint64_t offset, std::uint64_t length,
                                       std::uint32_t max_range_count, Completion completion) {
  reader_.query_allocation({offset, offset + length}, max_range_count, reader_.get_requester(),
                           track_request(std::move(completion)));
}

// Only a partial block can be refused and sent again, so each is a request of its own.
void CloneAttachment::submit_write(RequestKind kind, Interval range, Buffer data,
                                   Completion completion) {
  if ((has_whole_blocks(range) && writes_->empty()) ||
      check_range(range, get_spec().size_bytes()) != IoStatus::kOk) {
    VolumeAttachment::submit_write(kind, range, std::move(data), std::move(completion));
    return;
  }
  const std::uint64_t whole_begin = std::min(count_blocks(range.begin) * kBlockSize, range.end);
  const std::uint64_t whole_end = std::max(range.end - (range.end % kBlockSize), whole_begin);
  std::vector<Interval> parts{
      {range.begin, whole_begin}, {whole_begin, whole_end}, {whole_end, range.end}};
  std::erase_if(parts, [](Interval part) { return part.begin == part.end; });
  // The longest one is charged for all. It comes first, to take what prepare_transfer has paid.
  std::ranges::iter_swap(parts.begin(), std::ranges::max_element(parts, {}, [](Interval part) {
                           return part.end - part.begin;
                         }));
  const auto join = join_completions(parts.size(), track_request(std::move(completion)));
  for (const Interval part : parts) {
    const bool is_secondary = part.begin != parts.front().begin;
    queue_write(
        {.kind = kind,
         .remaining_range = part,
         .remaining_data =
             data.empty() ? data : data.slice(part.begin - range.begin, part.end - part.begin),
         .is_prepaid = is_secondary,
         .is_secondary = is_secondary,
         .extra_bytes =
             is_secondary ? 0 : get_transfer_size(kind, range) - get_transfer_size(kind, part),
         .completion = join});
  }
}

void CloneAttachment::queue_write(GuestRequest request) {
  const auto write = writes_->insert(writes_->end(), {this, request.remaining_range});
  Callback start = [this, write, request = std::move(request)]() mutable {
    if (has_whole_blocks(write->range)) {
      writes_->erase(write);
      submit_request(std::move(request));
      return;
    }
    request.completion = [this, write,
                          completion = std::move(request.completion)](IoResult result) mutable {
      writes_->erase(write);
      start_waiting_writes();
      completion(std::move(result));
    };
    write_partial_block(std::move(request), /*has_filled_block=*/false);
  };
  if (must_wait(write)) {
    count_probe("gateway.clone_write_ordered");
    write->start = std::move(start);
  } else {
    start();
  }
}

bool CloneAttachment::must_wait(WriteList::const_iterator write) const {
  return std::any_of(writes_->cbegin(), write, [&](const CloneWrite& earlier) {
    return earlier.attachment != write->attachment && earlier.range.overlaps(write->range);
  });
}

void CloneAttachment::start_waiting_writes() {
  for (auto next = writes_->begin(); next != writes_->end();) {
    if (const auto write = next++; write->start && !must_wait(write)) {
      std::exchange(write->start, nullptr)();
    }
  }
}

void CloneAttachment::write_partial_block(GuestRequest request, bool has_filled_block) {
  GuestRequest repetition{.kind = request.kind,
                          .remaining_range = request.remaining_range,
                          .remaining_data = request.remaining_data,
                          .is_prepaid = true,
                          .is_secondary = request.is_secondary,
                          .extra_bytes = request.extra_bytes,
                          .completion = std::move(request.completion)};
  request.completion = [this, has_filled_block,
                        repetition = std::move(repetition)](IoResult result) mutable {
    if (result.status != IoStatus::kNeedsParent || has_filled_block) {
      result.status = result.status == IoStatus::kNeedsParent ? IoStatus::kNoParent : result.status;
      repetition.completion(std::move(result));
      return;
    }
    count_probe("gateway.partial_block_filled");
    const std::uint64_t offset = repetition.remaining_range.begin / kBlockSize * kBlockSize;
    reader_.fill_blocks({offset, offset + kBlockSize}, [this, repetition = std::move(repetition)](
                                                           IoResult filled) mutable {
      // The parent is also gone if a flattening has just copied the block.
      if (filled.status == IoStatus::kOk || filled.status == IoStatus::kNoParent) {
        write_partial_block(std::move(repetition), /*has_filled_block=*/true);
      } else {
        repetition.completion(std::move(filled));
      }
    });
  };
  submit_request(std::move(request));
}

}  // namespace catena
