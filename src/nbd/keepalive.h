#pragma once

#include "io/file_descriptor.h"

// Detects the TCP connections of remote clients whose host has died.
namespace catena::nbd {

// Makes an idle connection fail two minutes after its client's host has died.
void enable_client_keepalive(const FileDescriptor& socket);
// Covers a connection with unsent or unacknowledged output, on which the kernel sends no
// keepalives. TCP_USER_TIMEOUT would also end the connection of a live client that does not read.
bool is_client_host_dead(const FileDescriptor& socket);

}  // namespace catena::nbd
