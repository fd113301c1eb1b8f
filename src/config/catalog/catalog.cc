#include "config/catalog/catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"

namespace catena::config {
namespace {

// The fields of a volume that only a rebuild can lower.
struct Progress {
  Epoch epoch;
  std::uint64_t size_bytes;
  bool is_deleted;
};

Progress get_progress(const proto::Volume& volume) {
  return {volume.epoch(), volume.spec().size_bytes(), volume.is_deleted()};
}

void check_progress(VolumeId id, const Progress& previous, const proto::Volume& volume) {
  const Progress current = get_progress(volume);
  CATENA_CHECK(volume.spec().id() == id && current.epoch >= previous.epoch &&
                   current.size_bytes >= previous.size_bytes &&
                   (current.is_deleted || !previous.is_deleted),
               "volume={} goes from epoch={} size_bytes={} is_deleted={} to id={} epoch={} "
               "size_bytes={} is_deleted={}",
               id, previous.epoch, previous.size_bytes, previous.is_deleted, volume.spec().id(),
               current.epoch, current.size_bytes, current.is_deleted);
}

}  // namespace

Catalog::Catalog(EventLoop& loop, MetadataStore& store, const MetadataState& committed_state,
                 const ConfigOptions& config_options, Listener& listener,
                 Committer::Listener commit_listener)
    : committed(committed_state),
      options(config_options),
      term(committed.get_cluster().term() + 1),
      start_time(loop.get_time()),
      loop_(loop),
      listener_(listener),
      committer_(loop, store, committed.get_cluster(), std::move(commit_listener)) {
  committer_.get_cluster().set_term(term);
  for (const auto& [id, record] : committed.get_servers()) {
    servers_[id].record = record;
  }
  assign_host_groups(servers_);
  volumes_.reserve(committed.get_volumes().size());
  for (const VolumeId id : list_volume_ids(committed)) {
    load_volume(id, *committed.find_volume(id));
  }
}

void Catalog::load_volume(VolumeId id, const proto::VolumeRecord& record) {
  VolumeEntry& entry = *(volumes_[id] = std::make_unique<VolumeEntry>(record));
  update_listing(id, entry);
  index_snapshots(id, record.volume());
  const proto::VolumeSpec& spec = record.volume().spec();
  if (spec.is_hidden()) {
    snapshots_.cleanup_candidates_.push_back(id);
  }
  if (record.volume().is_deleted() && !record.last_members().empty()) {
    reserved_names_[spec.name()] = {.volume = id};
  }
}

void Catalog::start_term() {
  phase_ = LeaderPhase::kStarting;
  committer_.write_cluster();
  committer_.start();
}

void Catalog::mark_rolled_back() {
  phase_ = LeaderPhase::kRolledBack;
  committer_.discard_queued_changes();
  committer_.get_cluster().set_is_rolled_back(true);
  committer_.write_cluster();
  committer_.start();
}

RecoverySettings Catalog::get_settings() const { return merge_settings(options, get_cluster()); }

ServerEntry& Catalog::get_or_add_server(NodeId id) {
  const auto [entry, is_new] = servers_.try_emplace(id);
  if (is_new) {
    entry->second.record.set_id(std::to_underlying(id));
    listener_.handle_new_server(entry->second);
  }
  return entry->second;
}

void Catalog::write_server(const proto::ServerRecord& record) {
  if (phase_ != LeaderPhase::kRolledBack) {
    committer_.write(make_server_key(NodeId{record.id()}), record);
  }
}

void Catalog::change_server(NodeId id, Editor<void, proto::ServerRecord> edit) {
  proto::ServerRecord& record = get_or_add_server(id).record;
  const proto::ServerRecord previous = record;
  edit(record);
  if (record.SerializeAsString() != previous.SerializeAsString()) {
    write_server(record);
  }
  if (record.address() != previous.address() || record.host() != previous.host()) {
    for (const NodeId moved : assign_host_groups(servers_)) {
      listener_.handle_host_group_change(moved);
    }
  }
}

void Catalog::set_server_mode(NodeId id, proto::ServerRecord::Mode mode,
                              std::string_view drain_reason) {
  spdlog::info("{} has mode={}", id, proto::ServerRecord::Mode_Name(mode));
  proto::ServerRecord& record = get_or_add_server(id).record;
  record.set_mode(mode);
  record.set_drain_reason(std::string(drain_reason));
  write_server(record);
  listener_.handle_mode_change(id);
}

const proto::VolumeRecord* Catalog::find_volume(VolumeId id) const {
  const auto entry = volumes_.find(id);
  return entry == volumes_.end() ? nullptr : &entry->second->record;
}

const proto::VolumeRecord& Catalog::add_volume(proto::VolumeRecord record) {
  const VolumeId id = record.volume().spec().id();
  const auto [entry, is_new] =
      volumes_.emplace(id, std::make_unique<VolumeEntry>(std::move(record)));
  CATENA_CHECK(is_new, "volume={} is added twice", id);
  update_listing(id, *entry->second);
  return entry->second->record;
}

VolumeWrite Catalog::change_volume(VolumeId id, Editor<VolumeWrite, proto::VolumeRecord> edit) {
  VolumeEntry& entry = *volumes_.at(id);
  proto::VolumeRecord& record = entry.record;
  const Progress previous = get_progress(record.volume());
  const VolumeWrite write = edit(record);
  check_progress(id, previous, record.volume());
  if (write == VolumeWrite::kNone) {
    return write;
  }
  update_listing(id, entry);
  if (write == VolumeWrite::kForMembers) {
    record.set_activation_revision(allocate_revision());
  }
  const bool is_written = write != VolumeWrite::kDeferred && phase_ != LeaderPhase::kRolledBack;
  if (is_written) {
    record.mutable_volume()->set_revision(allocate_revision());
    committer_.write(
        make_volume_key(id), record,
        write == VolumeWrite::kBackground ? CommitPriority::kBackground : CommitPriority::kPrompt);
  }
  index_snapshots(id, record.volume());
  listener_.handle_volume_change(id, is_written);
  return write;
}

void Catalog::change_volume(VolumeId id, VolumeWrite write,
                            Editor<void, proto::VolumeRecord> edit) {
  change_volume(id, [&](proto::VolumeRecord& record) {
    edit(record);
    return write;
  });
}

void Catalog::write_volume(VolumeId id, VolumeWrite write) {
  change_volume(id, [write](proto::VolumeRecord&) { return write; });
}

void Catalog::erase_volume(VolumeId id) {
  const proto::Volume& record = get_volume(id).volume();
  CATENA_CHECK(record.is_deleted(), "volume={} is erased, but not deleted", id);
  if (const auto entry = reserved_names_.find(record.spec().name());
      entry != reserved_names_.end() && entry->second.volume == id) {
    reserved_names_.erase(entry);
  }
  if (id <= get_cluster().last_rebuilt_volume_id() && !committed.is_tracked_id(id)) {
    write_id_range({id, id + 1});
  }
  committer_.erase(make_volume_key(id));
  volumes_.erase(id);
}

void Catalog::update_listing(VolumeId id, VolumeEntry& entry) {
  const proto::Volume& record = entry.record.volume();
  const proto::VolumeSpec& spec = record.spec();
  const std::uint64_t size_bytes = get_provisioned_bytes(entry.record);
  if (const std::optional<Listing>& listing = entry.listing) {
    if (!record.is_deleted() && listing->name == spec.name() && listing->tenant == spec.tenant() &&
        listing->size_bytes == size_bytes && listing->is_creating == (record.epoch() == 0)) {
      return;
    }
    volume_names_.erase(listing->name);
    TenantState& tenant = tenants_[listing->tenant];
    tenant.provisioned_bytes -= listing->size_bytes;
    --tenant.volume_count;
    creating_volumes_.erase(id);
    incomplete_volumes_.erase(id);
    entry.listing.reset();
  }
  if (record.is_deleted()) {
    return;
  }
  entry.listing = {spec.name(), spec.tenant(), size_bytes, record.epoch() == 0};
  volume_names_[spec.name()] = id;
  TenantState& tenant = tenants_[spec.tenant()];
  tenant.provisioned_bytes += size_bytes;
  ++tenant.volume_count;
  if (entry.listing->is_creating) {
    creating_volumes_.insert(id);
  }
  if (is_incomplete_name(spec.name())) {
    incomplete_volumes_.insert(id);
  }
}

void Catalog::write_tenant(const proto::TenantRecord& record) {
  tenants_[record.name()].record = record;
  committer_.write(make_tenant_key(record.name()), record);
}

void Catalog::erase_tenant(const std::string& name) {
  revoke_tokens([&](const admin::TokenInfo& token) { return token.tenant() == name; });
  const std::string history_name = make_tenant_history_name(name);
  deleted_names_[history_name].set_tenant(name);  // The store takes an empty value for an erasure.
  deleted_names_[history_name].set_tenant_id(tenants_.at(name).record.id());
  committer_.write(make_name_key(history_name), deleted_names_[history_name]);
  tenants_.erase(name);
  committer_.erase(make_tenant_key(name));
}

void Catalog::write_revocation(const std::string& identity, const std::string& tenant) {
  proto::RevocationRecord& record = revocations_[identity];
  record.set_tenant(tenant);
  record.set_revision(allocate_revision());
  committer_.write(make_revocation_key(identity), record);
}

void Catalog::write_gateway(NodeId id, const std::string& host, CommitPriority priority) {
  proto::GatewayRecord record;
  record.set_id(std::to_underlying(id));
  record.set_host(host);
  committer_.write(make_gateway_key(id), record, priority);
}

void Catalog::write_stamps(const proto::StampsRecord& record) {
  committer_.write(std::string(kStampsKey), record, CommitPriority::kBackground);
}

void Catalog::write_usage(const admin::TenantUsage& usage) {
  committer_.write(make_usage_key(usage.name()), usage, CommitPriority::kBackground);
}

void Catalog::write_request(std::string_view name, const proto::RequestRecord& record) {
  committer_.write(make_request_key(name), record);
}

void Catalog::require_rebuild() const {
  CATENA_CHECK(phase_ == LeaderPhase::kRolledBack, "a rebuild writes in phase={}",
               std::to_underlying(phase_));
}

void Catalog::write_rebuilt_servers() {
  require_rebuild();
  for (const auto& [id, server] : servers_) {
    committer_.write(make_server_key(id), server.record);
  }
}

void Catalog::write_rebuilt_volume(VolumeId id, const proto::VolumeRecord& record) {
  require_rebuild();
  committer_.write(make_volume_key(id), record);
}

void Catalog::erase_rebuilt_volume(VolumeId id) {
  require_rebuild();
  committer_.erase(make_volume_key(id));
}

RecoverySettings merge_settings(const ConfigOptions& options, const proto::ClusterRecord& cluster) {
  std::map<std::string, std::string> values = options.settings;
  for (const auto& setting : cluster.settings()) {
    values[setting.first] = setting.second;
  }
  RecoverySettings settings{.limits = options.limits};
  for (const auto& [key, value] : values) {
    if (const Status status = set_recovery_setting(settings, key, value); !status) {
      spdlog::warn("setting ignored: {}", status.error().message);
    }
  }
  return settings;
}

}  // namespace catena::config
