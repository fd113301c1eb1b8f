#include "config/gateways/gateway_directory.h"

#include <algorithm>
#include <ranges>

#include "config/metadata/record_prefetch.h"
#include "wire/codec.h"

namespace catena::config {
namespace {

// A removed gateway that has reported within this time has returned.
constexpr Duration kRemovedShardTimeout = 3s;
// These limits and kMaxCredentialBytes keep an update within kMaxMessageSize.
constexpr int kMaxVolumesPerUpdate = 1024;
constexpr std::size_t kMaxListingScanCount = 4096;
constexpr Duration kLightVolumeLifetime = 1500ms;  // More than the interval of the keep-alives.

}  // namespace

std::size_t GatewayDirectory::answer_request(NodeId gateway, const proto::GatewayRequest& request,
                                             double unix_time, bool is_leadership_unconfirmed,
                                             bool is_leadership_outdated) {
  Gateway& entry = gateways_[gateway];
  if (entry.subscription_id == 0) {
    entry.subscription_id = loop_.get_random() | 1U;
    known_gateways_.try_emplace(strip_shard(gateway));
  }
  if (const TimePoint now = loop_.get_time();
      request.has_light_volume() &&
      std::exchange(light_volume_expiry_time_, now + kLightVolumeLifetime) <= now) {
    send_empty_updates();
  }
  Update update;
  apply_subscriptions(gateway, request, update);
  entry.shard_count = request.shard_count();
  if (request.complete_subscription_id() == entry.subscription_id) {
    entry.report_time = loop_.get_time();
    const std::uint32_t shard_count = std::clamp(entry.shard_count, 1U, kMaxShardCount);
    last_reports_[gateway] = {loop_.get_time(), shard_count};
    const NodeId last_shard = make_node_id(Role::kGateway, get_number(gateway), shard_count - 1);
    std::erase_if(lost_shards_, [&](const auto& lost) {
      return lost.first == gateway ||
             (strip_shard(lost.first) == strip_shard(gateway) && lost.first > last_shard);
    });
  }
  for (const std::string& name : request.lookup_names()) {
    const auto named = state_.get_volume_names().find(name);
    // A volume exists for gateways from its first activation.
    if (named == state_.get_volume_names().end() ||
        state_.find_volume(named->second)->volume().epoch() == 0) {
      update.message.add_unknown_names(name);
    } else {
      add_volume(gateway, named->second, 0, update);
    }
  }
  for (const std::uint32_t id : request.host_queries()) {
    if (std::string host = find_host(NodeId{id}); !host.empty()) {
      (*update.message.mutable_gateway_hosts())[id] = std::move(host);
    }
  }
  update.message.set_unix_time(unix_time);
  if (const double time = state_.get_cluster().first_volume_time();
      time != 0 && time <= unix_time) {
    update.message.set_first_volume_age_ns(from_seconds(unix_time - time).count());
  }
  const std::size_t listed_count =
      request.has_listing() ? add_listing(request.listing(), update.message) : 0;
  entry.credentials_revision = request.credentials_revision();
  entry.reported_credentials_revision = request.credentials_revision();
  add_credentials(entry, update.message);
  update.message.set_request_id(request.request_id());
  update.message.set_is_leadership_unconfirmed(is_leadership_unconfirmed);
  update.message.set_is_leadership_outdated(is_leadership_outdated);
  send_update(gateway, update);
  return listed_count + request.lookup_names_size() + request.subscriptions_size() +
         update.message.credentials().credentials_size();
}

void GatewayDirectory::apply_subscriptions(NodeId gateway, const proto::GatewayRequest& request,
                                           Update& update) {
  for (const VolumeId volume : request.detached_volume_ids()) {
    if (gateways_[gateway].volumes.contains(volume)) {
      subscribe(gateway, volume).is_attached = false;
    }
  }
  for (const VolumeId volume : request.unsubscribed_volume_ids()) {
    if (gateways_[gateway].volumes.erase(volume) != 0) {
      unsubscribe(gateway, volume);
    }
  }
  for (const auto& subscription : request.subscriptions()) {
    Subscriber& subscriber = subscribe(gateway, subscription.volume_id());
    subscriber.expects_client = subscription.expects_client();
    subscriber.has_only_exports = subscription.has_only_exports();
    add_volume(gateway, subscription.volume_id(), subscription.revision(), update);
  }
  for (const VolumeId volume : request.attached_volume_ids()) {
    subscribe(gateway, volume).is_attached = true;
  }
}

void GatewayDirectory::reject_request(NodeId gateway, std::uint64_t request_id,
                                      Duration retry_after) {
  Update update;
  update.message.set_request_id(request_id);
  update.message.set_retry_after_ns(retry_after.count());
  send_update(gateway, update);
}

void GatewayDirectory::remove_gateway(NodeId gateway) {
  if (const auto entry = gateways_.extract(gateway)) {
    for (const VolumeId volume : entry.mapped().volumes) {
      const auto& subscriber =
          *std::ranges::find(subscribers_[volume], gateway, &Subscriber::gateway);
      if (subscriber.is_attached || subscriber.expects_client) {
        LostShard& lost = lost_shards_[gateway];
        lost.time = loop_.get_time();
        lost.volumes.insert(volume);
        if (!subscriber.has_only_exports) {
          lost.nbd_volumes.insert(volume);
        }
      }
      unsubscribe(gateway, volume);
    }
  }
}

void GatewayDirectory::publish_changes(std::span<const VolumeId> volumes) {
  std::map<NodeId, Update> updates;
  const auto prefetch = [this](std::span<const VolumeId> ids) {
    for (const VolumeId volume : ids) {
      subscribers_.prefetch(volume);
    }
    state_.prefetch_volumes(ids);
  };
  for_each_prefetched(volumes, std::identity(), prefetch, [&](VolumeId volume) {
    if (const auto entry = subscribers_.find(volume); entry != subscribers_.end()) {
      for (const Subscriber& subscriber : entry->second) {
        add_volume(subscriber.gateway, volume, 0, updates[subscriber.gateway]);
      }
    }
  });
  const std::uint64_t revision = state_.get_cluster().credentials_revision();
  if (std::exchange(published_credentials_revision_, revision) != revision) {
    for (auto& [id, gateway] : gateways_) {
      add_credentials(gateway, updates[id].message);
    }
  }
  for (auto& [gateway, update] : updates) {
    send_update(gateway, update);
  }
}

void GatewayDirectory::publish_missing_volumes() {
  std::vector<VolumeId> missing;
  for (const auto& [volume, subscribers] : subscribers_) {
    if (state_.find_volume(volume) == nullptr) {
      missing.push_back(volume);
    }
  }
  std::ranges::sort(missing);
  publish_changes(missing);
}

void GatewayDirectory::publish_leader(NodeId leader) {
  if (std::exchange(leader_, leader) == leader) {
    return;
  }
  leader_time_ = loop_.get_time();
  lost_shards_.clear();  // They may only have moved to the leader.
  send_empty_updates();
}

void GatewayDirectory::send_empty_updates() {
  for (const auto& [id, gateway] : gateways_) {
    Update update;
    send_update(id, update);
  }
}

std::vector<NodeId> GatewayDirectory::get_attached_gateways(VolumeId volume) const {
  return list_subscribers(volume, &Subscriber::is_attached);
}

std::vector<NodeId> GatewayDirectory::list_expecting_gateways(VolumeId volume) const {
  return list_subscribers(volume, &Subscriber::expects_client);
}

std::vector<NodeId> GatewayDirectory::list_subscribers(VolumeId volume,
                                                       bool Subscriber::* flag) const {
  std::vector<NodeId> attached;
  if (const auto entry = subscribers_.find(volume); entry != subscribers_.end()) {
    for (const Subscriber& subscriber : entry->second) {
      const NodeId gateway = strip_shard(subscriber.gateway);
      if (subscriber.*flag && std::ranges::count(attached, gateway) == 0) {
        attached.push_back(gateway);
      }
    }
  }
  return attached;
}

std::vector<NodeId> GatewayDirectory::list_lost_gateways(VolumeId volume, TimePoint time,
                                                         bool counts_exports) const {
  std::vector<NodeId> gateways;
  for (const auto& [shard, lost] : lost_shards_) {
    if (lost.time >= time && (counts_exports ? lost.volumes : lost.nbd_volumes).contains(volume) &&
        state_.get_gateways().contains(strip_shard(shard))) {
      gateways.push_back(strip_shard(shard));
    }
  }
  return gateways;
}

std::string GatewayDirectory::find_host(NodeId gateway) const {
  if (const auto known = known_gateways_.find(gateway);
      known != known_gateways_.end() && !known->second.empty()) {
    return known->second;
  }
  const auto record = state_.get_gateways().find(gateway);
  return record == state_.get_gateways().end() ? "" : record->second.host();
}

std::optional<NodeId> GatewayDirectory::find_client_shard(NodeId gateway, VolumeId volume) const {
  if (const auto entry = subscribers_.find(volume); entry != subscribers_.end()) {
    for (const Subscriber& subscriber : entry->second) {
      if (strip_shard(subscriber.gateway) == gateway &&
          (subscriber.is_attached || subscriber.expects_client)) {
        return subscriber.gateway;
      }
    }
  }
  return std::nullopt;
}

std::vector<NodeId> GatewayDirectory::list_shards() const {
  const auto shards = std::views::keys(gateways_);
  return {shards.begin(), shards.end()};
}

std::vector<NodeId> GatewayDirectory::list_subscribed_shards(VolumeId volume) const {
  std::vector<NodeId> shards;
  if (const auto entry = subscribers_.find(volume); entry != subscribers_.end()) {
    for (const Subscriber& subscriber : entry->second) {
      shards.push_back(subscriber.gateway);
    }
  }
  return shards;
}

std::uint32_t GatewayDirectory::count_shards(NodeId gateway) const {
  std::uint32_t shard_count = 1;
  for (std::uint32_t shard = 0; shard < kMaxShardCount; ++shard) {
    if (const auto entry = gateways_.find(make_node_id(Role::kGateway, get_number(gateway), shard));
        entry != gateways_.end()) {
      shard_count = std::max(shard_count, entry->second.shard_count);
    }
  }
  return shard_count;
}

std::vector<NodeId> GatewayDirectory::list_unreported_gateways(TimePoint time) const {
  return list_gateways_behind([time](const Gateway& shard) { return shard.report_time < time; });
}

bool GatewayDirectory::may_have_client(NodeId gateway) const {
  const auto has_client = [&](const auto& entry) {
    return strip_shard(entry.first) == gateway &&
           std::ranges::any_of(entry.second.volumes, [&](VolumeId volume) {
             const auto& subscriber =
                 *std::ranges::find(subscribers_.at(volume), entry.first, &Subscriber::gateway);
             return subscriber.is_attached || subscriber.expects_client;
           });
  };
  return !has_reported_since(gateway, leader_time_) || std::ranges::any_of(gateways_, has_client) ||
         std::ranges::any_of(lost_shards_,
                             [&](const auto& lost) { return strip_shard(lost.first) == gateway; });
}

bool GatewayDirectory::has_reported_since(NodeId gateway, TimePoint time) const {
  std::uint32_t shard_count = 1;
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    const auto report =
        last_reports_.find(make_node_id(Role::kGateway, get_number(gateway), shard));
    if (report == last_reports_.end() || report->second.time < time) {
      return false;
    }
    shard_count = report->second.shard_count;
  }
  return true;
}

