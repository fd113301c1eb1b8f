#pragma once

#include <span>

#include "config/chains/chain_table.h"
#include "config/metadata/record_prefetch.h"

namespace catena::config {

// What is about to be done with the volumes, and so which of their objects are loaded.
enum class PrefetchPurpose : std::uint8_t { kQueueing, kStallReport, kServerReport, kEvaluation };

// Returns a function that prefetches the leader's state of the volumes with the given ids.
std::function<void(std::span<const VolumeId>)> make_prefetcher(const ChainTable& chains,
                                                               PrefetchPurpose purpose);

}  // namespace catena::config
