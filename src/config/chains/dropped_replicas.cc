#include "config/chains/dropped_replicas.h"

#include "base/probe.h"

namespace catena::config {
namespace {

constexpr Duration kCreditReclaimInterval = 2s;

}  // namespace

void seal_if_dropped(Zone& zone, const VolumeState& volume, ServerState& server,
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
  zone.queue_command(server, proto::ServerCommands::kSealsFieldNumber, seal);
}

void reclaim_space_credit(Zone& zone, ServerState& server) {
  if (!server.heartbeat.space().is_credit_scarce() ||
      zone.get_time() - server.credit_reclaim_time < kCreditReclaimInterval) {
    return;
  }
  server.credit_reclaim_time = zone.get_time();
  for (const VolumeId id : server.volumes) {
    const VolumeState& volume = zone.get_volume(id);
    const ReplicaState* replica = find_replica(volume, server.id);
    if (replica != nullptr && replica->active_epoch != 0) {
      seal_if_dropped(zone, volume, server, replica->active_epoch);
    }
  }
}

}  // namespace catena::config
