#pragma once

#include <vector>

#include "config/catalog/catalog.h"

// A forced rebuild takes a volume's spec from the restored store or from a member that was behind.
// A server that it has missed may hold a later spec of the same epoch.
namespace catena::config {

// Notes in `record` which spec a rebuild has adopted, before it gets `rebuild_revision`.
void record_adopted_spec(proto::VolumeRecord& record, std::uint64_t rebuild_revision);

// Keeps missed servers from replacing the settings that `request` has.
void record_updated_settings(proto::VolumeRecord& record,
                             const admin::UpdateVolumeRequest& request);

// Returns the next value of a sequence in the spec of `record`.
std::uint64_t allocate_sequence(Catalog& catalog, const proto::VolumeRecord& record,
                                std::uint64_t previous_sequence);

// Returns the revision at which the volume is last known to have had its name. Of two volumes with
// one name, the other has given it up.
std::uint64_t get_name_revision(const proto::VolumeRecord& record);

// For a further rebuild. Returns `activation` with the merged spec of both, unless `activation` is
// later than `record`.
proto::Volume apply_later_changes(proto::VolumeRecord& record, proto::Volume activation);

// Takes from the activations of a missed server what has changed since the adopted specs, unless
// the operator has changed it again after the rebuild.
void merge_missed_specs(Catalog& catalog, const proto::Registration& registration);

// Returns whether `volume` has changed its chain after a server with `highest_term` last heard a
// leader. A deletion that the server remembers would then lose the writes since.
bool has_outlived_deletion(const proto::Volume& volume, std::uint64_t highest_term);

// Returns the volumes that the missed `server` knows to be deleted, and that cannot have served
// since, because it is one of their members. It records that the others are kept.
std::vector<VolumeId> judge_missed_deletions(Catalog& catalog, NodeId server,
                                             const proto::Registration& registration);

// Returns the numbers of the fields of proto::VolumeSpec, once for each merge rule.
std::vector<int> list_merged_fields();

}  // namespace catena::config
