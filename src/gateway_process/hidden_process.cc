#include "gateway_process/hidden_process.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <chrono>
#include <map>
#include <mutex>

#include "io/socket_diagnostics.h"

namespace catena {
namespace {

constexpr int kPeerPidfdOption = 77;     // SO_PEERPIDFD, which older headers lack.
constexpr int kPidfsMagic = 0x50494446;  // PID_FS_MAGIC.
constexpr std::string_view kPrefix = "pidfd ";
// Every session of an exited process learns of the exit long before this.
constexpr std::chrono::minutes kExitRetention{10};

struct WatchedProcess {
  FileDescriptor pidfd;  // Closed once the process has exited.
  std::chrono::steady_clock::time_point exit_time;

  bool check_running() {
    pollfd request{.fd = pidfd.get(), .events = POLLIN};
    if (pidfd.is_valid() && ::poll(&request, 1, 0) > 0) {
      pidfd = {};
      exit_time = std::chrono::steady_clock::now();
    }
    return pidfd.is_valid();
  }
};

struct ProcessRegistry {
  std::mutex mutex;
  std::map<std::string, WatchedProcess> processes;
};

ProcessRegistry& get_registry() {
  static ProcessRegistry registry;
  return registry;
}

void watch_process(const std::string& name, FileDescriptor pidfd) {
  ProcessRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  if (!registry.processes.try_emplace(name, WatchedProcess{std::move(pidfd)}).second) {
    return;
  }
  const auto expiry_time = std::chrono::steady_clock::now() - kExitRetention;
  for (auto entry = registry.processes.begin(); entry != registry.processes.end();) {
    const bool is_expired = !entry->second.check_running() && entry->second.exit_time < expiry_time;
    entry = is_expired ? registry.processes.erase(entry) : std::next(entry);
  }
}

}  // namespace

Result<std::optional<std::string>> identify_hidden_process(const FileDescriptor& socket,
                                                           const std::string& boot_id) {
  int descriptor = -1;
  socklen_t size = sizeof(descriptor);
  if (::getsockopt(socket.get(), SOL_SOCKET, kPeerPidfdOption, &descriptor, &size) != 0) {
    if (is_resource_error(errno)) {
      return make_system_error("cannot open the pidfd of the peer");
    }
    return std::nullopt;
  }
  FileDescriptor pidfd(descriptor);
  struct statfs file_system{};
  struct stat status{};
  if (::fstatfs(descriptor, &file_system) != 0 || ::fstat(descriptor, &status) != 0) {
    return make_system_error("cannot examine the pidfd of the peer");
  }
  if (file_system.f_type != kPidfsMagic) {
    return std::nullopt;
  }
  std::string name = fmt::format("{}{} {}", kPrefix, status.st_ino, boot_id);
  watch_process(name, std::move(pidfd));
  return name;
}

bool is_hidden_process(const std::string& process) { return process.starts_with(kPrefix); }

bool is_hidden_process_running(const std::string& process, const std::string& boot_id) {
  ProcessRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  const auto entry = registry.processes.find(process);
  return entry == registry.processes.end() ? process.ends_with(boot_id)
                                           : entry->second.check_running();
}

}  // namespace catena
