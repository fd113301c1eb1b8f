#include "config/config_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/probe.h"
#include "base/version.h"
#include "config/api/authorization.h"
#include "config/gateways/gateway_directory.h"
#include "config/leader.h"
#include "config/liveness/reachability_monitor.h"
#include "config/request_lane.h"
#include "config/status/admin_committed.h"
#include "health/probe_messages.h"
#include "wire/codec.h"

namespace catena {
namespace {

using namespace config;  // NOLINT(google-build-using-namespace)

// A replica that has yielded waits for this long, in which each of the others can be tried.
constexpr Duration kYieldDuration = 5s;
// The servers of a host get SIGTERM at about the same time as its config replica.
constexpr Duration kStopPollInterval = 250ms;
constexpr Duration kStopTimeout = 3s;

// Records per lane and iteration of the event loop; each takes a few microseconds.
constexpr std::size_t kReportWorkLimit = 16384;
constexpr std::size_t kRegistrationWorkLimit = 8192;
constexpr std::size_t kGatewayWorkLimit = 8192;

constexpr std::size_t kMaxServerLaneBytes = 64 * kMiB;
constexpr std::size_t kMaxBytesPerServer = 8 * kMiB;
// A megabyte of lookups is about 200 ms of work.
constexpr std::size_t kMaxGatewayLaneBytes = 2 * kMiB;
constexpr std::size_t kMaxBytesPerGateway = 64 * kKiB;
// The sender has given up on a request that is older.
constexpr Duration kRequestExpiry = 1s;
constexpr Duration kRelayDelay = 10ms;  // Batches the heartbeats of many servers.
constexpr Duration kMinRetryAfter = 100ms;
constexpr Duration kRetryAfterSpread = 900ms;
constexpr Duration kOutdatedGatewayRetryAfter = 1s;
constexpr std::size_t kFloodLimitBytes = 16 * kKiB;
constexpr Duration kFloodLimitDuration = 2s;

}  // namespace

// Heartbeats, operator requests and stall reports are handled on arrival. The other messages wait
// in bounded lanes, each of which gets a bounded share of every loop iteration.
class ConfigService::Implementation final : TransportHandler, MetadataObserver, Leader::Host {
 public:
  Implementation(EventLoop& loop, Transport& transport, MetadataStore& store, ConfigOptions options)
      : loop_(loop),
        transport_(transport),
        store_(store),
        options_(std::move(options)),
        gateways_(loop, transport, committed_),
        lane_task_(loop, [this] { serve_lanes(); }),
        resignation_timer_(loop),
        stop_timer_(loop),
        relay_timer_(loop),
        peer_task_(loop, ReachabilityMonitor::kCheckInterval, [this] { check_peers(); }) {
    status_.set_highest_revision(options_.known_revision);
    status_.set_max_format(to_number(options_.max_format));
    status_.set_version(kVersion);
    transport_.set_handler(this);
    store_.start(this);
  }

  void handle_admin_request(const admin::Request& request, AdminCallback callback) {
    ++counters_.request_count;
    if (leader_) {
      run_authorized(request, std::move(callback),
                     std::bind_front(&Leader::handle_admin_request, leader_.get()));
    } else if (leader_id_ == NodeId::kNone) {
      callback(make_error(ErrorCode::kUnavailable, "{} knows no config leader", options_.self));
    } else {
      callback(make_error(ErrorCode::kUnavailable, "{} is not the config leader, {} is",
                          options_.self, leader_id_));
    }
  }

  AdminResult answer_stale_query(const admin::Request& request) {
    if (!has_snapshot_) {
      return make_error(ErrorCode::kUnavailable, "{} has not loaded the config store",
                        options_.self);
    }
    AdminResult result;
    run_authorized(
        request, [&result](AdminResult value) { result = std::move(value); },
        [this](const admin::Request& query, AdminCallback callback) {
          std::optional<AdminResult> answer = leader_ ? leader_->answer_query(query) : std::nullopt;
          callback(answer ? *std::move(answer)
                          : answer_from_committed_state({options_, committed_, gateways_}, query));
        });
    return result;
  }

  void request_stop(Callback on_stopped) {
    if (!leader_) {
      on_stopped();
    } else if (!stop_timer_.is_running()) {
      stop_when_idle(std::move(on_stopped), loop_.get_time() + kStopTimeout);
    }
  }

