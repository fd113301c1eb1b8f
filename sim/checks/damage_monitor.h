#pragma once

#include <cstdint>
#include <map>

#include "base/ids.h"
#include "base/interval_set.h"
#include "config/metadata/metadata_state.h"
#include "sim/checks/volume_checker.h"
#include "sim/runtime/network.h"

namespace catena::sim {

// Decides when a block that is intact only on a surplus replica may be lost: once a delete order
// has gone to that replica, beside as many full members as when it was given, none of which had
// reported the block to any config replica. It must get the messages from a time at which no
// storage server runs.
class DamageMonitor {
 public:
  // `surplus_blocks` are by server. They are the recoverable blocks of `checker` until then.
  void add_volume(VolumeId volume, VolumeChecker& checker,
                  std::map<NodeId, IntervalSet> surplus_blocks);
  void handle_sent_message(const Message& message, const MetadataState& metadata);
  void handle_delivered_message(const Message& message);

 private:
  struct VolumeState {
    VolumeChecker* checker = nullptr;
    std::map<NodeId, IntervalSet> surplus_blocks;
    std::map<NodeId, IntervalSet> reported_blocks;

    void update_checker() const;
  };

  std::map<NodeId, std::uint64_t> incarnations_;
  std::map<VolumeId, VolumeState> volumes_;
};

}  // namespace catena::sim
