#pragma once

#include "config/chains/chain_table.h"

// Why a volume waits for witnesses, and which command ends that wait without a loss. The answers
// come from the rule by which the chain change decides (change/reconcile.h), applied to the
// statuses.

namespace catena::config {

inline constexpr std::string_view kSkipCommand = "catena server skip";

// The members of the last active epoch, as their latest statuses show them.
struct WitnessSurvey {
  [[nodiscard]] bool is_resumed_by_skip() const { return may_skip && are_missing_skipped; }

  std::vector<NodeId> witnesses;
  std::vector<NodeId> missing;  // Servers that may know more, and have not been given up.
  bool is_proven = false;       // A witness runs or is fresh, and no later chain can exist.
  bool is_stale = false;        // Every witness is.
  bool may_skip = false;        // Members are missing, and a full copy could resume without them.
  bool are_missing_skipped = false;
};

// Counts `removed_server` as removed.
WitnessSurvey survey_witnesses(const ChainTable& chains, const VolumeState& volume,
                               NodeId removed_server = NodeId::kNone);

// Returns the volumes with an open successor of which only the unreachable `server` can still tell
// whether it has acknowledged writes.
std::vector<VolumeId> list_dependent_successors(const ChainTable& chains, NodeId server);

// Returns the volumes that would have only unproven witnesses, and no server to wait for, after the
// removal of `server`.
std::vector<VolumeId> list_unproven_volumes(const ChainTable& chains, const ServerState& server);

// Returns why the reports of the running change do not suffice, and what the operator can do.
Blocker describe_missing_witness(const ChainTable& chains, const VolumeState& volume);
// Returns the same without a change, if the reachable members have all restarted and do not
// suffice.
std::optional<Blocker> predict_missing_witness(const ChainTable& chains, const VolumeState& volume);

}  // namespace catena::config
