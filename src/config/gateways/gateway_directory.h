#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "config/metadata/metadata_state.h"
#include "io/event_loop.h"
#include "io/transport.h"
#include "wire/gateway.pb.h"

namespace catena::config {

// Answers gateways from the committed state and sends them the changes to their volumes. It runs
// on every config replica.
class GatewayDirectory {
 public:
  GatewayDirectory(EventLoop& loop, Transport& transport, const MetadataState& state)
      : loop_(loop), transport_(transport), state_(state) {}

  // Returns the number of records that it read.
  std::size_t answer_request(NodeId gateway, const proto::GatewayRequest& request, double unix_time,
                             bool is_leadership_unconfirmed, bool is_leadership_outdated = false);
  void reject_request(NodeId gateway, std::uint64_t request_id, Duration retry_after);
  void remove_gateway(NodeId gateway);

  // Sends the records of `volumes` to their subscribers, and changed credentials to all.
  void publish_changes(std::span<const VolumeId> volumes);
  // Tells subscribers about the deleted volumes whose records this replica never had.
  void publish_missing_volumes();
  void publish_leader(NodeId leader);
  // Each gateway learns of it with its next update.
  void set_backlogged(bool is_backlogged) { is_backlogged_ = is_backlogged; }
  void set_activity_interval(Duration interval) { activity_interval_ = interval; }

  // Returns whether `gateway` has ever sent this replica a request.
  [[nodiscard]] bool is_known(NodeId gateway) const { return known_gateways_.contains(gateway); }
  // Returns at least 1.
  [[nodiscard]] std::uint32_t count_shards(NodeId gateway) const;
  // Returns the gateways that have an NBD client of `volume`, without their shards.
  [[nodiscard]] std::vector<NodeId> get_attached_gateways(VolumeId volume) const;
  // The same for a client that has lost its connection and may return.
  [[nodiscard]] std::vector<NodeId> list_expecting_gateways(VolumeId volume) const;
  // Returns the gateways that had a client of either kind when their connection closed at `time` or
  // later, and have not reported since.
  [[nodiscard]] std::vector<NodeId> list_lost_gateways(VolumeId volume, TimePoint time,
                                                       bool counts_exports = true) const;
  void set_host(NodeId gateway, const std::string& host) { known_gateways_[gateway] = host; }
  // Returns an empty name if the gateway has reported none.
  [[nodiscard]] std::string find_host(NodeId gateway) const;
  // Returns the shard of `gateway` that has a client of either kind.
  [[nodiscard]] std::optional<NodeId> find_client_shard(NodeId gateway, VolumeId volume) const;
  [[nodiscard]] std::vector<NodeId> list_subscribed_shards(VolumeId volume) const;
  // Returns those that are connected.
  [[nodiscard]] std::vector<NodeId> list_shards() const;
  // Returns the gateways of the cluster whose subscriptions are not known as of `time` or later.
  [[nodiscard]] std::vector<NodeId> list_unreported_gateways(TimePoint time) const;
  // Returns whether every shard of `gateway` has reported at `time` or later, even if it is down
  // now.
  [[nodiscard]] bool has_reported_since(NodeId gateway, TimePoint time) const;
  // False if the last reports of all shards of `gateway` had no client of either kind.
  [[nodiscard]] bool may_have_client(NodeId gateway) const;
  // Returns the gateways that have not reported credentials of `revision` or later.
  [[nodiscard]] std::vector<NodeId> list_outdated_gateways(std::uint64_t revision) const;

 private:
  struct Gateway {
    std::uint64_t subscription_id = 0;
    std::uint64_t credentials_revision = 0;  // The last that was sent.
    std::uint64_t reported_credentials_revision = 0;
    absl::btree_set<VolumeId> volumes;
    std::uint32_t shard_count = 0;
    std::optional<TimePoint> report_time;  // When `volumes` was last complete.
  };
  struct Subscriber {
    NodeId gateway;
    bool is_attached = false;
    bool expects_client = false;
    bool has_only_exports = false;
  };

  struct ShardReport {
    TimePoint time;
    std::uint32_t shard_count = 1;
  };

  struct LostShard {
    TimePoint time;
    absl::btree_set<VolumeId> volumes;      // That had a client.
    absl::btree_set<VolumeId> nbd_volumes;  // That had one which is no NVMe export.
  };

  // A GatewayUpdate whose `volumes` are serialized as they are added, which saves their copies.
  struct Update {
    proto::GatewayUpdate message;
    std::string volume_bytes;
    int volume_count = 0;
  };

  [[nodiscard]] std::vector<NodeId> list_subscribers(VolumeId volume,
                                                     bool Subscriber::* flag) const;
  // Returns the gateways of the cluster with a shard that is not connected or `is_behind`.
  [[nodiscard]] std::vector<NodeId> list_gateways_behind(
      absl::FunctionRef<bool(const Gateway&)> is_behind) const;
  [[nodiscard]] bool is_gateway_behind(NodeId gateway,
                                       absl::FunctionRef<bool(const Gateway&)> is_behind) const;
  Subscriber& subscribe(NodeId gateway, VolumeId volume);
  void unsubscribe(NodeId gateway, VolumeId volume);
  void apply_subscriptions(NodeId gateway, const proto::GatewayRequest& request, Update& update);
  void add_volume(NodeId gateway, VolumeId volume, std::uint64_t known_revision, Update& update);
  std::size_t add_listing(const proto::GatewayRequest::Listing& listing,
                          proto::GatewayUpdate& update) const;
  void add_credentials(Gateway& gateway, proto::GatewayUpdate& update) const;
  void send_update(NodeId gateway, Update& update);
  void send_empty_updates();

  EventLoop& loop_;
  Transport& transport_;
  const MetadataState& state_;
  NodeId leader_ = NodeId::kNone;
  TimePoint leader_time_ = TimePoint::min();  // Of its last change.
  bool is_backlogged_ = false;
  Duration activity_interval_{};
  TimePoint light_volume_expiry_time_ = TimePoint::min();  // See proto::GatewayUpdate::Sharing.
  std::uint64_t published_credentials_revision_ = 0;
  std::map<NodeId, Gateway> gateways_;
  std::map<NodeId, ShardReport> last_reports_;    // Kept when a connection closes.
  std::map<NodeId, LostShard> lost_shards_;       // Since the last change of the leader.
  std::map<NodeId, std::string> known_gateways_;  // With their host names.
  absl::flat_hash_map<VolumeId, absl::InlinedVector<Subscriber, 2>> subscribers_;
};

}  // namespace catena::config
