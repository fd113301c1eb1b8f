#pragma once

#include "gateway/client_record.pb.h"

namespace catena {

// Returns false for a connection whose process the gateway cannot see. It is a client by itself.
inline bool is_identified(const proto::ClientIdentity& identity) {
  return !identity.process().empty();
}

inline bool is_pinned(const proto::ClientIdentity& identity) {
  return identity.pinned_volume_id() != 0;
}

// A daemon's program changes when the process that forked it exits.
inline bool is_same_client(const proto::ClientIdentity& left, const proto::ClientIdentity& right) {
  return is_identified(left) && is_identified(right) &&
         (left.program() == right.program() || left.process() == right.process());
}

}  // namespace catena
