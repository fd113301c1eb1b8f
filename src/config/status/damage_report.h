// What the admin API says about blocks that replicas cannot read.
#pragma once

#include <optional>

#include "config/admin.pb.h"
#include "config/status/zone_view.h"

namespace catena::config {

// Sets the damaged ranges of `info` and of its chain.
void add_damaged_ranges(const ZoneView& zone, const VolumeState& volume, admin::VolumeInfo& info);

// Returns nullopt unless a full member of `volume` has damaged blocks.
std::optional<Blocker> explain_damage(const ZoneView& zone, const VolumeState& volume);

void count_damaged_volumes(const ZoneView& zone, admin::ClusterStatus::Volumes& volumes);

}  // namespace catena::config
