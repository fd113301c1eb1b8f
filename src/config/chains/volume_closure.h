#pragma once

#include "config/chains/chain_table.h"

// A closed volume admits no new client: the leader has sealed its members and starts no change. A
// seal's report lists the clients, so the check and the closing are one step of that member.
// Its clones go on reading. Nothing is stored, and the next chain change of any leader opens the
// volume. See spec/deletion.pml.

namespace catena::config {

// Starts or prolongs the closure, and repeats its seals. It ends a few seconds after the last call.
void close_volume(ChainTable& chains, VolumeState& volume);
// Fails unless the volume is closed, and the leader has heard of each client that it has admitted.
Status check_closure(const ChainTable& chains, const VolumeState& volume);
// Ends the closure, if there is one.
void reopen_volume(ChainTable& chains, VolumeState& volume);

}  // namespace catena::config
