#pragma once

#include <optional>

#include "base/ids.h"
#include "base/latency_histogram.h"
#include "base/lifetime.h"
#include "chain/block_client.h"
#include "chain/commit_queue.h"
#include "chain/forwarding_policy.h"
#include "chain/request_memory.h"
#include "chain/space_ledger.h"
#include "health/peer_monitor.h"
#include "io/event_loop.h"
#include "io/transport.h"
#include "store/store.h"
#include "wire/grant.h"
#include "wire/message_type.h"
#include "wire/replica_limits.h"
#include "wire/server.pb.h"
#include "wire/zone_format.h"

namespace catena {

// What a replica needs from the server that hosts it.
class ReplicaHost {
 public:
  virtual ~ReplicaHost() = default;

  // Calls Replica::handle_tick periodically until it returns false.
  virtual void start_ticks(VolumeId volume) = 0;
  // Returns the next message to the config leader. It is sent once every earlier mutation of the
  // store is durable, so a report never describes state that a crash could undo.
  virtual proto::ServerReports& get_reports() = 0;
  virtual void report_status(VolumeId volume) = 0;
  // The same for a status that no guest waits for. It may wait for other reports to share a packet.
  virtual void report_background_status(VolumeId volume) = 0;
  // Watches the members of every stalled chain.
  virtual PeerMonitor& get_peer_monitor() = 0;
};

struct ChainMetrics {
  std::uint64_t appended_record_count = 0;
  std::uint64_t appended_bytes = 0;
  std::uint64_t read_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t sent_recovery_bytes = 0;
  std::uint64_t received_recovery_bytes = 0;
  std::uint64_t repaired_block_count = 0;
  LatencyHistogram sync_latencies;  // Until the appended records of one replica are durable.
  LatencyHistogram read_latencies;  // Until the data of a read is fetched and verified.
};

// The parts of one storage server that all of its replicas share.
struct ChainContext {
  NodeId self;
  Duration lease_duration;
  bool forward_after_sync;
  EventLoop& loop;
  Transport& transport;
  Store& store;
  ReplicaHost& host;
  ReplicaLimits limits;
  TimePoint start_time = loop.get_time();
  SpaceLedger ledger{loop, store};
  RequestMemory request_memory{limits.max_request_bytes};
  BlockClient block_client{loop, transport};
  CommitQueue commit_queue{loop, transport};
  ForwardingPolicy forwarding{forward_after_sync};
  ChainMetrics metrics;
  std::uint64_t ungranted_bandwidth = kMinUngrantedBandwidth;  // See proto::HeartbeatReply.
  std::uint64_t status_sequence = 0;
  std::uint64_t change_step_count = 0;  // Rises with the steps of chain changes, for the stamps.
  // Between two retries of one stalled chain. It grows with the number of stalled chains, which
  // bounds the server's retry rate (I8).
  Duration min_retry_interval{};
  // It outlasts the process, and is durable no later than any later mutation of the store.
  Format zone_format = Format::k2;
  Lifetime lifetime;  // The store may outlive this object.

  [[nodiscard]] bool is_format_3_enabled() const { return zone_format >= Format::k3; }
  [[nodiscard]] bool is_format_4_enabled() const { return zone_format >= Format::k4; }
};

}  // namespace catena
