#pragma once

#include <optional>

#include "drill/record.h"
#include "drill/written_blocks.h"

namespace catena::drill {

// The leader requests the rejoins shortly after the servers are up, so they count as complete only
// when this many consecutive samples are idle.
inline constexpr std::size_t kIdleSampleCount = 2;

// Fills in the events and periods of a run whose fault an operator injected, from
// `record.observations` and the times that the operator knows.
void derive_timeline(DrillRecord& record, FaultKind kind, const Period& load_period,
                     std::optional<double> begin_seconds, std::optional<double> end_seconds);

// Both complete `record.outage` if there is one. The times of `blocks` count from `offset`.
void add_rejoin(DrillRecord& record);
void add_missed_bytes(DrillRecord& record, const WrittenBlocks& blocks, Duration offset);

}  // namespace catena::drill
