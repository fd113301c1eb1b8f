#include "gateway_process/peer_process.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "base/assign_or_return.h"
#include "base/checksum.h"
#include "base/file.h"
#include "io/socket.h"
#include "io/socket_diagnostics.h"

namespace catena {
namespace {

constexpr unsigned kForkedWithoutExec = 0x40;    // PF_FORKNOEXEC of the kernel.
constexpr unsigned kHasRandomLayout = 0x400000;  // PF_RANDOMIZE.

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
  status.command = text->substr(begin + 1, end - begin - 1);
  return status;
}

std::string format_process(const ProcessStatus& status) {
  return fmt::format("{} {} {}", status.id, status.start_time, get_boot_id());
}

proto::ClientIdentity make_unidentified_client(std::string description) {
  proto::ClientIdentity identity;
  identity.set_description(std::move(description));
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

Result<proto::ClientIdentity> identify_process(const ProcessStatus& process) {
  // The jobs of fio, for example, are forked processes that write one volume together.
  ProcessStatus program = process;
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
  identity.set_process(format_process(process));
  identity.set_process_id(program.id);
  identity.set_command(program.command);
  identity.set_stack_address(program.stack_address);
  if (program.stack_address == 0) {
    const std::string arguments =
        read_file(fmt::format("/proc/{}/cmdline", program.id)).value_or("");
    identity.set_command_line_size(arguments.size());
    const std::string_view first_argument =
        std::string_view(arguments).substr(0, arguments.find('\0'));
    identity.set_first_argument_checksum(compute_crc32c(to_bytes(first_argument)));
    identity.set_has_several_arguments(arguments.find_first_not_of('\0', first_argument.size()) !=
                                       std::string::npos);
  }
  if (program.stack_address != 0 && (program.flags & kHasRandomLayout) != 0) {
    identity.set_layout_id(fmt::format("{:x} {}", program.stack_address, get_boot_id()));
  }
  identity.set_is_orphan((program.flags & kForkedWithoutExec) != 0);
  identity.set_start_time(static_cast<double>(program.start_time) /
                          static_cast<double>(::sysconf(_SC_CLK_TCK)));
  identity.set_description(
      fmt::format("{} (pid {})", absl::CHexEscape(program.command), program.id));
  return identity;
}

Result<proto::ClientIdentity> make_local_identity(const FileDescriptor& socket, pid_t id,
                                                  uid_t user) {
  CATENA_ASSIGN_OR_RETURN(const auto process, find_process(id));
  if (!process) {
    return make_unidentified_client(fmt::format("a process of user {}", user));
  }
  CATENA_ASSIGN_OR_RETURN(auto identity, identify_process(*process));
  identity.set_socket(get_socket_name(socket));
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

const std::string& get_boot_id() {
  static const std::string boot_id =
      read_file("/proc/sys/kernel/random/boot_id").value_or("").substr(0, 13);
  return boot_id;
}

double get_boot_time() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

std::string get_own_process() {
  return format_process(read_process_status(::getpid()).value_or(ProcessStatus()));
}

bool is_process_running(const std::string& process) {
  const Result<ProcessStatus> status =
      read_process_status(static_cast<pid_t>(std::strtol(process.c_str(), nullptr, 10)));
  // Another error, such as a lack of file descriptors, proves no exit.
  return status ? format_process(*status) == process : status.error().code != ErrorCode::kNotFound;
}

Result<std::vector<proto::ClientIdentity>> list_orphaned_forks() {
  std::vector<proto::ClientIdentity> forks;
  CATENA_ASSIGN_OR_RETURN(const auto ids, list_processes());
  for (const pid_t id : ids) {
    CATENA_ASSIGN_OR_RETURN(const auto process, find_process(id));
    if (process && (process->flags & kForkedWithoutExec) != 0) {
      CATENA_ASSIGN_OR_RETURN(auto identity, identify_process(*process));
      if (identity.program() == identity.process()) {
        forks.push_back(std::move(identity));
      }
    }
  }
  std::ranges::sort(forks, {}, &proto::ClientIdentity::start_time);
  return forks;
}

proto::ClientIdentity identify_remote_peer(const FileDescriptor& socket) {
  const Result<SocketAddress> peer = SocketAddress::get_peer(socket);
  return make_unidentified_client(peer ? peer->to_string() : "a closed connection");
}

// The boot id is read once, which must not coincide with a lack of file descriptors.
LocalPeerFinder::LocalPeerFinder() { get_boot_id(); }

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
