#include "config/fences.h"

#include <algorithm>

#include "base/probe.h"

namespace catena::config {
namespace {

// More generations than a discarded history has assigned since its last known writer.
constexpr std::uint32_t kRollbackGenerationStep = 1U << 20U;
// Leaves half of the generations for sessions, however often the volume is rolled back.
constexpr std::uint32_t kMaxSessionVersion = 1U << 31U;

proto::Fence& get_mutable_fence(VolumeState& volume) {
  return *volume.record.mutable_volume()->mutable_spec()->mutable_fence();
}

// A commit for every new writer would double the cost of a mass start, so a generation stays in
// memory unless `needs_commit` is set or it belongs to a history that is already discarded.
void record_fence(Zone& zone, VolumeState& volume, std::uint32_t generation,
                  std::uint64_t attachment_sequence, bool needs_commit) {
  volume.fence_generation = std::max(volume.fence_generation, generation);
  const proto::Volume& record = volume.record.volume();
  const proto::Fence& recorded = record.spec().fence();
  const bool is_new_generation = generation > recorded.generation() &&
                                 (needs_commit || generation <= recorded.min_session_version());
  if (record.is_deleted() ||
      (!is_new_generation && attachment_sequence <= recorded.attachment_sequence())) {
    return;
  }
  count_probe("config.fence_recorded");
  proto::Fence& fence = get_mutable_fence(volume);
  fence.set_generation(std::max(fence.generation(), generation));
  fence.set_attachment_sequence(std::max(fence.attachment_sequence(), attachment_sequence));
  zone.write_volume(volume);
}

}  // namespace

void apply_member_fence(Zone& zone, VolumeState& volume, const proto::ReplicaStatus& status) {
  record_fence(zone, volume, status.fence_generation(), status.attachment_sequence(),
               status.has_fenced_session());
}

void apply_gateway_fences(Zone& zone, const proto::GatewayRequest& request) {
  for (const auto& subscription : request.subscriptions()) {
    if (subscription.fence_generation() == 0) {
      continue;
    }
    if (VolumeState* volume = zone.find_volume(subscription.volume_id())) {
      record_fence(zone, *volume, subscription.fence_generation(), 0, false);
    }
  }
}

void preserve_fences(const Zone& zone, VolumeState& volume) {
  proto::Fence& fence = get_mutable_fence(volume);
  // The directory also has the reports that this replica received as a follower.
  fence.set_generation(std::max({fence.generation(), volume.fence_generation,
                                 zone.gateways.get_fence_generation(volume.id)}));
  const std::uint32_t version = std::max(fence.generation(), fence.min_session_version());
  if (version < kMaxSessionVersion) {
    fence.set_min_session_version(version + kRollbackGenerationStep);
  }
}

}  // namespace catena::config
