#include "sim/checks/damage_monitor.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "sim/checks/message_body.h"
#include "sim/checks/violation.h"
#include "store/layer_layout.h"

namespace catena::sim {
namespace {

constexpr Interval kAllBlocks{0, kMaxVolumeBlockCount};

void add_blocks(IntervalSet& blocks, const IntervalSet& other) {
  for (const Interval interval : other.get_intervals()) {
    blocks.add(interval);
  }
}

}  // namespace

IntervalSet join_layers(const LayerBlocks& layers) {
  IntervalSet blocks;
  for (const IntervalSet& layer : layers) {
    add_blocks(blocks, layer);
  }
  return blocks;
}

IntervalSet DamageMonitor::VolumeState::find_unreadable_blocks(NodeId server, Interval range,
                                                               const LogModel::View& blocks) const {
  LayerBlocks unreadable_blocks;
  for (std::size_t layer = range.begin; layer < range.end; ++layer) {
    IntervalSet& visible_blocks =
        unreadable_blocks.emplace_back(damage.unreadable_blocks.at(server).at(layer));
    for (const auto& [number, block] : blocks) {
      if (is_exact && block.version > layers[layer].last_version) {
        visible_blocks.remove({number, number + 1});
      }
    }
  }
  return join_layers(unreadable_blocks);
}

IntervalSet DamageMonitor::VolumeState::find_lost_blocks(Interval range,
                                                         const LogModel::View& blocks,
                                                         bool includes_later) const {
  const auto intersect_copies = [&](NodeId excluded_server) {
    IntervalSet common_blocks{kAllBlocks};
    for (const NodeId server : std::views::keys(damage.unreadable_blocks)) {
      if (server != excluded_server) {
        common_blocks = common_blocks.intersect(find_unreadable_blocks(server, range, blocks));
      }
    }
    return common_blocks;
  };
  IntervalSet lost_blocks = intersect_copies(NodeId::kNone);
  for (const auto& [server, abandoned] : abandoned_blocks) {
    add_blocks(lost_blocks, intersect_copies(server).intersect(
                                includes_later ? IntervalSet{kAllBlocks} : abandoned));
  }
  return lost_blocks;
}

// A report names no layer, so it proves nothing about a block that is damaged in several.
IntervalSet DamageMonitor::VolumeState::list_known_blocks(NodeId member) const {
  IntervalSet blocks =
      reported_blocks.contains(member) ? reported_blocks.at(member) : IntervalSet();
  if (damage.unreadable_blocks.contains(member)) {
    IntervalSet lower_blocks;
    for (const IntervalSet& layer : damage.unreadable_blocks.at(member)) {
      blocks.remove_all(layer.intersect(lower_blocks));
      add_blocks(lower_blocks, layer);
    }
  }
  return blocks;
}

void DamageMonitor::add_volume(VolumeId volume, const LogModel& model, VolumeChecker* checker,
                               Damage damage) {
  VolumeState& state = volumes_[volume] = {.checker = checker,
                                           .damage = std::move(damage),
                                           .live_blocks = model.get_live_blocks(),
                                           .is_exact = model.is_exact};
  for (const auto& [id, snapshot] : model.get_snapshots()) {
    if (!snapshot.is_deleted) {
      state.layers.push_back({snapshot.index, &snapshot});
    }
  }
  std::ranges::sort(state.layers, {}, &Layer::last_version);
  state.layers.push_back({model.get_last_index()});
  for (const auto& [server, layers] : state.damage.unreadable_blocks) {
    require(layers.size() == state.layers.size(),
            "damage: {} has layer_count={} in volume={}, expected {}", server, layers.size(),
            volume, state.layers.size());
  }
  for (const NodeId server : state.damage.surplus_servers) {
    state.abandoned_blocks[server] = {};
  }
  if (checker != nullptr) {
    checker->set_lost_blocks(
        find_lost_blocks(volume, kLiveView, state.live_blocks, /*includes_later=*/true)
            .intersect({{0, checker->get_sector_count() * kSectorSize / kBlockSize}}));
    update_checker(volume);
  }
}

IntervalSet DamageMonitor::find_lost_blocks(VolumeId volume, LogIndex view_index,
                                            const LogModel::View& blocks,
                                            bool includes_later) const {
  if (!volumes_.contains(volume)) {
    return {};
  }
  const VolumeState& state = volumes_.at(volume);
  IntervalSet lost_blocks;
  Interval range{0, 0};
  for (const Layer& layer : state.layers) {
    ++range.end;
    const bool is_last = layer.snapshot == nullptr || layer.last_version >= view_index;
    if (is_last || !(layer.is_merged || includes_later)) {
      add_blocks(lost_blocks, state.find_lost_blocks(range, blocks, includes_later));
      range.begin = range.end;
    }
    if (is_last) {
      break;
    }
  }
  return lost_blocks;
}

void DamageMonitor::follow_deletions() {
  for (auto& [volume, state] : volumes_) {
    for (Layer& layer : state.layers) {
      if (layer.snapshot != nullptr && layer.snapshot->is_deleted &&
          !std::exchange(layer.is_merged, true)) {
        update_checker(volume);
      }
    }
  }
}

void DamageMonitor::update_checker(VolumeId volume) const {
  if (const VolumeState& state = volumes_.at(volume); state.checker != nullptr) {
    IntervalSet blocks =
        find_lost_blocks(volume, kLiveView, state.live_blocks, /*includes_later=*/true);
    blocks.remove_all(find_lost_blocks(volume, kLiveView, state.live_blocks));
    state.checker->set_recoverable_blocks(std::move(blocks));
  }
}

void DamageMonitor::handle_sent_message(const Message& message, const MetadataState& metadata) {
  if (are_losses_final_) {
    return;
  }
  follow_deletions();
  if (message.type == MessageType::kRegistration) {
    incarnations_[message.sender] = parse_body<proto::Registration>(message).incarnation();
  }
  if (message.type != MessageType::kServerCommands) {
    return;
  }
  const auto commands = parse_body<proto::ServerCommands>(message);
  if (commands.incarnation() != incarnations_[message.receiver]) {
    return;  // No process obeys them.
  }
  for (const proto::DeleteOrder& order : commands.delete_orders()) {
    const proto::VolumeRecord* record = metadata.find_volume(order.volume_id());
    if (record == nullptr || !volumes_.contains(order.volume_id()) ||
        std::cmp_less(std::ranges::count_if(record->volume().members(), &proto::Member::is_full),
                      order.copy_count())) {
      continue;
    }
    VolumeState& volume = volumes_.at(order.volume_id());
    if (!volume.abandoned_blocks.contains(message.receiver)) {
      continue;
    }
    IntervalSet blocks{kAllBlocks};
    for (const proto::Member& member : record->volume().members()) {
      blocks.remove_all(volume.list_known_blocks(NodeId{member.server()}));
    }
    add_blocks(volume.abandoned_blocks.at(message.receiver), blocks);
    update_checker(order.volume_id());
  }
}

void DamageMonitor::handle_delivered_message(const Message& message) {
  if (get_role(message.receiver) != Role::kConfig) {
    return;
  }
  visit_replica_statuses(message, [&](const proto::ReplicaStatus& status) {
    if (const auto entry = volumes_.find(status.volume_id()); entry != volumes_.end()) {
      entry->second.reported_blocks[message.sender] = decode_intervals(status.damage().blocks());
    }
  });
}

}  // namespace catena::sim
