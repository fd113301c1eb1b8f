#include "recovery/heal_progress.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/units.h"

namespace catena::recovery {
namespace {

// Longer than the pause of grants after an election or a preemption.
constexpr Duration kSampleInterval = 10s;
constexpr Duration kDeadlineResolution = 1s;  // The status rounds it.
constexpr std::size_t kMaxGroupedVolumeCount = 2000;

// Returns the volumes that wait for a replica on each server, or under kNoServer for a placement.
std::map<ServerIndex, std::vector<VolumeId>> group_waiting_volumes(const Zone& zone,
                                                                   const HealDeadline& deadline) {
  const auto has_deadline = [&](VolumeId id) { return !deadline.awaits_operator(id); };
  std::map<ServerIndex, std::vector<VolumeId>> groups;
  for (const VolumeId id : zone.get_unsettled_volumes() | std::views::filter(has_deadline) |
                               std::views::take(kMaxGroupedVolumeCount)) {
    const Volume& volume = *zone.find_volume(id);
    const auto* replica = std::ranges::find_if(volume.replicas, [&](const Replica& candidate) {
      return zone.is_present(candidate) &&
             !(volume.is_active(candidate) && volume.is_full(candidate));
    });
    groups[replica != volume.replicas.end() ? replica->server : kNoServer].push_back(id);
  }
  return groups;
}

}  // namespace

HealProgress::Work HealProgress::get_remaining_work(const RecoveryStatus& status) const {
  const PostponedWork& postponed = deadline_.get_postponed_work();
  return {
      static_cast<double>(subtract_saturating(
          zone_.get_unsettled_volumes().size(),
          status.blocked_volume_count + status.sourceless_volume_count + postponed.volume_count)),
      static_cast<double>(subtract_saturating(status.remaining_bytes,
                                              status.blocked_bytes + postponed.byte_count))};
}

void HealProgress::update(const RecoveryStatus& status) {
  if (!status.heal_deadline || zone_.now < deadline_.get_hold_down_end()) {
    sample_time_.reset();
    work_per_second_.reset();
    return;
  }
  if (sample_time_ && zone_.now < *sample_time_ + kSampleInterval) {
    return;
  }
  const Work work = get_remaining_work(status);
  // An interval in which a further fault has added volumes says nothing about the rate.
  if (sample_time_ && work.volume_count <= sampled_work_.volume_count) {
    const double seconds = to_seconds(zone_.now - *sample_time_);
    // A verification lowers the remaining bytes only when it ends.
    const double bytes =
        std::max(sampled_work_.byte_count - work.byte_count,
                 static_cast<double>(copies_.get_verified_bytes() - sampled_verified_bytes_));
    work_per_second_ = {(sampled_work_.volume_count - work.volume_count) / seconds,
                        bytes / seconds};
  }
  sample_time_ = zone_.now;
  sampled_work_ = work;
  sampled_verified_bytes_ = copies_.get_verified_bytes();
}

bool HealProgress::is_too_slow(const RecoveryStatus& status) const {
  if (!status.heal_deadline) {
    return false;
  }
  const double seconds = to_seconds(*status.heal_deadline - zone_.now - kDeadlineResolution);
  // Either measure suffices: a large copy completes no volume, and a rejoin may copy no byte.
  const Work work = get_remaining_work(status);
  return seconds <= 0 ||
         (work_per_second_ && work.volume_count > work_per_second_->volume_count * seconds &&
          work.byte_count >= work_per_second_->byte_count * seconds);
}

std::optional<Advice> HealProgress::find_delay(const RecoveryStatus& status) const {
  if (!is_too_slow(status)) {
    return std::nullopt;
  }
  const auto groups = group_waiting_volumes(zone_, deadline_);
  if (groups.empty()) {
    return std::nullopt;
  }
  const auto& [server, ids] = *std::ranges::max_element(groups, {}, [](const auto& group) {
    return group.first == kNoServer ? 0 : group.second.size();
  });
  const Work rate = work_per_second_.value_or(Work());
  std::string reason =
      fmt::format("recovery is too slow for its deadline, at {}/s and {:.0f} volumes a minute",
                  format_size(static_cast<std::uint64_t>(rate.byte_count)),
                  rate.volume_count * to_seconds(1min));
  if (server != kNoServer) {
    reason +=
        fmt::format("; {} has the most unfinished replicas", zone_.get_server(server).view.id);
  }
  return Advice{ids.front(), std::move(reason)};
}

}  // namespace catena::recovery
