#include "gateway_process/peer_process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <vector>

#include "base/file.h"
#include "io/socket.h"

namespace catena {
namespace {

constexpr unsigned kForkedWithoutExec = 0x40;  // PF_FORKNOEXEC of the kernel.

// From /proc/PID/stat.
struct ProcessStatus {
  pid_t id = 0;
  pid_t parent_id = 0;
  unsigned flags = 0;
  std::uint64_t start_time = 0;
  std::string command;
};

// Fails with kNotFound if the process has exited.
Result<ProcessStatus> read_process_status(pid_t id) {
  const Result<std::string> text = read_file(fmt::format("/proc/{}/stat", id));
  if (!text) {
    return std::unexpected(text.error());
  }
  const std::size_t begin = text->find('(');
  const std::size_t end = text->rfind(") ");
  const std::vector<std::string> fields = absl::StrSplit(text->substr(end + 2), ' ');
  ProcessStatus status{.id = id};
  if (end == std::string::npos || fields.size() < 20 || fields[0] == "Z" ||
      !absl::SimpleAtoi(fields[1], &status.parent_id) ||
      !absl::SimpleAtoi(fields[6], &status.flags) ||
      !absl::SimpleAtoi(fields[19], &status.start_time)) {
    return make_error(ErrorCode::kNotFound, "process {} has exited", id);
  }
  status.command = text->substr(begin, end - begin);
  return status;
}

std::string format_process(const ProcessStatus& status) {
  static const std::string boot_id =
      read_file("/proc/sys/kernel/random/boot_id").value_or("").substr(0, 13);
  return fmt::format("{} {} {}", status.id, status.start_time, boot_id);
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

proto::ClientIdentity make_local_identity(std::optional<pid_t> id, uid_t user) {
  const Result<ProcessStatus> process = read_process_status(id.value_or(0));
  if (!process) {
    return make_anonymous_identity(fmt::format("user {}", user));
  }
  // The jobs of fio, for example, are forked processes that write one volume together.
  ProcessStatus program = *process;
  while ((program.flags & kForkedWithoutExec) != 0) {
    const Result<ProcessStatus> parent = read_process_status(program.parent_id);
    if (!parent || parent->command != program.command) {
      break;
    }
    program = *parent;
  }
  static const ProcessStatus gateway = read_process_status(::getpid()).value_or(ProcessStatus{});
  proto::ClientIdentity identity;
  identity.set_program(format_process(program));
  identity.set_process(format_process(*process));
  identity.set_start_time(get_start_time(program));
  identity.set_may_predate_gateway(process->start_time <= gateway.start_time);
  return identity;
}

void copy_endpoint(const SocketAddress& address, __be32* host, __be16& port) {
  port = htons(address.get_port());
  if (address.get_native()->sa_family == AF_INET) {
    *host = reinterpret_cast<const sockaddr_in*>(address.get_native())->sin_addr.s_addr;
  } else {
    std::memcpy(host, &reinterpret_cast<const sockaddr_in6*>(address.get_native())->sin6_addr,
                sizeof(in6_addr));
  }
}

// Asks the kernel for the local TCP socket that is connected from `source` to `destination`.
std::optional<inet_diag_msg> query_tcp_socket(const SocketAddress& source,
                                              const SocketAddress& destination) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof(request),
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = static_cast<__u8>(source.get_native()->sa_family),
             .sdiag_protocol = IPPROTO_TCP,
             .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  copy_endpoint(source, request.body.id.idiag_src, request.body.id.idiag_sport);
  copy_endpoint(destination, request.body.id.idiag_dst, request.body.id.idiag_dport);
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const FileDescriptor socket(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (::send(socket.get(), &request, sizeof(request), 0) < 0 ||
      ::recv(socket.get(), &reply, sizeof(reply), 0) != sizeof(reply) ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  return reply.body;
}

// A directory that vanishes or may not be read counts as ended.
template <typename Function>
void for_each_entry(const std::filesystem::path& directory, Function function) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    function(entry->path());
  }
}

absl::flat_hash_set<ino_t> list_socket_inodes(pid_t process) {
  absl::flat_hash_set<ino_t> inodes;
  for_each_entry(fmt::format("/proc/{}/fd", process), [&](const std::filesystem::path& path) {
    constexpr std::string_view kPrefix = "socket:[";
    std::error_code error;
    if (const std::string target = read_symlink(path, error); target.starts_with(kPrefix)) {
      inodes.insert(std::strtoull(&target[kPrefix.size()], nullptr, 10));
    }
  });
  return inodes;
}

// Returns the most recently started first, unless the ids have wrapped.
std::vector<pid_t> list_processes() {
  std::vector<pid_t> processes;
  for_each_entry("/proc", [&](const std::filesystem::path& path) {
    if (pid_t id = 0; absl::SimpleAtoi(path.filename().string(), &id)) {
      processes.push_back(id);
    }
  });
  std::ranges::sort(processes, std::greater());
  return processes;
}

}  // namespace

bool is_process_running(const std::string& process) {
  const Result<ProcessStatus> status =
      read_process_status(static_cast<pid_t>(std::strtol(process.c_str(), nullptr, 10)));
  // Another error, such as a lack of file descriptors, proves no exit.
  return status ? format_process(*status) == process : status.error().code != ErrorCode::kNotFound;
}

proto::ClientIdentity identify_remote_peer(const FileDescriptor& socket) {
  const Result<SocketAddress> peer = SocketAddress::get_peer(socket);
  return make_anonymous_identity(peer ? peer->replace_port(0).to_string() : "");
}

proto::ClientIdentity LocalPeerFinder::identify_peer(const FileDescriptor& socket) {
  const Result<SocketAddress> local = SocketAddress::get_local(socket);
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (local && local->is_unix() &&
      ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0) {
    return make_local_identity(peer.pid, peer.uid);
  }
  const Result<SocketAddress> remote = SocketAddress::get_peer(socket);
  const auto peer_socket = local && remote ? query_tcp_socket(*remote, *local) : std::nullopt;
  if (!peer_socket || peer_socket->idiag_inode == 0) {
    return identify_remote_peer(socket);
  }
  return make_local_identity(find_socket_owner(peer_socket->idiag_inode), peer_socket->idiag_uid);
}

std::optional<pid_t> LocalPeerFinder::find_socket_owner(ino_t inode) {
  const auto is_owner = [&](pid_t process) {
    absl::flat_hash_set<ino_t> inodes = list_socket_inodes(process);
    if (inodes.erase(inode) == 0) {
      return false;
    }
    last_owner_ = process;
    last_owner_inodes_ = std::move(inodes);
    return true;
  };
  if (last_owner_inodes_.erase(inode) != 0 || is_owner(last_owner_) ||
      std::ranges::any_of(list_processes(), is_owner)) {
    return last_owner_;
  }
  return std::nullopt;
}

}  // namespace catena
