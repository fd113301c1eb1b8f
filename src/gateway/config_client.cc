#include "gateway/config_client.h"

#include <algorithm>

#include "base/probe.h"
#include "wire/codec.h"
#include "wire/revocation_log.h"

namespace catena {
namespace {

constexpr Duration kBacklogLifetime = 1s;  // Unless another update confirms the backlog.
// While the replica is this slow, or knows no leader, the others are asked who leads.
constexpr Duration kProbeDelay = 500ms;
constexpr Duration kProbeInterval = 200ms;
constexpr std::uint64_t kProbeRequestId = 1;
// A replica that sends nothing for this long is left. The limit doubles each time.
constexpr Duration kMinSilenceLimit = 2s;
constexpr Duration kMaxSilenceLimit = 32s;
// A replica that sends updates but no reply for this long has dropped the request.
constexpr Duration kRequestTimeout = 10s;
// Detects a silent replica, which would otherwise withhold deletions and revocations.
constexpr Duration kKeepAliveInterval = 1s;
constexpr Duration kDeadlineCheckInterval = 50ms;
constexpr Duration kMaxRetryAfter = 10s;
constexpr Duration kLookupRetryInterval = 50ms;
constexpr int kMaxBatchSize = 1024;

std::unexpected<Error> make_timeout_error() {
  return make_error(ErrorCode::kUnavailable, "no config replica answered");
}

}  // namespace

ConfigClient::ConfigClient(EventLoop& loop, Transport& transport, std::vector<NodeId> replicas,
                           Handler& handler, std::uint32_t shard_count)
    : loop_(loop),
      transport_(transport),
      replicas_(std::move(replicas)),
      handler_(handler),
      shard_count_(shard_count),
      request_id_(kProbeRequestId + (loop.get_random() / 2)),
      silence_limit_(kMinSilenceLimit),
      failover_backoff_(10ms, 400ms),
      poll_backoff_(5ms, kKeepAliveInterval),
      request_timer_(loop),
      deadline_timer_(loop) {
  CATENA_CHECK(!replicas_.empty(), "a gateway needs at least one config replica");
  replica_ = replicas_[loop.get_random() % replicas_.size()];
  leader_time_ = update_time_ = next_probe_time_ = earliest_request_time_ = loop.get_time();
  schedule_request();
}

void ConfigClient::look_up_volume(const std::string& name, const std::string& tenant,
                                  Duration timeout, LookupCallback callback) {
  lookups_.emplace(name, Lookup{tenant, loop_.get_time() + timeout, std::move(callback)});
  start_deadline_timer();
  schedule_request();
}

void ConfigClient::list_volumes(const std::string& tenant, Duration timeout,
                                ListCallback callback) {
  listings_.push_back({tenant, loop_.get_time() + timeout, std::move(callback)});
  start_deadline_timer();
  schedule_request();
}

void ConfigClient::subscribe(VolumeId volume, std::uint64_t revision) {
  subscriptions_[volume].revision = revision;
  changed_volumes_.insert(volume);
  schedule_request();
}

void ConfigClient::unsubscribe(VolumeId volume) {
  subscriptions_.erase(volume);
  changed_volumes_.insert(volume);
  schedule_request();
}

void ConfigClient::set_attached(VolumeId volume, bool is_attached) {
  subscriptions_.at(volume).is_attached = is_attached;
  changed_volumes_.insert(volume);
  schedule_request();
}

std::string ConfigClient::find_gateway_host(NodeId gateway) {
  if (const auto entry = gateway_hosts_.find(gateway); entry != gateway_hosts_.end()) {
    return entry->second;
  }
  if (host_queries_.insert(gateway).second) {
    schedule_request();
  }
  return "";
}

void ConfigClient::set_expects_client(VolumeId volume, bool expects_client) {
  if (std::exchange(subscriptions_.at(volume).expects_client, expects_client) != expects_client) {
    changed_volumes_.insert(volume);
    schedule_request();
  }
}

void ConfigClient::set_has_only_exports(VolumeId volume, bool has_only_exports) {
  subscriptions_.at(volume).has_only_exports = has_only_exports;
  changed_volumes_.insert(volume);
  schedule_request();
}

void ConfigClient::report_stall(proto::StalledVolume report) {
  const VolumeId volume = report.volume_id();
  stall_reports_[volume] = std::move(report);
  schedule_request();
}

void ConfigClient::report_health(const proto::HealthReport& report) {
  if (leader_ == replica_) {
    send_protobuf(transport_, leader_, Lane::kBulk, MessageType::kHealthReport, report);
  }
}

void ConfigClient::schedule_request() {
  if (!std::exchange(has_unsent_work_, true) && !is_request_in_flight_) {
    start_request_timer(0ns);
  }
}

void ConfigClient::start_request_timer(Duration delay) {
  request_timer_.start(std::max(delay, earliest_request_time_ - loop_.get_time()),
                       [this] { send_request(); });
}

void ConfigClient::send_request() {
  request_time_ = loop_.get_time();
  if (leader_ == NodeId::kNone) {
    if (request_time_ - leader_time_ >= kProbeDelay && request_time_ >= next_probe_time_) {
      send_probe();
    }
  } else if (leader_ != replica_ && transport_.connect(leader_, Lane::kBulk)) {
    switch_replica(leader_);
  }
  proto::GatewayRequest request;
  request.set_request_id(++request_id_);
  has_unsent_work_ = false;
  add_lookups(request);
  add_subscription_changes(request);
  add_listing(request);
  for (const NodeId gateway : std::exchange(host_queries_, {})) {
    request.add_host_queries(std::to_underlying(gateway));
  }
  add_guest_report(request);
  request.set_has_light_volume(sharing_.take_light_request());
  send_with_stall_reports(replica_, request);
  is_request_in_flight_ = true;
  request_timer_.start(kProbeDelay, [this] { check_slow_request(); });
}

void ConfigClient::send_with_stall_reports(NodeId replica, proto::GatewayRequest& request) {
  request.set_credentials_revision(credentials_revision_);
  request.set_max_format(to_number(kMaxFormat));
  request.set_shard_count(shard_count_);
  for (auto& [volume, report] : std::exchange(stall_reports_, {})) {
    *request.add_stalled_volumes() = std::move(report);
  }
  send_protobuf(transport_, replica, Lane::kBulk, MessageType::kGatewayRequest, request);
}

void ConfigClient::check_slow_request() {
  const TimePoint now = loop_.get_time();
  if (now - std::max(request_time_, update_time_) >= silence_limit_) {
    silence_limit_ = std::min(2 * silence_limit_, kMaxSilenceLimit);
    fail_over();
  } else if (now - request_time_ >= kRequestTimeout && now - update_time_ < kKeepAliveInterval) {
    restore_unconfirmed_changes();
    send_request();
  } else {
    send_probe();
    request_timer_.start(kProbeInterval, [this] { check_slow_request(); });
  }
}

// A follower forwards the stall reports to the leader.
void ConfigClient::send_probe() {
  next_probe_time_ = loop_.get_time() + kProbeInterval;
  probed_replica_ = get_next_replica(probed_replica_);
  if (probed_replica_ == replica_) {
    probed_replica_ = get_next_replica(probed_replica_);
  }
  proto::GatewayRequest request;
  request.set_request_id(kProbeRequestId);
  send_with_stall_reports(probed_replica_, request);
}

void ConfigClient::handle_probe_reply(NodeId sender, NodeId leader) {
  const bool is_slow = is_request_in_flight_ && loop_.get_time() - request_time_ >= kProbeDelay;
  const bool is_better = leader != replica_ && (leader != leader_ || leader == sender);
  if ((is_slow || leader_ == NodeId::kNone) && is_replica(leader) && is_better) {
    count_probe("gateway.config_leader_found_by_probe");
    switch_replica(sender);
    leader_ = leader;
    start_request_timer(0ns);
  }
}

void ConfigClient::add_lookups(proto::GatewayRequest& request) {
  for (auto& [name, lookup] : lookups_) {
    const int count = request.lookup_names_size();
    if (count == 0 || request.lookup_names(count - 1) != name) {
      if (count == kMaxBatchSize) {
        has_unsent_work_ = true;
        return;
      }
      request.add_lookup_names(name);
    }
    lookup.request_id = request_id_;
  }
}

void ConfigClient::add_subscription_changes(proto::GatewayRequest& request) {
  unconfirmed_volumes_.clear();
  for (const auto& [volume, report] : stall_reports_) {
    if (changed_volumes_.erase(volume) != 0) {
      unconfirmed_volumes_.push_back(volume);
    }
  }
  while (!changed_volumes_.empty() && unconfirmed_volumes_.size() < kMaxBatchSize) {
    unconfirmed_volumes_.push_back(changed_volumes_.extract(changed_volumes_.begin()).value());
  }
  request.set_complete_subscription_id(changed_volumes_.empty() ? subscription_id_ : 0);
  for (const VolumeId volume : unconfirmed_volumes_) {
    const auto entry = subscriptions_.find(volume);
    if (entry == subscriptions_.end()) {
      request.add_detached_volume_ids(volume);
      request.add_unsubscribed_volume_ids(volume);
      continue;
    }
    auto& subscription = *request.add_subscriptions();
    subscription.set_volume_id(volume);
    subscription.set_revision(entry->second.revision);
    subscription.set_expects_client(entry->second.expects_client);
    subscription.set_has_only_exports(entry->second.has_only_exports);
    if (entry->second.is_attached) {
      request.add_attached_volume_ids(volume);
    } else {
      request.add_detached_volume_ids(volume);
    }
  }
}

void ConfigClient::restore_unconfirmed_changes() {
  changed_volumes_.insert(unconfirmed_volumes_.begin(), unconfirmed_volumes_.end());
}

void ConfigClient::add_listing(proto::GatewayRequest& request) {
  if (listings_.empty()) {
    return;
  }
  Listing& listing = listings_.front();
  listing.request_id = request_id_;
  request.mutable_listing()->set_tenant(listing.tenant);
  if (!listing.volumes.empty()) {
    request.mutable_listing()->set_after_name(listing.volumes.back().name());
  }
}

// Reports travel with the keep-alives, so a volume is due at the one that is nearest to its time.
void ConfigClient::add_guest_report(proto::GatewayRequest& request) {
  if (leader_ == replica_ && request_time_ >= next_guest_report_time_ && !is_leader_backlogged()) {
    next_guest_report_time_ = request_time_ + kKeepAliveInterval;
    handler_.collect_activity(activity_interval_ - (kKeepAliveInterval / 2),
                              *request.mutable_guest_report());
  }
}

void ConfigClient::handle_update(NodeId sender, const proto::GatewayUpdate& update) {
  apply_update(update);
  if (sender != replica_) {
    handle_probe_reply(sender, NodeId{update.leader()});
    return;
  }
  update_time_ = loop_.get_time();
  backlog_end_time_ = update_time_ + (update.is_backlogged() ? kBacklogLifetime : 0ns);
  activity_interval_ = Duration(update.activity_interval_ns());
  set_leader(NodeId{update.leader()});
  if (sender == leader_) {
    leader_update_time_ = update_time_;
    sharing_.handle_leader_update(update, update_time_);
  }
  if (is_request_in_flight_ && update.request_id() == request_id_) {
    handle_reply(update);
  }
}

void ConfigClient::set_leader(NodeId leader) {
  if (!is_replica(leader)) {
    leader_ = NodeId::kNone;
    return;
  }
  leader_time_ = loop_.get_time();
  if (std::exchange(leader_, leader) != leader && leader != replica_) {
    // Until the gateway has moved, the leader does not know which volumes are attached.
    poll_backoff_.reset();
    schedule_request();
  }
}

void ConfigClient::apply_update(const proto::GatewayUpdate& update) {
  handler_.handle_zone_format(to_format(update.zone_format()));
  for (const proto::Volume& volume : update.volumes()) {
    if (const auto entry = subscriptions_.find(volume.spec().id()); entry != subscriptions_.end()) {
      entry->second.revision = std::max(entry->second.revision, volume.revision());
    }
    handler_.handle_volume(volume);
  }
  const proto::GatewayUpdate::Credentials& credentials = update.credentials();
  if (credentials.revision() <= credentials_revision_) {
    return;
  }
  if (credentials.base_revision() == 0 || credentials.base_revision() == credentials_revision_) {
    credentials_revision_ = credentials.revision();
    handler_.handle_credentials(credentials);
  }
  // The request confirms the change, or names the revision from which it is needed.
  if (credentials.base_revision() != 0) {
    schedule_request();
  }
}

void ConfigClient::handle_reply(const proto::GatewayUpdate& reply) {
  const TimePoint now = loop_.get_time();
  failover_backoff_.reset();
  if (leader_ == replica_ && unconfirmed_volumes_.empty() && now - request_time_ < kProbeDelay) {
    silence_limit_ = kMinSilenceLimit;
  }
  if (reply.retry_after_ns() != 0) {
    count_probe("gateway.config_retry_after");
    earliest_request_time_ =
        now + Duration(std::min<std::uint64_t>(reply.retry_after_ns(), kMaxRetryAfter.count()));
    restore_unconfirmed_changes();
    has_unsent_work_ = true;
  } else {
    const std::uint64_t previous_id = std::exchange(subscription_id_, reply.subscription_id());
    if (previous_id != 0 && previous_id != subscription_id_) {
      count_probe("gateway.subscriptions_lost");
      resubscribe();
    }
    for (const auto& [gateway, host] : reply.gateway_hosts()) {
      gateway_hosts_[NodeId{gateway}] = host;
    }
    if (reply.unix_time() != 0) {
      clock_offset_ = reply.unix_time() - to_seconds(request_time_.time_since_epoch());
    } else if (clock_offset_ == kUnknownClockOffset) {
      clock_offset_.reset();
    }
    if (reply.has_first_volume_age_ns()) {
      handler_.handle_first_volume_age(Duration(reply.first_volume_age_ns()) +
                                       (now - request_time_));
    }
    if (leader_ == replica_ && !reply.is_leadership_outdated() &&
        reply.credentials().revision() <= credentials_revision_) {
      credential_lease_end_ = request_time_ + kCredentialLeaseDuration;
    }
    const bool is_current = leader_ == replica_ && !reply.is_leadership_unconfirmed();
    for (const proto::Volume& volume : reply.volumes()) {
      if (!volume.is_deleted()) {
        finish_lookups(volume.spec().name(), &volume.spec(), is_current);
      }
    }
    for (const std::string& name : reply.unknown_names()) {
      finish_lookups(name, nullptr, is_current);
    }
    if (is_current) {
      continue_listing(reply);
      has_unsent_work_ = has_unsent_work_ || !listings_.empty();
    }
  }
  is_request_in_flight_ = false;
  has_unsent_work_ = has_unsent_work_ || !changed_volumes_.empty();
  start_request_timer(has_unsent_work_ ? 0ns : take_poll_delay());
}

Duration ConfigClient::take_poll_delay() {
  if (!lookups_.empty() || !listings_.empty()) {
    return kLookupRetryInterval;
  }
  return leader_ == replica_ ? kKeepAliveInterval : poll_backoff_.take_delay(loop_.get_random());
}

void ConfigClient::finish_lookups(const std::string& name, const proto::VolumeSpec* spec,
                                  bool is_current) {
  std::vector<std::pair<LookupCallback, bool>> callbacks;
  for (auto entry = lookups_.lower_bound(name); entry != lookups_.end() && entry->first == name;) {
    Lookup& lookup = entry->second;
    const bool is_found = spec != nullptr && is_visible_to(*spec, lookup.tenant);
    if (lookup.request_id == request_id_ && (is_current || is_found)) {
      callbacks.emplace_back(std::move(lookup.callback), is_found);
      entry = lookups_.erase(entry);
    } else {
      ++entry;
    }
  }
  for (auto& [callback, is_found] : callbacks) {
    if (is_found) {
      callback(is_current ? Status() : make_timeout_error());
    } else {
      callback(make_error(ErrorCode::kNotFound, "volume does not exist"));
    }
  }
}

void ConfigClient::continue_listing(const proto::GatewayUpdate& reply) {
  if (listings_.empty() || listings_.front().request_id != request_id_) {
    return;
  }
  Listing& listing = listings_.front();
  listing.volumes.insert(listing.volumes.end(), reply.listed_volumes().begin(),
                         reply.listed_volumes().end());
  if (reply.is_listing_complete()) {
    listing.callback(std::move(listing.volumes));
    listings_.pop_front();
  }
}

void ConfigClient::start_deadline_timer() {
  if (!deadline_timer_.is_running() && (!lookups_.empty() || !listings_.empty())) {
    deadline_timer_.start(kDeadlineCheckInterval, [this] { expire_queries(); });
  }
}

void ConfigClient::expire_queries() {
  const TimePoint now = loop_.get_time();
  std::vector<LookupCallback> callbacks;
  for (auto entry = lookups_.begin(); entry != lookups_.end();) {
    if (entry->second.deadline <= now) {
      callbacks.push_back(std::move(entry->second.callback));
      entry = lookups_.erase(entry);
    } else {
      ++entry;
    }
  }
  for (LookupCallback& callback : callbacks) {
    callback(make_timeout_error());
  }
  while (!listings_.empty() && listings_.front().deadline <= now) {
    listings_.front().callback(make_timeout_error());
    listings_.pop_front();
  }
  start_deadline_timer();
}

void ConfigClient::handle_connection_closed(NodeId peer) {
  if (peer == replica_) {
    fail_over();
  }
}

void ConfigClient::fail_over() {
  count_probe("gateway.config_failover");
  switch_replica(get_next_replica(replica_));
  leader_ = NodeId::kNone;
  earliest_request_time_ = loop_.get_time() + failover_backoff_.take_delay(loop_.get_random());
  start_request_timer(0ns);
}

bool ConfigClient::is_replica(NodeId node) const {
  return std::ranges::find(replicas_, node) != replicas_.end();
}

NodeId ConfigClient::get_next_replica(NodeId replica) const {
  const auto index = std::ranges::find(replicas_, replica) - replicas_.begin();
  return replicas_[(index + 1) % std::ssize(replicas_)];
}

void ConfigClient::switch_replica(NodeId replica) {
  transport_.disconnect(std::exchange(replica_, replica));
  leader_time_ = loop_.get_time();
  is_request_in_flight_ = false;
  has_unsent_work_ = true;
  subscription_id_ = 0;
  resubscribe();
}

void ConfigClient::resubscribe() {
  changed_volumes_.clear();
  for (const auto& [volume, subscription] : subscriptions_) {
    changed_volumes_.insert(changed_volumes_.end(), volume);
  }
}

}  // namespace catena
