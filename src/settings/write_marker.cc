#include "settings/write_marker.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/checksum.h"
#include "base/file.h"

namespace catena {

namespace {

std::string get_name(const std::filesystem::path& path) {
  return fmt::format("/catena-{}-{:08x}", ::geteuid(),
                     compute_crc32c(to_bytes(absolute(path).lexically_normal().string())));
}

}  // namespace

Result<WriteMarker> WriteMarker::open(const std::filesystem::path& path) {
  const std::string name = get_name(path);
  FileDescriptor memory(::shm_open(name.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR));
  struct stat status{};
  if (!memory.is_valid() || ::fstat(memory.get(), &status) != 0) {
    return make_file_error("open the shared memory object", name);
  }
  if (status.st_uid != ::geteuid()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "/dev/shm{} belongs to user {}, expected {}; delete it", name, status.st_uid,
                      ::geteuid());
  }
  return WriteMarker(std::move(memory));
}

void WriteMarker::remove(const std::filesystem::path& path) {
  ::shm_unlink(get_name(path).c_str());
}

double WriteMarker::read_time() const {
  double time = 0;
  return ::pread(memory_.get(), &time, sizeof(time), 0) == sizeof(time) ? time : 0;
}

Status WriteMarker::write_time(double time) {
  if (::pwrite(memory_.get(), &time, sizeof(time), 0) != sizeof(time)) {
    return make_system_error("cannot write to /dev/shm");
  }
  return {};
}

}  // namespace catena
