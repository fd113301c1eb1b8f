#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <list>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "base/error.h"
#include "base/ids.h"
#include "gateway/zone_sharing.h"
#include "io/event_loop.h"
#include "io/transport.h"
#include "wire/gateway.pb.h"
#include "wire/zone_format.h"

namespace catena {

// An empty `tenant` is a client without a credential, which sees every volume.
inline bool is_visible_to(const proto::VolumeSpec& spec, const std::string& tenant) {
  return tenant.empty() || tenant == spec.tenant();
}

// The gateway's connection to the config service. It has at most one request in flight, which
// carries everything that is pending. It prefers the leader and fails over to any other replica.
// Moving repeats every subscription, so it never leaves a leader just for being slow.
class ConfigClient {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Precedes the rest of each update. A replica may be behind an earlier one.
    virtual void handle_zone_format(Format format) = 0;
    virtual void handle_volume(const proto::Volume& volume) = 0;
    virtual void handle_credentials(const proto::GatewayUpdate::Credentials& credentials) = 0;
    // The zone's first volume is at most this old.
    virtual void handle_first_volume_age(Duration age) = 0;
    // Adds the volumes that were last reported at least `interval` ago.
    virtual void collect_activity(Duration interval, proto::GuestReport& report) = 0;
  };

  // Fails with kNotFound, or with kUnavailable on a timeout.
  using LookupCallback = std::move_only_function<void(Status)>;
  using ListCallback = std::move_only_function<void(Result<std::vector<proto::VolumeSpec>>)>;

  ConfigClient(EventLoop& loop, Transport& transport, std::vector<NodeId> replicas,
               Handler& handler, std::uint32_t shard_count);

  // Succeeds if the leader has the volume. The handler receives the volume, also from a follower,
  // before `callback` runs. A volume that `tenant` may not see is answered like an unknown name.
  // A follower may still know a deleted volume under a name that has been reused, or lack a new
  // one, so its volume gives kUnavailable and its unknown name is ignored. A leader that has not
  // confirmed its leadership counts as one.
  void look_up_volume(const std::string& name, const std::string& tenant, Duration timeout,
                      LookupCallback callback);
  // See kCredentialLeaseDuration.
  [[nodiscard]] TimePoint get_credential_lease_end() const { return credential_lease_end_; }
  // An empty `tenant` lists the volumes of all tenants.
  void list_volumes(const std::string& tenant, Duration timeout, ListCallback callback);

  ZoneSharing& get_sharing() { return sharing_; }

  void subscribe(VolumeId volume, std::uint64_t revision);
  void unsubscribe(VolumeId volume);
  void set_attached(VolumeId volume, bool is_attached);
  void set_expects_client(VolumeId volume, bool expects_client);
  void set_has_only_exports(VolumeId volume, bool has_only_exports);
  // Returns the host name of `gateway`. If that is not known, returns an empty one and asks for it.
  std::string find_gateway_host(NodeId gateway);
  // A report is sent at most once; the caller repeats it for as long as the stall lasts.
  void report_stall(proto::StalledVolume report);
  // Drops `report` unless this gateway is connected to the leader.
  void report_health(const proto::HealthReport& report);
  // Returns whether the leader still has many earlier reports to act on.
  [[nodiscard]] bool is_leader_backlogged() const { return loop_.get_time() < backlog_end_time_; }

  [[nodiscard]] Duration get_leader_silence() const {
    return loop_.get_time() - leader_update_time_;
  }
  // See VolumeDirectory.
  [[nodiscard]] std::optional<double> find_config_time() const {
    return clock_offset_.transform(
        [this](double offset) { return offset + to_seconds(loop_.get_time().time_since_epoch()); });
  }

  void handle_update(NodeId sender, const proto::GatewayUpdate& update);
  void handle_connection_closed(NodeId peer);

