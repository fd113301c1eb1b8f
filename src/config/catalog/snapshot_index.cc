#include "config/catalog/snapshot_index.h"

#include "config/catalog/catalog.h"

namespace catena::config {

const proto::SnapshotSummary& SnapshotIndex::get_summary(VolumeId id) const {
  const auto entry = summaries_.find(id);
  return entry == summaries_.end() ? proto::SnapshotSummary::default_instance()
                                   : entry->second.message;
}

bool SnapshotIndex::has_clones(VolumeId id, std::uint64_t snapshot_id) const {
  return clones_.lower_bound({id, snapshot_id, 0}) != clones_.lower_bound({id, snapshot_id + 1, 0});
}

std::uint64_t SnapshotIndex::count_clones(VolumeId id, std::uint64_t snapshot_id) const {
  return std::distance(clones_.lower_bound({id, snapshot_id, 0}),
                       clones_.lower_bound({id, snapshot_id + 1, 0}));
}

std::uint64_t SnapshotIndex::count_cloned_snapshots(VolumeId id) const {
  std::uint64_t count = 0;
  for (auto clone = clones_.lower_bound({id, 0, 0});
       clone != clones_.end() && std::get<0>(*clone) == id;
       clone = clones_.lower_bound({id, std::get<1>(*clone) + 1, 0})) {
    ++count;
  }
  return count;
}

bool Catalog::update_snapshot_summary(VolumeId id, Epoch epoch,
                                      const proto::SnapshotSummary& summary) {
  if (summary.table_index() == 0 && !snapshots_.has_summary(id)) {
    return false;
  }
  SnapshotIndex::Summary& known = snapshots_.summaries_[id];
  const auto position = std::pair(epoch, summary.table_index());
  const auto known_position = std::pair(known.epoch, known.message.table_index());
  // A backfill can hide a snapshot without a record; see chain/snapshot_deletions.h.
  const bool has_more_hidden = summary.hidden_ids_size() > known.message.hidden_ids_size();
  if (position >= known_position) {
    tenants_[get_volume(id).volume().spec().tenant()].snapshot_bytes +=
        summary.snapshot_bytes() - known.message.snapshot_bytes();
    known = {epoch, summary};
  }
  return position > known_position || (position == known_position && has_more_hidden);
}

std::vector<VolumeId> Catalog::take_cleanup_candidates() {
  return std::exchange(snapshots_.cleanup_candidates_, {});
}

void Catalog::set_flattening_wait(VolumeId id, std::string reason) {
  if (const auto entry = snapshots_.flattening_volumes_.find(id);
      entry != snapshots_.flattening_volumes_.end()) {
    entry->second = std::move(reason);
  }
}

void Catalog::index_snapshots(VolumeId id, const proto::Volume& volume) {
  const proto::VolumeSpec& spec = volume.spec();
  if (volume.is_deleted()) {
    if (const auto entry = snapshots_.summaries_.extract(id)) {
      tenants_[spec.tenant()].snapshot_bytes -= entry.mapped().message.snapshot_bytes();
    }
  } else if (const std::uint64_t byte_count = get_volume(id).snapshots().snapshot_bytes();
             byte_count != 0 && !snapshots_.has_summary(id)) {
    snapshots_.summaries_[id].message.set_snapshot_bytes(byte_count);
    tenants_[spec.tenant()].snapshot_bytes += byte_count;
  }
  if (!spec.has_parent()) {
    return;
  }
  const bool is_clone = reads_parent(spec) && !volume.is_deleted();
  if (is_clone && spec.parent().is_flattening()) {
    snapshots_.flattening_volumes_.try_emplace(id);
  } else {
    snapshots_.flattening_volumes_.erase(id);
  }
  const SnapshotIndex::CloneKey key(spec.parent().volume_id(), spec.parent().snapshot_id(), id);
  if (is_clone) {
    snapshots_.clones_.insert(key);
  } else if (snapshots_.clones_.contains(key)) {
    // Until then, a later leader may find the clone alive.
    committer_.call_after_commit([this, key] {
      snapshots_.clones_.erase(key);
      snapshots_.cleanup_candidates_.push_back(std::get<0>(key));
    });
  }
}

}  // namespace catena::config
