#include "gateway/gateway.h"

#include <algorithm>
#include <ranges>

#include "base/block.h"
#include "base/probe.h"
#include "gateway/volume_attachment.h"
#include "gateway/volume_client.h"
#include "wire/codec.h"
#include "wire/export_name.h"

namespace catena {
namespace {

constexpr Duration kConfigTimeout = 10s;
// Even a cached name is looked up, because its volume may just have been resized or replaced.
constexpr Duration kCachedLookupTimeout = 200ms;
constexpr Duration kEvictionInterval = 1min;
constexpr Duration kCacheLifetime = 1h;

Buffer allocate_zeroes() {
  Buffer zeroes = Buffer::allocate(kMaxTransferBlockCount * kBlockSize);
  std::ranges::fill(zeroes.get_bytes(), std::byte{0});
  return zeroes;
}

// Refuses a plain name to a client that may have used an earlier volume of that name. It applies
// if the gateway has no record of that, in `store`.
Status check_name_history(const proto::VolumeSpec& spec, const proto::ClientIdentity& identity,
                          const ClientStore& store) {
  const double store_time = store.get_start_time();
  const proto::NameHistory& history = spec.name_history();
  const bool has_credential = !identity.tenant().empty();
  const bool may_be_unrecorded =
      identity.start_time() < history.reuse_time() &&
      std::max(identity.start_time(), history.first_use_time()) < store_time;
  const bool may_be_forgotten =
      (store.has_lost_records() ||
       (identity.start_time() != 0 && history.zone_start_time() < store_time)) &&
      identity.start_time() < std::min(history.rebuild_time(), store_time);
  if (may_be_unrecorded || may_be_forgotten || (history.has_other_tenant() && !has_credential)) {
    count_probe("gateway.reused_name_refused");
    return make_error(ErrorCode::kFailedPrecondition,
                      "this client may expect a deleted volume of that name; open the pinned name "
                      "'{}'",
                      format_export_name(spec.name(), spec.id()));
  }
  return {};
}

// Returns whether `identity` may already have been told a size of the volume.
bool may_be_reconnecting(VolumeClient& client, const proto::ClientIdentity& identity) {
  return client.get_clients().is_bound(identity) &&
         (identity.start_id() == 0 ||
          std::ranges::any_of(client.get_clients().get_sessions(), [&](const auto& session) {
            return session.record.identity().start_id() == identity.start_id();
          }));
}

}  // namespace

Gateway::Gateway(EventLoop& loop, Transport& transport, ClientStore& client_store,
                 GatewayOptions options)
    : credentials_callback_(std::move(options.credentials_callback)),
      certificate_expiry_time_(options.certificate_expiry_time),
      take_refused_identities_(std::move(options.take_refused_identities)),
      monitor_(loop, transport,
               [this](const proto::HealthReport& report) { config_.report_health(report); }),
      context_{loop, transport, monitor_, client_store, options.node, allocate_zeroes()},
      config_(loop, transport, std::move(options.config_replicas), *this, options.shard_count),
      progress_timer_(loop),
      eviction_timer_(loop) {
  transport.set_handler(this);
  restore_sessions();
  evict_unused_volumes();
}

Gateway::~Gateway() = default;

// The saved chain may be outdated, like that of a gateway that was cut off. Without one, requests
// wait for the config service.
void Gateway::restore_sessions() {
  std::vector<proto::ClientRecord> records = context_.client_store.load_records();
  // No client may be told a smaller size than before.
  std::ranges::stable_sort(records, std::greater(), [](const proto::ClientRecord& record) {
    return record.volume().size_bytes();
  });
  for (const proto::ClientRecord& record : records) {
    VolumeClient* client = find_client(record.volume().id());
    if (client == nullptr) {
      proto::Volume volume;
      *volume.mutable_spec() = record.volume();
      volume.mutable_spec()->set_is_read_only(false);
      volume = context_.client_store.load_volume(volume.spec().id()).value_or(volume);
      volume.mutable_spec()->set_size_bytes(
          std::max(volume.spec().size_bytes(), record.volume().size_bytes()));
      volume.clear_revision();
      client = &add_client(volume);
      client->mark_restored();
    }
    volume_ids_[record.volume().name()].insert(record.volume().id());
    client->restore_session(record);
  }
}

void Gateway::find_volume(const std::string& name, const proto::ClientIdentity& identity,
                          LookupCallback callback) {
  const bool is_pinned = identity.pinned_volume_id() != 0;
  const bool is_cached = find_bound_client(name, identity) != nullptr ||
                         (!is_pinned && find_newest_client(name, identity) != nullptr);
  config_.look_up_volume(
      name, identity.tenant(), is_cached ? kCachedLookupTimeout : kConfigTimeout,
      ConfigClient::FollowerAnswer::kIsUnavailable,
      [this, name, identity, callback = std::move(callback)](Status status) mutable {
        // The chain knows the current size. If it does not answer either, only a client that
        // reconnects gets the cached one.
        if (VolumeClient* bound = find_bound_client(name, identity);
            is_retryable(status) && bound != nullptr && !bound->is_deleted()) {
          const bool is_new = !may_be_reconnecting(*bound, identity);
          if (is_new || bound->has_chain()) {
            confirm_cached_volume(*bound, name, identity,
                                  is_new ? kConfigTimeout : kCachedLookupTimeout,
                                  std::move(callback));
            return;
          }
        }
        Result<proto::VolumeSpec> spec = resolve_name(name, identity, std::move(status));
        VolumeClient* cached = find_newest_client(name, identity);
        if (is_retryable(spec) && identity.pinned_volume_id() == 0 && cached != nullptr) {
          confirm_cached_volume(*cached, name, identity, kConfigTimeout, std::move(callback));
        } else {
          callback(std::move(spec));
        }
      });
}

// A name is not reused while the chain of its previous volume works. An answer of the chain
// therefore confirms a cached name, as one of the config leader does.
void Gateway::confirm_cached_volume(VolumeClient& client, const std::string& name,
                                    const proto::ClientIdentity& identity, Duration timeout,
                                    LookupCallback callback) {
  count_probe("gateway.cached_volume_probed");
  const auto finish_lookup = std::make_shared<ConfigClient::LookupCallback>(
      [this, name, identity, callback = std::move(callback)](Status status) mutable {
        if (callback) {
          std::exchange(callback, nullptr)(resolve_name(name, identity, std::move(status)));
        }
      });
  client.probe_chain(finish_lookup);
  config_.look_up_volume(name, identity.tenant(), timeout, ConfigClient::FollowerAnswer::kIsIgnored,
                         [finish_lookup](Status status) { (*finish_lookup)(std::move(status)); });
}

Result<proto::VolumeSpec> Gateway::resolve_name(const std::string& name,
                                                const proto::ClientIdentity& identity,
                                                Status lookup_status) const {
  VolumeClient* client = find_bound_client(name, identity);
  if (client == nullptr) {
    CATENA_RETURN_IF_ERROR(lookup_status);
    client = identity.pinned_volume_id() == 0 ? find_newest_client(name, identity) : nullptr;
    if (client == nullptr) {
      return make_error(ErrorCode::kNotFound, "volume is deleted");
    }
    CATENA_RETURN_IF_ERROR(check_name_history(client->get_spec(), identity, context_.client_store));
  } else if (is_retryable(lookup_status) && !may_be_reconnecting(*client, identity)) {
    return std::unexpected(std::move(lookup_status).error());
  }
  return client->get_clients().describe_volume(identity);
}

// Returns the volume that `identity` names by its id, or that it is attached to under `name`.
VolumeClient* Gateway::find_bound_client(const std::string& name,
                                         const proto::ClientIdentity& identity) const {
  const auto entry = volume_ids_.find(name);
  if (entry == volume_ids_.end()) {
    return nullptr;
  }
  const VolumeId pinned_id = identity.pinned_volume_id();
  for (const VolumeId volume : entry->second) {
    VolumeClient& client = *clients_.at(volume);
    if (!is_visible_to(client.get_spec(), identity.tenant()) ||
        can_defer_binding(client, identity)) {
      continue;
    }
    if ((volume == pinned_id && client.has_chain()) ||
        ((volume == pinned_id || pinned_id == 0) && client.get_clients().is_bound(identity))) {
      return &client;
    }
  }
  return nullptr;
}

// Returns whether `identity` may negotiate the successor of a deleted volume, because its first
// request will show whether it is a client of the deleted one. QEMU could not continue with a
// smaller or a read-only export.
bool Gateway::can_defer_binding(VolumeClient& client, const proto::ClientIdentity& identity) const {
  if (!client.is_deleted() || !is_anonymous(identity) || is_pinned(identity)) {
    return false;
  }
  const VolumeClient* successor = find_newest_client(client.get_spec().name(), identity);
  return successor != nullptr && !successor->get_spec().is_read_only() &&
         successor->get_spec().size_bytes() >= client.get_spec().size_bytes() &&
         !client.get_clients().list_cookie_bases(identity).contains(0);
}

VolumeClient* Gateway::find_newest_client(const std::string& name,
                                          const proto::ClientIdentity& identity) const {
  const auto entry = volume_ids_.find(name);
  if (entry == volume_ids_.end()) {
    return nullptr;
  }
  for (const VolumeId volume : std::views::reverse(entry->second)) {
    if (VolumeClient* client = find_client(volume);
        client->get_spec().name() == name && !client->is_deleted()) {
      return client->has_chain() && is_visible_to(client->get_spec(), identity.tenant()) ? client
                                                                                         : nullptr;
    }
  }
  return nullptr;
}

void Gateway::list_volumes(const std::string& tenant, ListCallback callback) {
  config_.list_volumes(tenant, kConfigTimeout, std::move(callback));
}

std::unique_ptr<Attachment> Gateway::attach_volume(VolumeId volume,
                                                   const proto::ClientIdentity& identity) {
  VolumeClient* client = find_client(volume);
  if (client == nullptr || (client->is_deleted() && !client->get_clients().is_bound(identity))) {
    return nullptr;
  }
  std::set<std::uint64_t> deleted_cookie_bases;
  for (const VolumeId other_volume : volume_ids_[client->get_spec().name()]) {
    if (VolumeClient& other = *clients_.at(other_volume);
        other.is_deleted() && !client->is_deleted() && !is_pinned(identity)) {
      deleted_cookie_bases.merge(other.get_clients().list_cookie_bases(identity));
    }
  }
  return std::make_unique<VolumeAttachment>(context_.loop, *client,
                                            client->get_clients().add_connection(identity),
                                            std::move(deleted_cookie_bases));
}

VolumeClient* Gateway::find_client(VolumeId volume) const {
  const auto entry = clients_.find(volume);
  return entry == clients_.end() ? nullptr : entry->second.get();
}

void Gateway::handle_message(NodeId sender, Lane /*lane*/, MessageType type, Buffer body) {
  if (get_role(sender) == Role::kStorage) {
    monitor_.get_peers().handle_message(sender, type, body);
    handle_storage_message(sender, type, std::move(body));
  } else if (get_role(sender) == Role::kConfig && type == MessageType::kLeaseRevocation) {
    const auto revocation = body.take_value<LeaseRevocation>();
    if (VolumeClient* client = revocation ? find_client(revocation->volume) : nullptr) {
      client->handle_lease_revocation(sender, *revocation);
    }
  } else if (get_role(sender) == Role::kConfig && type == MessageType::kCommitQuery) {
    if (auto query = body.take_value<CommitQuery>()) {
      if (const VolumeClient* client = find_client(query->volume)) {
        std::tie(query->commit_epoch, query->commit_index) = client->get_commit_position();
      }
      context_.transport.send(sender, Lane::kBulk, MessageType::kCommitQueryReply,
                              get_object_bytes(*query));
    }
  } else if (get_role(sender) == Role::kConfig && type == MessageType::kGatewayUpdate) {
    if (const auto update = parse_protobuf<proto::GatewayUpdate>(body)) {
      config_.handle_update(sender, *update);
    }
  } else if (get_role(sender) == Role::kConfig && type == MessageType::kHealthPolicy) {
    if (const auto policy = parse_protobuf<proto::HealthPolicy>(body)) {
      monitor_.set_policy(*policy);
      check_progress();
    }
  }
}

void Gateway::handle_storage_message(NodeId sender, MessageType type, Buffer body) {
  if (type == MessageType::kWriteReply) {
    const auto reply = body.take_value<WriteReply>();
    if (VolumeClient* client = reply ? find_client(reply->volume) : nullptr) {
      client->handle_write_reply(*reply);
    }
  } else if (type == MessageType::kReadReply) {
    const auto reply = body.take_value<ReadReply>();
    if (VolumeClient* client = reply ? find_client(reply->volume) : nullptr) {
      client->handle_read_reply(sender, *reply, std::move(body));
    }
  } else if (type == MessageType::kRevocationExchange) {
    if (const auto message = parse_protobuf<proto::RevocationExchange>(body)) {
      handle_revocations(sender, *message);
    }
  } else if (type == MessageType::kChainUpdate) {
    const auto record = parse_protobuf<proto::Volume>(body);
    if (record && clients_.contains(record->spec().id())) {
      count_probe("gateway.chain_update_from_server");
      handle_volume(*record);
    }
  }
}

void Gateway::handle_connection_closed(NodeId peer, Lane lane) {
  if (get_role(peer) == Role::kConfig) {
    config_.handle_connection_closed(peer);
  } else if (lane == Lane::kData && monitor_.get_peers().handle_connection_closed(peer)) {
    for (const VolumeId volume : busy_volumes_) {
      clients_.at(volume)->handle_connection_closed(peer);
    }
  }
}

void Gateway::handle_zone_format(Format format) {
  if (format > context_.zone_format) {
    context_.zone_format = format;
    context_.client_store.save_zone_format(format);
  }
}

void Gateway::handle_volume(const proto::Volume& record) {
  if (record.members_size() > kMaxChainLength) {
    return;
  }
  if (VolumeClient* client = find_client(record.spec().id())) {
    client->update_record(record);
    volume_ids_[client->get_spec().name()].insert(record.spec().id());
  } else if (!record.is_deleted()) {
    add_client(record);
  }
}

VolumeClient& Gateway::add_client(const proto::Volume& record) {
  const VolumeId volume = record.spec().id();
  clients_[volume] = std::make_unique<VolumeClient>(context_, config_, record, [this, volume] {
    busy_volumes_.push_back(volume);
    start_progress_timer();
  });
  volume_ids_[record.spec().name()].insert(volume);
  config_.subscribe(volume, record.revision());
  return *clients_.at(volume);
}

void Gateway::handle_credentials(const proto::GatewayUpdate::Credentials& credentials) {
  credentials_revision_ = credentials.revision();
  proto::GatewayUpdate::Credentials update = credentials;
  RevocationLog::Revocations later_revocations;
  relayed_revocations_.copy_after(credentials_revision_, later_revocations);
  for (const proto::Revocation& revocation : later_revocations) {
    update.add_revoked_identities(revocation.identity());
  }
  update.set_may_lack_revocations(!relayed_revocations_.is_complete_after(credentials_revision_));
  if (credentials_callback_) {
    credentials_callback_(update);
  }
}

void Gateway::handle_revocations(NodeId server, const proto::RevocationExchange& message) {
  const std::uint64_t known_revision =
      std::max(credentials_revision_, relayed_revocations_.get_highest_revision());
  if (message.revision() <= known_revision) {
    return;
  }
  if (message.revocations().empty()) {
    proto::RevocationExchange request;
    request.set_revision(known_revision);
    send_protobuf(context_.transport, server, Lane::kData, MessageType::kRevocationExchange,
                  request);
    return;
  }
  count_probe("gateway.revocation_relayed");
  relayed_revocations_.add_revocations(message.revocations());
  proto::GatewayUpdate::Credentials unchanged;
  unchanged.set_revision(credentials_revision_);
  unchanged.set_base_revision(credentials_revision_);
  handle_credentials(unchanged);
}

void Gateway::collect_activity(Duration interval, proto::GuestReport& report) {
  monitor_.get_peers().send_report();
  report.set_certificate_expiry_time(certificate_expiry_time_);
  if (take_refused_identities_) {
    for (const std::string& identity : take_refused_identities_()) {
      report.add_refused_identities(identity);
    }
  }
  for (const auto& [volume, client] : clients_) {
    client->collect_activity(interval, report);
  }
  // The order of `clients_` differs between runs of one simulation.
  std::sort(
      report.mutable_volumes()->pointer_begin(), report.mutable_volumes()->pointer_end(),
      [](const auto* left, const auto* right) { return left->volume_id() < right->volume_id(); });
}

void Gateway::start_progress_timer() {
  if (!progress_timer_.is_running() && !busy_volumes_.empty()) {
    progress_timer_.start(monitor_.get_peers().get_tick_interval(), [this] { check_progress(); });
  }
}

void Gateway::check_progress() {
  const TimePoint now = context_.loop.get_time();
  std::erase_if(busy_volumes_,
                [&](VolumeId volume) { return !clients_.at(volume)->check_progress(now); });
  start_progress_timer();
}

void Gateway::evict_unused_volumes() {
  const TimePoint now = context_.loop.get_time();
  absl::erase_if(clients_, [&](const auto& entry) {
    const auto& [volume, client] = entry;
    if (client->get_unused_since() > now - (client->is_deleted() ? 0ns : kCacheLifetime)) {
      return false;
    }
    config_.unsubscribe(volume);
    return true;
  });
  for (auto& [name, volumes] : volume_ids_) {
    absl::erase_if(volumes, [this](VolumeId volume) { return !clients_.contains(volume); });
  }
  absl::erase_if(volume_ids_, [](const auto& entry) { return entry.second.empty(); });
  eviction_timer_.start(kEvictionInterval, [this] { evict_unused_volumes(); });
}

}  // namespace catena