 private:
  struct Subscription {
    std::uint64_t revision = 0;
    bool is_attached = false;
    bool expects_client = false;
    bool has_only_exports = false;
  };
  struct Lookup {
    std::string tenant;
    TimePoint deadline;
    LookupCallback callback;
    // The latest request that asked for the name. An earlier reply may predate the volume.
    std::uint64_t request_id = 0;
  };
  struct Listing {
    std::string tenant;
    TimePoint deadline;
    ListCallback callback;
    std::vector<proto::VolumeSpec> volumes;
    std::uint64_t request_id = 0;  // The latest request that asked for a page.
  };

  void schedule_request();
  void start_request_timer(Duration delay);
  void send_request();
  void send_with_stall_reports(NodeId replica, proto::GatewayRequest& request);
  void add_lookups(proto::GatewayRequest& request);
  void add_subscription_changes(proto::GatewayRequest& request);
  void restore_unconfirmed_changes();
  void add_listing(proto::GatewayRequest& request);
  void add_guest_report(proto::GatewayRequest& request);

  void set_leader(NodeId leader);
  void apply_update(const proto::GatewayUpdate& update);
  void handle_reply(const proto::GatewayUpdate& reply);
  Duration take_poll_delay();
  // `spec` is null for an unknown name.
  void finish_lookups(const std::string& name, const proto::VolumeSpec* spec, bool is_current);
  void continue_listing(const proto::GatewayUpdate& reply);
  void start_deadline_timer();
  void expire_queries();

  void check_slow_request();
  void send_probe();
  void handle_probe_reply(NodeId sender, NodeId leader);
  void fail_over();
  [[nodiscard]] bool is_replica(NodeId node) const;
  [[nodiscard]] NodeId get_next_replica(NodeId replica) const;
  void switch_replica(NodeId replica);
  void resubscribe();

  EventLoop& loop_;
  Transport& transport_;
  std::vector<NodeId> replicas_;
  Handler& handler_;
  std::uint32_t shard_count_;

  NodeId replica_;
  NodeId leader_ = NodeId::kNone;  // As last reported.
  TimePoint leader_time_;          // When the replica last named a leader, or was chosen.
  TimePoint update_time_;          // When the replica last sent anything.
  TimePoint leader_update_time_ = loop_.get_time();
  TimePoint backlog_end_time_ = TimePoint::min();
  NodeId probed_replica_ = NodeId::kNone;
  TimePoint next_probe_time_;
  std::uint64_t subscription_id_ = 0;
  std::uint64_t credentials_revision_ = 0;
  TimePoint credential_lease_end_ = TimePoint::min();
  TimePoint next_guest_report_time_;
  Duration activity_interval_{};
  ZoneSharing sharing_{[this] { schedule_request(); }};

  absl::btree_map<VolumeId, Subscription> subscriptions_;
  absl::btree_set<VolumeId> changed_volumes_;  // Their subscription is not sent yet.
  std::vector<VolumeId> unconfirmed_volumes_;  // Their subscription is in the request in flight.
  absl::btree_map<VolumeId, proto::StalledVolume> stall_reports_;
  absl::btree_multimap<std::string, Lookup> lookups_;
  std::list<Listing> listings_;
  absl::btree_map<NodeId, std::string> gateway_hosts_;
  absl::btree_set<NodeId> host_queries_;  // For the next request.

  std::uint64_t request_id_;
  TimePoint request_time_;
  static constexpr double kUnknownClockOffset = std::numeric_limits<double>::infinity();
  std::optional<double> clock_offset_ = kUnknownClockOffset;  // In seconds, from the loop's clock.
  Duration silence_limit_;
  bool is_request_in_flight_ = false;
  bool has_unsent_work_ = false;
  TimePoint earliest_request_time_;
  Backoff failover_backoff_;
  Backoff poll_backoff_;  // While the replica is not the leader.
  Timer request_timer_;   // Checks the request in flight, or sends the next one.
  Timer deadline_timer_;
};

}  // namespace catena