std::vector<NodeId> GatewayDirectory::list_outdated_gateways(std::uint64_t revision) const {
  const auto is_behind = [revision](const Gateway& shard) {
    return shard.reported_credentials_revision < revision;
  };
  std::vector<NodeId> outdated = list_gateways_behind(is_behind);
  // A new gateway serves clients before its record is committed.
  for (const auto& [id, shard] : gateways_) {
    const NodeId gateway = strip_shard(id);
    // The kernel of a removed gateway that hangs keeps its connections open.
    const bool is_removed = std::ranges::count(state_.get_cluster().removed_gateways(),
                                               std::to_underlying(gateway)) != 0 &&
                            shard.report_time &&
                            loop_.get_time() - *shard.report_time >= kRemovedShardTimeout;
    if (!state_.get_gateways().contains(gateway) && !is_removed && is_behind(shard) &&
        std::ranges::count(outdated, gateway) == 0) {
      outdated.push_back(gateway);
    }
  }
  std::ranges::sort(outdated);
  return outdated;
}

std::vector<NodeId> GatewayDirectory::list_gateways_behind(
    absl::FunctionRef<bool(const Gateway&)> is_behind) const {
  std::vector<NodeId> unreported;
  for (const auto& [id, record] : state_.get_gateways()) {
    if (is_gateway_behind(id, is_behind)) {
      unreported.push_back(id);
    }
  }
  return unreported;
}

