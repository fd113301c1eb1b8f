#include "drill/victims.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "drill/record.h"
#include "recovery/types.h"

namespace catena::drill {
namespace {

// Returns the index of a volume of the main load.
std::optional<std::size_t> parse_load_index(const admin::VolumeInfo& volume) {
  std::size_t index = 0;
  const bool is_valid =
      volume.name().starts_with(kLoadPrefix) &&
      absl::SimpleAtoi(volume.name().substr(std::string_view(kLoadPrefix).size()), &index);
  return is_valid ? std::optional(index) : std::nullopt;
}

std::size_t count_members_in(const admin::VolumeInfo& volume,
                             const std::set<std::string>& servers) {
  return std::ranges::count_if(volume.chain(), [&](const admin::ChainMemberInfo& member) {
    return servers.contains(member.server());
  });
}

bool loses_all_copies(const admin::VolumeInfo& volume, const std::set<std::string>& victims) {
  return std::ranges::all_of(volume.chain(), [&](const admin::ChainMemberInfo& member) {
    return member.state() != "full" || !member.reachable() || victims.contains(member.server());
  });
}

}  // namespace

NodeNames shuffle_servers(const admin::ClusterStatus& status, const NodeNames& allowed_servers,
                          VictimChoice choice, std::mt19937_64& random) {
  std::map<std::string, NodeNames> units;
  for (const admin::ServerInfo& server : status.server_list()) {
    if (server.state() == "up" && server.mode() == "active" &&
        (allowed_servers.empty() || std::ranges::count(allowed_servers, server.id()) > 0)) {
      units[choice == VictimChoice::kWholeRacks ? server.rack() : server.id()].push_back(
          server.id());
    }
  }
  std::vector<std::pair<std::string, NodeNames>> shuffled_units(units.begin(), units.end());
  std::ranges::shuffle(shuffled_units, random);
  NodeNames candidates;
  for (const auto& [name, servers] : shuffled_units) {
    candidates.insert(candidates.end(), servers.begin(), servers.end());
  }
  return candidates;
}

Result<NodeNames> select_victims(const NodeNames& candidates, VolumeInfos volumes,
                                 std::size_t count, VictimChoice choice) {
  std::set<std::string> victims;
  const auto is_lost = [&](const admin::VolumeInfo& volume) {
    return loses_all_copies(volume, victims);
  };
  for (auto server = candidates.begin(); server != candidates.end() && victims.size() < count;
       ++server) {
    victims.insert(*server);
    if (choice == VictimChoice::kKeepOneCopy && std::ranges::any_of(volumes, is_lost)) {
      victims.erase(*server);
    }
  }
  if (victims.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "none of the {} eligible servers can fail without losing a volume",
                      candidates.size());
  }
  return NodeNames(victims.begin(), victims.end());
}

void update_groups(VolumeInfos volumes, const NodeNames& servers,
                   std::vector<std::uint32_t>& groups) {
  const std::set<std::string> victims(servers.begin(), servers.end());
  for (const admin::VolumeInfo& volume : volumes) {
    if (const auto index = parse_load_index(volume);
        index && count_members_in(volume, victims) > 0) {
      groups.at(*index) = std::max<std::uint32_t>(
          groups.at(*index), loses_all_copies(volume, victims) ? kIsolated : kTouched);
    }
  }
}

std::uint64_t count_missed_blocks(VolumeInfos volumes, const NodeNames& servers,
                                  const std::vector<std::uint64_t>& block_counts) {
  const std::set<std::string> victims(servers.begin(), servers.end());
  std::uint64_t block_count = 0;
  for (const admin::VolumeInfo& volume : volumes) {
    if (const auto index = parse_load_index(volume)) {
      // A write is acknowledged only while one of the original members is in the chain.
      block_count +=
          block_counts.at(*index) * std::min(count_members_in(volume, victims), kCopyCount - 1);
    }
  }
  return block_count;
}

}  // namespace catena::drill
