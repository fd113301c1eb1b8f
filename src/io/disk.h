#pragma once

#include <cstdint>
#include <functional>

#include "base/buffer.h"
#include "base/error.h"

namespace catena {

// A file or block device with a volatile write cache. Offsets, sizes and buffer addresses are
// multiples of kBlockSize. Requests complete in any order, and either transfer every byte or fail.
// A power loss keeps an arbitrary subset of the 512-byte sectors that were written but not flushed.
class Disk {
 public:
  using Completion = std::move_only_function<void(Status)>;

  virtual ~Disk() = default;

  [[nodiscard]] virtual std::uint64_t get_size() const = 0;
  virtual void read(std::uint64_t offset, Buffer destination, Completion completion) = 0;
  virtual void write(std::uint64_t offset, Buffer source, Completion completion) = 0;
  // Makes durable every write that completed before this call. After a failed flush the content of
  // those writes is unknown, even if a later flush succeeds.
  virtual void flush(Completion completion) = 0;
  // Like write, but this write, and possibly no other, is durable when it completes.
  virtual void write_durably(std::uint64_t offset, Buffer source, Completion completion) {
    write(offset, std::move(source),
          [this, completion = std::move(completion)](Status status) mutable {
            status ? flush(std::move(completion)) : completion(std::move(status));
          });
  }
  // Tells the device that the range is unused. Its content is then undefined until it is written.
  virtual void discard(std::uint64_t /*offset*/, std::uint64_t /*size*/, Completion completion) {
    completion(make_error(ErrorCode::kFailedPrecondition, "the disk has no discard operation"));
  }
  // Drops flushed content from the operating system's cache, so that its next read uses the disk.
  virtual void evict_cached_range(std::uint64_t /*offset*/, std::uint64_t /*size*/) {}
  // The same for the whole disk, without blocking. `completion` may run at once.
  virtual void evict_cache(Completion completion) { completion({}); }
  // Returns false if a flush does nothing, as on tmpfs.
  [[nodiscard]] virtual bool needs_flush() const { return true; }
};

}  // namespace catena
