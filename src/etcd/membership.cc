#include "etcd/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/assign_or_return.h"
#include "etcd/etcd_client.h"
#include "etcd/leader_key.h"
#include "http/server.h"

namespace catena {
namespace {

using Members = std::vector<EtcdMember>;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kJoinRetryDelay = 250ms;
constexpr Duration kLogInterval = 10s;

std::string get_member_name(const EtcdMember& member, NodeId replica) {
  return member.name.empty() ? fmt::format("{}.{:x}", replica, member.id) : member.name;
}

// Matching by name too lets a replica move to another address.
bool is_member_of_replica(const EtcdMember& member, const ConfigReplica& replica) {
  return member.peer_url == get_peer_url(replica) ||
         member.name.substr(0, member.name.find('.')) == format_node_id(replica.id);
}

const EtcdMember* find_member(const Members& members, const ConfigReplica& replica) {
  const auto found = std::ranges::find_if(
      members, [&](const EtcdMember& member) { return is_member_of_replica(member, replica); });
  return found == members.end() ? nullptr : &*found;
}

// Returns whether a member has ever served, or an error if one that does not answer may have.
Result<bool> has_cluster_started(EtcdClient& client, const NodeConfig& config) {
  Result<bool> result = false;
  for (const ConfigReplica& replica : config.config_replicas) {
    if (replica.id == config.id) {
      continue;
    }
    const Result<Members> members = client.list_members_of_peer(replica.etcd_peer_address);
    if (!members) {
      result = std::unexpected(members.error());
    } else if (std::ranges::any_of(*members, &EtcdMember::has_started)) {
      return true;
    }
  }
  return result;
}

JoinPlan plan_new_cluster(const NodeConfig& config) {
  JoinPlan plan{format_node_id(config.id), {}, true};
  for (const ConfigReplica& replica : config.config_replicas) {
    plan.members.push_back(fmt::format("{}={}", replica.id, get_peer_url(replica)));
  }
  return plan;
}

// Takes the next step towards membership in the running cluster, and fails until none is left.
Result<JoinPlan> try_join(EtcdClient& client, const NodeConfig& config) {
  // A linearizable read makes the member that answers the following calls current.
  CATENA_RETURN_IF_ERROR(client.read_range(kLeaderKey, "", 0, 1, 1s));
  CATENA_ASSIGN_OR_RETURN(const Members members, client.list_members());
  const std::string peer_url = get_peer_url(config.get_own_replica());
  const EtcdMember* self = find_member(members, config.get_own_replica());
  if (self == nullptr) {
    CATENA_RETURN_IF_ERROR(client.add_learner(peer_url));
    return make_error(ErrorCode::kUnavailable, "added a learner at {}", peer_url);
  }
  if (self->has_started || self->peer_url != peer_url) {
    spdlog::warn("removing etcd member {}, whose data is gone", self->name);
    CATENA_RETURN_IF_ERROR(client.remove_member(self->id));
    return make_error(ErrorCode::kUnavailable, "removed the member {}", self->name);
  }
  JoinPlan plan{get_member_name(*self, config.id), {}, false};
  for (const EtcdMember& member : members) {
    plan.members.push_back(
        fmt::format("{}={}", get_member_name(member, config.id), member.peer_url));
  }
  return plan;
}

// The Raft leader remembers how much of the log each member holds, and etcd aborts when it is told
// to commit more than its disk has. A new leader starts without that knowledge, so a member on an
// old disk catches up instead.
Status replace_raft_leader(EtcdClient& client, const NodeConfig& config, const Members& members) {
  CATENA_ASSIGN_OR_RETURN(const EtcdMemberStatus status, client.get_member_status());
  const ConfigReplica* leader = nullptr;
  const EtcdMember* successor = nullptr;
  for (const ConfigReplica& replica : config.config_replicas) {
    const EtcdMember* member = find_member(members, replica);
    if (member == nullptr || replica.id == config.id || member->is_learner) {
      continue;
    }
    if (member->id == status.leader_id) {
      leader = &replica;
    } else if (successor == nullptr && client.list_members_of_peer(replica.etcd_peer_address)) {
      successor = member;
    }
  }
  if (leader == nullptr || successor == nullptr) {
    return {};
  }
  client.select_member(leader->etcd_client_address);
  return client.move_raft_leader(successor->id);
}

}  // namespace

std::string get_peer_url(const ConfigReplica& replica) {
  return "https://" + replica.etcd_peer_address;
}

Result<JoinPlan> wait_until_joinable(const NodeConfig& config) {
  CATENA_ASSIGN_OR_RETURN(EtcdClient client, EtcdClient::create(config));
  // Tells the other empty members that this one knows of no cluster.
  CATENA_ASSIGN_OR_RETURN(
      const auto server,
      HttpServer::start(config.get_own_replica().etcd_peer_address, get_tls_files(config),
                        [](const HttpRequest&, HttpServer::Responder respond) {
                          respond([] { return HttpResponse{503, {}, "[]"}; });
                        }));
  auto next_log_time = std::chrono::steady_clock::now() + kLogInterval / 2;
  // A restarted member lists no started member until it has replayed its log, so one poll is not
  // enough evidence of an empty cluster.
  for (int empty_poll_count = 0; empty_poll_count < 3;) {
    const Result<bool> has_started = has_cluster_started(client, config);
    empty_poll_count = has_started == false ? empty_poll_count + 1 : 0;
    Status status = has_started ? Status() : std::unexpected(has_started.error());
    if (has_started == true) {
      Result<JoinPlan> plan = try_join(client, config);
      if (plan) {
        return plan;
      }
      status = std::unexpected(plan.error());
    }
    if (!status && std::chrono::steady_clock::now() >= next_log_time) {
      next_log_time = std::chrono::steady_clock::now() + kLogInterval;
      spdlog::warn("this etcd member has no data and waits for the others: {}",
                   status.error().message);
    }
    std::this_thread::sleep_for(has_started == true ? kJoinRetryDelay : kPollInterval);
  }
  return plan_new_cluster(config);
}

Result<bool> prepare_member_restart(const NodeConfig& config, const std::string& name) {
  CATENA_ASSIGN_OR_RETURN(EtcdClient client, EtcdClient::create(config));
  for (const ConfigReplica& replica : config.config_replicas) {
    client.select_member(replica.etcd_client_address);
    if (replica.id == config.id || !client.read_range(kLeaderKey, "", 0, 1, 500ms)) {
      continue;
    }
    const Result<Members> members = client.list_members();
    if (!members) {
      continue;
    }
    const EtcdMember* self = find_member(*members, config.get_own_replica());
    if (self == nullptr || get_member_name(*self, config.id) != name ||
        self->peer_url != get_peer_url(config.get_own_replica())) {
      return false;
    }
    if (const Status status = replace_raft_leader(client, config, *members); !status) {
      spdlog::warn("cannot transfer the Raft leadership: {}", status.error().message);
    }
    break;
  }
  return true;
}

void promote_learners(EtcdClient& client) {
  for (const EtcdMember& member : client.list_members().value_or(Members())) {
    if (member.is_learner && member.has_started && client.promote_learner(member.id)) {
      spdlog::info("etcd member {} has caught up and now votes", member.name);
    }
  }
}

}  // namespace catena
