#pragma once

#include "base/buffer.h"

namespace catena {

// Returns whether `block` holds a CRC32C of its own bytes in a way that gives other blocks of its
// kind the same CRC32C. See journal/design/ambiguous-log-tail.md.
bool has_embedded_crc32c(ByteSpan block);

}  // namespace catena
