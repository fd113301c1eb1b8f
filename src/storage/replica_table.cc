#include "storage/replica_table.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "wire/codec.h"
#include "wire/volume_record.h"

namespace catena {
namespace {

constexpr VolumeId kServerMetadataVolume = 0;
constexpr Duration kTickInterval = 50ms;
constexpr int kMaxRetriesPerSecond = 50;
constexpr Duration kMaintenanceInterval = 5s;
// Growth by this fraction of the capacity is reported at once, so that replicas can move in time.
constexpr std::uint64_t kUsageReportDivisor = 100;
// A transfer of this size costs about as much as one request.
constexpr std::uint64_t kBytesPerWorkUnit = 16 * kKiB;
constexpr Duration kSlowDiskDelay = 20ms;
constexpr Duration kHungDiskDelay = 20s;
// The sync of an idle store does not reach the disk, so a probe also writes at this interval.
constexpr Duration kProbeWriteInterval = 1min;
// The leader forgets a stall that is not reported for six heartbeats.
constexpr std::size_t kHeartbeatsPerStallReport = 4;
constexpr std::size_t kMinStallShare = 8;
// A registration describes every replica in one message, with its gaps, damage and chain.
constexpr std::uint64_t kMaxReplicaCount = kMaxMessageSize / (8 * kKiB);
// The server's metadata is written with each chain change, and is limited to 32 KiB.
constexpr int kMaxDeletedVolumeCount = 256;
constexpr int kMaxPartlyDeletedVolumeCount = 128;
// These replace them while the zone has delete orders.
constexpr int kMaxPendingDeletionCount = 1024;
constexpr int kMaxPendingPartialDeletionCount = 2048;
constexpr std::size_t kMaxRevocationBytes = 2 * kKiB;

void keep_last_ids(google::protobuf::RepeatedField<std::uint64_t>& ids, int max_count) {
  ids.erase(ids.begin(), ids.end() - std::min(ids.size(), max_count));
}

}  // namespace

ReplicaTable::ReplicaTable(EventLoop& loop, Transport& transport, Store& store,
                           const StorageOptions& options, ConfigLink& config_link)
    : context_{options.id,
               options.lease_duration,
               options.forward_after_sync,
               loop,
               transport,
               store,
               *this,
               options.limits},
      config_link_(config_link),
      peer_monitor_(loop, transport, options.failure_timeout,
                    [&config_link](const proto::HealthReport& report) {
                      config_link.send_to_leader(MessageType::kHealthReport, report,
                                                 Lane::kControl);
                    }),
      block_server_(context_, [this](VolumeId volume) { return find_replica(volume); }),
      tick_timer_(loop),
      maintenance_timer_(loop) {}

Status ReplicaTable::load() {
  for (RecoveredReplica& recovered : context_.store.take_recovered_replicas()) {
    const VolumeId volume = recovered.volume;
    if (volume == kServerMetadataVolume && metadata_.ParseFromString(recovered.metadata)) {
      context_.zone_format = to_format(metadata_.zone_format());
      continue;
    }
    auto log = ReplicaLog::load(context_.store, std::move(recovered));
    if (!log) {
      return make_error(ErrorCode::kCorruption, "malformed metadata of volume={}", volume);
    }
    add_replica(volume, std::move(log));
    update_inventory(volume);
  }
  stamper_ = std::make_unique<DiskStamper>(context_.store, static_cast<DiskStamper::Host&>(*this),
                                           metadata_.stamp());
  // Claims the slot before replicas can use up the metadata area.
  is_metadata_dirty_ = true;
  run_maintenance();
  return {};
}

void ReplicaTable::raise_zone_format(Format format) {
  if (format > context_.zone_format) {
    context_.zone_format = format;
    metadata_.set_zone_format(to_number(format));
    is_metadata_dirty_ = true;
    store_metadata();
  }
}

void ReplicaTable::handle_commands(NodeId sender, const proto::ServerCommands& commands) {
  if (commands.term() < metadata_.highest_term()) {
    count_probe("storage.stale_leader_ignored");
    return;
  }
  config_link_.observe_leader(sender, commands.term());
  raise_zone_format(to_format(commands.zone_format()));
  is_metadata_dirty_ |= commands.term() > metadata_.highest_term() ||
                        commands.revision() > metadata_.highest_revision();
  metadata_.set_highest_term(commands.term());
  metadata_.set_highest_revision(std::max(metadata_.highest_revision(), commands.revision()));
  if (!commands.zone_servers().empty() &&
      (commands.zone_servers() != metadata_.zone_servers() ||
       !std::ranges::equal(commands.removed_gateways(), metadata_.removed_gateways()))) {
    *metadata_.mutable_removed_gateways() = commands.removed_gateways();
    metadata_.set_zone_servers(commands.zone_servers());
    is_metadata_dirty_ = true;
    store_metadata();
  }
  if (commands.has_deleted_id_share() &&
      !std::ranges::equal(commands.deleted_id_share().bounds(),
                          metadata_.deleted_id_share().bounds())) {
    *metadata_.mutable_deleted_id_share() = commands.deleted_id_share();
    exercise_disk([] {});
  }
  for (const proto::Seal& seal : commands.seals()) {
    is_metadata_dirty_ |= seal.volume_id() > metadata_.highest_volume_id();
    metadata_.set_highest_volume_id(std::max(metadata_.highest_volume_id(), seal.volume_id()));
  }
  for (const proto::DeleteOrder& order : commands.delete_orders()) {
    if (order.epoch() == kDeletedVolumeEpoch && stored_volumes_.contains(order.volume_id())) {
      record_deleted_volume(
          order.volume_id(),
          std::ranges::count(commands.partly_deleted_volume_ids(), order.volume_id()) != 0);
    }
  }
  for (const VolumeId volume : commands.partly_deleted_volume_ids()) {
    if (std::ranges::count(metadata_.partly_deleted_volume_ids(), std::uint64_t{volume}) == 0) {
      record_deleted_volume(volume, true);
    }
  }
  if (commands.are_deletions_complete()) {
    keep_last_ids(*metadata_.mutable_deleted_volume_ids(), kMaxDeletedVolumeCount);
    keep_last_ids(*metadata_.mutable_partly_deleted_volume_ids(), kMaxPartlyDeletedVolumeCount);
  }
  const bool changes_store = !commands.prepares().empty() || !commands.activations().empty() ||
                             !commands.delete_orders().empty() ||
                             !commands.partly_deleted_volume_ids().empty() ||
                             !commands.delegated_changes().empty() || commands.has_exclusion();
  if (commands.has_stamp_offer()) {
    handle_stamp_offer(commands.term(), commands.stamp_offer());
  }
  if (changes_store) {
    store_metadata();
    ++context_.change_step_count;
  }

  // An activation may share a message with the seal of the next epoch, which must come after it.
  for (const proto::Volume& volume : commands.activations()) {
    get_or_add_replica(volume.spec().id()).handle_activation(volume);
  }
  for (const proto::DeleteOrder& order : commands.delete_orders()) {
    get_or_add_replica(order.volume_id()).handle_delete_order(order);
    update_inventory(order.volume_id());
  }
  for (const proto::Seal& seal : commands.seals()) {
    get_or_add_replica(seal.volume_id()).handle_seal(seal);
  }
  for (const proto::Prepare& prepare : commands.prepares()) {
    get_or_add_replica(prepare.volume_id()).handle_prepare(prepare);
    update_inventory(prepare.volume_id());
  }
  for (const proto::DelegatedChange& change : commands.delegated_changes()) {
    get_or_add_replica(change.volume_id()).handle_delegated_change(change);
  }
  if (commands.has_exclusion()) {
    exclusion_.handle_notice(commands.term(), commands.exclusion());
  }
  if (const Epoch epoch = commands.closed_exclusion_epoch(); epoch != 0) {
    exclusion_.close_exclusion(epoch, stamper_->is_current_since(epoch / kEpochsPerTerm));
  }
  for (const proto::Grant& grant : commands.grants()) {
    handle_grant(grant);
  }
  for (const VolumeId volume : commands.status_requests()) {
    report_status(volume);
  }
}

// Keeps a rebuild of the config store from restoring `volume` from a server that missed its order.
void ReplicaTable::record_deleted_volume(VolumeId volume, bool is_partly_deleted) {
  metadata_.add_deleted_volume_ids(volume);
  keep_last_ids(*metadata_.mutable_deleted_volume_ids(), kMaxPendingDeletionCount);
  if (is_partly_deleted) {
    metadata_.add_partly_deleted_volume_ids(volume);
    keep_last_ids(*metadata_.mutable_partly_deleted_volume_ids(), kMaxPendingPartialDeletionCount);
  }
  is_metadata_dirty_ = true;
}

void ReplicaTable::store_revocations(const RevocationLog::Revocations& revocations) {
  RevocationLog::Revocations& stored = *metadata_.mutable_revocations();
  const int previous_count = stored.size();
  for (const proto::Revocation& revocation : revocations) {
    if (stored.empty() || revocation.revision() > stored.rbegin()->revision()) {
      *stored.Add() = revocation;
    }
  }
  if (stored.size() == previous_count) {
    return;
  }
  std::size_t byte_count = 0;
  for (int index = stored.size() - 1; index >= 0; --index) {
    byte_count += stored[index].ByteSizeLong();
    if (byte_count > kMaxRevocationBytes) {
      metadata_.set_forgotten_revocation_revision(stored[index].revision());
      stored.DeleteSubrange(0, index + 1);
      break;
    }
  }
  exercise_disk([] {});
}

void ReplicaTable::handle_stamp_offer(std::uint64_t term, const proto::StampOffer& offer) {
  if (term >= metadata_.highest_term()) {
    stamper_->handle_offer(offer,
                           context_.metrics.appended_record_count + context_.change_step_count);
  }
}

void ReplicaTable::lower_freshness(proto::Freshness verdict) {
  for (const VolumeId volume : stored_volumes_) {
    find_replica(volume)->lower_freshness(verdict);
  }
}

void ReplicaTable::store_stamp(const proto::DiskStamp& stamp, Callback on_durable) {
  const bool is_first = !metadata_.has_stamp();
  *metadata_.mutable_stamp() = stamp;
  exercise_disk([this, is_first, on_durable = std::move(on_durable)]() mutable {
    on_durable();
    if (is_first) {  // Until it is recorded, a restart makes every replica's freshness unknown.
      config_link_.send_heartbeat();
    }
  });
}

void ReplicaTable::handle_change_request(NodeId sender, const proto::ChangeRequest& request) {
  if (request.base_epoch() != 0 && request.step() == proto::ChangeRequest::PROBE) {
    if (const Replica* replica = find_replica(request.volume_id());
        replica != nullptr && replica->find_member(request.base_epoch()) != nullptr) {
      proto::ChangeReply reply;
      reply.set_volume_id(request.volume_id());
      reply.set_epoch(request.epoch());
      reply.set_incarnation(config_link_.get_incarnation());
      send_protobuf(context_.transport, sender, Lane::kData, MessageType::kChangeReply, reply);
    }
  } else if (request.base_epoch() != 0) {
    exclusion_.handle_change_request(sender, request);
  } else if (request.incarnation() == config_link_.get_incarnation()) {
    apply_change_request(sender, request);
  }
}

void ReplicaTable::apply_change_request(NodeId sender, const proto::ChangeRequest& request) {
  get_or_add_replica(request.volume_id()).handle_change_request(sender, request);
  update_inventory(request.volume_id());
}

void ReplicaTable::handle_snapshot_request(NodeId sender, proto::SnapshotRequest request) {
  Replica* replica = find_replica(request.volume_id());
  if (replica == nullptr || request.term() < metadata_.highest_term()) {
    return;
  }
  if (ChainMember* member = replica->find_member(request.epoch())) {
    member->handle_snapshot_request(sender, std::move(request));
  } else if (const ReplicaLog* log = replica->find_log();
             log != nullptr && log->get_activation().epoch() == request.epoch()) {
    replica->record_refusal();  // The leader changes the chain of an idle volume only for a stall.
  }
}

void ReplicaTable::handle_connection_closed(NodeId peer, Lane lane) {
  if (get_role(peer) == Role::kConfig && lane == Lane::kBulk) {
    // Nobody asks again for a lost unrequested status, so the next maintenance repeats them all.
    may_have_lost_reports_ = true;
  } else if (get_role(peer) == Role::kStorage && lane != Lane::kBulk) {
    if (lane == Lane::kData) {
      peer_monitor_.handle_connection_closed(peer);
    }
    for (const auto& [volume, replica] : owned_replicas_) {
      replica->handle_connection_closed(peer, lane);
    }
  }
}

void ReplicaTable::fill_heartbeat(proto::Heartbeat& heartbeat) {
  const TimePoint now = context_.loop.get_time();
  *heartbeat.mutable_space() = make_space_status();
  const ChainMetrics& metrics = context_.metrics;
  heartbeat.set_work_count(metrics.appended_record_count + metrics.read_count +
                           ((metrics.appended_bytes + metrics.read_bytes +
                             metrics.sent_recovery_bytes + metrics.received_recovery_bytes) /
                            kBytesPerWorkUnit));
  if (const Duration latency = context_.forwarding.take_hop_latency(); latency != 0ns) {
    heartbeat.set_hop_latency_ns(latency.count());
    block_server_.get_window().record_guest_latency(latency);
  }
  heartbeat.set_sent_recovery_bytes(context_.metrics.sent_recovery_bytes);
  heartbeat.set_received_recovery_bytes(context_.metrics.received_recovery_bytes);
  heartbeat.set_repaired_block_count(context_.metrics.repaired_block_count);
  heartbeat.set_replica_count(stored_volumes_.size());
  heartbeat.set_inventory_digest(inventory_digest_);
  if (const proto::DiskStamp* stamp = stamper_->find_echo()) {
    *heartbeat.mutable_stamp() = *stamp;
  }
  add_stall_reports(heartbeat, now);
  const SpaceUsage usage = context_.store.get_space_usage();
  reported_used_blocks_ = std::min(reported_used_blocks_, usage.used_blocks);
  if (usage.used_blocks - reported_used_blocks_ > usage.capacity_blocks / kUsageReportDivisor) {
    report_usage();
  }
  const Duration disk_delay = now - disk_probe_time_.value_or(now);
  heartbeat.set_disk_delay_ns(disk_delay.count());
  heartbeat.set_is_disk_hung(disk_delay > kHungDiskDelay);
  measure_disk_delay();
}

// With many stalls, each heartbeat reports the next share of them.
void ReplicaTable::add_stall_reports(proto::Heartbeat& heartbeat, TimePoint now) {
  std::vector<proto::StalledVolume> stalls;
  for (const VolumeId volume : ticking_volumes_) {
    if (auto stall = find_replica(volume)->find_stall(now)) {
      stalls.push_back(std::move(*stall));
    }
  }
  heartbeat.set_stalled_volume_count(stalls.size());
  if (config_link_.is_leader_backlogged()) {
    return;
  }
  const std::size_t share =
      (stalls.size() + kHeartbeatsPerStallReport - 1) / kHeartbeatsPerStallReport;
  std::ranges::rotate(stalls, std::ranges::upper_bound(stalls, std::uint64_t{last_reported_stall_},
                                                       {}, &proto::StalledVolume::volume_id));
  for (proto::StalledVolume& stall : stalls | std::views::take(std::max(share, kMinStallShare))) {
    last_reported_stall_ = stall.volume_id();
    for (const proto::Member& member :
         find_replica(stall.volume_id())->find_log()->get_activation().members()) {
      if (peer_monitor_.is_unreachable(NodeId{member.server()})) {
        stall.add_unreachable_servers(member.server());
      }
    }
    *heartbeat.add_stalled_volumes() = std::move(stall);
  }
}

void ReplicaTable::send_registration(proto::Registration registration, bool include_activations) {
  registration.set_highest_revision(metadata_.highest_revision());
  registration.set_highest_volume_id(metadata_.highest_volume_id());
  registration.set_highest_term(metadata_.highest_term());
  *registration.mutable_space() = make_space_status();
  if (include_activations) {
    exclusion_.close_term(metadata_.highest_term());  // The rebuild would miss a later successor.
    *registration.mutable_deleted_volume_ids() = metadata_.deleted_volume_ids();
    registration.mutable_deleted_volume_ids()->MergeFrom(metadata_.partly_deleted_volume_ids());
    *registration.mutable_deleted_id_share() = metadata_.deleted_id_share();
    registration.set_zone_format(metadata_.zone_format());
    registration.set_zone_servers(metadata_.zone_servers());
    *registration.mutable_removed_gateways() = metadata_.removed_gateways();
    // The process's memory, which `registration` holds already, may reach further back.
    if (const std::uint64_t revision = metadata_.forgotten_revocation_revision();
        std::ranges::count(registration.revocations(), revision, &proto::Revocation::revision) ==
        0) {
      registration.set_forgotten_revocation_revision(revision);
    }
    registration.mutable_revocations()->MergeFrom(metadata_.revocations());
  }
  for (const VolumeId volume : stored_volumes_) {
    Replica& replica = *find_replica(volume);
    *registration.add_replicas() = replica.make_status();
    if (const proto::Volume& activation = replica.find_log()->get_activation();
        include_activations && activation.epoch() != 0) {
      *registration.add_activations() = activation;
    }
  }
  context_.store.sync(lifetime_.guard([this, registration = std::move(registration)] {
    config_link_.send_to_leader(MessageType::kRegistration, registration);
  }));
}

Replica* ReplicaTable::find_replica(VolumeId volume) const {
  const auto entry = replicas_.find(volume);
  return entry == replicas_.end() ? nullptr : entry->second;
}

bool ReplicaTable::has_active_replica() const {
  return std::ranges::any_of(owned_replicas_,
                             [](const auto& entry) { return entry.second->is_active(); });
}

void ReplicaTable::start_ticks(VolumeId volume) {
  ticking_volumes_.insert(volume);
  if (!tick_timer_.is_running()) {
    tick_timer_.start(kTickInterval, [this] { handle_tick(); });
  }
}

proto::ServerReports& ReplicaTable::get_reports() {
  are_reports_urgent_ = true;
  return get_pending_reports();
}

proto::ServerReports& ReplicaTable::get_pending_reports() {
  if (!reports_) {
    reports_.emplace().set_incarnation(config_link_.get_incarnation());
    context_.loop.defer(lifetime_.guard([this] { send_reports(); }));
  }
  return *reports_;
}

void ReplicaTable::report_status(VolumeId volume) {
  *get_reports().add_statuses() = get_or_add_replica(volume).make_status();
}

void ReplicaTable::report_background_status(VolumeId volume) {
  *get_pending_reports().add_statuses() = get_or_add_replica(volume).make_status();
}

Replica& ReplicaTable::get_or_add_replica(VolumeId volume) {
  if (!replicas_.contains(volume)) {
    add_replica(volume, std::nullopt);
  }
  return *find_replica(volume);
}

void ReplicaTable::add_replica(VolumeId volume, std::optional<ReplicaLog> log) {
  auto replica = std::make_unique<Replica>(context_, volume, std::move(log));
  replicas_.emplace(volume, replica.get());
  owned_replicas_.emplace(volume, std::move(replica));
}

void ReplicaTable::update_inventory(VolumeId volume) {
  const bool is_changed = find_replica(volume)->find_log() == nullptr
                              ? stored_volumes_.erase(volume) > 0
                              : stored_volumes_.insert(volume).second;
  if (is_changed) {
    inventory_digest_ ^= hash_volume_id(volume);
  }
}

void ReplicaTable::handle_grant(const proto::Grant& grant) {
  if (NodeId{grant.source()} == context_.self) {
    block_server_.handle_grant(grant);
  } else if (NodeId{grant.destination()} == context_.self) {
    get_or_add_replica(grant.volume_id()).handle_grant(grant);
  }
}

void ReplicaTable::send_reports() {
  context_.store.sync(lifetime_.guard([this, reports = *std::exchange(reports_, std::nullopt),
                                       is_urgent = std::exchange(are_reports_urgent_, false)] {
    if (!is_urgent) {
      status_batch_.add_statuses(reports);
      return;
    }
    status_batch_.send_statuses();
    config_link_.send_to_leader(MessageType::kServerReports, reports);
  }));
}

void ReplicaTable::handle_tick() {
  const TimePoint now = context_.loop.get_time();
  std::set<NodeId> stalled_peers;
  int stalled_count = 0;
  for (const VolumeId volume : std::exchange(ticking_volumes_, {})) {
    Replica& replica = *find_replica(volume);
    if (!replica.handle_tick(now)) {
      continue;
    }
    start_ticks(volume);
    if (replica.is_active() && replica.find_stall(now)) {
      ++stalled_count;
      for (const proto::Member& member : replica.find_log()->get_activation().members()) {
        stalled_peers.insert(NodeId{member.server()});
      }
    }
  }
  context_.min_retry_interval = Duration(1s) * stalled_count / kMaxRetriesPerSecond;
  stalled_peers.erase(context_.self);
  const bool had_stalls = std::exchange(has_stalls_, !stalled_peers.empty());
  std::size_t unreachable_count = 0;
  for (const NodeId peer : stalled_peers) {
    if (peer_monitor_.watch_peer(peer)) {
      peer_monitor_.probe_peer(peer);
    }
    unreachable_count += peer_monitor_.is_unreachable(peer) ? 1 : 0;
  }
  if (std::exchange(unreachable_peer_count_, unreachable_count) < unreachable_count ||
      (has_stalls_ && !had_stalls)) {
    config_link_.send_early_heartbeat();
  }
}

void ReplicaTable::exercise_disk(Callback callback) {
  is_metadata_dirty_ = true;
  store_metadata();
  context_.store.sync_volume(kServerMetadataVolume, lifetime_.guard(std::move(callback)));
}

void ReplicaTable::store_metadata() {
  if (std::exchange(is_metadata_dirty_, false)) {
    context_.store.set_metadata(kServerMetadataVolume, metadata_.SerializeAsString());
  }
}

void ReplicaTable::run_maintenance() {
  // A rollback of the config store is detected only through the revisions on the servers' disks.
  store_metadata();
  const TimePoint now = context_.loop.get_time();
  std::erase_if(owned_replicas_, [this, now](const auto& entry) {
    return entry.second->is_obsolete(now) && !ticking_volumes_.contains(entry.first) &&
           replicas_.erase(entry.first) > 0;
  });
  report_usage();
  live_block_counter_.handle_tick();
  maintenance_timer_.start(kMaintenanceInterval, [this] { run_maintenance(); });
}

void ReplicaTable::report_usage() {
  reported_used_blocks_ = context_.store.get_space_usage().used_blocks;
  const bool reports_all = std::exchange(may_have_lost_reports_, false);
  for (const VolumeId volume : stored_volumes_) {
    if (reports_all || find_replica(volume)->has_unreported_usage()) {
      report_status(volume);
    }
  }
}

void ReplicaTable::measure_disk_delay() {
  if (disk_probe_time_) {
    return;
  }
  disk_probe_time_ = context_.loop.get_time();
  if (*disk_probe_time_ - probe_write_time_ >= kProbeWriteInterval) {
    probe_write_time_ = *disk_probe_time_;
    exercise_disk([] {});
  }
  context_.store.sync(lifetime_.guard([this] {
    block_server_.get_window().set_disk_slow(context_.loop.get_time() - *disk_probe_time_ >
                                             kSlowDiskDelay);
    context_.store.wait_for_hung_reads(lifetime_.guard([this] { disk_probe_time_.reset(); }));
  }));
}

proto::SpaceStatus ReplicaTable::make_space_status() const {
  const SpaceUsage usage = context_.store.get_space_usage();
  proto::SpaceStatus status;
  status.set_capacity_bytes(usage.capacity_blocks * kBlockSize);
  status.set_used_bytes(usage.used_blocks * kBlockSize);
  // The server's own metadata and the snapshots take slots too.
  status.set_max_replica_count(
      std::min({usage.max_replica_count - 1,
                stored_volumes_.size() + context_.store.count_free_slots(), kMaxReplicaCount}));
  status.set_slot_count(usage.max_replica_count);
  status.set_used_slot_count(usage.used_slot_count);
  status.set_reserved_bytes(context_.ledger.get_recovery_reservations() * kBlockSize);
  status.set_pending_bytes(context_.ledger.get_pending_blocks() * kBlockSize);
  status.set_is_credit_scarce(context_.ledger.is_credit_scarce());
  return status;
}

}  // namespace catena
