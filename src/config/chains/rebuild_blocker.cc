#include "config/chains/rebuild_blocker.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/chains/witness_wait.h"
#include "config/common/node_list.h"

namespace catena::config {
namespace {

struct RebuiltMembers {
  std::vector<NodeId> without_replica;  // They are reachable, and have their disks.
  NodeId holder = NodeId::kNone;
  bool has_missed_member = false;
  int replaced_disk_count = 0;
};

RebuiltMembers inspect_members(const ChainTable& chains, const VolumeState& volume) {
  RebuiltMembers members;
  for (const proto::Member& member : volume.record.volume().members()) {
    const ServerState& server = chains.get_server(NodeId{member.server()});
    const ReplicaState* replica = find_replica(volume, server.id);
    if (has_other_disk(server, member.disk_id())) {
      ++members.replaced_disk_count;
    } else if (!is_commandable(server)) {
      members.has_missed_member |= server.record.is_missed_by_rebuild();
    } else if (replica == nullptr || replica->prepared_epoch == 0) {
      members.without_replica.push_back(server.id);
    } else {
      members.holder = server.id;
    }
  }
  return members;
}

}  // namespace

// Members that have their disks and no replica were probably ordered to delete it. Otherwise a
// later chain includes a member that cannot tell, and has at least one more such server.
bool may_have_moved(const ChainTable& chains, const VolumeState& volume) {
  if (!volume.record.is_rebuilt()) {
    return false;
  }
  const RebuiltMembers members = inspect_members(chains, volume);
  if (members.without_replica.empty() && !members.has_missed_member &&
      members.replaced_disk_count == 0) {
    return false;
  }
  const auto missed_count = std::ranges::count_if(
      chains.catalog.get_servers(),
      [](const auto& entry) { return entry.second.record.is_missed_by_rebuild(); });
  return missed_count != 0 &&
         (!members.without_replica.empty() ||
          std::cmp_greater_equal(missed_count + members.replaced_disk_count, kMinMemberCount));
}

std::optional<Blocker> find_rebuild_blocker(const ChainTable& chains, const VolumeState& volume) {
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
                                     members.holder, option)};
  };
  if (may_have_moved(chains, volume)) {
    if (const std::vector<NodeId> missed = chains.catalog.list_missed_servers(); !missed.empty()) {
      return make_blocker("moved; start or remove " + format_nodes(missed), " --accept-loss");
    }
    if (members.holder != NodeId::kNone) {
      return make_blocker("moved to servers that have been removed", " --accept-loss");
    }
  } else if (members.holder != NodeId::kNone && volume.confirmation == Confirmation::kNone &&
             2 * std::ssize(members.without_replica) >= record.members_size()) {
    return make_blocker("been deleted; delete it again, or keep it with the command",
                        survey_witnesses(chains, volume).is_proven ? "" : " --accept-loss");
  }
  return std::nullopt;
}

void update_rebuild_blockers(ChainTable& chains) {
  // Two missing servers block the same volumes as any higher number.
  if (chains.catalog.list_missed_servers().size() >= kMinMemberCount) {
    return;
  }
  std::erase_if(chains.blockers, [&](const auto& entry) {
    VolumeState& volume = chains.get_volume(entry.first);
    if (volume.record.is_rebuilt()) {
      chains.queue.push(volume);
    }
    return volume.record.is_rebuilt() && !chains.unknown_volumes.contains(volume.id);
  });
}

}  // namespace catena::config
