#include "config/status/damage_report.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <ranges>

#include "base/units.h"
#include "wire/volume_record.h"

namespace catena::config {
namespace {

constexpr std::size_t kMaxExplainedRangeCount = 4;

// The last page of a block map reaches beyond the end of the volume.
VolumeDamage get_damage(const ZoneView& zone, const VolumeState& volume) {
  const IntervalSet all_blocks{{0, count_blocks(volume.record.volume().spec().size_bytes())}};
  VolumeDamage damage = zone.scheduler.describe_damage(volume.id);
  // The scheduler writes a failed disk off, but reads wait for it, since it may open again.
  for (const proto::RetainedReplica& retained : list_former_replicas(volume.record.volume())) {
    const ServerState& server = zone.get_server(NodeId{retained.server()});
    if (!damage.lost_blocks.empty() && is_disk_lost(server, retained.disk_id()) &&
        !is_disk_gone(server, retained.disk_id())) {
      damage.unavailable_blocks = std::exchange(damage.lost_blocks, {});
      damage.unasked_server = server.id;
    }
  }
  damage.lost_blocks = damage.lost_blocks.intersect(all_blocks);
  damage.unavailable_blocks = damage.unavailable_blocks.intersect(all_blocks);
  for (auto& [server, blocks] : damage.members) {
    blocks = blocks.intersect(all_blocks);
  }
  std::erase_if(damage.members, [](const auto& member) { return member.second.empty(); });
  return damage;
}

void encode_ranges(const IntervalSet& blocks,
                   google::protobuf::RepeatedPtrField<admin::ByteRange>& ranges) {
  for (const Interval interval : blocks.get_intervals()) {
    admin::ByteRange& range = *ranges.Add();
    range.set_offset(interval.begin * kBlockSize);
    range.set_length((interval.end - interval.begin) * kBlockSize);
  }
}

std::string format_ranges(const IntervalSet& blocks) {
  const std::vector<Interval>& intervals = blocks.get_intervals();
  std::vector<std::string> parts;
  for (const Interval interval : intervals | std::views::take(kMaxExplainedRangeCount)) {
    parts.push_back(fmt::format("{} at offset {}",
                                format_size((interval.end - interval.begin) * kBlockSize),
                                interval.begin * kBlockSize));
  }
  if (intervals.size() > parts.size()) {
    parts.push_back(fmt::format("and {} more", intervals.size() - parts.size()));
  }
  return absl::StrJoin(parts, ", ");
}

}  // namespace

void add_damaged_ranges(const ZoneView& zone, const VolumeState& volume, admin::VolumeInfo& info) {
  const VolumeDamage damage = get_damage(zone, volume);
  encode_ranges(damage.lost_blocks, *info.mutable_lost_ranges());
  for (const auto& [server, blocks] : damage.members) {
    for (admin::ChainMemberInfo& member : *info.mutable_chain()) {
      if (member.server() == format_node_id(server)) {
        encode_ranges(blocks, *member.mutable_damaged_ranges());
      }
    }
  }
}

std::optional<Blocker> explain_damage(const ZoneView& zone, const VolumeState& volume) {
  const VolumeDamage damage = get_damage(zone, volume);
  if (damage.members.empty()) {
    return std::nullopt;
  }
  if (!damage.unavailable_blocks.empty() && is_reachable(zone.get_server(damage.unasked_server))) {
    return Blocker{fmt::format(
        "blocks are damaged on every readable copy ({}); their reads wait for the former copy on "
        "{}, whose disk fails reads, so check that disk and restart the server; replacing the "
        "disk or removing the server gives up these blocks",
        format_ranges(damage.unavailable_blocks), damage.unasked_server)};
  }
  if (!damage.unavailable_blocks.empty()) {
    return Blocker{fmt::format(
        "blocks are damaged on every reachable copy ({0}); their reads wait for the former copy on "
        "{1}, so start that server; if it will not return, `catena server remove {1} --force` "
        "gives up these blocks",
        format_ranges(damage.unavailable_blocks), damage.unasked_server)};
  }
  if (damage.lost_blocks.empty()) {
    const auto& [server, blocks] = damage.members.front();
    return Blocker{
        fmt::format("{} has damaged blocks ({}), which wait to be repaired from another copy",
                    server, format_ranges(blocks))};
  }
  // A member with too many damaged ranges joins the closest ones.
  const bool may_be_joined =
      std::ranges::any_of(damage.lost_blocks.get_intervals(),
                          [](Interval interval) { return interval.end - interval.begin > 1; });
  return Blocker{
      fmt::format("blocks are damaged on every copy ({}); they read as EIO until they are "
                  "overwritten or trimmed{}",
                  format_ranges(damage.lost_blocks),
                  may_be_joined ? "; a range can include intact blocks, so read each first" : ""),
      fmt::format("catena volume show {} --json", volume.record.volume().spec().name())};
}

void count_damaged_volumes(const ZoneView& zone, admin::ClusterStatus::Volumes& volumes) {
  for (const VolumeId id : zone.scheduler.list_damaged_volumes()) {
    if (const VolumeState* volume = zone.find_volume(id)) {
      const VolumeDamage damage = get_damage(zone, *volume);
      volumes.set_with_damaged_copies(volumes.with_damaged_copies() +
                                      (damage.members.empty() ? 0 : 1));
      volumes.set_with_lost_blocks(volumes.with_lost_blocks() +
                                   (damage.lost_blocks.empty() ? 0 : 1));
    }
  }
}

}  // namespace catena::config
