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

void start_fence_recovery(ChainTable& chains, VolumeState& volume, bool may_lack_writes) {
  volume.session_version_time = volume.activation_time;  // Discarded sessions may be that recent.
  chains.change_volume(volume, VolumeWrite::kDeferred, [&](proto::VolumeRecord& record) {
    proto::VolumeSpec& spec = *record.mutable_volume()->mutable_spec();
    const std::uint32_t version =
        std::max({spec.rollback_session_version(), spec.fence().generation(),
                  volume.session_version.value_or(0)});
    spec.set_rollback_session_version(
        version + std::min(kMaxVersionStep, (UINT32_MAX - version) / kRemainingRangeDivisor));
    spec.set_may_lack_fence(spec.may_lack_fence() || may_lack_writes);
  });
}

void advance_fence_recovery(ChainTable& chains, VolumeState& volume) {
  const proto::VolumeSpec& spec = volume.record.volume().spec();
  const bool has_later_writer = spec.fence().generation() >= spec.rollback_session_version();
  if (has_later_writer && !spec.may_lack_fence()) {
    return;
  }
  if (const std::uint32_t generation =
          chains.gateways.get_writer_generation(volume.id, spec.rollback_session_version());
      generation > spec.fence().generation()) {
    count_probe("config.gateway_fence_recorded");
    chains.change_volume(volume, VolumeWrite::kForMembers, [&](proto::VolumeRecord& record) {
      proto::Fence& fence = *record.mutable_volume()->mutable_spec()->mutable_fence();
      fence.set_generation(generation);
      fence.set_record_time(chains.options.get_unix_time());
      fence.clear_writer_gateway();
      fence.clear_writer_client();
      fence.clear_attached_gateway();
    });
  }
  if (!spec.may_lack_fence()) {
    return;
  }
  if (has_later_writer || list_awaited_gateways(chains, volume).empty()) {
    chains.change_volume(volume, VolumeWrite::kForMembers, [](proto::VolumeRecord& record) {
      record.mutable_volume()->mutable_spec()->clear_may_lack_fence();
    });
  } else {
    chains.queue.push_at(volume, chains.get_time() + kReportCheckInterval);
  }
}

std::vector<NodeId> list_awaited_gateways(const ChainTable& chains, const VolumeState& volume) {
  return volume.record.volume().spec().may_lack_fence()
             ? chains.gateways.list_unreported_gateways(
                   std::max(volume.activation_time, chains.catalog.start_time))
             : std::vector<NodeId>();
}

}  // namespace catena::config
