// What the admin API says about blocks that replicas cannot read.
#pragma once

#include <optional>

#include "config/admin.pb.h"
#include "config/catalog/zone.h"

namespace catena::config {

// Sets the damaged ranges of `info` and of its chain.
void add_damaged_ranges(const Zone& zone, const VolumeState& volume, admin::VolumeInfo& info);

// Returns nullopt unless a full member of `volume` has damaged blocks.
std::optional<Blocker> explain_damage(const Zone& zone, const VolumeState& volume);

void count_damaged_volumes(Zone& zone, admin::ClusterStatus::Volumes& volumes);

}  // namespace catena::config
