#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/interval_set.h"
#include "config/metadata/metadata_state.h"
#include "sim/checks/log_model.h"
#include "sim/checks/volume_checker.h"
#include "sim/runtime/network.h"

namespace catena::sim {

// Some blocks of each layer of a replica, oldest first.
using LayerBlocks = std::vector<IntervalSet>;

// Returns the blocks that are among `layers` in any layer.
[[nodiscard]] IntervalSet join_layers(const LayerBlocks& layers);

// Decides which blocks of a view may be lost: those that no copy has intact in a layer that the
// view reads. The deletion of a snapshot makes one layer of two. A block that is intact only on a
// surplus replica may be lost once a delete order has gone to that replica, beside as many full
// members as when it was given, none of which had reported the block to any config replica. It must
// get the messages from a time at which no storage server runs.
class DamageMonitor {
 public:
  struct Damage {
    std::map<NodeId, LayerBlocks> unreadable_blocks;  // Of each full replica.
    std::set<NodeId> surplus_servers;                 // A move may delete their replicas.
  };

  // `model` must outlive the monitor. `checker`, unless null, follows the live volume.
  void add_volume(VolumeId volume, const LogModel& model, VolumeChecker* checker, Damage damage);
  void handle_sent_message(const Message& message, const MetadataState& metadata);
  void handle_delivered_message(const Message& message);
  // No further block may be lost afterwards.
  void forbid_further_losses() { are_losses_final_ = true; }

  // Returns the blocks that may be lost by now in the view with `view_index` and `blocks`, which
  // may be newer than the damage. `includes_later` adds those that may be lost later.
  [[nodiscard]] IntervalSet find_lost_blocks(VolumeId volume, LogIndex view_index,
                                             const LogModel::View& blocks,
                                             bool includes_later = false) const;

 private:
  struct Layer {
    LogIndex last_version = 0;
    const LogModel::Snapshot* snapshot = nullptr;  // Null for the open one.
    bool is_merged = false;                        // With the next one.
  };
  struct VolumeState {
    VolumeChecker* checker = nullptr;
    Damage damage;
    // The following three are those of the time of the damage.
    std::vector<Layer> layers;
    LogModel::View live_blocks;
    bool is_exact = true;
    std::map<NodeId, IntervalSet> reported_blocks;
    std::map<NodeId, IntervalSet> abandoned_blocks;  // Of the surplus servers.

    // Returns the blocks of the view that a copy cannot read in the layers `range`.
    [[nodiscard]] IntervalSet find_unreadable_blocks(NodeId server, Interval range,
                                                     const LogModel::View& blocks) const;
    [[nodiscard]] IntervalSet find_lost_blocks(Interval range, const LogModel::View& blocks,
                                               bool includes_later) const;
    [[nodiscard]] IntervalSet list_known_blocks(NodeId member) const;
  };

  void follow_deletions();
  void update_checker(VolumeId volume) const;

  std::map<NodeId, std::uint64_t> incarnations_;
  std::map<VolumeId, VolumeState> volumes_;
  bool are_losses_final_ = false;
};

}  // namespace catena::sim
