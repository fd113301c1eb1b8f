#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <vector>

#include "config/common/task.h"
#include "io/transport.h"
#include "wire/gateway.pb.h"

namespace catena::config {

// A Transport whose peers are models of storage servers and gateways. They store no data, and
// answer each command after a fixed delay.
class ModelZone final : public Transport {
 public:
  struct Result {
    std::vector<Duration> stalls;     // Of each volume that kept a reachable member.
    std::vector<Duration> latencies;  // Of the leader's answers to a gateway.
    Duration commit_time{};           // From the cut until the last new epoch was committed.
  };
  using ResultCallback = std::function<void(Result)>;

  ModelZone(EventLoop& loop, std::uint32_t server_count);

  static Duration get_subscription_duration(std::uint64_t volume_count) {
    return volume_count * Duration(25us);
  }
  void subscribe_gateways(std::uint64_t volume_count);
  // The cut silences the first `server_count` servers. Each of their volumes stalls with its first
  // request within kArrivalWindow. With a `request_rate` of 0 for the zone, all stall at once.
  void plan_cut(std::uint32_t server_count, double request_rate);
  void start_cut(ResultCallback callback);

  void set_handler(TransportHandler* handler) override { handler_ = handler; }
  void set_address(NodeId /*peer*/, std::string_view /*address*/) override {}
  void send(NodeId peer, Lane lane, MessageType type, ByteSpan header, const Buffer& first,
            const Buffer& second) override;
  bool connect(NodeId /*peer*/, Lane /*lane*/) override { return true; }
  void disconnect(NodeId /*peer*/) override {}
  [[nodiscard]] std::size_t get_queued_bytes(NodeId /*peer*/, Lane /*lane*/) const override {
    return 0;
  }

 private:
  struct Server {
    absl::flat_hash_map<VolumeId, proto::ReplicaStatus> replicas;
    std::uint64_t inventory_digest = 0;
    std::uint64_t sequence = 0;
    proto::DiskStamp stamp;
    proto::ExclusionNotice notice;
    bool is_closed = false;
  };

  struct Stall {
    Epoch epoch = 0;
    TimePoint start_time;
  };

  void handle_tick();
  void start_stalls();
  void send_heartbeat(std::uint32_t number);
  void deliver_request(std::uint32_t gateway, proto::GatewayRequest request);
  void report_new_stalls();
  void report_stalls(std::uint32_t gateway);
  void report_silence();
  void handle_server_message(std::uint32_t number, MessageType type, const Buffer& body);
  // Resumes the stalled volumes whose survivors have an open exclusion.
  void run_exclusion_changes();
  void report_decisions(std::size_t max_count);
  void finish_stall(VolumeId id, Duration delay);
  proto::ReplicaStatus& update_status(std::uint32_t number, VolumeId volume);
  static void prepare_replica(Server& server, proto::ReplicaStatus& status, Epoch epoch,
                              LogIndex base_index, LogIndex last_index);
  void register_server(std::uint32_t number);
  void execute_commands(std::uint32_t number, const proto::ServerCommands& commands);
  void apply_update(NodeId gateway, const proto::GatewayUpdate& update);
  void deliver(NodeId sender, MessageType type, const google::protobuf::MessageLite& message);
  [[nodiscard]] bool is_cut_off(std::uint32_t node) const;

  EventLoop& loop_;
  TransportHandler* handler_ = nullptr;
  std::vector<Server> servers_;
  absl::flat_hash_map<VolumeId, proto::Volume> volumes_;
  std::vector<absl::flat_hash_map<VolumeId, Stall>> stalled_volumes_;  // By gateway.
  std::vector<std::pair<Duration, VolumeId>> arrivals_;                // The latest first.
  std::uint64_t volume_count_ = 0;
  std::uint32_t planned_cut_off_count_ = 0;
  std::uint32_t cut_off_count_ = 0;
  TimePoint cut_time_;
  std::deque<std::pair<TimePoint, VolumeId>> unreported_stalls_;  // The oldest first.
  std::vector<VolumeId> unrequested_stalls_;  // Their successors have not been asked for.
  proto::ExclusionNotice notice_;             // The gateways'.
  std::deque<VolumeId> unreported_decisions_;
  absl::flat_hash_set<VolumeId> changed_volumes_;  // Their new epochs are committed.
  std::size_t uncommitted_count_ = 0;  // Of the stalled volumes that keep a reachable member.
  Result result_;
  ResultCallback result_callback_;
  bool is_leader_backlogged_ = false;
  std::uint32_t tick_count_ = 0;
  PeriodicTask tick_task_;
};

}  // namespace catena::config
