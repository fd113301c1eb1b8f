#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <string>
#include <vector>

#include "base/error.h"
#include "gateway/client_record.pb.h"
#include "io/file_descriptor.h"

// Identifies NBD clients. A local process is named by its id, its start time and the boot id.
// These functions read /proc and block.
namespace catena {

// Returns a prefix of the kernel's boot id.
const std::string& get_boot_id();
// Returns the seconds since the boot, on the clock of ClientIdentity::start_time.
double get_boot_time();

// Returns the calling process in the form of ClientIdentity::process.
std::string get_own_process();
// Takes ClientIdentity::program or ClientIdentity::process.
bool is_process_running(const std::string& process);

// Returns the forks that are clients of their own, because the process that executed their program
// has exited. Oldest first.
Result<std::vector<proto::ClientIdentity>> list_orphaned_forks();

// Returns an unidentified client that is described by its IP address.
proto::ClientIdentity identify_remote_peer(const FileDescriptor& socket);

class LocalPeerFinder {
 public:
  LocalPeerFinder();

  // `socket` is a Unix socket or a loopback TCP connection. The client is unidentified if the
  // kernel does not reveal the peer's process, as for TCP of another user. Fails if the gateway
  // lacks the resources to find out, because the same client may be known by its process.
  Result<proto::ClientIdentity> identify_peer(const FileDescriptor& socket);

 private:
  // Returns 0 if no visible process has the socket.
  Result<pid_t> find_socket_owner(ino_t inode);

  // The process that was found last, and its sockets at that time. A client that opens thousands of
  // connections is searched once for all that are waiting.
  pid_t last_owner_ = 0;
  absl::flat_hash_set<ino_t> last_owner_inodes_;
};

}  // namespace catena
