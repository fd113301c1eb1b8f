#pragma once

#include <optional>

#include "config/admin.pb.h"
#include "config/status/problem.h"
#include "config/status/zone_view.h"

// The one source of what status, `volume explain` and the dashboard say is wrong.
namespace catena::config {

// Returns why the volume serves no I/O, or nullopt if it does or only needs a chain change.
std::optional<Problem> find_outage(const ZoneView& zone, const VolumeState& volume);
// Adds the zone's problems. The config process sorts them and adds its own.
void add_problems(const ZoneView& zone, admin::ClusterStatus& status);
// Sets all of `explanation` except its volume.
void explain_volume_state(const ZoneView& zone, const VolumeState& volume,
                          admin::VolumeExplanation& explanation);

}  // namespace catena::config
