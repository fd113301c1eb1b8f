#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/check.h"

namespace catena {

using ByteSpan = std::span<const std::byte>;

// A reference-counted range of bytes. Copies and slices share the memory, so nobody modifies the
// bytes after passing a Buffer on. The count is not atomic: all references belong to one thread.
class Buffer {
 public:
  Buffer() = default;
  Buffer(const Buffer& other) : allocation_(other.allocation_), bytes_(other.bytes_) {
    if (allocation_ != nullptr) {
      ++allocation_->reference_count;
    }
  }
  Buffer(Buffer&& other) noexcept
      : allocation_(std::exchange(other.allocation_, nullptr)),
        bytes_(std::exchange(other.bytes_, {})) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(allocation_, other.allocation_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Buffer() {
    if (allocation_ != nullptr && --allocation_->reference_count == 0) {
      release(allocation_);
    }
  }

  // Returns uninitialized memory.
  static Buffer allocate(std::size_t size);
  // Returns uninitialized memory that starts at a multiple of kBlockSize, as O_DIRECT requires.
  // A transfer of several blocks comes from the thread's HugePagePool while that has a free slot.
  static Buffer allocate_aligned(std::size_t size);
  static Buffer copy_from(ByteSpan bytes);

  [[nodiscard]] std::byte* data() const { return bytes_.data(); }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  [[nodiscard]] std::span<std::byte> get_bytes() const { return bytes_; }
  // Returns whether no other Buffer refers to the same allocation.
  [[nodiscard]] bool is_unique() const {
    return allocation_ != nullptr && allocation_->reference_count == 1;
  }

  [[nodiscard]] Buffer slice(std::size_t offset, std::size_t length) const {
    CATENA_CHECK(offset <= size() && length <= size() - offset, "offset={} length={} size={}",
                 offset, length, size());
    Buffer result(*this);
    result.bytes_ = bytes_.subspan(offset, length);
    return result;
  }

  // Removes the first `length` bytes from this range and returns them.
  Buffer take_prefix(std::size_t length) {
    Buffer prefix = slice(0, length);
    bytes_ = bytes_.subspan(length);
    return prefix;
  }

  // Removes a Value from the start of this range. Returns nullopt if the range is too short.
  template <typename Value>
    requires std::is_trivially_copyable_v<Value>
  std::optional<Value> take_value() {
    if (size() < sizeof(Value)) {
      return std::nullopt;
    }
    Value value;
    std::memcpy(static_cast<void*>(&value), data(), sizeof(Value));
    bytes_ = bytes_.subspan(sizeof(Value));
    return value;
  }

 private:
  struct alignas(std::max_align_t) Allocation {
    std::size_t reference_count;
    std::byte* pool_slot = nullptr;  // If null, the bytes follow this header.
  };

  static void release(Allocation* allocation);

  Allocation* allocation_ = nullptr;
  std::span<std::byte> bytes_;
};

// Returns the bytes of a structure without padding, for the wire or the disk.
template <typename Value>
  requires std::has_unique_object_representations_v<Value>
ByteSpan get_object_bytes(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

inline ByteSpan to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view to_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace catena
