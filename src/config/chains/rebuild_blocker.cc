#include "config/chains/rebuild_blocker.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/probe.h"
#include "config/catalog/missed_servers.h"
#include "config/chains/witness_wait.h"
#include "config/common/node_list.h"

namespace catena::config {
namespace {

struct RebuiltMembers {
  std::vector<NodeId> without_replica;  // They are reachable, and have their disks.
  NodeId holder = NodeId::kNone;
  bool has_unheard_member = false;
  std::size_t blank_count = 0;  // Of those that have reported only from another disk.
};

bool is_unheard(const ServerState& server) {
  return server.record.is_missed_by_rebuild() ||
         (is_missed_server(server.record) && !server.is_registered);
}

bool has_later_chain(const proto::VolumeRecord& record) {
  return record.is_rebuilt() && record.missed_epoch() > record.volume().epoch();
}

RebuiltMembers inspect_members(const ChainTable& chains, const VolumeState& volume) {
  RebuiltMembers members;
  for (const proto::Member& member : volume.record.volume().members()) {
    const ServerState& server = chains.get_server(NodeId{member.server()});
    const ReplicaState* replica = find_replica(volume, server.id);
    if (is_unheard(server)) {
      members.has_unheard_member = true;
    } else if (has_other_disk(server, member.disk_id())) {
      // A disk that was replaced after its report has told what it knew.
      members.blank_count += server.record.is_blank_since_rebuild() ? 1 : 0;
    } else if (!is_commandable(server)) {
      continue;
    } else if (replica == nullptr || replica->prepared_epoch == 0) {
      members.without_replica.push_back(server.id);
    } else {
      members.holder = server.id;
    }
  }
  return members;
}

}  // namespace

std::vector<NodeId> list_unheard_servers(const ChainTable& chains) {
  std::vector<NodeId> servers = list_missed_servers(chains.catalog);
  std::erase_if(servers, [&](NodeId id) { return !is_unheard(chains.get_server(id)); });
  return servers;
}

void record_missed_state(ChainTable& chains, const ServerState& server, const VolumeState* volume,
                         const proto::ReplicaStatus& status) {
  const Epoch epoch = status.activated_epoch();
  // Once a volume has changed, a replica of a later chain is divergent instead.
  if (volume == nullptr ? epoch == 0
                        : !volume->record.is_rebuilt() || volume->record.volume().is_deleted() ||
                              volume->decision || epoch <= volume->record.volume().epoch()) {
    return;
  }
  if (server.record.missed_volume_id() == 0) {
    chains.get_mutable_catalog().change_server(server.id, [&](proto::ServerRecord& record) {
      record.set_missed_volume_id(status.volume_id());
    });
  }
  if (volume != nullptr && epoch > volume->record.missed_epoch()) {
    count_probe("config.missed_epoch_reported");
    chains.change_volume(*volume, VolumeWrite::kPrompt,
                         [epoch](proto::VolumeRecord& record) { record.set_missed_epoch(epoch); });
  }
}

NodeId find_later_chain_holder(const ChainTable& chains, const VolumeState& volume) {
  if (!has_later_chain(volume.record)) {
    return NodeId::kNone;
  }
  const auto* holder = std::ranges::find_if(volume.replicas, [&](const ReplicaState& replica) {
    const ServerState& server = chains.get_server(replica.server);
    return replica.prepared_epoch >= volume.record.missed_epoch() &&
           server.record.missed_volume_id() != 0 && is_commandable(server);
  });
  return holder == volume.replicas.end() ? NodeId::kNone : holder->server;
}

// Members that have their disks and no replica were probably ordered to delete it. Otherwise a
// later chain includes a member that cannot tell, and has at least one more such server. Unless a
// server is unheard, that chain would have lost every disk, so only blank members count.
bool may_have_moved(const ChainTable& chains, const VolumeState& volume) {
  if (!volume.record.is_rebuilt()) {
    return false;
  }
  const RebuiltMembers members = inspect_members(chains, volume);
  if (has_later_chain(volume.record) || members.blank_count >= kMinMemberCount) {
    return true;
  }
  if (members.without_replica.empty() && !members.has_unheard_member && members.blank_count == 0) {
    return false;
  }
  bool has_unheard_server = false;
  std::size_t unknown_count = 0;
  for (const auto& [id, server] : chains.health.get_servers()) {
    has_unheard_server |= is_unheard(server);
    unknown_count += is_unheard(server) || server.record.is_blank_since_rebuild() ? 1 : 0;
  }
  return has_unheard_server &&
         (!members.without_replica.empty() || unknown_count >= kMinMemberCount);
}

std::optional<Blocker> find_rebuild_blocker(const ChainTable& chains, const VolumeState& volume) {
  if (const NodeId holder = find_later_chain_holder(chains, volume); holder != NodeId::kNone) {
    return Blocker{fmt::format("{} holds a later chain, which the last rebuild missed", holder),
                   "catena config rebuild"};
  }
  if (!volume.record.is_rebuilt() || volume.confirmation == Confirmation::kAcceptLoss) {
    return std::nullopt;
  }
  const proto::Volume& record = volume.record.volume();
  const RebuiltMembers members = inspect_members(chains, volume);
  const auto make_blocker = [&](std::string_view conclusion, std::string_view option) {
    return Blocker{fmt::format("the last rebuild {}, so the volume may have {}",
                               members.without_replica.empty()
                                   ? "could not ask every member"
                                   : "found no replica on " + format_nodes(members.without_replica),
                               conclusion),
                   members.holder == NodeId::kNone
                       ? ""
                       : fmt::format("catena volume confirm {} {}{}", record.spec().name(),
                                     members.holder, option),
                   /*awaits_operator=*/true};
  };
  if (may_have_moved(chains, volume)) {
    if (const std::vector<NodeId> unheard = list_unheard_servers(chains); !unheard.empty()) {
      return make_blocker("moved; start or remove " + format_nodes(unheard), " --accept-loss");
    }
    if (members.holder != NodeId::kNone) {
      return make_blocker("moved to servers that have been removed or have lost their disks",
                          " --accept-loss");
    }
  } else if (members.holder != NodeId::kNone && volume.confirmation == Confirmation::kNone &&
             2 * std::ssize(members.without_replica) >= record.members_size()) {
    return make_blocker("been deleted; delete it again, or keep it with the command",
                        survey_witnesses(chains, volume).is_proven ? "" : " --accept-loss");
  }
  return std::nullopt;
}

void update_rebuild_blockers(ChainTable& chains) {
  release_last_blank_server(chains.get_mutable_catalog());
  // Two missing servers block the same volumes as any higher number.
  if (list_unheard_servers(chains).size() >= kMinMemberCount) {
    return;
  }
  std::erase_if(chains.blockers, [&](const auto& entry) {
    VolumeState& volume = chains.get_volume(entry.first);
    if (volume.record.is_rebuilt()) {
      chains.queue.push(volume);
    }
    return volume.record.is_rebuilt() && !has_later_chain(volume.record);
  });
}

}  // namespace catena::config