  [[nodiscard]] const MetadataState& get_committed() const { return committed_; }
  [[nodiscard]] NodeId get_leader() const { return leader_id_; }

  [[nodiscard]] bool is_store_unchecked() const { return leader_ && leader_->is_store_unchecked(); }

  [[nodiscard]] bool is_followed_since(TimePoint time) const {
    return leader_ && std::ranges::all_of(options_.peers, [&](NodeId peer) {
             return reachability_.has_followed_since(peer, time);
           });
  }

 private:
  ReplicaContext get_context() {
    return {loop_, transport_, store_, options_, committed_, gateways_, counters_};
  }

  void run_authorized(const admin::Request& request, AdminCallback callback,
                      absl::FunctionRef<void(const admin::Request&, AdminCallback)> run) {
    const bool is_current = leader_ ? !leader_->is_store_unchecked() : is_store_current();
    run_authorized_request(committed_, is_current, request, std::move(callback), run);
  }

  void stop_when_idle(Callback on_stopped, TimePoint deadline) {
    stop_timer_.start(
        kStopPollInterval, [this, on_stopped = std::move(on_stopped), deadline]() mutable {
          if (leader_ && leader_->has_unfinished_changes() && loop_.get_time() < deadline) {
            stop_when_idle(std::move(on_stopped), deadline);
          } else {
            on_stopped();
          }
        });
  }

  void handle_snapshot(MetadataBatch entries) override {
    if (!leader_) {
      publish_changes(committed_.load_snapshot(entries));
      gateways_.publish_missing_volumes();
      options_.tokens_callback();
      has_snapshot_ = true;
      for (const auto& [gateway, request_id] : std::exchange(early_request_ids_, {})) {
        gateways_.reject_request(gateway, request_id, kMinRetryAfter);
      }
    }
  }

  void handle_changes(MetadataBatch changes) override {
    if (!leader_) {
      apply_commit(changes);
    }
  }

  void handle_elected() override {
    leader_ = std::make_unique<Leader>(get_context(), static_cast<Leader::Host&>(*this));
    reachability_.start_leadership();
    set_leader(options_.self);
    leader_->handle_peer_status(status_);
  }

  void handle_leader_changed(NodeId leader) override {
    resign(0ns);
    set_leader(leader);
  }

  std::vector<VolumeId> apply_commit(const MetadataBatch& changes) override {
    std::vector<VolumeId> changed = committed_.apply_changes(changes);
    if (std::ranges::any_of(changes, [](const MetadataChange& change) {
          return change.key.starts_with(kTokenPrefix);
        })) {
      options_.tokens_callback();
    }
    status_.set_has_seen_commit(true);
    // The operator may replace a store that is rolled back with the current one.
    if (const proto::ClusterRecord& cluster = committed_.get_cluster(); !cluster.is_rolled_back()) {
      options_.revision_callback(cluster.revision());
    }
    publish_changes(changed);
    return changed;
  }

  void request_resignation() override {
    resignation_timer_.start(0ns, [this] {
      resign(0ns);
      set_leader(NodeId::kNone);
    });
  }

  [[nodiscard]] Duration get_backlog_delay() const override {
    const TimePoint now = loop_.get_time();
    return std::max(reports_.get_delay(now), registrations_.get_delay(now));
  }

