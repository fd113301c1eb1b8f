#include "config/chains/chain_members.h"

#include <algorithm>

namespace catena::config {
namespace {

template <typename Members>
ServerList list_servers(const Members& members) {
  ServerList servers;
  for (const proto::Member& member : members) {
    servers.push_back(NodeId{member.server()});
  }
  return servers;
}

// A change that an earlier leader has delegated is known from the first status of any recorded
// member, because those that leave store its decision too.
absl::InlinedVector<ServerList, 1> list_unrecorded_chains(const ChainTable& chains,
                                                          const VolumeState& volume) {
  if (volume.decision) {
    return {list_servers(volume.decision->members())};
  }
  absl::InlinedVector<ServerList, 1> successors;
  if (ServerList members = list_open_successor(chains, volume); !members.empty()) {
    successors.push_back(std::move(members));
  }
  if (volume.delegation && volume.delegation->previous_epoch == volume.record.volume().epoch()) {
    successors.push_back(volume.delegation->members);
  }
  return successors;
}

}  // namespace

ServerList list_certain_members(const ChainTable& chains, const VolumeState& volume) {
  ServerList servers = list_servers(volume.record.volume().members());
  for (const ServerList& successor : list_unrecorded_chains(chains, volume)) {
    ServerList staying;
    std::ranges::copy_if(servers, std::back_inserter(staying),
                         [&](NodeId server) { return std::ranges::count(successor, server) != 0; });
    // If every survivor of the exclusion was to leave, each reports whether it has.
    if (!staying.empty()) {
      servers = std::move(staying);
    }
  }
  return servers;
}

ServerList list_possible_members(const ChainTable& chains, const VolumeState& volume) {
  ServerList servers = list_servers(volume.record.volume().members());
  for (const ServerList& successor : list_unrecorded_chains(chains, volume)) {
    for (const NodeId server : successor) {
      if (std::ranges::count(servers, server) == 0) {
        servers.push_back(server);
      }
    }
  }
  return servers;
}

// Only the temporary member of an open successor is in no inventory before it reports.
absl::btree_set<VolumeId> list_possible_volumes(const ChainTable& chains, NodeId server) {
  absl::btree_set<VolumeId> ids = chains.get_inventory(server).volumes;
  for (const auto& [survivor, participant] : chains.exclusion.participants) {
    if (NodeId{participant.record.temporary_server()} != server) {
      continue;
    }
    for (const VolumeId id : chains.get_inventory(survivor).volumes) {
      if (std::ranges::count(list_possible_members(chains, chains.get_volume(id)), server) != 0) {
        ids.insert(id);
      }
    }
  }
  return ids;
}

}  // namespace catena::config
