#pragma once

#include <vector>

#include "config/catalog/catalog.h"

// What a forced rebuild has missed. It follows from the servers' records alone, so every leader
// gives the same answers.
//
// A server is *missed* from a rebuild without its report until it registers with nothing that the
// store lacks, a later rebuild adopts its state, or the operator removes it. Meanwhile nothing
// irreversible may happen that its disk could contradict.

namespace catena::config {

// Also true for a server that was removed while it was missed.
inline bool is_missed_server(const proto::ServerRecord& record) {
  return record.is_missed_by_rebuild() || record.missed_volume_id() != 0;
}

// Returns whether `record` is missed, and has registered without the disk that it had then.
inline bool is_missed_disk_absent(const proto::ServerRecord& record) {
  return record.is_missed_by_rebuild() && record.is_blank_since_rebuild();
}

// Returns those that are not removed.
std::vector<NodeId> list_missed_servers(const Catalog& catalog);
// Returns those of them that have registered, so that only a further rebuild ends their state.
std::vector<NodeId> list_servers_awaiting_rebuild(const Catalog& catalog);

// As find_volume_id for `names`, but does not report kNotFound while missed servers may hold a
// volume that `committed` lacks.
Result<VolumeId> find_known_volume_id(const MetadataState& committed, const VolumeNames& names,
                                      const std::string& name);

// Call before `record` takes the disk of `registration`, and before its replicas are applied.
void record_return(proto::ServerRecord& record, const proto::Registration& registration);
// Stops waiting for the earlier disk of a missed server if no other server's past is unknown,
// because every chain has a second member.
void release_last_blank_server(Catalog& catalog);

}  // namespace catena::config
