#include "nbd/reply_writer.h"

#include <vector>

namespace catena::nbd {
namespace {

constexpr std::size_t kMaxExtentCount = 1U << 16U;

// Describes `examined`, in which `ranges` have `inner_flags` and the rest has `outer_flags`.
std::vector<Extent> build_extents(Interval examined, const std::vector<Interval>& ranges,
                                  std::uint32_t inner_flags, std::uint32_t outer_flags) {
  std::vector<Extent> extents;
  const auto extend_to = [&](std::uint64_t offset, std::uint32_t flags) {
    if (const std::uint64_t end = std::min(offset, examined.end); end > examined.begin) {
      extents.push_back({static_cast<std::uint32_t>(end - examined.begin), flags});
      examined.begin = end;
    }
  };
  for (const Interval range : ranges) {
    extend_to(range.begin, outer_flags);
    extend_to(range.end, inner_flags);
  }
  extend_to(examined.end, outer_flags);
  return extents;
}

}  // namespace

void ReplyWriter::send_success(const Request& request, const IoResult& result,
                               std::size_t sent_bytes) {
  const Command command = request.command.get();
  if (command == Command::kBlockStatus) {
    send_block_status(request, result);
    return;
  }
  if (command == Command::kRead && has_structured_replies_) {
    std::size_t length = 0;
    for (const Buffer& buffer : result.data) {
      length += buffer.size();
    }
    length = can_fragment(request) ? length : request.length.get();
    if (sent_bytes == 0 || can_fragment(request)) {
      const BigEndian<std::uint64_t> offset(request.offset.get() + sent_bytes);
      send_chunk_header(request, ChunkType::kOffsetData, sizeof(offset) + length,
                        sent_bytes + length == request.length.get());
      stream_.write_copy(get_object_bytes(offset));
    }
  } else if (sent_bytes == 0) {
    stream_.write_copy(get_object_bytes(SimpleReply{.cookie = request.cookie}));
  }
  for (const Buffer& buffer : result.data) {
    // A reply that waits for the client must not pin the larger buffer in which it was received.
    if (stream_.is_send_blocked() && buffer.size() < Stream::kReceiveSize / 2) {
      stream_.write_copy(buffer.get_bytes());
    } else {
      stream_.write(buffer);
    }
  }
}

void ReplyWriter::send_error(const Request& request, ErrorNumber error, std::string_view message) {
  if (!has_structured_replies_) {
    stream_.write_copy(get_object_bytes(SimpleReply{.error = error, .cookie = request.cookie}));
    return;
  }
  const BigEndian encoded_error(error);
  const BigEndian message_length(static_cast<std::uint16_t>(message.size()));
  send_chunk_header(request, ChunkType::kError,
                    sizeof(encoded_error) + sizeof(message_length) + message.size());
  stream_.write_copy(get_object_bytes(encoded_error));
  stream_.write_copy(get_object_bytes(message_length));
  stream_.write_copy(to_bytes(message));
}

void ReplyWriter::send_chunk_header(const Request& request, ChunkType type, std::size_t length,
                                    bool is_last) {
  stream_.write_copy(
      get_object_bytes(ChunkHeader{.flags = static_cast<std::uint16_t>(is_last ? kChunkDone : 0),
                                   .type = type,
                                   .cookie = request.cookie,
                                   .length = static_cast<std::uint32_t>(length)}));
}

void ReplyWriter::send_block_status(const Request& request, const IoResult& result) {
  const Interval examined{request.offset.get(), request.offset.get() + result.examined_length};
  const bool is_single = (request.flags.get() & kCommandRequestOne) != 0;
  const auto send_extents = [&](BigEndian<std::uint32_t> context_id, std::vector<Extent> extents,
                                bool is_last) {
    extents.resize(std::min(extents.size(), is_single ? 1 : kMaxExtentCount));
    const ByteSpan payload = std::as_bytes(std::span(extents));
    send_chunk_header(request, ChunkType::kBlockStatus, sizeof(context_id) + payload.size(),
                      is_last);
    stream_.write_copy(get_object_bytes(context_id));
    stream_.write_copy(payload);
  };
  const bool has_bitmap = contexts_.since_snapshot_id != 0;
  if (contexts_.has_allocation) {
    send_extents(kAllocationContextId,
                 build_extents(examined, result.allocated, 0, kExtentHole | kExtentZero),
                 !has_bitmap);
  }
  if (has_bitmap) {
    send_extents(kDirtyBitmapContextId, build_extents(examined, result.changed, kExtentDirty, 0),
                 true);
  }
}

}  // namespace catena::nbd
