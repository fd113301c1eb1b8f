#include "config/chains/rebuild_blocker.h"

#include <fmt/format.h>

#include "config/common/node_list.h"

namespace catena::config {

std::optional<Blocker> find_rebuild_blocker(const ChainTable& chains, const VolumeState& volume) {
  if (!volume.record.is_rebuilt() || volume.confirmed_witness != NodeId::kNone) {
    return std::nullopt;
  }
  const proto::Volume& record = volume.record.volume();
  std::vector<NodeId> without_replica;
  NodeId holder = NodeId::kNone;
  for (const proto::Member& member : record.members()) {
    const ServerState& server = chains.get_server(NodeId{member.server()});
    if (!is_commandable(server) || has_other_disk(server, member.disk_id())) {
      continue;
    }
    if (const ReplicaState* replica = find_replica(volume, server.id);
        replica == nullptr || replica->prepared_epoch == 0) {
      without_replica.push_back(server.id);
    } else {
      holder = server.id;
    }
  }
  if (without_replica.empty()) {
    return std::nullopt;
  }
  Blocker blocker{fmt::format("the last rebuild found no replica on {}, so the volume may have ",
                              format_nodes(without_replica))};
  if (holder != NodeId::kNone) {
    blocker.command = fmt::format("catena volume confirm {} {}", record.spec().name(), holder);
  }
  if (const std::vector<NodeId> missed = chains.catalog.list_missed_servers(); !missed.empty()) {
    blocker.reason += fmt::format("moved; start or remove {}", format_nodes(missed));
  } else if (holder != NodeId::kNone && 2 * std::ssize(without_replica) >= record.members_size()) {
    blocker.reason += "been deleted; delete it again, or keep it with the command";
  } else {
    return std::nullopt;
  }
  return blocker;
}

}  // namespace catena::config
