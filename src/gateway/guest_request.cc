#include "gateway/guest_request.h"

#include <algorithm>

#include "base/block.h"
#include "gateway/credit.h"

namespace catena {
namespace {

std::uint64_t round_down_to_block(std::uint64_t offset) { return offset - (offset % kBlockSize); }

std::uint64_t find_fragment_end(const GuestRequest& request, std::uint64_t max_size) {
  const auto [begin, end] = request.remaining_range;
  const std::uint64_t block_begin = round_down_to_block(begin);
  const std::uint64_t transfer_end =
      is_small_transfer(request.transfer_size) ? end : block_begin + max_size;
  if (!request.is_write()) {
    return request.kind == RequestKind::kRead ? std::min(end, transfer_end) : end;
  }
  if (begin != block_begin || end - begin < kBlockSize) {
    return std::min(end, block_begin + kBlockSize);
  }
  const std::uint64_t whole_end = round_down_to_block(end);
  return request.kind == RequestKind::kWrite ? std::min(whole_end, transfer_end) : whole_end;
}

}  // namespace

GuestRequestList::iterator find_overtaking_request(GuestRequestList& waiting) {
  // Nothing passes the first write of an attachment, which must follow all earlier writes.
  const auto is_barrier = [](const GuestRequest& request) {
    return request.is_first_write && request.fragment_count == 0;
  };
  const auto small = std::ranges::find_if(waiting, [&](const GuestRequest& request) {
    return is_small_transfer(request.transfer_size) || is_barrier(request);
  });
  if (small == waiting.end() || is_barrier(*small) || small->is_acquisition) {
    return waiting.end();
  }
  const bool has_overlap = std::any_of(waiting.begin(), small, [&](const GuestRequest& earlier) {
    return earlier.is_write() && earlier.remaining_range.begin < small->remaining_range.end &&
           small->remaining_range.begin < earlier.remaining_range.end;
  });
  return has_overlap ? waiting.end() : small;
}

Fragment take_fragment(GuestRequestList::iterator request, const Buffer& zeroes,
                       std::uint64_t max_size) {
  const Interval range{request->remaining_range.begin, find_fragment_end(*request, max_size)};
  const std::uint64_t length = range.end - range.begin;
  request->remaining_range.begin = range.end;
  Fragment fragment{request, request->fragment_count++, request->kind, range};
  if (!request->remaining_data.empty()) {
    fragment.payload = BlockData::compute_checksums(request->remaining_data.take_prefix(length));
  } else if (request->kind == RequestKind::kWrite ||
             (request->kind == RequestKind::kZero && length < kBlockSize)) {
    fragment.kind = RequestKind::kWrite;
    fragment.payload = BlockData::compute_checksums(zeroes.slice(0, length));
  } else if (request->kind == RequestKind::kRead) {
    request->result.data.emplace_back();
  }
  return fragment;
}

}  // namespace catena
