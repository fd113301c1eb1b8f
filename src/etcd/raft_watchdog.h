#pragma once

#include <absl/functional/function_ref.h>

#include <stop_token>

#include "etcd/etcd_client.h"
#include "settings/node_config.h"

namespace catena {

// Probes a member that has committed nothing for `duration`. The functions make a linearizable read
// and an empty proposal, and return false after a timeout.
bool is_log_stalled(Duration duration, absl::FunctionRef<bool()> try_read,
                    absl::FunctionRef<bool()> try_append);

// A Raft leader whose heartbeats arrive keeps its followers from holding an election, even if no
// entry of it reaches them: its host loses large packets, or its log contradicts theirs. etcd hands
// the leadership only to a member with the whole log. So this makes the member of `config.id`
// campaign if a majority follow one leader, or are still starting, and commit nothing. It returns
// after `stop`.
void run_raft_watchdog(EtcdClient& client, const NodeConfig& config, const std::stop_token& stop);

}  // namespace catena