bool GatewayDirectory::is_gateway_behind(NodeId gateway,
                                         absl::FunctionRef<bool(const Gateway&)> is_behind) const {
  std::uint32_t shard_count = 1;
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    const auto entry = gateways_.find(make_node_id(Role::kGateway, get_number(gateway), shard));
    if (entry == gateways_.end() || is_behind(entry->second)) {
      return true;
    }
    shard_count = entry->second.shard_count;
  }
  return false;
}

GatewayDirectory::Subscriber& GatewayDirectory::subscribe(NodeId gateway, VolumeId volume) {
  auto& subscribers = subscribers_[volume];
  if (gateways_[gateway].volumes.insert(volume).second) {
    return subscribers.emplace_back(Subscriber{gateway});
  }
  return *std::ranges::find(subscribers, gateway, &Subscriber::gateway);
}

void GatewayDirectory::unsubscribe(NodeId gateway, VolumeId volume) {
  auto& subscribers = subscribers_[volume];
  subscribers.erase(std::ranges::find(subscribers, gateway, &Subscriber::gateway));
  if (subscribers.empty()) {
    subscribers_.erase(volume);
  }
}

void GatewayDirectory::add_volume(NodeId gateway, VolumeId volume, std::uint64_t known_revision,
                                  Update& update) {
  if (update.volume_count >= kMaxVolumesPerUpdate) {
    Update part{.volume_bytes = std::exchange(update.volume_bytes, {})};
    update.volume_count = 0;
    send_update(gateway, part);
  }
  const auto append_volume = [&](const proto::Volume& record) {
    append_message_field(update.volume_bytes, proto::GatewayUpdate::kVolumesFieldNumber, record);
    ++update.volume_count;
  };
  if (const proto::VolumeRecord* record = state_.find_volume(volume)) {
    if (record->volume().revision() > known_revision) {
      append_volume(record->volume());
    }
  } else if (state_.is_purged(volume)) {
    proto::Volume deleted;
    deleted.mutable_spec()->set_id(volume);
    deleted.set_is_deleted(true);
    deleted.set_revision(state_.get_cluster().revision());
    append_volume(deleted);
  }
}

