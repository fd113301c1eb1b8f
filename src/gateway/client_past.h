#pragma once

#include <span>

#include "base/ids.h"
#include "gateway/client_record.pb.h"
#include "wire/ownership.pb.h"

// Compares what a client may have seen with the history of its volume.
namespace catena {

// A committed state of a volume's log.
using CommitPosition = std::pair<Epoch, LogIndex>;

bool is_discarded(const CommitPosition& position, const proto::Rollback& rollback);
// Returns whether the volume has lost a state that `client` may have seen, although its gateway may
// not have heard of that.
bool has_lost_state(const proto::ClientRecord& client, const proto::Volume& volume);
// Returns ClientRecord::first_access_index for the `reply` to an ACCESS or flush of `client`, whose
// process also holds what `related_clients` have seen.
LogIndex get_first_access_index(const proto::ClientRecord& client,
                                std::span<const proto::ClientRecord> related_clients,
                                const proto::OwnershipReply& reply);

}  // namespace catena
