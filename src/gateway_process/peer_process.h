#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <optional>
#include <string>

#include "gateway/client_record.pb.h"
#include "io/file_descriptor.h"

// Identifies NBD clients. A local process is named by its id, its start time and the boot id.
// These functions read /proc and block.
namespace catena {

// Takes ClientIdentity::program or ClientIdentity::process.
bool is_process_running(const std::string& process);

// Returns an anonymous identity that names the peer's IP address.
proto::ClientIdentity identify_remote_peer(const FileDescriptor& socket);

class LocalPeerFinder {
 public:
  // `socket` is a Unix socket or a loopback TCP connection. The identity is anonymous if the peer's
  // process is invisible: in an outer PID namespace, or for TCP of another user.
  proto::ClientIdentity identify_peer(const FileDescriptor& socket);

 private:
  std::optional<pid_t> find_socket_owner(ino_t inode);

  // The process that was found last, and its sockets at that time. A client that opens thousands of
  // connections is searched once for all that are waiting.
  pid_t last_owner_ = 0;
  absl::flat_hash_set<ino_t> last_owner_inodes_;
};

}  // namespace catena
