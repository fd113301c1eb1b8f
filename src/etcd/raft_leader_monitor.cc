#include "etcd/raft_leader_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <future>
#include <mutex>
#include <vector>

#include "base/assign_or_return.h"
#include "base/background_thread.h"
#include "etcd/etcd_client.h"

namespace catena {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 125ms;
// Together they exceed the interval at which an idle config leader commits.
constexpr int kStalledPollCount = 3;
constexpr Duration kProbeTimeout = 250ms;
// The others must answer this much faster, so that a load on all hosts moves no leadership.
constexpr int kSuccessorSpeedFactor = 2;

struct Member {
  const ConfigReplica* replica;
  EtcdClient client;
};

struct ProbeResult {
  const ConfigReplica* replica;
  EtcdMemberStatus status;
  Duration duration;
};

Result<ProbeResult> probe_member(Member& member) {
  const auto start_time = Clock::now();
  member.client.select_member(member.replica->etcd_client_address);
  CATENA_RETURN_IF_ERROR(member.client.exchange_payloads(kProbeTimeout));
  CATENA_ASSIGN_OR_RETURN(EtcdMemberStatus status, member.client.get_member_status(kProbeTimeout));
  return ProbeResult{member.replica, std::move(status), Clock::now() - start_time};
}

// Every replica chooses the same successor, so concurrent calls do not split the vote.
void replace_unresponsive_leader(std::vector<Member>& members, EtcdClient& client,
                                 const EtcdMemberStatus& stalled_status) {
  std::vector<std::future<Result<ProbeResult>>> probes;
  probes.reserve(members.size());
  for (Member& member : members) {
    probes.push_back(std::async(std::launch::async, probe_member, std::ref(member)));
  }
  std::vector<ProbeResult> voters;
  for (auto& probe : probes) {
    Result<ProbeResult> result = probe.get();
    if (!result) {
      continue;
    }
    const EtcdMemberStatus& status = result->status;
    if (status.member_id == stalled_status.leader_id || status.term != stalled_status.term ||
        status.commit_index > stalled_status.commit_index) {
      return;
    }
    if (!status.is_learner && result->duration < kProbeTimeout / kSuccessorSpeedFactor) {
      voters.push_back(*std::move(result));
    }
  }
  if (2 * voters.size() <= members.size()) {
    return;
  }
  const ProbeResult& successor = voters.front();
  spdlog::warn("etcd's leader commits nothing and answers no probe; the member of {} campaigns",
               successor.replica->id);
  if (const Status status =
          client.start_raft_election(successor.replica->etcd_peer_address, successor.status);
      !status) {
    spdlog::warn("cannot start a Raft election: {}", status.error().message);
  }
}

void monitor_leader(const NodeConfig& config, std::vector<Member>& members, EtcdClient& client,
                    const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any timer;
  EtcdMemberStatus previous;
  int stalled_count = 0;
  while (!timer.wait_for(lock, stop, kPollInterval, [&] { return stop.stop_requested(); })) {
    client.select_member(config.get_own_replica().etcd_client_address);
    EtcdMemberStatus status = client.get_member_status(kProbeTimeout).value_or(EtcdMemberStatus());
    const bool is_stalled = status.leader_id != 0 && status.leader_id != status.member_id &&
                            status.term == previous.term &&
                            status.commit_index == previous.commit_index;
    stalled_count = is_stalled ? stalled_count + 1 : 0;
    if (stalled_count == kStalledPollCount) {
      stalled_count = 0;
      replace_unresponsive_leader(members, client, status);
    }
    previous = std::move(status);
  }
}

}  // namespace

Result<std::jthread> start_raft_leader_monitor(const NodeConfig& config) {
  std::vector<Member> members;
  for (const ConfigReplica& replica : config.config_replicas) {
    CATENA_ASSIGN_OR_RETURN(EtcdClient client, EtcdClient::create(config));
    members.push_back({&replica, std::move(client)});
  }
  CATENA_ASSIGN_OR_RETURN(EtcdClient client, EtcdClient::create(config));
  return start_background_thread([&config, members = std::move(members),
                                  client = std::move(client)](const std::stop_token& stop) mutable {
    monitor_leader(config, members, client, stop);
  });
}

}  // namespace catena
