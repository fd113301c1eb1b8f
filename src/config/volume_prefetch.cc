#include "config/volume_prefetch.h"

#include "base/prefetch.h"

namespace catena::config {
namespace {

template <typename Container>
void prefetch_elements(const Container& container) {
  prefetch_objects(container.data(), container.size());
}

// The pointers in `field` must have been prefetched.
template <typename Message>
void prefetch_messages(const google::protobuf::RepeatedPtrField<Message>& field) {
  for (const Message& message : field) {
    prefetch_objects(&message);
  }
}

void prefetch_children(Zone& zone, const VolumeState& volume, PrefetchDepth depth) {
  if (depth != PrefetchDepth::kChange) {
    prefetch_objects(&volume.record.volume());
  }
  if (depth != PrefetchDepth::kMembers) {
    prefetch_elements(volume.replicas);
    prefetch_objects(volume.change.get(), volume.change ? 1 : 0);
  }
  if (depth == PrefetchDepth::kAll) {
    for (const NodeId server : volume.indexed_servers) {
      prefetch_objects(&zone.get_server(server));
    }
  }
}

void prefetch_arrays(const VolumeState& volume, PrefetchDepth depth) {
  if (depth != PrefetchDepth::kChange) {
    prefetch_elements(volume.record.volume().members());
  }
  if (depth == PrefetchDepth::kAll) {
    prefetch_elements(volume.record.volume().retained());
    prefetch_objects(&volume.record.volume().spec());
  }
  if (depth != PrefetchDepth::kMembers && volume.change) {
    prefetch_elements(volume.change->outcomes);
    prefetch_elements(volume.change->participants);
  }
}

void prefetch_array_messages(const VolumeState& volume, PrefetchDepth depth) {
  if (depth != PrefetchDepth::kChange) {
    prefetch_messages(volume.record.volume().members());
  }
  if (depth != PrefetchDepth::kAll) {
    return;
  }
  prefetch_messages(volume.record.volume().retained());
  prefetch_objects(&volume.record.volume().spec().name());
  prefetch_objects(&volume.record.volume().spec().tenant());
  if (volume.change) {
    for (const SealOutcome& outcome : volume.change->outcomes) {
      if (outcome.report) {
        prefetch_objects(&outcome.report->status());
      }
    }
  }
}

}  // namespace

void prefetch_volumes(Zone& zone, std::span<const VolumeId> ids, PrefetchDepth depth) {
  for (const VolumeId id : ids) {
    zone.volumes.prefetch(id);
  }
  if (depth >= PrefetchDepth::kChange) {
    zone.scheduler.prefetch_volumes(ids);
  }
  absl::InlinedVector<const VolumeState*, kPrefetchBatchSize> volumes;
  for (const VolumeId id : ids) {
    if (const VolumeState* volume = zone.find_volume(id)) {
      prefetch_objects(volumes.emplace_back(volume));
    }
  }
  if (depth == PrefetchDepth::kState) {
    return;
  }
  for (const VolumeState* volume : volumes) {
    prefetch_children(zone, *volume, depth);
  }
  for (const VolumeState* volume : volumes) {
    prefetch_arrays(*volume, depth);
  }
  for (const VolumeState* volume : volumes) {
    prefetch_array_messages(*volume, depth);
  }
  if (depth == PrefetchDepth::kAll) {
    for (const VolumeState* volume : volumes) {
      for (const proto::Member& member : volume->record.volume().members()) {
        prefetch_objects(&member.address());
      }
    }
  }
}

}  // namespace catena::config
