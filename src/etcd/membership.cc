#include "etcd/membership.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <thread>

#include "admin/admin_token.h"
#include "base/assign_or_return.h"
#include "etcd/etcd_client.h"
#include "etcd/leader_key.h"
#include "etcd/member_comparison.h"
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

struct PeerSurvey {
  bool has_started = false;    // A member has ever served.
  std::string founder_suffix;  // Otherwise: with which to found the cluster.
};

std::string get_name_suffix(const std::string& name) {
  return name.substr(std::min(name.find('.'), name.size()));
}

// Returns an error if a member that does not answer may have served. A waiting member lists only
// itself, with the suffix that it proposes, and that of the first replica wins. A member that has
// begun a founding lists all founders.
Result<PeerSurvey> survey_peers(EtcdClient& client, const NodeConfig& config,
                                const std::string& own_suffix) {
  const NodeId first_replica = std::ranges::min(config.config_replicas, {}, &ConfigReplica::id).id;
  std::string proposed_suffix = own_suffix;
  std::optional<std::string> chosen_suffix;
  Status status;
  for (const ConfigReplica& replica : config.config_replicas) {
    if (replica.id == config.id) {
      continue;
    }
    const Result<Members> members = client.list_members_of_peer(replica.etcd_peer_address);
    if (!members) {
      status = std::unexpected(members.error());
    } else if (std::ranges::any_of(*members, &EtcdMember::has_started)) {
      return PeerSurvey{.has_started = true};
    } else if (members->empty()) {
      status =
          make_error(ErrorCode::kUnavailable, "the etcd member of {} lists no members", replica.id);
    } else if (members->size() > 1) {
      chosen_suffix = get_name_suffix(members->front().name);
    } else if (replica.id == first_replica) {
      proposed_suffix = get_name_suffix(members->front().name);
    }
  }
  CATENA_RETURN_IF_ERROR(status);
  return PeerSurvey{.founder_suffix = chosen_suffix.value_or(proposed_suffix)};
}

JoinPlan plan_new_cluster(const NodeConfig& config, const std::string& suffix) {
  JoinPlan plan{format_node_id(config.id) + suffix, {}, true, suffix};
  for (const ConfigReplica& replica : config.config_replicas) {
    plan.members.push_back(fmt::format("{}{}={}", replica.id, suffix, get_peer_url(replica)));
  }
  return plan;
}

// Returns the admin address that the running config replica `peer` has for this one, if it answers.
std::optional<std::string> find_address_at_peer(const NodeConfig& config,
                                                const ConfigReplica& peer) {
  Result<HttpClient> http = HttpClient::create(get_tls_files(config), config.source_host);
  const std::string token = load_admin_token(config.credentials.admin_token_file).value_or("");
  const HttpRequest request{
      "GET", "/v1/status", {{"authorization", "Bearer " + token}, {"catena-stale-after-ms", "0"}}};
  const Result<HttpResponse> response =
      http ? http->send(peer.admin_address, request, 2s) : std::unexpected(http.error());
  auto status = nlohmann::json::parse(response ? response->body : "", nullptr, false);
  if (!status.is_object()) {
    return std::nullopt;
  }
  for (const auto& replica : status["config"]["replicas"]) {
    if (replica.value("id", "") == format_node_id(config.id)) {
      return replica.value("admin_address", "");
    }
  }
  return std::nullopt;
}

// A blank former host of the replica looks like a new one, except to the other replicas.
// Only the removal of a member elsewhere needs one of them to answer.
Status check_move_intended(const NodeConfig& config, bool needs_answer) {
  std::set<std::string> addresses;
  for (const ConfigReplica& peer : config.config_replicas) {
    if (const auto address =
            peer.id == config.id ? std::nullopt : find_address_at_peer(config, peer)) {
      addresses.insert(*address);
    }
  }
  if ((needs_answer || !addresses.empty()) &&
      addresses != std::set{config.get_own_replica().admin_address}) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} is elsewhere; to move it to this host, restart the other config replicas with "
        "their new files, and otherwise delete its configuration from this host",
        config.id);
  }
  return {};
}

