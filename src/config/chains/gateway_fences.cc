#include "config/chains/gateway_fences.h"

#include <algorithm>

#include "base/probe.h"

namespace catena::config {
namespace {

// More than the session table's version can rise without a report to the leader. The step shrinks
// with the remaining range, so that the version never overflows.
constexpr std::uint32_t kMaxVersionStep = 1U << 20U;
constexpr std::uint32_t kRemainingRangeDivisor = 1024;
constexpr Duration kReportCheckInterval = 200ms;

}  // namespace

void start_fence_recovery(VolumeState& volume, bool may_lack_writes) {
  proto::VolumeSpec& spec = *volume.record.mutable_volume()->mutable_spec();
  const std::uint32_t version =
      std::max({spec.rollback_session_version(), spec.fence().generation(),
                volume.session_version.value_or(0)});
  spec.set_rollback_session_version(
      version + std::min(kMaxVersionStep, (UINT32_MAX - version) / kRemainingRangeDivisor));
  volume.session_version_time = volume.activation_time;  // Discarded sessions may be that recent.
  spec.set_may_lack_fence(spec.may_lack_fence() || may_lack_writes);
}

void advance_fence_recovery(Zone& zone, VolumeState& volume) {
  proto::VolumeSpec& spec = *volume.record.mutable_volume()->mutable_spec();
  const bool has_later_writer = spec.fence().generation() >= spec.rollback_session_version();
  if (has_later_writer && !spec.may_lack_fence()) {
    return;
  }
  if (const std::uint32_t generation =
          zone.gateways.get_writer_generation(volume.id, spec.rollback_session_version());
      generation > spec.fence().generation()) {
    count_probe("config.gateway_fence_recorded");
    spec.mutable_fence()->set_generation(generation);
    spec.mutable_fence()->set_record_time(zone.options.get_unix_time());
    spec.mutable_fence()->clear_writer_gateway();
    spec.mutable_fence()->clear_writer_client();
    spec.mutable_fence()->clear_attached_gateway();
    zone.write_volume_for_members(volume);
  }
  if (!spec.may_lack_fence()) {
    return;
  }
  if (has_later_writer || list_awaited_gateways(zone, volume).empty()) {
    spec.clear_may_lack_fence();
    zone.write_volume_for_members(volume);
  } else {
    zone.queue.push_at(volume, zone.get_time() + kReportCheckInterval);
  }
}

std::vector<NodeId> list_awaited_gateways(const Zone& zone, const VolumeState& volume) {
  return volume.record.volume().spec().may_lack_fence()
             ? zone.gateways.list_unreported_gateways(
                   std::max(volume.activation_time, zone.start_time))
             : std::vector<NodeId>();
}

}  // namespace catena::config