  void handle_message(NodeId sender, Lane /*lane*/, MessageType type, Buffer body) override {
    const Role role = get_role(sender);
    if (role == Role::kStorage && type == MessageType::kHeartbeat) {
      handle_heartbeat(sender, body);
    } else if (role == Role::kStorage && type == MessageType::kServerReports) {
      if (!enqueue(reports_, sender, body, body.size())) {
        count_probe("config.reports_dropped");
      }
    } else if (role == Role::kStorage && type == MessageType::kRegistration) {
      ++counters_.request_count;
      if (!enqueue(registrations_, sender, body, body.size())) {
        proto::RegistrationReply reply;
        reply.set_retry_after_ns(shed_request().count());
        send_protobuf(transport_, sender, Lane::kBulk, MessageType::kRegistrationReply, reply);
      }
    } else if ((role == Role::kGateway || role == Role::kOperator) &&
               type == MessageType::kGatewayRequest) {
      handle_gateway_request(sender, body);
    } else if ((role == Role::kGateway || role == Role::kOperator) &&
               type == MessageType::kCommitQueryReply) {
      if (const auto reply = body.take_value<CommitQuery>(); reply && leader_) {
        leader_->handle_commit_query_reply(sender, *reply);
      }
    } else if (role == Role::kGateway && type == MessageType::kHandoverReply) {
      if (const auto reply = parse_protobuf<proto::Handover>(body); reply && leader_) {
        leader_->handle_handover_reply(*reply);
      }
    } else if (role == Role::kStorage && type == MessageType::kSnapshotReport) {
      if (const auto report = parse_protobuf<proto::SnapshotReport>(body); report && leader_) {
        leader_->handle_snapshot_report(*report);
      }
    } else if (role == Role::kGateway && type == MessageType::kFlattenStepReply) {
      if (const auto reply = parse_protobuf<proto::FlattenStep>(body); reply && leader_) {
        leader_->handle_flatten_reply(*reply);
      }
    } else if (role == Role::kGateway && type == MessageType::kLeaseRevocationReply) {
      if (const auto revocation = body.take_value<LeaseRevocation>(); revocation && leader_) {
        leader_->handle_lease_revocation_reply(*revocation);
      }
    } else if ((role == Role::kGateway || role == Role::kStorage) &&
               type == MessageType::kHealthReport) {
      if (auto report = parse_protobuf<proto::HealthReport>(body); report && leader_) {
        leader_->handle_health_report(sender, *std::move(report));
      }
    } else if (role == Role::kConfig && type == MessageType::kConfigPeer) {
      if (const auto status = parse_protobuf<proto::PeerStatus>(body)) {
        handle_peer_status(sender, *status);
      }
    } else if (role == Role::kConfig && type == MessageType::kPing) {
      transport_.send(sender, Lane::kData, MessageType::kPong, {}, body);
    } else if (sender == leader_id_ && type == MessageType::kPong) {
      status_.clear_unanswered_probe_count();
    } else if (leader_ && type == MessageType::kPong) {
      leader_->handle_pong(sender);
    }
  }

  void handle_peer_status(NodeId sender, const proto::PeerStatus& status) {
    if (status.is_leader_reply()) {
      store_.record_leader_contact(sender);
      if (sender == leader_id_) {
        status_.set_leader_clock_ns(status.leader_clock_ns());
      }
      return;
    }
    if (!leader_) {
      return;
    }
    if (status.ended_term() != 0) {
      if (status.ended_term() >= committed_.get_cluster().term()) {
        count_probe("config.successor_reported");
        request_resignation();
      }
      return;
    }
    reachability_.record_peer_status(sender, status, loop_.get_time());
    leader_->handle_format_report(sender, to_format(status.max_format()));
    leader_->handle_version_report(sender, status.version());
    leader_->handle_peer_status(status);
    if (status.stalled_volumes().empty()) {
      proto::PeerStatus reply;
      reply.set_is_leader_reply(true);
      reply.set_leader_clock_ns(loop_.get_time().time_since_epoch().count());
      send_protobuf(transport_, sender, Lane::kControl, MessageType::kConfigPeer, reply);
    }
  }

  void handle_connection_closed(NodeId peer, Lane lane) override {
    if (lane == Lane::kBulk) {
      gateways_.remove_gateway(peer);
    } else if (leader_) {
      leader_->handle_connection_closed(peer);
    } else if (peer == leader_id_ && lane == Lane::kControl) {
      store_.suspect_leader(peer);
    }
  }

  void handle_heartbeat(NodeId sender, const Buffer& body) {
    auto heartbeat = parse_protobuf<proto::Heartbeat>(body);
    if (!heartbeat || heartbeat->incarnation() == 0) {
      return;
    }
    reachability_.record_heartbeat(sender, heartbeat->stalled_volume_count() != 0,
                                   loop_.get_time());
    proto::HeartbeatReply reply;
    if (leader_) {
      reply = leader_->handle_heartbeat(sender, std::move(*heartbeat));
    } else {
      reply.set_leader(std::to_underlying(leader_id_));
      relay_heartbeat(sender, heartbeat->clock_ns());
    }
    send_protobuf(transport_, sender, Lane::kControl, MessageType::kHeartbeatReply, reply);
  }

