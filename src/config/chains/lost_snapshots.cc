#include "config/chains/lost_snapshots.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "config/catalog/clone_ancestors.h"
#include "config/catalog/missed_servers.h"
#include "config/common/admin_operation.h"
#include "wire/rollback.h"
#include "wire/snapshot_loss.h"

namespace catena::config {
namespace {

// Returns the index through which `log` has the records of the volume's last history.
LogIndex get_last_common_index(const proto::Volume& volume,
                               std::span<const Participant> participants,
                               const Reconciliation& log) {
  const auto source = std::ranges::find(participants, log.source, &Participant::server);
  const proto::Rollback* rollback =
      source == participants.end() || !source->report
          ? nullptr
          : find_discarding_rollback(get_log_position(source->report->status()),
                                     volume.rollbacks());
  return rollback == nullptr ? log.last_index
                             : std::min<LogIndex>(log.last_index, rollback->last_index());
}

// Returns whether a parent is lost that the clone `spec` reads through its other ancestors.
bool is_remote_ancestor_lost(const MetadataState& metadata, const proto::VolumeSpec& spec) {
  const proto::VolumeSpec* child = &spec;
  for (const VolumeId id : list_ancestors(metadata, spec)) {
    const proto::VolumeSpec& ancestor = metadata.find_volume(id)->volume().spec();
    if (!child->parent().is_independent() && is_parent_lost(metadata, ancestor)) {
      return true;
    }
    child = &ancestor;
  }
  return false;
}

// Returns the parent of each clone of volume `id` that is not known to be lost.
std::vector<const proto::VolumeParent*> list_clone_parents(const Catalog& catalog, VolumeId id) {
  std::vector<const proto::VolumeParent*> parents;
  const auto& clones = catalog.get_snapshots().get_clones();
  for (auto key = clones.lower_bound({id, 0, 0}); key != clones.end() && std::get<0>(*key) == id;
       ++key) {
    if (const proto::VolumeRecord* clone = catalog.find_volume(std::get<2>(*key));
        clone != nullptr && !clone->volume().is_deleted() && reads_parent(clone->volume().spec()) &&
        !is_parent_lost(catalog.committed, clone->volume().spec())) {
      parents.push_back(&clone->volume().spec().parent());
    }
  }
  return parents;
}

}  // namespace

void record_snapshots(Catalog& catalog, VolumeId id, const proto::SnapshotTable& table) {
  proto::SnapshotRecord snapshots;
  snapshots.set_snapshot_bytes(catalog.get_snapshots().get_summary(id).snapshot_bytes());
  for (const proto::Snapshot& snapshot : table.snapshots()) {
    snapshots.add_indexes(snapshot.index());
    snapshots.set_newest_name(snapshot.name());
  }
  if (snapshots.SerializeAsString() != catalog.get_volume(id).snapshots().SerializeAsString()) {
    catalog.change_volume(id, VolumeWrite::kPrompt, [&](proto::VolumeRecord& record) {
      *record.mutable_snapshots() = std::move(snapshots);
    });
  }
}

proto::LostSnapshots find_lost_snapshots(const Catalog& catalog, const proto::VolumeRecord& record,
                                         std::span<const Participant> participants,
                                         const Reconciliation& log, LogIndex first_gap_index) {
  LogIndex first_index = get_last_common_index(record.volume(), participants, log) + 1;
  if (first_gap_index != 0) {
    first_index = std::min(first_index, first_gap_index);
  }
  proto::LostSnapshots lost;
  lost.set_count(std::ranges::count_if(record.snapshots().indexes(),
                                       [&](LogIndex index) { return index >= first_index; }));
  lost.set_newest_name(record.snapshots().newest_name());
  lost.set_time(static_cast<std::uint64_t>(catalog.options.get_unix_time()));
  lost.mutable_bounds()->set_max_snapshot_id(catalog.get_cluster().last_volume_id());
  lost.mutable_bounds()->set_first_lost_index(first_index);
  return lost;
}

void record_lost_snapshots(proto::VolumeRecord& record, const proto::LostSnapshots& lost) {
  if (lost.count() == 0) {
    return;
  }
  count_probe("config.lost_snapshots_recorded");
  spdlog::warn("volume {}: lost {}", record.volume().spec().name(), describe_lost_snapshots(lost));
  *record.mutable_lost_snapshots() = lost;
  auto& indexes = *record.mutable_snapshots()->mutable_indexes();
  indexes.Truncate(indexes.size() - static_cast<int>(lost.count()));
  record.mutable_snapshots()->clear_newest_name();
}

bool has_unlisted_parent_snapshot(const Catalog& catalog, VolumeId id) {
  const proto::VolumeRecord* record = catalog.find_volume(id);
  return record != nullptr &&
         std::ranges::any_of(list_clone_parents(catalog, id),
                             [&](const proto::VolumeParent* parent) {
                               return !std::ranges::binary_search(record->snapshots().indexes(),
                                                                  parent->snapshot_index());
                             });
}

void record_missing_parent_snapshots(Catalog& catalog, VolumeId id,
                                     const proto::SnapshotTable& table) {
  const proto::VolumeRecord& record = catalog.get_volume(id);
  std::optional<proto::SnapshotLoss> bounds;
  if (record.lost_snapshots().has_bounds()) {
    bounds = record.lost_snapshots().bounds();
  }
  bool has_changed = false;
  for (const proto::VolumeParent* parent : list_clone_parents(catalog, id)) {
    proto::SnapshotLoss wider;
    wider.set_max_snapshot_id(
        std::max(parent->snapshot_id(), bounds ? bounds->max_snapshot_id() : 0));
    wider.set_first_lost_index(
        std::min(parent->snapshot_index(), bounds ? bounds->first_lost_index() : UINT64_MAX));
    // The bounds must include no snapshot that exists.
    if (std::ranges::none_of(table.snapshots(), [&](const proto::Snapshot& snapshot) {
          return snapshot.id() == parent->snapshot_id() ||
                 is_snapshot_lost(wider, snapshot.id(), snapshot.index());
        })) {
      bounds = wider;
      has_changed = true;
    }
  }
  if (has_changed) {
    count_probe("config.missing_parent_snapshot_recorded");
    catalog.change_volume(id, VolumeWrite::kPrompt, [&](proto::VolumeRecord& entry) {
      *entry.mutable_lost_snapshots()->mutable_bounds() = bounds.value();
    });
  }
}

std::string describe_lost_snapshots(const proto::LostSnapshots& lost) {
  if (lost.count() == 0) {
    return {};
  }
  if (lost.newest_name().empty()) {
    return lost.count() == 1 ? "the newest snapshot"
                             : fmt::format("the {} newest snapshots", lost.count());
  }
  return lost.count() == 1 ? fmt::format("snapshot {}", quote_text(lost.newest_name()))
                           : fmt::format("snapshot {} and the {} before it",
                                         quote_text(lost.newest_name()), lost.count() - 1);
}

bool is_parent_lost(const MetadataState& metadata, const proto::VolumeSpec& spec) {
  const proto::VolumeParent& parent = spec.parent();
  if (!reads_parent(spec)) {
    return false;
  }
  const proto::VolumeRecord* record = metadata.find_volume(parent.volume_id());
  if (record == nullptr) {  // A server that the last rebuild has missed may still have it.
    return std::ranges::none_of(metadata.get_servers(), [](const auto& entry) {
      return entry.second.mode() != proto::ServerRecord::REMOVED && is_missed_server(entry.second);
    });
  }
  // The snapshot may have been freed after a flattening that the clone has then lost. The list of a
  // restored store may predate it, unless it has a later one.
  const proto::VolumeRecord* clone = metadata.find_volume(spec.id());
  const auto& indexes = record->snapshots().indexes();
  const auto next = std::ranges::lower_bound(indexes, parent.snapshot_index());
  const bool is_freed =
      clone != nullptr && clone->volume().has_data_loss() &&
      (next == indexes.end() ? record->has_snapshots() && metadata.get_cluster().rebuild_time() == 0
                             : *next != parent.snapshot_index());
  return is_freed || record->volume().is_deleted() ||
         is_snapshot_lost(record->volume(), parent.snapshot_id(), parent.snapshot_index()) ||
         is_snapshot_lost(record->lost_snapshots().bounds(), parent.snapshot_id(),
                          parent.snapshot_index());
}

std::vector<std::string> list_snapshot_losses(const MetadataState& metadata, VolumeId id) {
  const proto::VolumeRecord* record = metadata.find_volume(id);
  if (record == nullptr) {
    return {};
  }
  std::vector<std::string> losses;
  if (const proto::LostSnapshots& lost = record->lost_snapshots(); lost.count() != 0) {
    losses.push_back(fmt::format("the rollback at {:%F %T} UTC lost {}",
                                 fmt::gmtime(static_cast<std::time_t>(lost.time())),
                                 describe_lost_snapshots(lost)));
  }
  if (is_parent_lost(metadata, record->volume().spec())) {
    losses.emplace_back("its parent snapshot is lost, so inherited blocks read as EIO");
  } else if (is_remote_ancestor_lost(metadata, record->volume().spec())) {
    losses.emplace_back(
        "the snapshot of an ancestor is lost, so the blocks that it inherits from there read as "
        "EIO");
  }
  return losses;
}

}  // namespace catena::config
