#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "io/disk.h"
#include "io/file_descriptor.h"
#include "io/uring_loop.h"

namespace catena {

struct FileDiskOptions {
  // Uses the page cache instead of O_DIRECT. Off because it copies every block again and makes
  // flushes slower. Turn it on for power-loss tests, where it exposes a missing flush, and on file
  // systems without O_DIRECT (journal/design/disk-io.md).
  bool use_page_cache = false;
  bool is_read_only = false;
  // A killed process keeps the lock until its last write has reached the disk.
  Duration lock_timeout = 10s;
};

// The production Disk: a regular file or a block device.
class FileDisk final : public Disk {
 public:
  // Creates a zero-filled file of `size` bytes with mode 0600, durably and atomically. Every block
  // is written, because the first write to merely allocated space also has to flush the file
  // system's journal. With `is_sparse`, and on tmpfs, nothing is written. Blocks the thread. Fails
  // with kAlreadyExists if `path` exists and with kNoSpace if the file system is too small.
  static Status create_file(const std::filesystem::path& path, std::uint64_t size,
                            bool is_sparse = false);

  // Takes an exclusive lock. Fails with kNotFound if `path` does not exist, and with
  // kFailedPrecondition if another process uses it or it is a mounted device.
  static Result<std::unique_ptr<FileDisk>> open(UringLoop& loop, const std::filesystem::path& path,
                                                FileDiskOptions options = {});
  FileDisk(const FileDisk&) = delete;
  FileDisk& operator=(const FileDisk&) = delete;
  // Pending requests may still reach the disk, but their completions do not run.
  ~FileDisk() override;

  [[nodiscard]] std::uint64_t get_size() const override { return size_; }
  void read(std::uint64_t offset, Buffer destination, Completion completion) override;
  void write(std::uint64_t offset, Buffer source, Completion completion) override;
  void flush(Completion completion) override;
  void write_durably(std::uint64_t offset, Buffer source, Completion completion) override;
  void discard(std::uint64_t offset, std::uint64_t size, Completion completion) override;
  void evict_cached_range(std::uint64_t offset, std::uint64_t size) override;
  void evict_cache(Completion completion) override;
  [[nodiscard]] bool needs_flush() const override;

 private:
  struct File;

  FileDisk(std::shared_ptr<File> file, std::uint64_t size);

  std::shared_ptr<File> file_;  // Shared with the pending requests.
  std::uint64_t size_;
};

}  // namespace catena
