#pragma once

#include <string>

#include "recovery/copy_queue.h"
#include "recovery/heal_deadline.h"
#include "recovery/hold_down.h"
#include "recovery/zone.h"

namespace catena::recovery {

// See RecoveryScheduler::explain_volume.
std::string explain_volume(const Zone& zone, const HoldDown& hold_down, const CopyQueue& copies,
                           const BlockedVolumes& blocked_volumes, VolumeId id, TimePoint now);

}  // namespace catena::recovery
