#include "nbd/reply_writer.h"

#include <vector>

#include "nbd/negotiation.h"

namespace catena::nbd {
namespace {

constexpr std::size_t kMaxExtentCount = 1U << 16U;

std::vector<Extent> build_extents(std::uint64_t offset, const IoResult& result) {
  std::vector<Extent> extents;
  const std::uint64_t end = offset + result.examined_length;
  const auto extend_to = [&](std::uint64_t extent_end, std::uint32_t flags) {
    if (extent_end > offset) {
      extents.push_back({static_cast<std::uint32_t>(extent_end - offset), flags});
      offset = extent_end;
    }
  };
  for (const Interval interval : result.allocated) {
    extend_to(interval.begin, kExtentHole | kExtentZero);
    extend_to(interval.end, 0);
  }
  extend_to(end, kExtentHole | kExtentZero);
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
  std::vector<Extent> extents = build_extents(request.offset.get(), result);
  const bool is_single = (request.flags.get() & kCommandRequestOne) != 0;
  extents.resize(std::min(extents.size(), is_single ? 1 : kMaxExtentCount));
  const BigEndian context_id(kAllocationContextId);
  const ByteSpan payload = std::as_bytes(std::span(extents));
  send_chunk_header(request, ChunkType::kBlockStatus, sizeof(context_id) + payload.size());
  stream_.write_copy(get_object_bytes(context_id));
  stream_.write_copy(payload);
}

}  // namespace catena::nbd
