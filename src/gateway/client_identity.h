#pragma once

#include <algorithm>
#include <string_view>

#include "gateway/client_record.pb.h"

namespace catena {

// Returns false for a connection whose process the gateway cannot see. It is a client by itself.
inline bool is_identified(const proto::ClientIdentity& identity) {
  return !identity.process().empty();
}

inline bool is_pinned(const proto::ClientIdentity& identity) {
  return identity.pinned_volume_id() != 0;
}

inline bool has_process(const proto::ClientIdentity& client, const std::string& process) {
  return client.process() == process ||
         std::ranges::count(client.sibling_processes(), process) != 0;
}

// A daemon's program changes when the process that forked it exits.
inline bool is_same_client(const proto::ClientIdentity& left, const proto::ClientIdentity& right) {
  return is_identified(left) && is_identified(right) &&
         (left.program() == right.program() || has_process(left, right.process()) ||
          (!left.layout_id().empty() && left.layout_id() == right.layout_id()));
}

// A fork is recognized by its layout_id, or else only by its command. A client that was a fork
// itself is then not followed further, or its record would pass among unrelated daemons for ever.
// `is_interrupted`: its gateway has ended a connection, which a fork may have inherited.
inline bool may_have_fork(const proto::ClientIdentity& client, bool is_interrupted) {
  return is_interrupted || !client.layout_id().empty() ||
         (!client.is_orphan() && client.process() == client.program());
}

// A fork can edit its arguments in place. It changes their size only by setting a title, which
// replaces the first one, and which the kernel shows as the only one.
inline bool has_other_arguments(const proto::ClientIdentity& left,
                                const proto::ClientIdentity& right) {
  return left.command_line_size() != 0 && right.command_line_size() != 0 &&
         left.command_line_size() != right.command_line_size() &&
         (left.first_argument_checksum() == right.first_argument_checksum() ||
          (left.has_several_arguments() && right.has_several_arguments()));
}

// Without the stack addresses, the result is also true for an unrelated daemon of the same name
// whose arguments have the same size.
inline bool may_be_fork_of(const proto::ClientIdentity& fork, const proto::ClientIdentity& client) {
  const auto get_boot_id = [](std::string_view program) {
    return program.substr(program.rfind(' ') + 1);
  };
  const bool has_addresses = fork.stack_address() != 0 && client.stack_address() != 0;
  return fork.is_orphan() && get_boot_id(fork.program()) == get_boot_id(client.program()) &&
         fork.start_time() >= client.start_time() &&
         (has_addresses ? fork.stack_address() == client.stack_address()
                        : fork.command() == client.command() && !has_other_arguments(fork, client));
}

}  // namespace catena
