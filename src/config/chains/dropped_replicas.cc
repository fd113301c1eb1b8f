#include "config/chains/dropped_replicas.h"

#include "base/probe.h"

namespace catena::config {
namespace {

constexpr Duration kCreditReclaimInterval = 2s;

}  // namespace

void seal_if_dropped(ChainTable& chains, const VolumeState& volume, const ServerState& server,
                     Epoch active_epoch) {
  const proto::Volume& record = volume.record.volume();
  if (active_epoch >= record.epoch() || volume.change ||
      find_member(record, server.id) != nullptr) {
    return;
  }
  count_probe("config.dropped_replica_sealed");
  proto::Seal seal;
  seal.set_volume_id(volume.id);
  seal.set_epoch(active_epoch + 1);
  chains.get_actions().queue_command(server.id, proto::ServerCommands::kSealsFieldNumber, seal);
}

void reclaim_space_credit(ChainTable& chains, const ServerState& server) {
  ServerInventory& inventory = chains.get_inventory(server.id);
  if (!server.heartbeat.space().is_credit_scarce() ||
      chains.get_time() - inventory.credit_reclaim_time < kCreditReclaimInterval) {
    return;
  }
  inventory.credit_reclaim_time = chains.get_time();
  for (const VolumeId id : inventory.volumes) {
    const VolumeState& volume = chains.get_volume(id);
    const ReplicaState* replica = find_replica(volume, server.id);
    if (replica != nullptr && replica->active_epoch != 0) {
      seal_if_dropped(chains, volume, server, replica->active_epoch);
    }
  }
}

}  // namespace catena::config
