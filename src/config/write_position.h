#pragma once

#include "config/admin_operation.h"
#include "config/failure_detector.h"
#include "config/zone.h"

namespace catena::config {

// Asks every member of the volume's chain for its write position.
AdminOperation start_write_position_query(Zone& zone, FailureDetector& detector,
                                          const admin::VolumeName& request);

}  // namespace catena::config
