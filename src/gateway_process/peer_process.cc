#include "gateway_process/peer_process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "gateway_process/hidden_process.h"
#include "io/socket.h"
#include "io/socket_diagnostics.h"

namespace catena {
namespace {

constexpr unsigned kForkedWithoutExec = 0x40;  // PF_FORKNOEXEC of the kernel.

// From /proc/PID/stat.
struct ProcessStatus {
  pid_t id = 0;
  pid_t parent_id = 0;
  unsigned flags = 0;
  std::uint64_t start_time = 0;
  std::uint64_t stack_address = 0;  // A fork keeps it. 0 without the permission to trace.
  std::string command;
};

// Fails with kNotFound if the process has exited or is hidden.
Result<ProcessStatus> read_process_status(pid_t id) {
  const std::string path = fmt::format("/proc/{}/stat", id);
  const Result<std::string> text = read_file(path);
  if (!text) {
    // Unlike the read, this needs no file descriptor.
    if (::access(path.c_str(), R_OK) != 0 && !is_resource_error(errno)) {
      return make_error(ErrorCode::kNotFound, "process {} has exited or is hidden", id);
    }
    return std::unexpected(text.error());
  }
  const std::size_t begin = text->find('(');
  const std::size_t end = text->rfind(") ");
  const std::vector<std::string> fields = absl::StrSplit(text->substr(end + 2), ' ');
  ProcessStatus status{.id = id};
  if (end == std::string::npos || fields.size() < 26 || fields[0] == "Z" ||
      !absl::SimpleAtoi(fields[1], &status.parent_id) ||
      !absl::SimpleAtoi(fields[6], &status.flags) ||
      !absl::SimpleAtoi(fields[19], &status.start_time) ||
      !absl::SimpleAtoi(fields[25], &status.stack_address)) {
    return make_error(ErrorCode::kNotFound, "process {} has exited", id);
  }
  status.command = text->substr(begin, end - begin);
  return status;
}

const std::string& get_boot_id() {
  static const std::string boot_id =
      read_file("/proc/sys/kernel/random/boot_id").value_or("").substr(0, 13);
  return boot_id;
}

std::uint64_t get_gateway_start_time() {
  static const std::uint64_t start_time =
      read_process_status(::getpid()).value_or(ProcessStatus{}).start_time;
  return start_time;
}

std::string format_process(const ProcessStatus& status) {
  return fmt::format("{} {} {}", status.id, status.start_time, get_boot_id());
}

// Returns Unix time in seconds. It rounds up, because the kernel has rounded down to a tick.
double get_start_time(const ProcessStatus& status) {
  timespec uptime{};
  ::clock_gettime(CLOCK_BOOTTIME, &uptime);
  const double boot_time =
      to_seconds(std::chrono::system_clock::now().time_since_epoch() -
                 std::chrono::seconds(uptime.tv_sec) - Duration(uptime.tv_nsec));
  return boot_time +
         (static_cast<double>(status.start_time + 1) / static_cast<double>(::sysconf(_SC_CLK_TCK)));
}

proto::ClientIdentity make_anonymous_identity(std::string name) {
  proto::ClientIdentity identity;
  identity.set_program(std::move(name));
  identity.set_may_predate_gateway(true);
  return identity;
}

Result<proto::ClientIdentity> make_hidden_identity(const FileDescriptor& socket, uid_t user) {
  proto::ClientIdentity identity = make_anonymous_identity(fmt::format("user {}", user));
  CATENA_ASSIGN_OR_RETURN(const auto process, identify_hidden_process(socket, get_boot_id()));
  if (process) {
    identity.set_anonymous_program(identity.program());
    identity.set_program(*process);
    identity.set_process(*process);
  }
  return identity;
}

// Returns nullopt if the process has exited or is hidden.
Result<std::optional<ProcessStatus>> find_process(pid_t id) {
  Result<ProcessStatus> status = read_process_status(id);
  if (!status && status.error().code == ErrorCode::kNotFound) {
    return std::nullopt;
  }
  return status;
}

Result<proto::ClientIdentity> make_local_identity(const FileDescriptor& socket, pid_t id,
                                                  uid_t user) {
  CATENA_ASSIGN_OR_RETURN(const auto process, find_process(id));
  if (!process) {
    return make_hidden_identity(socket, user);
  }
  // The jobs of fio, for example, are forked processes that write one volume together.
  ProcessStatus program = *process;
  while ((program.flags & kForkedWithoutExec) != 0) {
    CATENA_ASSIGN_OR_RETURN(const auto parent, find_process(program.parent_id));
    if (!parent ||
        (parent->command != program.command &&
         (program.stack_address == 0 || parent->stack_address != program.stack_address))) {
      break;
    }
    program = *parent;
  }
  proto::ClientIdentity identity;
  identity.set_program(format_process(program));
  identity.set_process(format_process(*process));
  identity.set_start_time(get_start_time(program));
  identity.set_may_predate_gateway(process->start_time <= get_gateway_start_time());
  return identity;
}

// A directory that vanishes or may not be read counts as ended. Fails only with a resource error.
template <typename Function>
Status for_each_entry(const std::filesystem::path& directory, Function function) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    function(entry->path());
  }
  return is_resource_error(error.value()) ? make_file_error("list", directory, error.value())
                                          : Status();
}

