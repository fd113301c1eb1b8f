#include "config/chains/exclusion_notices.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "wire/exclusion.h"
#include "wire/grant.h"
#include "wire/stamp.h"

namespace catena::config {
namespace {

// A fuller server leaves the choice to the scheduler, which knows the size of each chain's writes.
constexpr std::uint64_t kMinFreePercent = kSpaceReservePercent + 1;

auto get_location(const ServerState* server) {
  return std::tie(server->record.row(), server->record.rack(), server->host_group, server->id);
}

bool can_be_temporary_member(const ServerState* server) {
  const proto::SpaceStatus& space = server->heartbeat.space();
  const std::uint64_t taken_bytes =
      space.used_bytes() + space.reserved_bytes() + space.pending_bytes();
  return server->record.mode() == proto::ServerRecord::ACTIVE && !is_held_down(*server) &&
         !is_suspected(*server) && !server->heartbeat.is_stopping() &&
         taken_bytes < space.capacity_bytes() / 100 * (100 - kMinFreePercent) &&
         server->heartbeat.replica_count() < space.max_replica_count();
}

// Returns the first of `candidates` from `start_index` on that shares the fewest failure domains
// with `survivor`, or kNone.
NodeId choose_temporary_server(const ChainTable& chains, const ServerState& survivor,
                               std::span<const ServerState* const> candidates,
                               std::size_t start_index) {
  const ServerList unlinked = chains.health.list_unlinked_servers(survivor.id);
  NodeId best_server = NodeId::kNone;
  int best_count = std::numeric_limits<int>::max();
  for (std::size_t offset = 0; offset < candidates.size() && best_count != 0; ++offset) {
    const ServerState& server = *candidates[(start_index + offset) % candidates.size()];
    const int shared_count = static_cast<int>(server.record.rack() == survivor.record.rack()) +
                             static_cast<int>(server.host_group == survivor.host_group);
    if (server.id != survivor.id && shared_count < best_count &&
        std::ranges::count(unlinked, server.id) == 0) {
      best_server = server.id;
      best_count = shared_count;
    }
  }
  return best_server;
}

// Removes the irregular volumes from the digests, and lists them instead.
void except_irregular_volumes(ChainTable& chains,
                              absl::flat_hash_map<NodeId, proto::ExclusionNotice>& notices) {
  for (const VolumeId id : chains.get_irregular_volumes()) {
    const VolumeState& volume = chains.get_volume(id);
    if (is_unsettled(volume)) {
      chains.exclusion.unsettled_volumes.insert(id);
    }
    for (const NodeId server : volume.indexed_servers) {
      const bool is_member = std::ranges::count(volume.digested_members, server) != 0;
      const auto entry = notices.find(server);
      if (entry == notices.end() || (is_member && !is_unsettled(volume))) {
        continue;
      }
      proto::ExclusionNotice& notice = entry->second;
      notice.add_unsettled_volume_ids(id);
      if (is_member) {
        notice.set_epoch_digest(notice.epoch_digest() ^
                                hash_volume_epoch(id, volume.digested_epoch));
      }
    }
  }
}

}  // namespace

// Servers that are half of the zone apart are in different racks, and each is chosen about once.
proto::ExclusionRecord make_exclusion_record(const ChainTable& chains, Epoch epoch) {
  std::vector<const ServerState*> servers;
  for (const ServerState& server :
       chains.health.get_servers() | std::views::values | std::views::filter(is_commandable)) {
    servers.push_back(&server);
  }
  std::ranges::sort(servers, {}, get_location);
  std::vector<const ServerState*> candidates;
  if (chains.catalog.get_settings().is_temporary_member_enabled) {
    std::ranges::copy_if(servers, std::back_inserter(candidates), can_be_temporary_member);
  }
  // After a restart, such a server could not prove that it has never had a replica.
  for (const auto& entry : chains.catalog.committed.get_stamps().entries()) {
    if (is_replaced_since(entry.stamp(), chains.catalog.term)) {
      std::erase_if(candidates,
                    [&](const auto* server) { return server->id == NodeId{entry.server()}; });
    }
  }
  proto::ExclusionRecord record;
  record.set_epoch(epoch);
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const ServerState& server = *servers[index];
    const std::size_t start_index =
        (index + (servers.size() / 2)) * candidates.size() / servers.size();
    proto::ExclusionRecord::Participant& participant = *record.add_participants();
    participant.set_server(server.record.id());
    participant.set_disk_id(server.record.disk_id());
    participant.set_incarnation(server.heartbeat.incarnation());
    participant.set_temporary_server(
        std::to_underlying(choose_temporary_server(chains, server, candidates, start_index)));
  }
  std::ranges::sort(*record.mutable_participants(), {},
                    &proto::ExclusionRecord::Participant::server);
  return record;
}

void send_exclusion_notices(ChainTable& chains, bool is_confirmed) {
  const proto::ExclusionRecord& record = chains.catalog.committed.get_exclusion();
  proto::ExclusionNotice common;
  common.set_epoch(record.epoch());
  common.set_is_confirmed(is_confirmed);
  for (const NodeId server : chains.health.get_servers() | std::views::keys) {
    if (!chains.exclusion.participants.contains(server)) {
      common.add_excluded_servers(std::to_underlying(server));
    }
  }
  absl::flat_hash_map<NodeId, proto::ExclusionNotice> notices;
  for (const proto::ExclusionRecord::Participant& participant : record.participants()) {
    const NodeId id{participant.server()};
    // A later process must take no step, or the record's would not be the one to ask.
    if (chains.get_server(id).heartbeat.incarnation() != participant.incarnation()) {
      continue;
    }
    proto::ExclusionNotice& notice = notices[id] = common;
    notice.set_epoch_digest(chains.get_inventory(id).epoch_digest);
    notice.set_reversion_epoch(record.epoch() + 1);
    if (const NodeId temporary{participant.temporary_server()}; temporary != NodeId::kNone) {
      proto::Member& member = *notice.mutable_temporary_member();
      member.set_server(participant.temporary_server());
      member.set_address(chains.get_server(temporary).record.address());
      member.set_disk_id(chains.exclusion.participants.at(temporary).record.disk_id());
      member.set_is_temporary(true);
      member.set_allocation_bytes(0);
    }
  }
  except_irregular_volumes(chains, notices);
  for (const proto::ExclusionRecord::Participant& participant : record.participants()) {
    if (const auto entry = notices.find(NodeId{participant.server()}); entry != notices.end()) {
      chains.get_actions().queue_command(entry->first, proto::ServerCommands::kExclusionFieldNumber,
                                         entry->second);
    }
  }
  const std::string body = common.SerializeAsString();
  for (const NodeId shard : chains.gateways.list_shards()) {
    chains.get_actions().send_to_gateway(shard, MessageType::kExclusionNotice, to_bytes(body));
  }
}

}  // namespace catena::config
