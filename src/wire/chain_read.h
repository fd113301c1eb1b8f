#pragma once

#include <cstdint>

#include "wire/client_messages.h"

namespace catena {

// A read that a gateway sends to the head, in format 4. Each member that serves its epoch passes it
// to its successor, and the tail answers the gateway without requesting leases: every member has
// served the epoch after the read began. A ReadView may follow.
struct ChainRead {
  ReadRequest request;
  NodeId gateway = NodeId::kNone;  // With its shard. It must be connected to the tail.
  std::uint32_t reserved = 0;
};
static_assert(sizeof(ChainRead) == 64);

}  // namespace catena
