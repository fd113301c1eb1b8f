#include "etcd/member_comparison.h"

#include <algorithm>
#include <thread>

#include "base/assign_or_return.h"
#include "config/metadata/metadata_state.h"
#include "etcd/leader_key.h"
#include "etcd/membership.h"
#include "etcd/store_layout.h"

namespace catena {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kRequestsPerTimeout = 4;  // One paused member must not use up the timeout.
constexpr Duration kRetryDelay = 5ms;
constexpr Duration kComparisonTimeout = 500ms;
constexpr Duration kContentTimeout = 5s;

Result<EtcdRange> read_leader_key(EtcdClient& client, const ConfigReplica& replica) {
  client.select_member(replica.etcd_client_address);
  return client.read_range(kLeaderKey, "", 0, 1, kComparisonTimeout);
}

std::optional<EtcdRange> read_confirmed_leader_key(EtcdClient& client, const ConfigReplica& source,
                                                   std::span<const ConfigReplica> replicas) {
  const Result<EtcdRange> range = read_leader_key(client, source);
  if (!range || !confirm_by_majority(client, replicas, range->get_first_value(), range->revision,
                                     kComparisonTimeout)) {
    return std::nullopt;
  }
  return *range;
}

// A linearizable read that follows that of `confirmed` has at least its revision.
bool is_divergent(EtcdClient& client, const ConfigReplica& replica, const EtcdRange& confirmed) {
  const Result<EtcdRange> current = read_leader_key(client, replica);
  if (!current || current->revision < confirmed.revision) {
    return current.has_value();
  }
  const Result<std::string> value =
      client.read_local_value(kLeaderKey, confirmed.revision, kComparisonTimeout);
  return value && *value != confirmed.get_first_value();
}

}  // namespace

Status confirm_by_majority(EtcdClient& client, std::span<const ConfigReplica> replicas,
                           const std::string& leader_value, Revision revision, Duration timeout) {
  const std::size_t majority = (replicas.size() / 2) + 1;
  const Clock::time_point deadline = Clock::now() + timeout;
  std::vector<ConfigReplica> pending(replicas.begin(), replicas.end());
  std::size_t confirmed_count = 0;
  for (std::size_t index = 0; confirmed_count < majority;) {
    if (confirmed_count + pending.size() < majority || Clock::now() >= deadline) {
      return make_error(ErrorCode::kUnavailable,
                        "only {} of {} etcd members confirm the content of revision={}",
                        confirmed_count, replicas.size(), revision);
    }
    if (index == pending.size()) {
      index = 0;
      std::this_thread::sleep_for(kRetryDelay);
    }
    client.select_member(pending[index].etcd_client_address);
    if (const Result<std::string> value =
            client.read_local_value(kLeaderKey, revision, timeout / kRequestsPerTimeout)) {
      confirmed_count += *value == leader_value ? 1 : 0;
      pending.erase(pending.begin() + static_cast<std::ptrdiff_t>(index));
    } else {
      ++index;
    }
  }
  return {};
}

std::vector<NodeId> list_divergent_members(EtcdClient& client,
                                           std::span<const ConfigReplica> replicas) {
  std::vector<NodeId> divergent;
  for (const ConfigReplica& source : replicas) {
    const std::optional<EtcdRange> range = read_confirmed_leader_key(client, source, replicas);
    if (!range) {
      continue;
    }
    for (const ConfigReplica& replica : replicas) {
      if (replica.id != source.id && is_divergent(client, replica, *range)) {
        divergent.push_back(replica.id);
      }
    }
    break;
  }
  return divergent;
}

std::map<NodeId, RaftPosition> list_rejecting_members(EtcdClient& client,
                                                      const NodeConfig& config) {
  const ConfigReplica& own_replica = config.get_own_replica();
  client.select_member(own_replica.etcd_client_address);
  RaftStatus status = client.get_raft_status(kComparisonTimeout).value_or(RaftStatus());
  const std::uint64_t last_index = status.progress[status.member_id].match_index;
  // A member with a hung disk is not probed, and one that has never answered has no match index.
  std::erase_if(status.progress, [last_index](const auto& entry) {
    const RaftProgress& progress = entry.second;
    return progress.match_index == 0 || progress.match_index == last_index ||
           (progress.match_index < last_index && !progress.is_probed);
  });
  if (status.progress.empty()) {
    return {};
  }
  const auto members = client.list_members().value_or(std::vector<EtcdMember>());
  std::map<NodeId, RaftPosition> rejecting;
  std::vector<ConfigReplica> replicas = config.config_replicas;
  for (const ConfigReplica& replica : replicas) {
    const auto member = std::ranges::find(members, get_peer_url(replica), &EtcdMember::peer_url);
    if (member != members.end() && status.progress.contains(member->id) &&
        client.list_members_of_peer(replica.etcd_peer_address)) {
      rejecting[replica.id] = {status.term, status.progress[member->id].match_index};
    }
  }
  // They would use up the timeout.
  std::ranges::stable_partition(
      replicas, [&](const ConfigReplica& replica) { return !rejecting.contains(replica.id); });
  if (!rejecting.empty() && !read_confirmed_leader_key(client, own_replica, replicas)) {
    return {};
  }
  return rejecting;
}

Result<bool> is_store_in_use(EtcdClient& client) {
  CATENA_ASSIGN_OR_RETURN(const StoredContent content, read_content(client, kContentTimeout));
  const MetadataBatch records = merge_records(content.entries);
  const auto record = std::ranges::find(records, kClusterKey, &MetadataChange::key);
  proto::ClusterRecord cluster;
  return record != records.end() && cluster.ParseFromString(record->value.value_or("")) &&
         !cluster.is_rolled_back();
}

}  // namespace catena
