#pragma once

#include <optional>

#include "drill/record.h"
#include "drill/scenarios.h"

namespace catena::drill {

// Fills in the events and periods of a run whose fault an operator injected, from
// `record.observations` and the times that the operator knows. For a fault after which all servers
// return, it returns the period in which their replicas missed writes.
std::optional<Period> derive_timeline(DrillRecord& record, FaultKind kind,
                                      const Period& load_period,
                                      std::optional<double> begin_seconds,
                                      std::optional<double> end_seconds);

}  // namespace catena::drill
