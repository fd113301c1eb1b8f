#include "config/attachments.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/probe.h"
#include "config/admin_operation.h"
#include "config/incomplete_volumes.h"

namespace catena::config {
namespace {

constexpr Duration kReleaseTimeout = 5s;

}  // namespace

void apply_session_report(Zone& zone, VolumeState& volume, const proto::ReplicaStatus& status) {
  const std::pair position(status.activated_epoch(), status.commit_index());
  if (position < volume.session_position) {
    return;
  }
  volume.session_position = position;
  volume.session_version = status.session_version();
  volume.session_gateways.clear();
  for (const std::uint32_t gateway : status.session_gateways()) {
    volume.session_gateways.push_back(NodeId{gateway});
  }
  // A replica of an earlier epoch may hold a history that a rollback has discarded.
  proto::Volume& record = *volume.record.mutable_volume();
  if (status.fence_generation() > record.spec().fence().generation() &&
      status.activated_epoch() >= record.epoch() && !record.is_deleted()) {
    count_probe("config.fence_recorded");
    proto::Fence& fence = *record.mutable_spec()->mutable_fence();
    fence.set_generation(status.fence_generation());
    fence.set_attachment_sequence(status.attachment_sequence());
    fence.set_writer_gateway(status.writer_gateway());
    fence.set_writer_client(status.writer_client());
    zone.write_volume(volume);
  }
}

void apply_gateway_fence(const Zone& zone, VolumeState& volume) {
  proto::VolumeSpec& spec = *volume.record.mutable_volume()->mutable_spec();
  // A generation from before the previous rollback may belong to a history that it has discarded.
  const auto& rollbacks = volume.record.volume().rollbacks();
  const Epoch min_epoch = rollbacks.size() < 2 ? 0 : rollbacks[rollbacks.size() - 2].epoch();
  if (const std::uint32_t generation = zone.gateways.get_writer_generation(volume.id, min_epoch);
      generation > spec.fence().generation()) {
    count_probe("config.gateway_fence_recorded");
    spec.mutable_fence()->set_generation(generation);
    spec.mutable_fence()->clear_writer_gateway();
    spec.mutable_fence()->clear_writer_client();
  }
}

std::vector<NodeId> list_attached_gateways(const Zone& zone, const VolumeState& volume) {
  std::vector<NodeId> gateways = zone.gateways.get_attached_gateways(volume.id);
  for (const NodeId gateway : volume.session_gateways) {
    if (std::ranges::count(gateways, gateway) == 0) {
      gateways.push_back(gateway);
    }
  }
  return gateways;
}

void reserve_name(Zone& zone, VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  if (!is_incomplete_name(record.spec().name())) {
    proto::NameRecord& name = zone.deleted_names[record.spec().name()];
    name.set_tenant(record.spec().tenant());
    name.set_tenant_id(record.spec().tenant_id());
    *name.mutable_history() = record.spec().name_history();
    zone.committer.write(make_name_key(record.spec().name()), name);
  }
  if (record.epoch() == 0) {
    return;
  }
  for (const proto::Member& member : record.members()) {
    // The head may have completed a delegated change, and then the chain works without the others.
    if (!volume.change || !volume.change->is_delegated ||
        std::ranges::count(volume.change->members, NodeId{member.server()},
                           &PlannedMember::server) != 0) {
      volume.record.add_last_members(member.server());
    }
  }
  zone.reserved_names[record.spec().name()] = {.volume = volume.id};
}

Result<bool> is_name_released(Zone& zone, const std::string& name, TimePoint start_time) {
  // A deposed leader may still confirm lookups of the old volume. The factor covers clock drift.
  if (zone.term > 1 && zone.get_time() < zone.start_time + (2 * kAuthorityDuration) &&
      zone.deleted_names.contains(name)) {
    return false;
  }
  const auto entry = zone.reserved_names.find(name);
  if (entry == zone.reserved_names.end()) {
    return true;
  }
  const proto::VolumeRecord& record = zone.get_volume(entry->second.volume).record;
  std::vector<NodeId> remaining_members;
  for (const std::uint32_t server : record.last_members()) {
    if (has_delete_order(record.volume(), NodeId{server})) {
      remaining_members.push_back(NodeId{server});
    }
  }
  const TimePoint now = zone.get_time();
  TimePoint& release_time = entry->second.release_time;
  if (std::ssize(remaining_members) < record.last_members_size()) {
    // The others serve reads until their leases end. The factor covers clock drift.
    release_time = std::min(release_time, now + (2 * zone.options.lease_duration));
  } else if (now - start_time > kReleaseTimeout) {
    count_probe("config.name_still_reserved");
    return make_error(ErrorCode::kFailedPrecondition,
                      "the deleted volume {} may still be in use, because none of {} has confirmed "
                      "the deletion; start or remove one of them, or choose another name",
                      quote_text(name), fmt::join(remaining_members, ", "));
  }
  return remaining_members.empty() || now >= release_time;
}

void take_name_history(Zone& zone, proto::VolumeSpec& spec) {
  proto::NameHistory& history = *spec.mutable_name_history();
  const auto entry = zone.deleted_names.find(spec.name());
  if (entry == zone.deleted_names.end()) {
    history.set_first_use_time(zone.options.get_unix_time());
    return;
  }
  const proto::NameRecord& previous = entry->second;
  history = previous.history();
  history.set_reuse_time(zone.options.get_unix_time());
  if (previous.tenant() != spec.tenant() || previous.tenant_id() != spec.tenant_id()) {
    history.set_has_other_tenant(true);
  }
}

}  // namespace catena::config
