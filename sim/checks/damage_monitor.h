#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "base/ids.h"
#include "base/interval_set.h"
#include "config/metadata_state.h"
#include "sim/runtime/network.h"

namespace catena::sim {

// Records which damage a config replica had been told of when it sent a delete order. Only damage
// that no member had reported to it may cost the last intact copy of a block. It must get the
// messages from a time at which no storage server runs.
class DamageMonitor {
 public:
  void handle_sent_message(const Message& message, const MetadataState& metadata);
  void handle_delivered_message(const Message& message);

  // Returns those of `blocks` that no order for the replica on `server` was entitled to destroy.
  [[nodiscard]] IntervalSet select_protected_blocks(VolumeId volume, NodeId server,
                                                    const IntervalSet& blocks) const;

 private:
  using Key = std::pair<VolumeId, NodeId>;

  std::map<NodeId, std::uint64_t> incarnations_;
  std::map<NodeId, std::uint64_t> terms_;
  // By the receiver, and then by the reporting server.
  std::map<Key, std::map<NodeId, IntervalSet>> reported_blocks_;
  // By the ordered server: the blocks that were reported at the time of each of its orders.
  std::map<Key, IntervalSet> protected_blocks_;
};

}  // namespace catena::sim
