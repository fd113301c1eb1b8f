#include "io/byte_queue.h"

#include <algorithm>
#include <cstring>

namespace catena {
namespace {

constexpr std::size_t kChunkSize = 2048 - 16;  // With the allocation's header, a power of two.
constexpr std::size_t kMinCompactedSegmentCount = 64;

}  // namespace

void ByteQueue::append(Buffer buffer) {
  if (!buffer.empty()) {
    size_ += buffer.size();
    segments_.push_back(std::move(buffer));
  }
}

void ByteQueue::append_compactly(Buffer buffer) {
  if (empty() || buffer.size() > kChunkSize / 2) {
    append(std::move(buffer));
  } else {
    append_copy(buffer.get_bytes());
  }
}

void ByteQueue::append_copy(ByteSpan bytes) {
  if (bytes.size() > kChunkSize / 2) {
    append(Buffer::copy_from(bytes));
    return;
  }
  if (bytes.empty()) {
    return;
  }
  if (chunk_.is_unique()) {
    chunk_used_ = 0;
  } else if (chunk_.size() - chunk_used_ < bytes.size()) {
    chunk_ = Buffer::allocate(kChunkSize);
    chunk_used_ = 0;
  }
  std::byte* destination = chunk_.data() + chunk_used_;
  std::memcpy(destination, bytes.data(), bytes.size());
  if (chunk_used_ > 0 && !empty() &&
      segments_.back().data() + segments_.back().size() == destination) {
    const std::size_t previous_size = segments_.back().size();
    segments_.back() = chunk_.slice(chunk_used_ - previous_size, previous_size + bytes.size());
    size_ += bytes.size();
  } else {
    append(chunk_.slice(chunk_used_, bytes.size()));
  }
  chunk_used_ += bytes.size();
}

Buffer ByteQueue::take(std::size_t length) {
  if (length == 0) {
    return {};
  }
  CATENA_CHECK(length <= size_, "length={} size={}", length, size_);
  if (get_first_segment().size() >= length) {
    Buffer prefix = get_first_segment().slice(0, length);
    discard(length);
    return prefix;
  }
  Buffer joined = Buffer::allocate(length);
  take_into(joined.get_bytes());
  return joined;
}

void ByteQueue::take_into(std::span<std::byte> destination) {
  CATENA_CHECK(destination.size() <= size_, "length={} size={}", destination.size(), size_);
  while (!destination.empty()) {
    const std::size_t length = std::min(destination.size(), get_first_segment().size());
    std::memcpy(destination.data(), get_first_segment().data(), length);
    destination = destination.subspan(length);
    discard(length);
  }
}

void ByteQueue::discard(std::size_t length) {
  CATENA_CHECK(length <= size_, "length={} size={}", length, size_);
  size_ -= length;
  while (length > 0 && get_first_segment().size() <= length) {
    length -= get_first_segment().size();
    remove_first_segment();
  }
  if (length > 0) {
    get_first_segment().take_prefix(length);
  }
}

void ByteQueue::remove_first_segment() {
  segments_[first_index_++] = {};
  if (first_index_ == segments_.size()) {
    segments_.clear();
    first_index_ = 0;
  } else if (first_index_ >= kMinCompactedSegmentCount && 2 * first_index_ >= segments_.size()) {
    segments_.erase(segments_.begin(), segments_.begin() + std::exchange(first_index_, 0));
  }
}

std::span<iovec> ByteQueue::describe_segments(std::span<iovec> vectors) const {
  vectors = vectors.first(std::min(vectors.size(), segments_.size() - first_index_));
  const Buffer* segment = segments_.data() + first_index_;
  for (iovec& vector : vectors) {
    vector = {.iov_base = segment->data(), .iov_len = segment->size()};
    ++segment;
  }
  return vectors;
}

void ByteQueue::unshare() {
  Buffer copy = Buffer::allocate(size_);
  take_into(copy.get_bytes());
  *this = ByteQueue();
  append(std::move(copy));
}

}  // namespace catena
