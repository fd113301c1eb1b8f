#include "config/snapshots/snapshot_catalog.h"

#include <algorithm>

#include "base/probe.h"
#include "base/units.h"
#include "config/catalog/missed_servers.h"
#include "config/chains/chain_members.h"
#include "config/chains/chain_planner.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/rollback_policy.h"
#include "recovery/slot_reserve.h"

namespace catena::config {
namespace {

constexpr Duration kCleanupInterval = 20ms;
constexpr std::uint64_t kMinFreePercent = 8;
// A server's heartbeats count a snapshot at most this long after its admission.
constexpr Duration kSlotReportDelay = 2s;

}  // namespace

SnapshotCatalog::SnapshotCatalog(EventLoop& loop, Transport& transport, Catalog& catalog,
                                 ChainController& chains)
    : catalog_(catalog),
      chains_(chains),
      jobs_(loop, transport, catalog, chains),
      cleanup_task_(loop, kCleanupInterval, [this] { run_cleanups(); }) {}

void SnapshotCatalog::handle_statuses(
    const google::protobuf::RepeatedPtrField<proto::ReplicaStatus>& statuses) {
  for (const proto::ReplicaStatus& status : statuses) {
    const VolumeId id = status.volume_id();
    if (status.gaps().empty() &&
        (status.has_snapshots() || catalog_.get_snapshots().has_summary(id))) {
      apply_summary(id, status.prepared_epoch(), status.snapshots());
    }
  }
}

void SnapshotCatalog::handle_report(const proto::SnapshotReport& report) {
  apply_summary(report.volume_id(), report.epoch(), report.summary());
  jobs_.handle_report(report);
  mark_independent_parents(report);
}

void SnapshotCatalog::mark_independent_parents(const proto::SnapshotReport& report) {
  const proto::VolumeRecord* parent = catalog_.find_volume(report.volume_id());
  if (parent == nullptr || !reads_parent(parent->volume().spec()) ||
      catalog_.get_phase() != LeaderPhase::kActive) {
    return;
  }
  const auto& clones = catalog_.get_snapshots().get_clones();
  std::vector<VolumeId> ids;
  for (const proto::Snapshot& snapshot : report.table().snapshots()) {
    if (!snapshot.has_parent()) {
      std::transform(clones.lower_bound({report.volume_id(), snapshot.id(), 0}),
                     clones.lower_bound({report.volume_id(), snapshot.id() + 1, 0}),
                     std::back_inserter(ids), [](const auto& key) { return std::get<2>(key); });
    }
  }
  for (const VolumeId id : ids) {
    if (const proto::VolumeRecord* clone = catalog_.find_volume(id);
        clone != nullptr && !clone->volume().is_deleted() &&
        !clone->volume().spec().parent().is_independent()) {
      catalog_.change_volume(id, VolumeWrite::kForMembers, [](proto::VolumeRecord& record) {
        record.mutable_volume()->mutable_spec()->mutable_parent()->set_is_independent(true);
      });
    }
  }
}

bool SnapshotCatalog::has_unrecorded_snapshots(VolumeId id) const {
  const proto::SnapshotSummary& summary = catalog_.get_snapshots().get_summary(id);
  const proto::VolumeRecord* record = catalog_.find_volume(id);
  return record != nullptr &&
         std::cmp_not_equal(summary.snapshot_count() + summary.hidden_ids_size(),
                            record->snapshots().indexes_size());
}

void SnapshotCatalog::apply_summary(VolumeId id, Epoch epoch,
                                    const proto::SnapshotSummary& summary) {
  const proto::VolumeRecord* record = catalog_.find_volume(id);
  if (record == nullptr || record->volume().is_deleted() || epoch != record->volume().epoch()) {
    return;
  }
  const proto::VolumeSpec& spec = record->volume().spec();
  const bool is_newer = catalog_.update_snapshot_summary(id, epoch, summary);
  if (spec.is_hidden() || (is_newer && (!summary.hidden_ids().empty() || reads_parent(spec)))) {
    cleanups_.try_emplace(id);
  }
  if (is_newer && has_unrecorded_snapshots(id)) {
    unrecorded_volumes_.insert(id);
  }
}

SnapshotCatalog::Pin SnapshotCatalog::pin_snapshot(VolumeId id, std::uint64_t snapshot_id) {
  const SnapshotKey key(id, snapshot_id);
  pins_.insert(key);
  return {this, lifetime_.guard([this, key](const void*) {
            pins_.erase(pins_.find(key));
            cleanups_.try_emplace(key.first);
          })};
}

// A clone's spec is on its own servers, so a rebuild that misses those misses the reference too.
bool SnapshotCatalog::may_have_unknown_clones() const {
  return catalog_.get_cluster().rebuild_time() != 0 && !list_missed_servers(catalog_).empty();
}

// The summary of a volume from before a rebuild is current only if a serving member has sent it.
bool SnapshotCatalog::may_have_snapshots(VolumeId id) const {
  const ChainTable& chains = chains_.get_table();
  const VolumeState& volume = chains.get_volume(id);
  const proto::SnapshotSummary& summary = catalog_.get_snapshots().get_summary(id);
  const auto has_reported = [&](const proto::Member& member) {
    return get_member_state(chains, volume, member) == MemberState::kActive &&
           find_replica(volume, NodeId{member.server()})->is_full;
  };
  return summary.snapshot_count() != 0 || !summary.hidden_ids().empty() ||
         (volume.record.has_adopted_spec() &&
          (std::ranges::none_of(volume.record.volume().members(), has_reported) ||
           may_have_moved(chains, volume)));
}

bool SnapshotCatalog::is_removable(VolumeId id, std::uint64_t snapshot_id) const {
  return !catalog_.get_snapshots().has_clones(id, snapshot_id) &&
         !pins_.contains({id, snapshot_id}) && !may_have_unknown_clones();
}

bool SnapshotCatalog::has_readers(VolumeId id) const {
  const auto pin = pins_.lower_bound({id, 0});
  return catalog_.get_snapshots().count_cloned_snapshots(id) != 0 ||
         (pin != pins_.end() && pin->first == id);
}

Status check_member_space(const ChainTable& chains, VolumeId id) {
  for (const proto::Member& member : chains.get_volume(id).record.volume().members()) {
    const ServerState& server = chains.get_server(NodeId{member.server()});
    const proto::SpaceStatus& space = server.heartbeat.space();
    const std::uint64_t free_bytes =
        space.capacity_bytes() - std::min(space.capacity_bytes(), space.used_bytes());
    if (100 * free_bytes < kMinFreePercent * space.capacity_bytes()) {
      return make_error(ErrorCode::kNoSpace, "{} has {} of {} free, less than {}%", server.id,
                        format_size(free_bytes), format_size(space.capacity_bytes()),
                        kMinFreePercent);
    }
  }
  return {};
}

Status SnapshotCatalog::admit_snapshot(VolumeId id) {
  CATENA_RETURN_IF_ERROR(check_member_space(chains_.get_table(), id));
  const auto& members = catalog_.get_volume(id).volume().members();
  for (const proto::Member& member : members) {
    // The request stalls the chain, which then continues without an unreachable member.
    const ServerState& server = chains_.get_table().get_server(NodeId{member.server()});
    CATENA_RETURN_IF_ERROR(is_unreachable(server) ? Status() : check_slots(server));
  }
  for (const proto::Member& member : members) {
    creation_times_[NodeId{member.server()}].push_back(catalog_.get_time());
  }
  return {};
}

Status SnapshotCatalog::check_slots(const ServerState& server) {
  if (server.heartbeat.space().capacity_bytes() == 0) {
    return make_error(ErrorCode::kUnavailable, "{} has not reported its space yet", server.id);
  }
  const TimePoint now = catalog_.get_time();
  std::deque<TimePoint>& times = creation_times_[server.id];
  times.erase(times.begin(), std::ranges::lower_bound(times, now - kSlotReportDelay));
  const std::uint64_t free_count = count_free_slots(server);
  if (free_count <= kReservedSlotCount + times.size()) {
    return make_error(
        free_count <= kReservedSlotCount ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
        "{} holds its maximum number of replicas and snapshots", server.id);
  }
  return {};
}

bool SnapshotCatalog::can_decide_deletion(VolumeId id) const {
  const VolumeState* volume = chains_.get_table().find_volume(id);
  if (volume == nullptr || !may_have_unknown_clones()) {
    return true;
  }
  return std::ranges::none_of(volume->record.volume().members(), [&](const proto::Member& member) {
    return get_member_state(chains_.get_table(), *volume, member) == MemberState::kUnknown;
  });
}

bool SnapshotCatalog::may_have_readers(VolumeId id) const {
  return has_readers(id) || (may_have_unknown_clones() && may_have_snapshots(id));
}

void SnapshotCatalog::delete_volume(VolumeId id) {
  if (!may_have_readers(id)) {
    catalog_.reserve_name(
        id, list_certain_members(chains_.get_table(), chains_.get_table().get_volume(id)));
    chains_.delete_volume(id);
    return;
  }
  count_probe("config.parent_hidden");
  catalog_.change_volume(id, VolumeWrite::kForMembers, [](proto::VolumeRecord& record) {
    proto::VolumeSpec& spec = *record.mutable_volume()->mutable_spec();
    spec.set_is_hidden(true);
    spec.set_is_read_only(true);
    if (spec.has_parent()) {
      spec.mutable_parent()->clear_is_flattening();
    }
  });
  cleanups_.try_emplace(id);
}

}  // namespace catena::config
