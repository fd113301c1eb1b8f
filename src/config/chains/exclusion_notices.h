#pragma once

#include "config/chains/chain_table.h"

// What the leader commits and announces when it opens an exclusion. The work grows with the servers
// and the irregular volumes, not with the chains that change.

namespace catena::config {

// Makes every commandable server a participant, and gives each a temporary member.
proto::ExclusionRecord make_exclusion_record(const ChainTable& chains, Epoch epoch);

// Sends the committed exclusion to its participants and to the gateways, once.
void send_exclusion_notices(ChainTable& chains, bool is_confirmed);

}  // namespace catena::config
