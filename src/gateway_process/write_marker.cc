#include "gateway_process/write_marker.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/checksum.h"
#include "base/file.h"
#include "gateway_process/peer_process.h"

namespace catena {

std::string WriteMarker::get_name(const std::filesystem::path& path) {
  return fmt::format("/catena-{}-{}-{:08x}", ::geteuid(), get_boot_id(),
                     compute_crc32c(to_bytes(absolute(path).lexically_normal().string())));
}

Result<WriteMarker> WriteMarker::open(const std::filesystem::path& path) {
  const std::string name = get_name(path);
  FileDescriptor memory(::shm_open(name.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR));
  if (!memory.is_valid()) {
    return make_file_error("open the shared memory object", name);
  }
  return WriteMarker(std::move(memory));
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