std::size_t GatewayDirectory::add_listing(const proto::GatewayRequest::Listing& listing,
                                          proto::GatewayUpdate& update) const {
  const auto& names = state_.get_volume_names();
  auto named = names.upper_bound(listing.after_name());
  std::size_t scan_count = 0;
  // The gateway continues after the last name, so a page that is not the last has at least one.
  for (; named != names.end() &&
         (scan_count < kMaxListingScanCount || update.listed_volumes().empty());
       ++named, ++scan_count) {
    const proto::Volume& volume = state_.find_volume(named->second)->volume();
    if (volume.epoch() != 0 && !volume.spec().is_hidden() &&
        (listing.tenant().empty() || listing.tenant() == volume.spec().tenant())) {
      *update.add_listed_volumes() = volume.spec();
    }
  }
  update.set_is_listing_complete(named == names.end());
  return scan_count;
}

void GatewayDirectory::add_credentials(Gateway& gateway, proto::GatewayUpdate& update) const {
  const std::uint64_t revision = state_.get_cluster().credentials_revision();
  if (revision <= gateway.credentials_revision) {
    return;
  }
  const std::uint64_t base_revision = std::exchange(gateway.credentials_revision, revision);
  proto::GatewayUpdate::Credentials& message = *update.mutable_credentials();
  message.set_revision(revision);
  const auto changed_tenants = state_.list_changed_tenants(base_revision);
  if (!changed_tenants) {
    for (const auto& [name, tenant] : state_.get_tenants()) {
      message.mutable_credentials()->MergeFrom(tenant.credentials());
    }
    return;
  }
  message.set_base_revision(base_revision);
  for (const std::string& name : *changed_tenants) {
    message.add_changed_tenants(name);
    if (const auto tenant = state_.get_tenants().find(name); tenant != state_.get_tenants().end()) {
      message.mutable_credentials()->MergeFrom(tenant->second.credentials());
    }
  }
}

void GatewayDirectory::send_update(NodeId gateway, Update& update) {
  update.message.set_leader(std::to_underlying(leader_));
  update.message.set_zone_format(to_number(state_.get_format()));
  update.message.set_is_backlogged(is_backlogged_);
  update.message.set_activity_interval_ns(activity_interval_.count());
  const TimePoint now = loop_.get_time();
  update.message.mutable_sharing()->set_has_light_volume(now < light_volume_expiry_time_);
  update.message.mutable_sharing()->set_clock_ns(now.time_since_epoch().count());
  if (const auto entry = gateways_.find(gateway); entry != gateways_.end()) {
    update.message.set_subscription_id(entry->second.subscription_id);
  }
  update.message.AppendToString(&update.volume_bytes);
  transport_.send(gateway, Lane::kBulk, MessageType::kGatewayUpdate, to_bytes(update.volume_bytes));
}

}  // namespace catena::config
