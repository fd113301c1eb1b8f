#include "io/file_disk.h"

#include <fcntl.h>
#include <liburing.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

#include "base/block.h"
#include "base/file.h"
#include "io/release_wait.h"

namespace catena {
namespace {

constexpr std::size_t kFillSize = 4 * kMiB;
// io_uring starts a request on the calling thread, where ext4 updates the file's timestamps and may
// wait for its journal. Requests therefore start on a kernel thread, unless one that started within
// this time has finished (journal/design/slow-disk.md).
constexpr Duration kFastRequestAge = 50ms;

bool is_on_tmpfs(const FileDescriptor& file) {
  struct stat status{};
  struct statfs file_system{};
  return ::fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
         ::fstatfs(file.get(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

// Returns false and sets errno on failure.
bool fill_with_zeros(const FileDescriptor& file, std::uint64_t size) {
  struct statfs file_system{};
  if (::fstatfs(file.get(), &file_system) == 0 &&
      file_system.f_bavail < size / file_system.f_bsize) {
    errno = ENOSPC;
    return false;
  }
  // Both calls only make the fill faster and the file contiguous.
  ::fallocate(file.get(), 0, 0, static_cast<off_t>(size));
  ::fcntl(file.get(), F_SETFL, O_DIRECT);
  const Buffer zeros = Buffer::allocate_aligned(kFillSize);
  std::ranges::fill(zeros.get_bytes(), std::byte{0});
  for (std::uint64_t offset = 0; offset < size;) {
    const ssize_t length = ::pwrite(file.get(), zeros.data(), std::min(kFillSize, size - offset),
                                    static_cast<off_t>(offset));
    if (length < 0) {
      return false;
    }
    offset += length;
  }
  return true;
}

}  // namespace

struct FileDisk::File : std::enable_shared_from_this<File> {
  enum class Direction : std::uint8_t { kRead, kWrite, kDurableWrite };

  File(UringLoop& loop, FileDescriptor opened, std::filesystem::path path)
      : loop(loop),
        descriptor(std::move(opened)),
        path(std::move(path)),
        is_in_memory(is_on_tmpfs(descriptor)) {}

  void transfer(Direction direction, std::uint64_t offset, Buffer buffer, Completion completion) {
    const std::span<std::byte> bytes = buffer.get_bytes();
    const TimePoint now = is_in_memory ? TimePoint() : loop.get_time();
    auto finish = [file = shared_from_this(), direction, offset, now, buffer = std::move(buffer),
                   completion = std::move(completion)](int result) mutable {
      if (file->is_open) {
        file->get_finished_start_time(direction) = now;
        file->finish_transfer(direction, offset, std::move(buffer), std::move(completion), result);
      }
    };
    if (is_in_memory) {
      loop.defer_output([this, direction, offset, bytes, finish = std::move(finish)]() mutable {
        finish(copy_bytes(direction, offset, bytes));
      });
      return;
    }
    io_uring_sqe request{};
    io_uring_prep_rw(direction == Direction::kRead ? IORING_OP_READ : IORING_OP_WRITE, &request,
                     descriptor.get(), bytes.data(), bytes.size(), offset);
    request.rw_flags = direction == Direction::kDurableWrite ? RWF_DSYNC : 0;
    request.flags |= now < get_finished_start_time(direction) + kFastRequestAge ? 0 : IOSQE_ASYNC;
    loop.start_operation(request, std::move(finish));
  }

  // A read from the page cache is no evidence that the device is fast.
  TimePoint& get_finished_start_time(Direction direction) {
    return direction == Direction::kRead ? finished_read_start_time : finished_write_start_time;
  }

  // Returns the number of bytes or a negated error number.
  [[nodiscard]] int copy_bytes(Direction direction, std::uint64_t offset,
                               std::span<std::byte> bytes) const {
    const auto position = static_cast<off_t>(offset);
    const ssize_t length = direction == Direction::kRead
                               ? ::pread(descriptor.get(), bytes.data(), bytes.size(), position)
                               : ::pwrite(descriptor.get(), bytes.data(), bytes.size(), position);
    return length < 0 ? -errno : static_cast<int>(length);
  }

  void finish_transfer(Direction direction, std::uint64_t offset, Buffer buffer,
                       Completion completion, int result) {
    if (std::cmp_equal(result, buffer.size())) {
      buffer = {};
      completion({});
    } else if (result > 0 || result == -EINTR || result == -EAGAIN) {
      const std::size_t length = std::max(result, 0);
      buffer.take_prefix(length);
      transfer(direction, offset + length, std::move(buffer), std::move(completion));
    } else {
      completion(make_system_error(fmt::format("cannot {} {} bytes at offset {} of '{}'",
                                               direction == Direction::kRead ? "read" : "write",
                                               buffer.size(), offset, path.native()),
                                   result == 0 ? ENODATA : -result));
    }
  }

  void flush(Completion completion) {
    auto finish = [file = shared_from_this(),
                   completion = std::move(completion)](int result) mutable {
      if (file->is_open) {
        completion(result == 0 ? Status() : make_file_error("flush", file->path, -result));
      }
    };
    if (is_in_memory) {
      loop.defer([finish = std::move(finish)]() mutable { finish(0); });
      return;
    }
    io_uring_sqe request{};
    io_uring_prep_fsync(&request, descriptor.get(), IORING_FSYNC_DATASYNC);
    loop.start_operation(request, std::move(finish));
  }

  // `operation` is a literal for the error message.
  void start_operation(const io_uring_sqe& request, std::string_view operation,
                       Completion completion) {
    loop.start_operation(request, [file = shared_from_this(), operation,
                                   completion = std::move(completion)](int result) mutable {
      if (file->is_open) {
        completion(result == 0 ? Status() : make_file_error(operation, file->path, -result));
      }
    });
  }

  UringLoop& loop;
  FileDescriptor descriptor;
  std::filesystem::path path;
  // A file on tmpfs never waits for a device, but io_uring would pass each request to a thread.
  bool is_in_memory;
  bool is_open = true;
  TimePoint finished_read_start_time = TimePoint::min();
  TimePoint finished_write_start_time = TimePoint::min();
};

Status FileDisk::create_file(const std::filesystem::path& path, std::uint64_t size,
                             bool is_sparse) {
  if (::access(path.c_str(), F_OK) == 0) {
    return make_file_error("create", path, EEXIST);
  }
  const std::filesystem::path directory_path = path.has_parent_path() ? path.parent_path() : ".";
  const FileDescriptor directory(
      ::open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // The file gets its name only when it is complete, so an interrupted call leaves nothing behind.
  const FileDescriptor file(
      ::open(directory_path.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IWUSR));
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", file.get());
  if (!file.is_valid() || ::ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
      !(is_sparse || is_on_tmpfs(file) || fill_with_zeros(file, size)) ||
      ::fsync(file.get()) != 0 ||
      ::linkat(AT_FDCWD, descriptor_path.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) != 0 ||
      ::fsync(file.get()) != 0 || ::fsync(directory.get()) != 0) {
    const int error_number = errno;
    return make_file_error(fmt::format("create a file of {} bytes at", size), path, error_number);
  }
  return {};
}

Result<std::unique_ptr<FileDisk>> FileDisk::open(UringLoop& loop, const std::filesystem::path& path,
                                                 FileDiskOptions options) {
  // On a block device, O_EXCL fails while it is mounted or exclusively open.
  std::error_code ignored;
  const int flags = O_CLOEXEC | (options.is_read_only ? O_RDONLY : O_RDWR) |
                    (std::filesystem::is_block_file(path, ignored) ? O_EXCL : 0);
  FileDescriptor file(retry_until_released(
      EBUSY, [&] { return ::open(path.c_str(), flags); }, options.lock_timeout));
  if (!file.is_valid() && errno != EBUSY) {
    return make_file_error("open", path);
  }
  if (!file.is_valid() || retry_until_released(
                              EWOULDBLOCK, [&] { return ::flock(file.get(), LOCK_EX | LOCK_NB); },
                              options.lock_timeout) != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "'{}' is in use by another process",
                      path.native());
  }
  // A larger sector would make a power loss during one write damage the neighboring blocks.
  if (int sector_size = 0; std::filesystem::is_block_file(path, ignored) &&
                           ::ioctl(file.get(), BLKSSZGET, &sector_size) == 0 &&
                           std::cmp_greater(sector_size, kBlockSize)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' has sectors of {} bytes, expected at most {}; format it with smaller "
                      "ones, for example with `nvme format`",
                      path.native(), sector_size, kBlockSize);
  }
  if (!options.use_page_cache && !is_on_tmpfs(file) &&
      ::fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
    return make_file_error("enable O_DIRECT on", path);
  }
  if (options.use_page_cache) {
    // A failed flush leaves clean pages whose content is not on the disk. They outlive the process.
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  if (size < 0) {
    return make_file_error("get the size of", path);
  }
  return std::unique_ptr<FileDisk>(new FileDisk(std::make_shared<File>(loop, std::move(file), path),
                                                size / kBlockSize * kBlockSize));
}

FileDisk::FileDisk(std::shared_ptr<File> file, std::uint64_t size)
    : file_(std::move(file)), size_(size) {}

FileDisk::~FileDisk() { file_->is_open = false; }

void FileDisk::read(std::uint64_t offset, Buffer destination, Completion completion) {
  file_->transfer(File::Direction::kRead, offset, std::move(destination), std::move(completion));
}

void FileDisk::write(std::uint64_t offset, Buffer source, Completion completion) {
  CATENA_CHECK(offset <= size_ && source.size() <= size_ - offset, "offset={} length={} size={}",
               offset, source.size(), size_);
  file_->transfer(File::Direction::kWrite, offset, std::move(source), std::move(completion));
}

void FileDisk::write_durably(std::uint64_t offset, Buffer source, Completion completion) {
  file_->transfer(File::Direction::kDurableWrite, offset, std::move(source), std::move(completion));
}

// On a device this is a Write Zeroes command that deallocates, or an error if it has none.
void FileDisk::discard(std::uint64_t offset, std::uint64_t size, Completion completion) {
  io_uring_sqe request{};
  io_uring_prep_fallocate(&request, file_->descriptor.get(),
                          FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                          static_cast<off_t>(size));
  file_->start_operation(request, "discard a range of", std::move(completion));
}

void FileDisk::evict_cached_range(std::uint64_t offset, std::uint64_t size) {
  posix_fadvise(file_->descriptor.get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                POSIX_FADV_DONTNEED);
}

void FileDisk::evict_cache(Completion completion) {
  io_uring_sqe request{};
  io_uring_prep_fadvise(&request, file_->descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
  file_->start_operation(request, "evict the cache of", std::move(completion));
}

bool FileDisk::needs_flush() const { return !file_->is_in_memory; }

void FileDisk::flush(Completion completion) { file_->flush(std::move(completion)); }

}  // namespace catena
