#pragma once

#include "sim/cluster/snapshot_user.h"

namespace catena::sim {

enum class RollbackKind : std::uint8_t {
  kConfirm,         // The operator confirms a member that runs on an old disk.
  kLoneWitness,     // The other members are blank or removed, so the old disk is accepted.
  kForcedRebuild,   // The servers that know the last epoch are missing from a rebuild.
  kSalvageOldCopy,  // Every member is lost, and a retained replica remains.
  kSalvageMerged,   // A retained replica and a temporary member lack the writes between them.
};

// Creates a volume on a healthy cluster without volumes and with at least four servers, loses some
// of its acknowledged writes, and has the operator accept that. The volume's checker then expects
// exactly the writes that remain. The replicas with the discarded writes return at random times,
// among crashes. Ends with a healthy cluster.
// Unless `snapshots` is null, snapshots are taken and deleted among the kept and discarded writes.
void run_operator_rollback(Cluster& cluster, Workload& workload, SnapshotUser* snapshots,
                           RollbackKind kind);

}  // namespace catena::sim
