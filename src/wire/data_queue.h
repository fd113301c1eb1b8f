#pragma once

#include "io/transport.h"

namespace catena {

// Returns whether a message to `peer` on the data lane would wait behind bulk data.
inline bool has_long_data_queue(const Transport& transport, NodeId peer) {
  return transport.get_queued_bytes(peer, Lane::kData) > 64 * kKiB;
}

}  // namespace catena