Result<absl::flat_hash_set<ino_t>> list_socket_inodes(pid_t process) {
  absl::flat_hash_set<ino_t> inodes;
  CATENA_RETURN_IF_ERROR(
      for_each_entry(fmt::format("/proc/{}/fd", process), [&](const std::filesystem::path& path) {
        constexpr std::string_view kPrefix = "socket:[";
        std::error_code error;
        if (const std::string target = read_symlink(path, error); target.starts_with(kPrefix)) {
          inodes.insert(std::strtoull(&target[kPrefix.size()], nullptr, 10));
        }
      }));
  return inodes;
}

// Returns the most recently started first, unless the ids have wrapped.
Result<std::vector<pid_t>> list_processes() {
  std::vector<pid_t> processes;
  CATENA_RETURN_IF_ERROR(for_each_entry("/proc", [&](const std::filesystem::path& path) {
    if (pid_t id = 0; absl::SimpleAtoi(path.filename().string(), &id)) {
      processes.push_back(id);
    }
  }));
  std::ranges::sort(processes, std::greater());
  return processes;
}

}  // namespace

bool is_process_running(const std::string& process) {
  if (is_hidden_process(process)) {
    return is_hidden_process_running(process, get_boot_id());
  }
  const Result<ProcessStatus> status =
      read_process_status(static_cast<pid_t>(std::strtol(process.c_str(), nullptr, 10)));
  // Another error, such as a lack of file descriptors, proves no exit.
  return status ? format_process(*status) == process : status.error().code != ErrorCode::kNotFound;
}

proto::ClientIdentity identify_remote_peer(const FileDescriptor& socket) {
  const Result<SocketAddress> peer = SocketAddress::get_peer(socket);
  return make_anonymous_identity(peer ? peer->replace_port(0).to_string() : "");
}

// Both values are read once, which must not coincide with a lack of file descriptors.
LocalPeerFinder::LocalPeerFinder() {
  get_boot_id();
  get_gateway_start_time();
}

Result<proto::ClientIdentity> LocalPeerFinder::identify_peer(const FileDescriptor& socket) {
  CATENA_ASSIGN_OR_RETURN(const SocketAddress local, SocketAddress::get_local(socket));
  if (local.is_unix()) {
    ucred peer{};
    socklen_t size = sizeof(peer);
    if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) {
      return make_system_error("cannot read the credentials of the peer");
    }
    return make_local_identity(socket, peer.pid, peer.uid);
  }
  CATENA_ASSIGN_OR_RETURN(const auto peer_socket, query_peer_socket(socket));
  if (!peer_socket || peer_socket->inode == 0) {
    return identify_remote_peer(socket);
  }
  CATENA_ASSIGN_OR_RETURN(const pid_t owner, find_socket_owner(peer_socket->inode));
  return make_local_identity(socket, owner, peer_socket->user);
}

Result<pid_t> LocalPeerFinder::find_socket_owner(ino_t inode) {
  if (last_owner_inodes_.erase(inode) != 0) {
    return last_owner_;
  }
  std::vector<pid_t> processes{last_owner_};
  for (std::size_t index = 0; index < processes.size(); ++index) {
    CATENA_ASSIGN_OR_RETURN(auto inodes, list_socket_inodes(processes[index]));
    if (inodes.erase(inode) != 0) {
      last_owner_ = processes[index];
      last_owner_inodes_ = std::move(inodes);
      return last_owner_;
    }
    if (index == 0) {
      CATENA_ASSIGN_OR_RETURN(const auto others, list_processes());
      processes.insert(processes.end(), others.begin(), others.end());
    }
  }
  return 0;
}

}  // namespace catena
