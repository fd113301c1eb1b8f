#include "config/chains/volume_prefetch.h"

#include "base/prefetch.h"

namespace catena::config {
namespace {

using StateBatch = absl::InlinedVector<const VolumeState*, kPrefetchBatchSize>;

StateBatch prefetch_states(const ChainTable& chains, std::span<const VolumeId> ids) {
  for (const VolumeId id : ids) {
    chains.prefetch_volume(id);
  }
  StateBatch volumes;
  for (const VolumeId id : ids) {
    if (const VolumeState* volume = chains.find_volume(id)) {
      prefetch_objects(volumes.emplace_back(volume));
    }
  }
  return volumes;
}

RecordBatch list_records(const StateBatch& volumes) {
  RecordBatch records;
  for (const VolumeState* volume : volumes) {
    prefetch_objects(records.emplace_back(&volume->record));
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

void prefetch_servers_and_reports(const ChainTable& chains, const VolumeState& volume) {
  for (const NodeId server : volume.indexed_servers) {
    prefetch_objects(&chains.get_server(server));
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

void prefetch_volumes(const ChainTable& chains, std::span<const VolumeId> ids,
                      PrefetchPurpose purpose) {
  const StateBatch volumes = prefetch_states(chains, ids);
  if (purpose == PrefetchPurpose::kStallReport) {
    prefetch_members(list_records(volumes));
  } else if (purpose != PrefetchPurpose::kQueueing) {
    chains.scheduler.prefetch_volumes(ids);
    prefetch_changes(volumes);
  }
  if (purpose == PrefetchPurpose::kEvaluation) {
    prefetch_records(list_records(volumes));
    for (const VolumeState* volume : volumes) {
      chains.catalog.prefetch_volume(volume->id);
      prefetch_servers_and_reports(chains, *volume);
    }
  }
}

}  // namespace

std::function<void(std::span<const VolumeId>)> make_prefetcher(const ChainTable& chains,
                                                               PrefetchPurpose purpose) {
  return
      [&chains, purpose](std::span<const VolumeId> ids) { prefetch_volumes(chains, ids, purpose); };
}

}  // namespace catena::config