// Removes `member` unless the other voters would then have no quorum. etcd's own check is off.
Status remove_member(EtcdClient& client, std::span<const ConfigReplica> replicas,
                     const Members& members, const EtcdMember& member) {
  const auto is_other_voter = [&](const EtcdMember& other) {
    return other.id != member.id && !other.is_learner;
  };
  const std::ptrdiff_t voter_count = std::ranges::count_if(members, is_other_voter);
  std::ptrdiff_t working_count = 0;
  for (const ConfigReplica& replica : replicas) {
    const EtcdMember* other = find_member(members, replica);
    if (other == nullptr || !is_other_voter(*other)) {
      continue;
    }
    client.select_member(replica.etcd_client_address);
    if (client.read_range(kLeaderKey, "", 0, 1, 1s) && ++working_count > voter_count / 2) {
      return client.remove_member(member.id);
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "cannot remove etcd member {}: only {} of the {} other voters work",
                    member.name, working_count, voter_count);
}

// Selects a member other than the own one, whose following answers a linearizable read has made
// current.
Status select_current_peer(EtcdClient& client, const NodeConfig& config) {
  Status status;
  for (const ConfigReplica& replica : config.config_replicas) {
    if (replica.id == config.id) {
      continue;
    }
    client.select_member(replica.etcd_client_address);
    const Result<EtcdRange> range = client.read_range(kLeaderKey, "", 0, 1, 1s);
    if (range) {
      return {};
    }
    status = std::unexpected(range.error());
  }
  return status;
}

// Takes the next step towards membership in the running cluster, and fails until none is left.
Result<JoinPlan> try_join(EtcdClient& client, const NodeConfig& config) {
  CATENA_RETURN_IF_ERROR(select_current_peer(client, config));
  CATENA_ASSIGN_OR_RETURN(const Members members, client.list_members());
  const std::string peer_url = get_peer_url(config.get_own_replica());
  const EtcdMember* self = find_member(members, config.get_own_replica());
  if (self == nullptr) {
    CATENA_RETURN_IF_ERROR(check_move_intended(config, /*needs_answer=*/false));
    CATENA_RETURN_IF_ERROR(client.add_learner(peer_url));
    return make_error(ErrorCode::kUnavailable, "added a learner at {}", peer_url);
  }
  if (self->peer_url != peer_url) {
    CATENA_RETURN_IF_ERROR(check_move_intended(config, /*needs_answer=*/true));
  }
  if (self->has_started || self->peer_url != peer_url) {
    CATENA_RETURN_IF_ERROR(remove_member(client, config.config_replicas, members, *self));
    spdlog::warn("removed etcd member {}, whose data is gone", self->name);
    return make_error(ErrorCode::kUnavailable, "removed the member {}", self->name);
  }
  JoinPlan plan{get_member_name(*self, config.id), {}, false};
  for (const EtcdMember& member : members) {
    plan.members.push_back(
        fmt::format("{}={}", get_member_name(member, config.id), member.peer_url));
  }
  // A joining etcd opens its peer port and then waits for every peer's version without a timeout,
  // so two late founders would wait for each other. A founding one asks for no version.
  const std::string suffix = get_name_suffix(self->name);
  if (JoinPlan founding = plan_new_cluster(config, suffix);
      suffix.starts_with(".founder") &&
      std::ranges::is_permutation(founding.members, plan.members)) {
    spdlog::info("the other etcd members have founded the cluster; starting as a late founder");
    return founding;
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
  const std::string own_suffix =
      fmt::format(".founder-{:x}", absl::Uniform<std::uint64_t>(absl::BitGen()));
  const std::string own_list = fmt::format(R"([{{"name":"{}{}"}}])", config.id, own_suffix);
  // Tells the other empty members that this one knows of no cluster.
  CATENA_ASSIGN_OR_RETURN(
      const auto server,
      HttpServer::start(config.get_own_replica().etcd_peer_address, get_tls_files(config),
                        [own_list](const HttpRequest&, HttpServer::Responder respond) {
                          respond([own_list] { return HttpResponse{503, {}, own_list}; });
                        }));
  auto next_log_time = std::chrono::steady_clock::now() + kLogInterval / 2;
  // A restarted member lists no started member until it has replayed its log, so one poll is not
  // enough evidence of an empty cluster.
  std::string suffix;
  for (int empty_poll_count = 0; empty_poll_count < 3;) {
    const Result<PeerSurvey> survey = survey_peers(client, config, own_suffix);
    const bool has_started = survey && survey->has_started;
    if (survey && !has_started) {
      const bool is_unchanged =
          std::exchange(suffix, survey->founder_suffix) == survey->founder_suffix;
      empty_poll_count = is_unchanged ? empty_poll_count + 1 : 1;
    } else {
      empty_poll_count = 0;
    }
    Status status = survey ? Status() : std::unexpected(survey.error());
    if (has_started) {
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
    std::this_thread::sleep_for(has_started ? kJoinRetryDelay : kPollInterval);
  }
  return plan_new_cluster(config, suffix);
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
      CATENA_ASSIGN_OR_RETURN(const bool is_in_use, is_store_in_use(client));
      if (!is_in_use) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the running etcd cluster does not include member {}, and its store is "
                          "empty or rolled back; to keep the data in '{}', stop all members and "
                          "put a majority back together, or else run `catena config rebuild` first",
                          name, config.etcd_data_directory.string());
      }
      return false;
    }
    if (const Status status = replace_raft_leader(client, config, *members); !status) {
      spdlog::warn("cannot transfer the Raft leadership: {}", status.error().message);
    }
    break;
  }
  return true;
}

Status evict_member(EtcdClient& client, const NodeConfig& config, const ConfigReplica& replica) {
  CATENA_ASSIGN_OR_RETURN(const Members members, client.list_members());
  const EtcdMember* member = find_member(members, replica);
  return member == nullptr ? Status()
                           : remove_member(client, config.config_replicas, members, *member);
}

void promote_learners(EtcdClient& client) {
  for (const EtcdMember& member : client.list_members().value_or(Members())) {
    if (member.is_learner && member.has_started && client.promote_learner(member.id)) {
      spdlog::info("etcd member {} has caught up and now votes", member.name);
    }
  }
}

}  // namespace catena
