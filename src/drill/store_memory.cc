#include "drill/store_memory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <thread>
#include <vector>

#include "base/file.h"
#include "io/file_descriptor.h"

namespace catena::drill {
namespace {

// fallocate would not suffice: it does not touch the pages, which a hypervisor then still lacks.
Status allocate_file_memory(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  struct statfs file_system{};
  if (!file.is_valid() || ::fstatfs(file.get(), &file_system) != 0) {
    return make_file_error("open", path);
  }
  if (file_system.f_type != TMPFS_MAGIC) {
    return {};
  }
  const auto size = static_cast<std::size_t>(::lseek(file.get(), 0, SEEK_END));
  void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) {
    return make_file_error("map", path);
  }
  const int error_number = ::madvise(memory, size, MADV_POPULATE_WRITE) == 0 ? 0 : errno;
  ::munmap(memory, size);
  return error_number == 0 ? Status() : make_file_error("allocate", path, error_number);
}

}  // namespace

Status allocate_store_memory(std::span<const LocalNode> nodes) {
  const std::size_t thread_count = std::max(std::thread::hardware_concurrency() / 2, 1U);
  const auto allocate_share = [&](std::size_t index) -> Status {
    for (; index < nodes.size(); index += thread_count) {
      if (nodes[index].role == "storage" && !nodes[index].config.storage.sparse_file) {
        CATENA_RETURN_IF_ERROR(allocate_file_memory(nodes[index].config.get_store_path()));
      }
    }
    return {};
  };
  std::vector<std::future<Status>> results;
  results.reserve(thread_count);
  for (std::size_t index = 0; index < thread_count; ++index) {
    results.push_back(std::async(std::launch::async, allocate_share, index));
  }
  for (std::future<Status>& result : results) {
    CATENA_RETURN_IF_ERROR(result.get());
  }
  return {};
}

}  // namespace catena::drill
