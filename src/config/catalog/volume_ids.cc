#include "config/catalog/volume_ids.h"

#include <utility>

#include "config/catalog/catalog.h"

namespace catena::config {
namespace {

constexpr std::uint64_t kRandomSkipCount = 16 * kVolumeIdsPerSecond;

Interval get_open_range(const proto::ClusterRecord& cluster) {
  return {cluster.last_rebuilt_volume_id() + 1, cluster.last_volume_id() + 1};
}

}  // namespace

std::uint64_t get_clock_id(const ConfigOptions& options) {
  return static_cast<std::uint64_t>(options.get_unix_time() * kVolumeIdsPerSecond);
}

void Catalog::start_id_range() {
  proto::ClusterRecord& cluster = committer_.get_cluster();
  if (const Interval range = get_open_range(cluster); range.begin < range.end) {
    write_id_range(range);
  }
  VolumeId base_id = get_clock_id(options);
  if (base_id < cluster.last_volume_id()) {
    // The clock is behind, and commits that the store has lost may have used the next ids.
    base_id =
        cluster.last_volume_id() + kVolumeIdsPerSecond + (loop_.get_random() % kRandomSkipCount);
  }
  cluster.set_last_rebuilt_volume_id(base_id);
  cluster.set_last_volume_id(base_id);
}

VolumeId Catalog::allocate_volume_id() {
  proto::ClusterRecord& cluster = committer_.get_cluster();
  if (cluster.is_bootstrapped() && cluster.last_volume_id() == 0 && cluster.rebuild_time() == 0) {
    cluster.set_first_volume_time(options.get_unix_time());
  }
  if (!std::exchange(has_id_range_, true)) {
    start_id_range();
  }
  cluster.set_last_volume_id(cluster.last_volume_id() + 1);
  return cluster.last_volume_id();
}

IntervalSet list_tracked_ids(const MetadataState& state) {
  IntervalSet ids;
  for (const auto& [first_id, range] : state.get_id_ranges()) {
    if (state.is_tracked_id(first_id)) {
      ids.add({first_id, range.last_id() + 1});
    }
  }
  ids.add(get_open_range(state.get_cluster()));
  return ids;
}

void Catalog::write_id_range(Interval ids) {
  proto::IdRangeRecord range;
  range.set_last_id(ids.end - 1);
  range.set_rebuild_time(committer_.get_cluster().rebuild_time());
  committer_.write(make_id_range_key(ids.begin), range);
}

}  // namespace catena::config
