#include "gateway/config_client.h"

#include <algorithm>

#include "base/probe.h"
#include "wire/codec.h"

namespace catena {
namespace {

constexpr Duration kRequestTimeout = 800ms;
// Detects a silent replica, which would otherwise withhold deletions and revocations.
constexpr Duration kKeepAliveInterval = 1s;
constexpr Duration kDeadlineCheckInterval = 50ms;
constexpr Duration kMaxRetryAfter = 10s;
// A follower may not have learned of a volume that was just created.
constexpr Duration kFollowerLag = 1s;
constexpr Duration kLookupRetryInterval = 50ms;
// A replica that knows no leader may be cut off from the others, and its records may be stale.
constexpr Duration kLeaderTimeout = 10s;
constexpr Duration kUrgentLeaderTimeout = 600ms;
constexpr int kMaxBatchSize = 4096;

std::unexpected<Error> make_timeout_error() {
  return make_error(ErrorCode::kUnavailable, "no config replica answered");
}

}  // namespace

ConfigClient::ConfigClient(EventLoop& loop, Transport& transport, std::vector<NodeId> replicas,
                           Handler& handler)
    : loop_(loop),
      transport_(transport),
      replicas_(std::move(replicas)),
      handler_(handler),
      request_id_(loop.get_random() / 2),
      failover_backoff_(10ms, 400ms),
      poll_backoff_(5ms, kKeepAliveInterval),
      request_timer_(loop),
      deadline_timer_(loop) {
  CATENA_CHECK(!replicas_.empty(), "a gateway needs at least one config replica");
  replica_ = replicas_[loop.get_random() % replicas_.size()];
  leader_time_ = earliest_request_time_ = loop.get_time();
  schedule_request();
}

void ConfigClient::look_up_volume(const std::string& name, Duration timeout,
                                  LookupCallback callback) {
  const TimePoint now = loop_.get_time();
  lookups_.emplace(name, Lookup{now, now + timeout, std::move(callback)});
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

void ConfigClient::report_stall(proto::StalledVolume report) {
  const VolumeId volume = report.volume_id();
  stall_reports_[volume] = std::move(report);
  schedule_request();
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

void ConfigClient::select_replica() {
  if (leader_ == NodeId::kNone) {
    const bool is_urgent = !stall_reports_.empty() || !lookups_.empty();
    if (loop_.get_time() - leader_time_ >= (is_urgent ? kUrgentLeaderTimeout : kLeaderTimeout)) {
      count_probe("gateway.config_replica_without_leader");
      switch_replica(get_next_replica());
    }
  } else if (leader_ != replica_ && transport_.connect(leader_, Lane::kBulk)) {
    switch_replica(leader_);
  }
}

void ConfigClient::send_request() {
  select_replica();
  proto::GatewayRequest request;
  request.set_request_id(++request_id_);
  request.set_credentials_revision(credentials_revision_);
  has_unsent_work_ = false;
  add_lookups(request);
  add_subscription_changes(request);
  add_listing(request);
  for (auto& [volume, report] : std::exchange(stall_reports_, {})) {
    *request.add_stalled_volumes() = std::move(report);
  }
  send_protobuf(transport_, replica_, Lane::kBulk, MessageType::kGatewayRequest, request);
  is_request_in_flight_ = true;
  request_timer_.start(kRequestTimeout, [this] { fail_over(); });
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
  while (!changed_volumes_.empty() && unconfirmed_volumes_.size() < kMaxBatchSize) {
    const VolumeId volume = changed_volumes_.extract(changed_volumes_.begin()).value();
    unconfirmed_volumes_.push_back(volume);
    const auto entry = subscriptions_.find(volume);
    if (entry == subscriptions_.end()) {
      request.add_detached_volume_ids(volume);
      request.add_unsubscribed_volume_ids(volume);
      continue;
    }
    auto& subscription = *request.add_subscriptions();
    subscription.set_volume_id(volume);
    subscription.set_revision(entry->second.revision);
    if (entry->second.is_attached) {
      request.add_attached_volume_ids(volume);
    } else {
      request.add_detached_volume_ids(volume);
    }
  }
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

void ConfigClient::handle_update(NodeId sender, const proto::GatewayUpdate& update) {
  apply_update(update);
  if (sender != replica_) {
    return;
  }
  set_leader(NodeId{update.leader()});
  if (is_request_in_flight_ && update.request_id() == request_id_) {
    handle_reply(update);
  }
}

void ConfigClient::set_leader(NodeId leader) {
  if (std::ranges::find(replicas_, leader) == replicas_.end()) {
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
  for (const proto::Volume& volume : update.volumes()) {
    if (const auto entry = subscriptions_.find(volume.spec().id()); entry != subscriptions_.end()) {
      entry->second.revision = std::max(entry->second.revision, volume.revision());
    }
    handler_.handle_volume(volume);
  }
  if (update.has_credentials() && update.credentials().revision() > credentials_revision_) {
    credentials_revision_ = update.credentials().revision();
    handler_.handle_credentials(update.credentials());
  }
}

void ConfigClient::handle_reply(const proto::GatewayUpdate& reply) {
  const TimePoint now = loop_.get_time();
  failover_backoff_.reset();
  if (reply.retry_after_ns() != 0) {
    count_probe("gateway.config_retry_after");
    earliest_request_time_ =
        now + Duration(std::min<std::uint64_t>(reply.retry_after_ns(), kMaxRetryAfter.count()));
    changed_volumes_.insert(unconfirmed_volumes_.begin(), unconfirmed_volumes_.end());
    has_unsent_work_ = true;
  } else {
    const std::uint64_t previous_id = std::exchange(subscription_id_, reply.subscription_id());
    if (previous_id != 0 && previous_id != subscription_id_) {
      count_probe("gateway.subscriptions_lost");
      resubscribe();
    }
    for (const proto::Volume& volume : reply.volumes()) {
      if (!volume.is_deleted()) {
        finish_lookups(volume.spec().name(), {}, now);
      }
    }
    for (const std::string& name : reply.unknown_names()) {
      finish_lookups(name, make_error(ErrorCode::kNotFound, "volume does not exist"),
                     leader_ == replica_ ? now : now - kFollowerLag);
    }
    continue_listing(reply);
  }
  is_request_in_flight_ = false;
  has_unsent_work_ = has_unsent_work_ || !changed_volumes_.empty() || !listings_.empty();
  start_request_timer(has_unsent_work_ ? 0ns : take_poll_delay());
}

Duration ConfigClient::take_poll_delay() {
  if (!lookups_.empty()) {
    return kLookupRetryInterval;
  }
  return leader_ == replica_ ? kKeepAliveInterval : poll_backoff_.take_delay(loop_.get_random());
}

void ConfigClient::finish_lookups(const std::string& name, const Status& status,
                                  TimePoint max_start_time) {
  std::vector<LookupCallback> callbacks;
  for (auto entry = lookups_.lower_bound(name); entry != lookups_.end() && entry->first == name;) {
    if (entry->second.request_id == request_id_ && entry->second.start_time <= max_start_time) {
      callbacks.push_back(std::move(entry->second.callback));
      entry = lookups_.erase(entry);
    } else {
      ++entry;
    }
  }
  for (LookupCallback& callback : callbacks) {
    callback(status);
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
  switch_replica(get_next_replica());
  leader_ = NodeId::kNone;
  is_request_in_flight_ = false;
  has_unsent_work_ = true;
  earliest_request_time_ = loop_.get_time() + failover_backoff_.take_delay(loop_.get_random());
  start_request_timer(0ns);
}

NodeId ConfigClient::get_next_replica() const {
  const auto index = std::ranges::find(replicas_, replica_) - replicas_.begin();
  return replicas_[(index + 1) % std::ssize(replicas_)];
}

void ConfigClient::switch_replica(NodeId replica) {
  leader_time_ = loop_.get_time();
  transport_.disconnect(std::exchange(replica_, replica));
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
