#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "io/file_descriptor.h"

namespace catena {

// The other end of a TCP connection within one network namespace.
struct PeerSocket {
  ino_t inode = 0;  // 0 once every process has closed it.
  uid_t user = 0;
  std::uint32_t unacknowledged_bytes = 0;  // Includes those that it has not sent yet.
};

// Returns whether `error_number` reports a lack of file descriptors or memory.
bool is_resource_error(int error_number);

// Returns nullopt if the kernel knows no such socket or has no socket diagnostics. Fails only with
// a resource error.
Result<std::optional<PeerSocket>> query_peer_socket(const FileDescriptor& socket);

// Returns a name for is_peer_closed, or an empty one on failure. `socket` is an accepted Unix or
// loopback TCP connection. The name has no comma, plus sign or slash.
std::string get_socket_name(const FileDescriptor& socket);
// Any process may call it while the named socket is open. Returns true only if the kernel shows
// that the other end has closed the connection. Its time grows with the number of Unix sockets.
bool is_peer_closed(std::string_view socket_name);

}  // namespace catena
