// Frees what only clones have kept: hidden snapshots, hidden volumes, and the parents of flattened
// clones. Every step follows from the records and the tables, so a new leader continues it.
#include <algorithm>

#include "base/probe.h"
#include "config/chains/chain_members.h"
#include "config/chains/lost_snapshots.h"
#include "config/chains/volume_controller.h"
#include "config/snapshots/snapshot_catalog.h"

namespace catena::config {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr int kMaxTableQueryCount = 8;  // In one run, because each writes a record.

bool is_parent_unused(const proto::VolumeSpec& spec, const proto::SnapshotSummary& summary) {
  return reads_parent(spec) && summary.table_index() != 0 && !summary.needs_parent();
}

// A chain change can drop the revert that frees it.
bool has_unread_live_layer(const proto::VolumeSpec& spec, const proto::SnapshotSummary& summary) {
  return spec.is_hidden() && summary.live_bytes() != 0 &&
         (summary.snapshot_count() != 0 || !summary.hidden_ids().empty());
}

}  // namespace

bool SnapshotCatalog::is_rebuild_complete() const {
  return catalog_.get_cluster().rebuild_time() != 0 && !may_have_unknown_clones();
}

void SnapshotCatalog::run_cleanups() {
  if (catalog_.get_phase() != LeaderPhase::kActive || chains_.get_table().queue.is_backlogged()) {
    return;
  }
  for (const VolumeId id : catalog_.take_cleanup_candidates()) {
    cleanups_.try_emplace(id);
  }
  if (const auto time = catalog_.get_cluster().rebuild_time();
      time != checked_rebuild_time_ && is_rebuild_complete()) {
    checked_rebuild_time_ = time;
    for (const auto& [parent, snapshot, clone] : catalog_.get_snapshots().get_clones()) {
      unrecorded_volumes_.insert(parent);
    }
  }
  for (int count = 0; count < kMaxTableQueryCount && !unrecorded_volumes_.empty(); ++count) {
    if (const VolumeId id = unrecorded_volumes_.extract(unrecorded_volumes_.begin()).value();
        has_unrecorded_snapshots(id) ||
        (is_rebuild_complete() && has_unlisted_parent_snapshot(catalog_, id))) {
      cleanups_[id].needs_table = true;
    }
  }
  for (auto entry = cleanups_.begin(); entry != cleanups_.end();) {
    const bool is_pending = catalog_.get_time() < entry->second.retry_time ||
                            advance_cleanup(entry->first, entry->second);
    entry = is_pending ? std::next(entry) : cleanups_.erase(entry);
  }
}

bool SnapshotCatalog::advance_cleanup(VolumeId id, Cleanup& cleanup) {
  const VolumeState* volume = chains_.get_table().find_volume(id);
  if (volume == nullptr || volume->record.volume().is_deleted()) {
    return false;
  }
  const proto::VolumeSpec& spec = volume->record.volume().spec();
  const bool has_visible_name = spec.is_hidden() && !is_hidden_name(spec.name());
  if (spec.is_hidden() && !has_readers(id) && !may_have_unknown_clones()) {
    count_probe("config.hidden_parent_deleted");
    if (has_visible_name) {
      catalog_.reserve_name(id, list_certain_members(chains_.get_table(), *volume));
    }
    chains_.delete_volume(id);
    return false;
  }
  if (cleanup.job != nullptr) {
    if (!cleanup.job->result) {
      return true;
    }
    if (!*std::exchange(cleanup.job, nullptr)->result) {
      cleanup.retry_time = catalog_.get_time() + kRetryDelay;
    }
    if (has_visible_name && is_delivered(chains_.get_table(), *volume)) {
      catalog_.release_hidden_name(id);
    }
    return true;
  }
  if (has_visible_name && !is_delivered(chains_.get_table(), *volume)) {
    return true;
  }
  const proto::SnapshotSummary& summary = catalog_.get_snapshots().get_summary(id);
  if (std::exchange(cleanup.needs_table, false) || has_visible_name || has_removable_snapshot(id) ||
      is_parent_unused(spec, summary) || has_unread_live_layer(spec, summary)) {
    cleanup.job = jobs_.start_job(id, make_cleanup_planner(id));
    return true;
  }
  cleanup.retry_time = catalog_.get_time() + kRetryDelay;
  return may_have_unknown_clones();
}

bool SnapshotCatalog::has_removable_snapshot(VolumeId id) const {
  const proto::SnapshotSummary& summary = catalog_.get_snapshots().get_summary(id);
  if (catalog_.get_volume(id).volume().spec().is_hidden()) {
    const auto pin = pins_.lower_bound({id, 0});
    return summary.snapshot_count() + summary.hidden_ids_size() >
               catalog_.get_snapshots().count_cloned_snapshots(id) &&
           (pin == pins_.end() || pin->first != id) && !may_have_unknown_clones();
  }
  return std::ranges::any_of(summary.hidden_ids(), [&](std::uint64_t snapshot_id) {
    return is_removable(id, snapshot_id);
  });
}

TableJobs::Planner SnapshotCatalog::make_cleanup_planner(VolumeId id) {
  // Whether the members refuse guests is known only if the volume was hidden before the job.
  return [this, id, is_hidden = catalog_.get_volume(id).volume().spec().is_hidden(),
          has_reverted = false](const proto::SnapshotReport& report) mutable -> TableJobs::Plan {
    const auto& snapshots = report.table().snapshots();
    if (is_rebuild_complete()) {
      record_missing_parent_snapshots(catalog_, id, report.table());
    }
    proto::SnapshotRequest request;
    for (const proto::Snapshot& snapshot : snapshots) {
      if ((is_hidden || snapshot.is_hidden()) && is_removable(id, snapshot.id())) {
        count_probe("config.hidden_snapshot_deleted");
        request.mutable_change()->set_delete_id(snapshot.id());
        return request;
      }
    }
    // Nobody reads what was written after the last snapshot.
    if (is_hidden && !snapshots.empty() && !std::exchange(has_reverted, true)) {
      request.mutable_change()->set_revert_id(snapshots.rbegin()->id());
      request.set_ignores_owner(true);
      return request;
    }
    if (is_parent_unused(catalog_.get_volume(id).volume().spec(), report.summary())) {
      count_probe("config.parent_released");
      catalog_.change_volume(id, VolumeWrite::kForMembers, [](proto::VolumeRecord& record) {
        proto::VolumeParent& parent = *record.mutable_volume()->mutable_spec()->mutable_parent();
        parent.set_is_released(true);
        parent.clear_is_flattening();
      });
    }
    return std::nullopt;
  };
}

}  // namespace catena::config
