#include "config/chains/volume_prefetch.h"

#include "base/prefetch.h"

namespace catena::config {
namespace {

using StateBatch = absl::InlinedVector<const VolumeState*, kPrefetchBatchSize>;

StateBatch prefetch_states(Zone& zone, std::span<const VolumeId> ids) {
  for (const VolumeId id : ids) {
    zone.volumes.prefetch(id);
  }
  StateBatch volumes;
  for (const VolumeId id : ids) {
    if (const VolumeState* volume = zone.find_volume(id)) {
      prefetch_objects(volumes.emplace_back(volume));
    }
  }
  return volumes;
}

RecordBatch list_records(const StateBatch& volumes) {
  RecordBatch records;
  for (const VolumeState* volume : volumes) {
    records.push_back(&volume->record);
  }
  return records;
}

void prefetch_changes(const StateBatch& volumes) {
  for (const VolumeState* volume : volumes) {
    prefetch_elements(volume->replicas);
    prefetch_objects(volume->change.get(), volume->change ? 1 : 0);
  }
  for (const VolumeState* volume : volumes) {
    if (volume->change) {
      prefetch_elements(volume->change->coordinator.get_participants());
    }
  }
}

void prefetch_servers_and_reports(Zone& zone, const VolumeState& volume) {
  for (const NodeId server : volume.indexed_servers) {
    prefetch_objects(&zone.get_server(server));
  }
  if (!volume.change) {
    return;
  }
  for (const Participant& participant : volume.change->coordinator.get_participants()) {
    if (participant.report) {
      prefetch_objects(&participant.report->status());
    }
  }
}

void prefetch_volumes(Zone& zone, std::span<const VolumeId> ids, PrefetchPurpose purpose) {
  const StateBatch volumes = prefetch_states(zone, ids);
  if (purpose == PrefetchPurpose::kStallReport) {
    prefetch_members(list_records(volumes));
  } else if (purpose != PrefetchPurpose::kQueueing) {
    zone.scheduler.prefetch_volumes(ids);
    prefetch_changes(volumes);
  }
  if (purpose == PrefetchPurpose::kEvaluation) {
    prefetch_records(list_records(volumes));
    for (const VolumeState* volume : volumes) {
      prefetch_servers_and_reports(zone, *volume);
    }
  }
}

}  // namespace

std::function<void(std::span<const VolumeId>)> make_prefetcher(Zone& zone,
                                                               PrefetchPurpose purpose) {
  return [&zone, purpose](std::span<const VolumeId> ids) { prefetch_volumes(zone, ids, purpose); };
}

}  // namespace catena::config
