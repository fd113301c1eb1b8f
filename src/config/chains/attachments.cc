#include "config/chains/attachments.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/probe.h"
#include "config/catalog/incomplete_volumes.h"
#include "config/common/admin_operation.h"

namespace catena::config {
namespace {

constexpr Duration kReleaseTimeout = 5s;
constexpr Duration kMaxGatewayReportAge = 3s;  // A gateway reports once a second.

// Returns whether the reports of the members list every client of `volume`.
bool are_sessions_known(const Zone& zone, const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  const auto is_reachable = [&](const proto::Member& member) {
    const auto server = zone.servers.find(NodeId{member.server()});
    return server != zone.servers.end() && is_commandable(server->second);
  };
  return !volume.has_evicted_client &&
         (record.is_deleted() || std::ranges::any_of(record.members(), is_reachable));
}

}  // namespace

void apply_session_report(Zone& zone, VolumeState& volume, const proto::ReplicaStatus& status) {
  const std::pair<Epoch, LogIndex> position(status.activated_epoch(), status.commit_index());
  if (position < volume.session_position) {
    return;
  }
  volume.session_position = position;
  if (volume.session_version != status.session_version()) {
    volume.is_session_version_undated = !volume.session_version;
    volume.session_version = status.session_version();
    volume.session_version_time = zone.get_time();
  }
  volume.has_evicted_client = status.has_evicted_client();
  volume.session_gateways.clear();
  for (const std::uint32_t gateway : status.session_gateways()) {
    volume.session_gateways.push_back(NodeId{gateway});
  }
  // A replica of an earlier epoch may hold a history that a rollback has discarded. One of
  // version 0.2.0 briefly takes a raised version for a fence.
  proto::Volume& record = *volume.record.mutable_volume();
  if (status.fence_generation() > record.spec().fence().generation() &&
      status.fence_generation() != record.spec().rollback_session_version() &&
      status.activated_epoch() >= record.epoch() && !record.is_deleted()) {
    count_probe("config.fence_recorded");
    proto::Fence& fence = *record.mutable_spec()->mutable_fence();
    fence.set_generation(status.fence_generation());
    fence.set_record_time(zone.options.get_unix_time());
    fence.set_attachment_sequence(status.attachment_sequence());
    fence.set_writer_gateway(status.writer_gateway());
    fence.set_writer_client(status.writer_client());
    const bool is_attachment = status.fence_generation() == status.session_version() &&
                               status.writer_gateway() == 0 &&
                               status.attachment_sequence() == record.spec().attachment_sequence();
    fence.set_attached_gateway(is_attachment ? record.spec().attached_gateway() : 0);
    zone.write_volume(volume);
  }
}

std::vector<NodeId> list_attached_gateways(const Zone& zone, const VolumeState& volume) {
  std::vector<NodeId> gateways = zone.gateways.get_attached_gateways(volume.id);
  const auto add_gateway = [&](NodeId gateway) {
    if (std::ranges::count(gateways, gateway) == 0) {
      gateways.push_back(gateway);
    }
  };
  std::ranges::for_each(volume.session_gateways, add_gateway);
  if (!are_sessions_known(zone, volume)) {
    std::ranges::for_each(zone.gateways.list_expecting_gateways(volume.id), add_gateway);
  }
  return gateways;
}

Status check_unreported_clients(const Zone& zone, const VolumeState& volume) {
  if (are_sessions_known(zone, volume)) {
    return {};
  }
  const std::vector<NodeId> gateways =
      zone.gateways.list_unreported_gateways(zone.get_time() - kMaxGatewayReportAge);
  if (gateways.empty()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume {} may be attached: {}, and there is no report from {}; use --force to "
                    "continue anyway",
                    quote_text(volume.record.volume().spec().name()),
                    volume.has_evicted_client ? "it has had more clients than its chain lists"
                                              : "no server of its chain is reachable",
                    fmt::join(gateways, ", "));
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
    history.set_zone_start_time(zone.earliest_unix_time);
    history.set_rebuild_time(static_cast<double>(zone.committer.get_cluster().rebuild_time()));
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