  // The path from `server` to the leader may merely be delayed.
  void relay_heartbeat(NodeId server, std::uint64_t clock_ns) {
    relayed_heartbeats_.add_relayed_servers(std::to_underlying(server));
    relayed_heartbeats_.add_relayed_clocks_ns(clock_ns);
    if (!relay_timer_.is_running()) {
      relay_timer_.start(kRelayDelay, [this] {
        proto::PeerStatus status = status_;
        status.MergeFrom(std::exchange(relayed_heartbeats_, {}));
        send_peer_status(status);
      });
    }
  }

  void handle_gateway_request(NodeId sender, const Buffer& body) {
    ++counters_.request_count;
    // Parsing and rejecting a request costs about as much as a lookup, so a sender that ignores its
    // retry-after gets no second one (journal/design/config-overload.md).
    if (!gateway_requests_.has_free_space(sender) && loop_.get_time() < retry_times_[sender]) {
      ++counters_.shed_request_count;
      limit_flooding_gateway(sender);
      return;
    }
    auto request = parse_protobuf<proto::GatewayRequest>(body);
    if (!request) {
      return;
    }
    // Silence makes the gateway try another replica, which a retry-after would not.
    if (!has_snapshot_) {
      early_request_ids_[sender] = request->request_id();
      return;
    }
    const Format max_format = to_format(request->max_format());
    if (leader_) {
      leader_->handle_format_report(sender, max_format);
    }
    if (max_format < committed_.get_format()) {
      count_probe("config.outdated_gateway_refused");
      gateways_.reject_request(sender, request->request_id(), kOutdatedGatewayRetryAfter);
      return;
    }
    if (leader_) {
      leader_->handle_gateway_stalls(request->stalled_volumes());
    } else if (!request->stalled_volumes().empty()) {
      proto::PeerStatus status = status_;
      *status.mutable_stalled_volumes() = request->stalled_volumes();
      send_peer_status(status);
    }
    const std::size_t byte_count = body.size() - take_guest_report(sender, *request);
    const std::uint64_t request_id = request->request_id();
    if (!enqueue(gateway_requests_, sender, std::move(*request), byte_count)) {
      retry_times_[sender] = loop_.get_time() + kMinRetryAfter;
      gateways_.reject_request(sender, request_id, shed_request());
    }
  }

  // Returns the size of the report. The leader bounds the rate of reports, so they need no lane.
  std::size_t take_guest_report(NodeId sender, proto::GatewayRequest& request) {
    proto::GuestReport report;
    if (request.has_guest_report()) {
      report.Swap(request.mutable_guest_report());
      gateways_.set_host(strip_shard(sender), report.host());
    }
    const std::size_t byte_count = report.ByteSizeLong();
    if (leader_ && get_role(sender) == Role::kGateway) {
      gateways_.set_activity_interval(
          leader_->handle_guest_report(sender, std::move(report), request.has_guest_report()));
    }
    return byte_count;
  }

  // Even dropping a request here costs this thread too much at ten times its capacity.
  void limit_flooding_gateway(NodeId gateway) {
    const TimePoint now = loop_.get_time();
    if (TimePoint& renewal_time = limit_renewal_times_[gateway]; now >= renewal_time) {
      renewal_time = now + kFloodLimitDuration / 2;
      transport_.limit_input(gateway, Lane::kBulk, kFloodLimitBytes, kFloodLimitDuration);
    }
  }

  // A store that was rolled back lacks volumes and revocations. A leader commits only after it has
  // checked for that, so a commit proves the store current unless it marks it as rolled back.
  [[nodiscard]] bool is_store_current() const {
    const proto::ClusterRecord& cluster = committed_.get_cluster();
    return status_.has_seen_commit() && !cluster.is_rolled_back() &&
           cluster.revision() >= status_.highest_revision();
  }

  // Returns false if the lane is full.
  template <typename Body>
  bool enqueue(RequestLane<Body>& lane, NodeId sender, Body body, std::size_t byte_count) {
    if (!lane.has_free_space(sender)) {
      return false;
    }
    lane.push({sender, std::move(body), byte_count, loop_.get_time()});
    lane_task_.schedule();
    return true;
  }

