#include "gateway/gateway.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/block.h"
#include "base/probe.h"
#include "base/version.h"
#include "gateway/clone_attachment.h"
#include "gateway/credential_uses.h"
#include "gateway/flatten_step.h"
#include "gateway/parent_reader.h"
#include "gateway/snapshot_attachment.h"
#include "gateway/volume_attachment.h"
#include "gateway/volume_client.h"
#include "wire/codec.h"
#include "wire/export_name.h"
#include "wire/nvme_export.h"
#include "wire/write_codec.h"

namespace catena {
namespace {

constexpr Duration kConfigTimeout = 10s;
// Below the time after which the NBD server closes a negotiation, so that the client gets a cause.
constexpr Duration kLookupTimeout = 25s;
// Even a cached name is looked up, because its volume may just have been resized or replaced.
constexpr Duration kCachedLookupTimeout = 200ms;
constexpr Duration kEvictionInterval = 1min;
constexpr Duration kCacheLifetime = 1h;
constexpr Duration kRefreshInterval = 5s;
// The saved credentials apply if the config service has sent none by then. The servers of the
// restored volumes have meanwhile relayed the later revocations.
constexpr Duration kSavedCredentialsDelay = 2s;
// Above any volume's or snapshot's name. It bounds the size of a request to the config service.
constexpr std::size_t kMaxNameSize = 512;

// Protobuf drops a whole message if one of its strings is not UTF-8.
bool is_valid_name(const std::string& name) {
  return !name.empty() && name.size() <= kMaxNameSize &&
         std::ranges::all_of(name, [](char byte) { return byte >= ' ' && byte <= '~'; });
}

Buffer allocate_zeroes() {
  Buffer zeroes = Buffer::allocate(kMaxTransferBlockCount * kBlockSize);
  std::ranges::fill(zeroes.get_bytes(), std::byte{0});
  return zeroes;
}

}  // namespace

Gateway::Gateway(EventLoop& loop, Transport& transport, ClientStore& client_store,
                 GatewayOptions options)
    : credentials_callback_(std::move(options.credentials_callback)),
      host_(std::move(options.host)),
      certificate_expiry_time_(options.certificate_expiry_time),
      take_refused_identities_(std::move(options.take_refused_identities)),
      monitor_(loop, transport,
               [this](const proto::HealthReport& report) { config_.report_health(report); }),
      config_(loop, transport, std::move(options.config_replicas), *this, options.shard_count),
      context_{loop,         transport,    monitor_,         config_.get_sharing(),
               client_store, options.node, allocate_zeroes()},
      deleted_clients_(context_.processes,
                       std::bind_front(&Gateway::restore_deleted_session, this)),
      parents_(std::make_unique<ParentReaders>(loop, context_.zeroes,
                                               std::bind_front(&Gateway::get_client_by_id, this))),
      progress_timer_(loop),
      eviction_timer_(loop),
      connection_keeper_(loop, transport),
      connection_timer_(loop),
      credentials_timer_(loop),
      refresh_timer_(loop) {
  transport.set_handler(this);
  restore_sessions();
  credentials_timer_.start(kSavedCredentialsDelay, [this] {
    if (const auto saved = context_.client_store.load_credentials(); saved.revision() != 0) {
      apply_credentials(saved);
    }
  });
  evict_unused_volumes();
  connect_to_members();
  refresh_exported_volumes();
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
  // The readers of snapshots have no records.
  for (const VolumeId volume : context_.client_store.load_used_volumes()) {
    get_client_by_id(volume);
  }
  context_.processes.schedule_check();
}

void Gateway::restore_deleted_session(const proto::ClientRecord& record) {
  VolumeClient* client = find_client(record.volume().id());
  if (client == nullptr) {
    proto::Volume volume;
    *volume.mutable_spec() = record.volume();
    volume.set_is_deleted(true);
    client = &add_client(volume);
  }
  volume_ids_[record.volume().name()].insert(record.volume().id());
  client->restore_session(record);
}

// An NVMe host sends no request beyond the size that it knows, and no write to a read-only
// namespace. Without the config leader, only the chain can tell that these have changed.
void Gateway::refresh_exported_volumes() {
  if (config_.get_leader_silence() >= kRefreshInterval) {
    for (const VolumeId volume : list_volume_ids()) {
      if (VolumeClient& client = *clients_.at(volume);
          client.get_clients().has_connected_export()) {
        client.probe_chain(nullptr);
      }
    }
  }
  refresh_timer_.start(kRefreshInterval, [this] { refresh_exported_volumes(); });
}

// Its record comes with the subscription, or until then from the ClientStore.
VolumeClient& Gateway::get_client_by_id(VolumeId volume) {
  if (VolumeClient* client = find_client(volume)) {
    return *client;
  }
  proto::Volume record;
  record.mutable_spec()->set_id(volume);
  VolumeClient& client = add_client(context_.client_store.load_volume(volume).value_or(record));
  client.mark_restored();
  return client;
}

void Gateway::find_volume(const std::string& name, const proto::ClientIdentity& identity,
                          LookupCallback callback) {
  const TimePoint deadline = context_.loop.get_time() + kLookupTimeout;
  if (is_snapshot_name(name)) {
    find_snapshot(name, identity, deadline, std::move(callback));
  } else {
    look_up_volume({name, identity, deadline}, std::move(callback));
  }
}

void Gateway::list_earlier_snapshots(const std::string& name, const proto::ClientIdentity& identity,
                                     ListCallback callback) {
  const auto select_specs = [](const Result<std::vector<SnapshotExport>>& snapshots)
      -> Result<std::vector<proto::VolumeSpec>> {
    CATENA_RETURN_IF_ERROR(snapshots);
    std::vector<proto::VolumeSpec> specs;
    std::transform(snapshots->begin(), snapshots->end() - 1, std::back_inserter(specs),
                   std::mem_fn(&SnapshotExport::spec));
    return specs;
  };
  look_up_snapshot(name, identity, context_.loop.get_time() + kLookupTimeout,
                   [select_specs, callback = std::move(callback)](
                       const Result<std::vector<SnapshotExport>>& snapshots) mutable {
                     callback(select_specs(snapshots));
                   });
}

void Gateway::look_up_volume(const Lookup& lookup, LookupCallback callback) {
  if (!is_valid_name(lookup.name)) {
    context_.loop.start_timer(0ns, lifetime_.guard([callback = std::move(callback)]() mutable {
      callback(make_error(ErrorCode::kNotFound, "invalid name"));
    }));
    return;
  }
  deleted_clients_.restore_records(lookup.name);
  const bool is_cached = find_named_client(lookup.name, lookup.identity) != nullptr;
  config_.look_up_volume(
      lookup.name, lookup.identity.tenant(), is_cached ? kCachedLookupTimeout : kConfigTimeout,
      [this, lookup, callback = std::move(callback)](Status status) mutable {
        deleted_clients_.restore_records(lookup.name);
        VolumeClient* client = find_named_client(lookup.name, lookup.identity);
        const bool is_bound = find_bound_client(lookup.name, lookup.identity) != nullptr;
        if (!status && (client == nullptr || (!is_bound && !is_retryable(status)))) {
          callback(std::unexpected(std::move(status).error()));
        } else if (client == nullptr) {
          callback(make_error(ErrorCode::kNotFound, "volume is deleted"));
        } else if (const proto::VolumeSpec& spec = client->get_spec();
                   !is_bound && !lookup.accepts_plain_name &&
                   needs_pinned_name(spec, lookup.identity)) {
          count_probe("gateway.plain_name_refused");
          callback(make_error(
              ErrorCode::kFailedPrecondition,
              "this client may expect a deleted volume of that name; open the pinned name '{}'",
              format_export_name(spec.name(), spec.id())));
        } else if (client->is_deleted_for_guests()) {
          callback(client->get_clients().describe_volume(lookup.identity));
        } else if (spec.name() != lookup.name && !is_pinned(lookup.identity)) {
          // This may be a reconnect to the renamed volume as well as a client of the name's next.
          count_probe("gateway.former_name_refused");
          callback(make_error(ErrorCode::kFailedPrecondition,
                              "this process has used that name for the volume that is now '{}'; "
                              "open a pinned name",
                              format_export_name(spec.name(), spec.id())));
        } else {
          confirm_volume(*client, lookup, std::move(callback));
        }
      });
}

// An answer of the chain confirms the size. It also confirms a cached name, which is not reused
// while the chain of its previous volume works and does not know that the volume is hidden.
void Gateway::confirm_volume(VolumeClient& client, const Lookup& lookup, LookupCallback callback) {
  const auto pending = std::make_shared<LookupCallback>(std::move(callback));
  const auto handle_answer =
      std::make_shared<Callback>([this, &client, lookup, pending, name = client.get_spec().name(),
                                  wait = client.track_wait(0)] {
        if (client.is_deleted_for_guests() || client.get_spec().name() != name) {
          look_up_volume(lookup, std::exchange(*pending, nullptr));
        } else {
          std::exchange(*pending, nullptr)(client.get_clients().describe_volume(lookup.identity));
        }
      });
  client.probe_chain(handle_answer);
  context_.loop.start_timer(std::max(lookup.deadline - context_.loop.get_time(), 0ns),
                            lifetime_.guard([name = lookup.name, pending, handle_answer] {
                              if (std::exchange(*handle_answer, nullptr)) {
                                (*pending)(describe_silent_chain(name));
                              }
                            }));
}

std::unexpected<Error> Gateway::describe_silent_chain(const std::string& name) {
  return make_error(ErrorCode::kUnavailable,
                    "its chain does not answer; see `catena volume explain {}`", name);
}

bool Gateway::needs_pinned_name(const proto::VolumeSpec& spec,
                                const proto::ClientIdentity& identity) const {
  VolumeClient* client = find_client(spec.id());
  return (spec.name_history().has_other_tenant() && identity.tenant().empty()) ||
         (may_have_unrecorded_past(identity, context_.client_store) &&
          (client == nullptr || !client->get_clients().has_known_client(identity)));
}

VolumeClient* Gateway::find_named_client(const std::string& name,
                                         const proto::ClientIdentity& identity) const {
  VolumeClient* bound = find_bound_client(name, identity);
  return bound != nullptr || is_pinned(identity) ? bound : find_newest_client(name, identity);
}

// Returns the volume that has `name` and the id in `identity`, or that `identity` has opened as
// `name` and may reconnect to.
VolumeClient* Gateway::find_bound_client(const std::string& name,
                                         const proto::ClientIdentity& identity) const {
  const auto entry = volume_ids_.find(name);
  if (entry == volume_ids_.end()) {
    return nullptr;
  }
  const VolumeId pinned_id = identity.pinned_volume_id();
  for (const VolumeId volume : entry->second) {
    VolumeClient& client = *clients_.at(volume);
    if (!is_visible_to(client.get_spec(), identity.tenant())) {
      continue;
    }
    const ClientTable& clients = client.get_clients();
    if ((volume == pinned_id && client.get_spec().name() == name &&
         !client.is_deleted_for_guests()) ||
        ((volume == pinned_id || pinned_id == 0) && clients.has_used_name(identity, name) &&
         clients.is_bound(identity))) {
      return &client;
    }
  }
  return nullptr;
}

VolumeClient* Gateway::find_newest_client(const std::string& name,
                                          const proto::ClientIdentity& identity) const {
  const auto entry = volume_ids_.find(name);
  if (entry == volume_ids_.end()) {
    return nullptr;
  }
  for (const VolumeId volume : std::views::reverse(entry->second)) {
    if (VolumeClient* client = find_client(volume); client->get_spec().name() == name &&
                                                    !client->is_deleted_for_guests() &&
                                                    client->has_chain()) {
      return is_visible_to(client->get_spec(), identity.tenant()) ? client : nullptr;
    }
  }
  return nullptr;
}

void Gateway::list_volumes(const std::string& tenant, ListCallback callback) {
  config_.list_volumes(tenant, kConfigTimeout, std::move(callback));
}

std::unique_ptr<Attachment> Gateway::attach_volume(VolumeId volume,
                                                   const proto::ClientIdentity& identity) {
  if (const auto entry = snapshot_exports_.find(volume); entry != snapshot_exports_.end()) {
    const SnapshotExport& snapshot = *entry->second.second;
    VolumeClient* client = find_client(snapshot.volume_id);
    if (client == nullptr) {
      return nullptr;
    }
    auto attachment = std::make_unique<SnapshotAttachment>(*parents_, *client, snapshot);
    if (!identity.credential().empty()) {
      erase_closed_snapshot_readers();
      snapshot_readers_.emplace_back(snapshot.volume_id,
                                     attachment->track_credential(identity.credential()));
    }
    return attachment;
  }
  VolumeClient* client = find_client(volume);
  if (client == nullptr ||
      (client->is_deleted_for_guests() && !client->get_clients().is_bound(identity))) {
    return nullptr;
  }
  // An export's age decides for good whether its new record has an unknown past.
  if (is_export_process(identity.process_id()) && std::isinf(find_config_time().value_or(0)) &&
      may_have_unrecorded_past(identity, context_.client_store) &&
      !client->get_clients().is_bound(identity)) {
    return nullptr;
  }
  ClientSession& session = client->get_clients().add_connection(identity);
  if (client->get_spec().has_parent()) {
    return std::make_unique<CloneAttachment>(context_.loop, *client, session, identity.socket(),
                                             *parents_);
  }
  return std::make_unique<VolumeAttachment>(context_.loop, *client, session, identity.socket());
}

void Gateway::erase_closed_snapshot_readers() {
  std::erase_if(snapshot_readers_, [](const auto& reader) { return reader.second.expired(); });
}

VolumeClient* Gateway::find_client(VolumeId volume) const {
  const auto entry = clients_.find(volume);
  return entry == clients_.end() ? nullptr : entry->second.get();
}

void Gateway::handle_message(NodeId sender, Lane /*lane*/, MessageType type, Buffer body) {
  if (get_role(sender) == Role::kStorage) {
    monitor_.get_peers().handle_message(sender, type, body);
    connection_keeper_.handle_message(sender);
    handle_storage_message(sender, type, std::move(body));
  } else if (get_role(sender) == Role::kConfig && type == MessageType::kLeaseRevocation) {
    handle_lease_revocation(sender, std::move(body));
  } else if (get_role(sender) == Role::kConfig && type == MessageType::kExclusionNotice) {
    if (auto notice = parse_protobuf<proto::ExclusionNotice>(body)) {
      context_.exclusion.handle_notice(*std::move(notice));
      check_progress();
    }
  } else if (get_role(sender) == Role::kConfig && type == MessageType::kCommitQuery) {
    if (auto query = body.take_value<CommitQuery>()) {
      if (const VolumeClient* client = find_client(query->volume)) {
        std::tie(query->commit_epoch, query->commit_index) = client->get_commit_position();
      }
      context_.transport.send(sender, Lane::kBulk, MessageType::kCommitQueryReply,
                              get_object_bytes(*query));
    }
  } else if (get_role(sender) == Role::kConfig && type == MessageType::kHandover) {
    if (auto handover = parse_protobuf<proto::Handover>(body)) {
      handle_handover(sender, *std::move(handover));
    }
  } else if (get_role(sender) == Role::kConfig && type == MessageType::kFlattenStep) {
    if (auto step = parse_protobuf<proto::FlattenStep>(body)) {
      handle_flatten_step(sender, *std::move(step));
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
  if (const auto write_reply = parse_write_reply(type, body)) {
    check_reply_format(write_reply->status);
    if (VolumeClient* client = find_client(write_reply->volume)) {
      client->handle_write_reply(*write_reply);
    }
  } else if (const auto session_reply = parse_session_reply(type, body)) {
    check_reply_format(session_reply->status);
    if (VolumeClient* client = find_client(session_reply->volume)) {
      client->handle_session_reply(*session_reply);
    }
  } else if (type == MessageType::kOwnershipReply) {
    const auto reply = parse_protobuf<proto::OwnershipReply>(body);
    if (VolumeClient* client = reply ? find_client(reply->volume_id()) : nullptr) {
      client->handle_ownership_reply(*reply);
    }
  } else if (type == MessageType::kOwnerQuery) {
    if (auto query = parse_protobuf<proto::OwnerQuery>(body)) {
      handle_owner_query(sender, *std::move(query));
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
  } else if (type == MessageType::kLeaseRevocation) {
    handle_lease_revocation(sender, std::move(body));
  } else if (type == MessageType::kExclusionRefusal) {
    const auto request = body.take_value<ExclusionRequest>();
    if (VolumeClient* client = request ? find_client(request->volume) : nullptr) {
      client->handle_exclusion_refusal();
    }
  }
}

void Gateway::handle_lease_revocation(NodeId sender, Buffer body) {
  const auto revocation = body.take_value<LeaseRevocation>();
  if (VolumeClient* client = revocation ? find_client(revocation->volume) : nullptr) {
    client->handle_lease_revocation(sender, *revocation);
  }
}

// A chain may learn of the format gate before the gateway does.
void Gateway::check_reply_format(ReplyStatus status) {
  if (status == ReplyStatus::kFormatChanged) {
    handle_zone_format(Format::k3);
  }
}

// Another shard may serve a volume that this one does not know.
void Gateway::handle_owner_query(NodeId sender, proto::OwnerQuery query) {
  VolumeClient* client = find_client(query.volume_id());
  if (client != nullptr && NodeId{query.gateway()} == strip_shard(context_.node)) {
    handle_zone_format(Format::k3);
    client->handle_owner_query(sender, std::move(query));
  }
}

void Gateway::handle_handover(NodeId leader, proto::Handover handover) {
  VolumeClient* client = find_client(handover.volume_id());
  if (client == nullptr) {
    return;
  }
  const ClientSession* session = client->get_clients().find_newest_client();
  const std::uint32_t newest_id = session == nullptr ? 0 : session->record.id();
  auto send_reply = [&transport = context_.transport, leader, newest_id,
                     reply = handover](const Result<std::string>& description) mutable {
    reply.set_client_id(newest_id);
    if (description) {
      reply.set_client(*description);
    } else {
      reply.set_error(description.error().message);
      reply.set_has_owner_changed(description.error().code == ErrorCode::kFailedPrecondition);
    }
    send_protobuf(transport, leader, Lane::kBulk, MessageType::kHandoverReply, reply);
  };
  if (session != nullptr && handover.is_query()) {
    send_reply(session->record.identity().description());
  } else if (handover.client_id() != 0 && handover.client_id() != newest_id) {
    send_reply(make_error(ErrorCode::kNotFound, "its newest client has changed since the command"));
  } else {
    client->start_handover(
        handover.has_owner_version() ? std::optional(handover.owner_version()) : std::nullopt,
        std::move(send_reply));
  }
}

// The leader repeats a step that gets no reply, as while the clone's record has yet to arrive.
void Gateway::handle_flatten_step(NodeId leader, proto::FlattenStep step) {
  const VolumeId volume = step.volume_id();
  VolumeClient& client = get_client_by_id(volume);
  if (flatten_steps_.contains(volume) ||
      check_range({step.offset(), client.get_spec().parent().size_bytes()}, kMaxVolumeSize) !=
          IoStatus::kOk) {
    return;
  }
  flatten_steps_[volume] = std::make_unique<FlattenStep>(
      *parents_, client, std::move(step), [this, leader, volume](const proto::FlattenStep& reply) {
        send_protobuf(context_.transport, leader, Lane::kBulk, MessageType::kFlattenStepReply,
                      reply);
        flatten_steps_.erase(volume);
      });
}

void Gateway::connect_to_members() {
  connection_keeper_.start_round();
  for (const VolumeId volume : list_volume_ids()) {
    clients_.at(volume)->connect_to_members(connection_keeper_);
  }
  connection_timer_.start(ConnectionKeeper::kRoundInterval, [this] { connect_to_members(); });
}

// The order of `clients_` differs between runs of one simulation.
std::vector<VolumeId> Gateway::list_volume_ids() const {
  const auto keys = std::views::keys(clients_);
  std::vector<VolumeId> volumes(keys.begin(), keys.end());
  std::ranges::sort(volumes);
  return volumes;
}

void Gateway::handle_connection_closed(NodeId peer, Lane lane) {
  connection_keeper_.handle_connection_closed(peer);
  if (get_role(peer) == Role::kConfig) {
    config_.handle_connection_closed(peer);
  } else if (lane == Lane::kData && monitor_.handle_connection_closed(peer)) {
    for (const VolumeId volume : busy_volumes_) {
      clients_.at(volume)->handle_connection_closed(peer);
    }
  }
}

void Gateway::handle_zone_format(Format format) {
  if (format > context_.zone_format) {
    context_.zone_format = format;
    context_.client_store.save_zone_format(format);
    for (const VolumeId volume : list_volume_ids()) {
      clients_.at(volume)->dispatch_requests();
    }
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
  credentials_timer_.cancel();
  context_.client_store.save_credentials(credentials);
  apply_credentials(credentials);
}

void Gateway::apply_credentials(const proto::GatewayUpdate::Credentials& credentials) {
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
    ++context_.revocation_query_count;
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
  apply_credentials(unchanged);
}

void Gateway::collect_activity(Duration interval, proto::GuestReport& report) {
  monitor_.get_peers().send_report();
  report.set_host(host_);
  report.set_version(kVersion);
  report.set_certificate_expiry_time(certificate_expiry_time_);
  if (take_refused_identities_) {
    for (const std::string& identity : take_refused_identities_()) {
      report.add_refused_identities(identity);
    }
  }
  CredentialUseCounter credential_uses(report);
  erase_closed_snapshot_readers();
  for (const auto& [volume, credential] : snapshot_readers_) {
    credential_uses.add_client(volume, *credential.lock());
  }
  for (const VolumeId volume : list_volume_ids()) {
    credential_uses.add_clients(volume, clients_.at(volume)->get_clients());
    clients_.at(volume)->collect_activity(interval, report);
  }
}

void Gateway::start_progress_timer() {
  if (!progress_timer_.is_running() && !busy_volumes_.empty()) {
    const Duration interval = monitor_.get_peers().get_tick_interval();
    progress_timer_.start_deferrable(interval * 2 / 3, interval, [this] { check_progress(); });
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
  std::erase_if(snapshot_exports_,
                [&](const auto& entry) { return entry.second.first < now - kEvictionInterval; });
  parents_->evict_unused_readers();
  for (const VolumeId volume : list_volume_ids()) {
    if (VolumeClient& client = *clients_.at(volume); client.is_deleted()) {
      for (const proto::ClientRecord& record : client.get_clients().take_idle_records()) {
        deleted_clients_.add_record(record);
      }
    }
  }
  absl::erase_if(clients_, [&](const auto& entry) {
    const auto& [volume, client] = entry;
    const TimePoint unused_since = client->get_unused_since();
    if (client->is_deleted() || unused_since <= now - kEvictionInterval) {
      context_.client_store.release_volume(volume);
    }
    if (unused_since > now - (client->is_deleted() ? 0ns : kCacheLifetime)) {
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