  // Returns the retry-after, which spreads the callers out.
  Duration shed_request() {
    ++counters_.shed_request_count;
    return kMinRetryAfter + Duration(loop_.get_random() % kRetryAfterSpread.count());
  }

  void serve_lanes() {
    gateways_.set_backlogged(leader_ && leader_->is_backlogged());
    reports_.serve(kReportWorkLimit, [this](const auto& entry) -> std::size_t {
      const bool is_valid =
          leader_ && parsed_reports_.ParseFromArray(entry.body.data(), entry.body.size());
      return is_valid ? leader_->handle_reports(entry.sender, parsed_reports_) : 0;
    });
    registrations_.serve(kRegistrationWorkLimit, [this](const auto& entry) -> std::size_t {
      const auto registration =
          leader_ ? parse_protobuf<proto::Registration>(entry.body) : std::nullopt;
      if (!registration) {
        return 0;
      }
      send_protobuf(transport_, entry.sender, Lane::kBulk, MessageType::kRegistrationReply,
                    leader_->handle_registration(entry.sender, *registration));
      return registration->replicas_size();
    });
    const TimePoint now = loop_.get_time();
    gateway_requests_.serve(kGatewayWorkLimit, [this, now](const auto& entry) -> std::size_t {
      if (!is_store_current()) {
        count_probe("config.unverified_store_not_served");
        gateways_.reject_request(entry.sender, entry.body.request_id(), kMinRetryAfter);
        return 0;
      }
      if (now - entry.arrival_time > kRequestExpiry) {
        gateways_.reject_request(entry.sender, entry.body.request_id(), shed_request());
        return 0;
      }
      const bool is_leadership_unconfirmed =
          (!entry.body.lookup_names().empty() || entry.body.has_listing()) &&
          !(leader_ && leader_->renew_authority());
      return gateways_.answer_request(
          entry.sender, entry.body, options_.get_unix_time(), is_leadership_unconfirmed,
          leader_id_ == options_.self && !is_followed_since(now - kMaxLeadershipAge));
    });
    if (!reports_.empty() || !registrations_.empty() || !gateway_requests_.empty()) {
      lane_task_.schedule();
    }
  }

  void publish_changes(std::span<const VolumeId> volumes) {
    gateways_.set_backlogged(leader_ && leader_->is_backlogged());
    status_.set_highest_revision(
        std::max(status_.highest_revision(), committed_.get_cluster().revision()));
    gateways_.publish_changes(volumes);
  }

  void set_leader(NodeId leader) {
    leader_id_ = leader;
    status_.clear_leader_clock_ns();
    status_.clear_unanswered_probe_count();
    gateways_.publish_leader(leader);
    if (leader != NodeId::kNone) {
      report_succession(std::exchange(last_leader_id_, leader));
    }
  }

  // The servers stay with `previous_leader` for as long as it answers their heartbeats.
  void report_succession(NodeId previous_leader) {
    if (previous_leader != leader_id_ && std::ranges::count(options_.peers, previous_leader) != 0) {
      proto::PeerStatus status;
      status.set_ended_term(std::max<std::uint64_t>(committed_.get_cluster().term(), 1));
      send_protobuf(transport_, previous_leader, Lane::kControl, MessageType::kConfigPeer, status);
    }
  }

  void resign(Duration campaign_delay) {
    resignation_timer_.cancel();
    // Moved first, so that the callbacks of aborted requests find no leader.
    if (std::unique_ptr<Leader> leader = std::move(leader_)) {
      leader.reset();
      store_.resign(campaign_delay);
    }
  }

  void check_peers() {
    const TimePoint now = loop_.get_time();
    reachability_.fill_peer_status(status_, now);
    send_peer_status(status_);
    probe_leader();
    // A busy leader has yet to read what the followers have heard, and a successor would be busier.
    if (!leader_ || leader_->get_own_delay() > ReachabilityMonitor::kCheckInterval) {
      return;
    }
    const bool expects_peers = !options_.peers.empty() && !committed_.get_servers().empty();
    const auto is_awaited = [this](NodeId server) { return leader_->is_awaited(server); };
    if (reachability_.should_yield(expects_peers, now)) {
      yield_leadership(fmt::format("it hears only server_count={}", status_.heard_server_count()));
    } else if (reachability_.should_yield_for_links(is_awaited, now)) {
      yield_leadership("it loses large packets, or only another replica hears a stalled server");
    }
  }

  void yield_leadership(std::string_view reason) {
    count_probe("config.leadership_yielded");
    spdlog::warn("{} yields the leadership: {}", options_.self, reason);
    resign(kYieldDuration);
    set_leader(NodeId::kNone);
  }

  // Heartbeats fit into small packets, but commands and reports do not.
  void probe_leader() {
    if (leader_id_ == NodeId::kNone || leader_) {
      return;
    }
    // While the small replies are late too, the link is merely delayed.
    if (std::exchange(probed_leader_clock_ns_, status_.leader_clock_ns()) !=
        status_.leader_clock_ns()) {
      status_.set_unanswered_probe_count(status_.unanswered_probe_count() + 1);
    }
    if (transport_.get_queued_bytes(leader_id_, Lane::kData) == 0) {
      static constexpr std::array<std::byte, kProbeSize> kPayload{};
      transport_.send(leader_id_, Lane::kData, MessageType::kPing, {}, Buffer::copy_from(kPayload));
    }
  }

  // Also keeps a connection to the leader, whose closing starts an election at once.
  void send_peer_status(const proto::PeerStatus& status) {
    if (leader_id_ != NodeId::kNone && !leader_) {
      send_protobuf(transport_, leader_id_, Lane::kControl, MessageType::kConfigPeer, status);
    }
  }

  EventLoop& loop_;
  Transport& transport_;
  MetadataStore& store_;
  const ConfigOptions options_;
  MetadataState committed_;
  bool has_snapshot_ = false;  // Before the first one, every volume would appear not to exist.
  // The last request of each gateway before then. It would wait for up to 32 s for an answer.
  std::map<NodeId, std::uint64_t> early_request_ids_;
  GatewayDirectory gateways_;
  ServiceCounters counters_;
  proto::PeerStatus status_;
  std::int64_t probed_leader_clock_ns_ = 0;  // That of `status_` at the last probe.
  ReachabilityMonitor reachability_;
  NodeId leader_id_ = NodeId::kNone;
  NodeId last_leader_id_ = NodeId::kNone;  // Kept while no leader is known.

  RequestLane<Buffer> reports_{kMaxServerLaneBytes, kMaxBytesPerServer};
  RequestLane<Buffer> registrations_{kMaxServerLaneBytes, kMaxBytesPerServer};
  RequestLane<proto::GatewayRequest> gateway_requests_{kMaxGatewayLaneBytes, kMaxBytesPerGateway};
  absl::flat_hash_map<NodeId, TimePoint> retry_times_;  // No retry-after has ended earlier.
  absl::flat_hash_map<NodeId, TimePoint> limit_renewal_times_;
  proto::ServerReports parsed_reports_;  // Reused, so that parsing allocates nothing.
  Task lane_task_;
  Timer resignation_timer_;
  Timer stop_timer_;
  proto::PeerStatus relayed_heartbeats_;  // Until `relay_timer_` fires.
  Timer relay_timer_;
  PeriodicTask peer_task_;
  std::unique_ptr<Leader> leader_;
};

ConfigService::ConfigService(EventLoop& loop, Transport& transport, MetadataStore& store,
                             ConfigOptions options)
    : implementation_(
          std::make_unique<Implementation>(loop, transport, store, std::move(options))) {}

ConfigService::~ConfigService() = default;

void ConfigService::handle_admin_request(const admin::Request& request, AdminCallback callback) {
  implementation_->handle_admin_request(request, std::move(callback));
}

AdminResult ConfigService::answer_stale_query(const admin::Request& request) {
  return implementation_->answer_stale_query(request);
}

void ConfigService::request_stop(Callback on_stopped) {
  implementation_->request_stop(std::move(on_stopped));
}

const MetadataState& ConfigService::get_committed() const {
  return implementation_->get_committed();
}

NodeId ConfigService::get_leader() const { return implementation_->get_leader(); }

bool ConfigService::is_store_unchecked() const { return implementation_->is_store_unchecked(); }

bool ConfigService::is_followed_since(TimePoint time) const {
  return implementation_->is_followed_since(time);
}

}  // namespace catena
