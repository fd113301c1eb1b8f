#include "config/status/admin_reports.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/arithmetic.h"
#include "base/assign_or_return.h"
#include "config/catalog/missed_servers.h"
#include "config/chains/attachments.h"
#include "config/chains/chain_planner.h"
#include "config/chains/lost_snapshots.h"
#include "config/chains/rollback_policy.h"
#include "config/common/volume_labels.h"
#include "config/status/clone_health.h"
#include "config/status/damage_report.h"
#include "config/status/export_report.h"
#include "config/status/guest_problems.h"
#include "config/status/leader_survey.h"
#include "config/status/node_versions.h"
#include "config/status/server_problems.h"
#include "config/status/status_problems.h"
#include "wire/rollback.h"

namespace catena::config {
namespace {

constexpr std::uint64_t kMaxPageSize = 2000;
constexpr std::size_t kMaxScannedPerPage = 20'000;

std::string_view get_server_state(const ServerState& server) {
  if (server.heartbeat.is_disk_failed()) {
    return "disk_failed";
  }
  if (!is_reachable(server)) {
    return "unreachable";
  }
  if (server.heartbeat.is_stopping()) {
    return "stopping";
  }
  return is_held_down(server) ? "held_down" : "up";
}

// A server that is down confirms no deletion, which must not keep its drain from ending.
std::uint64_t count_replicas(const ZoneView& zone, const ServerState& server) {
  if (server.record.mode() != proto::ServerRecord::DRAINING || is_commandable(server)) {
    return zone.chains.get_inventory(server.id).volumes.size();
  }
  return std::ranges::count_if(zone.chains.get_inventory(server.id).volumes, [&](VolumeId id) {
    return !zone.get_volume(id).record.volume().is_deleted() && !zone.scheduler.is_healthy(id);
  });
}

// Returns null for a server that an uncommitted request has added. One that has registered is
// reported without a committed record too, since a rolled-back store takes none.
const proto::ServerRecord* find_reported_record(const ZoneView& zone, const ServerState& server) {
  const auto entry = zone.committed.get_servers().find(server.id);
  if (entry != zone.committed.get_servers().end()) {
    return &entry->second;
  }
  return server.heartbeat.incarnation() != 0 ? &server.record : nullptr;
}

void add_server_totals(const ZoneView& zone, admin::ClusterStatus& status) {
  admin::ClusterStatus::Servers& counts = *status.mutable_servers();
  admin::ClusterStatus::Space& space = *status.mutable_space();
  space.set_lowest_free_fraction(1);
  const auto add_space = [](auto& total, const ServerState& server) {
    total.set_used_bytes(total.used_bytes() + server.heartbeat.space().used_bytes());
    total.set_reserved_bytes(total.reserved_bytes() + server.heartbeat.space().reserved_bytes());
  };
  std::map<std::string_view, admin::ClusterStatus::Rack> racks;
  for (const auto& [id, server] : zone.health.get_servers()) {
    const proto::ServerRecord* record = find_reported_record(zone, server);
    if (record == nullptr || record->mode() == proto::ServerRecord::REMOVED) {
      continue;
    }
    const bool is_up = is_commandable(server);
    count_server_record(*record, status);
    counts.set_up(counts.up() + (is_up ? 1 : 0));
    counts.set_disk_failed(counts.disk_failed() + (server.heartbeat.is_disk_failed() ? 1 : 0));
    add_space(space, server);
    if (is_up && server.record.capacity_bytes() != 0) {
      const std::uint64_t capacity_bytes = server.record.capacity_bytes();
      space.set_reachable_capacity_bytes(space.reachable_capacity_bytes() + capacity_bytes);
      space.set_free_bytes(
          space.free_bytes() +
          subtract_saturating(capacity_bytes, server.heartbeat.space().used_bytes()));
      const double used = static_cast<double>(server.heartbeat.space().used_bytes()) /
                          static_cast<double>(server.record.capacity_bytes());
      space.set_lowest_free_fraction(std::clamp(1 - used, 0.0, space.lowest_free_fraction()));
      if (zone.scheduler.is_server_full(id)) {
        space.add_full_servers(format_node_id(id));
      }
    }
    admin::ClusterStatus::Rack& rack = racks[server.record.rack()];
    rack.set_name(server.record.rack());
    rack.set_server_count(rack.server_count() + 1);
    rack.set_unreachable_count(rack.unreachable_count() + (is_up ? 0 : 1));
    rack.set_capacity_bytes(rack.capacity_bytes() + server.record.capacity_bytes());
    add_space(rack, server);
    rack.set_sent_recovery_bytes(rack.sent_recovery_bytes() +
                                 server.heartbeat.sent_recovery_bytes());
    rack.set_received_recovery_bytes(rack.received_recovery_bytes() +
                                     server.heartbeat.received_recovery_bytes());
  }
  counts.set_unreachable(counts.total() - counts.up() - counts.disk_failed());
  for (auto& [name, rack] : racks) {
    *status.add_racks() = std::move(rack);
  }
}

// Of the volumes with a copy.
std::uint64_t count_blocked_volumes(const ZoneView& zone) {
  const auto is_counted = [&](VolumeId id) {
    const VolumeState& volume = zone.get_volume(id);
    return is_chain_blocked(zone, volume) && count_copies(zone, volume) != 0;
  };
  return awaits_server_majority(zone)
             ? std::ranges::count_if(zone.catalog.get_volume_names() | std::views::values,
                                     is_counted)
             : std::ranges::count_if(zone.chains.blockers | std::views::keys, is_counted);
}

void add_volume_totals(const ZoneView& zone, const RecoveryStatus& recovery,
                       admin::ClusterStatus::Volumes& volumes) {
  const std::uint64_t active_count =
      zone.catalog.get_volume_names().size() - zone.catalog.get_creating_volumes().size();
  std::uint64_t without_copy_count = active_count;
  for (std::size_t copy_count = 1; copy_count <= kCopyCount; ++copy_count) {
    without_copy_count -=
        std::min(without_copy_count, recovery.volume_counts_by_copies[copy_count]);
  }
  volumes.add_by_copy_count(without_copy_count);
  for (std::size_t copy_count = 1; copy_count <= kCopyCount; ++copy_count) {
    volumes.add_by_copy_count(recovery.volume_counts_by_copies[copy_count]);
  }
  volumes.set_total(zone.catalog.get_volume_names().size());
  volumes.set_creating(zone.catalog.get_creating_volumes().size());
  volumes.set_healthy(recovery.healthy_volume_count);
  volumes.set_unavailable(without_copy_count + count_blocked_volumes(zone));
  volumes.set_degraded(active_count -
                       std::min(active_count, volumes.healthy() + volumes.unavailable()));
  volumes.set_temporary_members(recovery.temporary_member_count);
  volumes.set_retained_replicas(zone.chains.count_retained_replicas());
  volumes.set_pending_deletions(zone.chains.count_delete_orders());
  count_damaged_volumes(zone, volumes);
  volumes.set_underspread(recovery.spread.underspread_volume_count);
  volumes.set_on_one_host(recovery.spread.single_host_volume_count);
}

void add_survivable_losses(const SpreadStatus& spread, admin::ClusterStatus::Survives& survives) {
  survives.set_rows(spread.survivable_row_count);
  survives.set_racks(spread.survivable_rack_count);
  survives.set_hosts(spread.survivable_host_count);
  survives.set_servers(spread.survivable_server_count);
}

void add_recovery(const ZoneView& zone, const RecoveryStatus& source,
                  admin::ClusterStatus& status) {
  admin::ClusterStatus::Recovery& recovery = *status.mutable_recovery();
  describe_recovery_settings(merge_settings(zone.options, zone.committed.get_cluster()),
                             zone.catalog.get_cluster(), recovery);
  // Rounded so that clock jitter does not make a fixed deadline appear to move.
  const auto to_unix_seconds = [&](TimePoint time) {
    return std::round(status.time() + to_seconds(time - zone.get_time()));
  };
  if (source.heal_deadline) {
    recovery.set_heal_deadline(to_unix_seconds(*source.heal_deadline));
  }
  if (source.withdrawn_heal_deadline) {
    recovery.set_withdrawn_heal_deadline(to_unix_seconds(*source.withdrawn_heal_deadline));
  }
  recovery.set_correlated_fault(source.is_correlated_fault);
  recovery.set_remaining_bytes(source.remaining_bytes);
  recovery.set_volumes_without_source(source.sourceless_volume_count);
  recovery.set_volumes_awaiting_operator(source.operator_wait_count);
  recovery.set_awaited_servers(source.awaited_server_count);
  recovery.set_active_grants(source.running_grant_count);
  recovery.set_granted_bandwidth(source.granted_bytes_per_second);
  recovery.set_binding_budget(source.binding_budget);
  recovery.set_binding_bandwidth(source.binding_bytes_per_second);
  recovery.set_volumes_blocked_on_space(source.blocked_volume_count);
  recovery.set_needed_capacity_bytes(source.blocked_bytes);
}

void add_config(const ZoneView& zone, admin::ClusterStatus::Config& config) {
  config.set_leader(format_node_id(zone.options.self));
  config.set_term(zone.catalog.term);
  config.set_format(to_number(zone.committed.get_format()));
  config.set_revision(zone.committed.get_cluster().revision());
  config.set_rolled_back(zone.catalog.get_phase() == LeaderPhase::kRolledBack);
  config.set_running_chain_changes(zone.chains.count_volumes(VolumePhase::kChanging) +
                                   zone.chains.count_volumes(VolumePhase::kCommitting));
  config.set_queued_chain_changes(zone.chains.queue.get_stalled_count());
  config.set_completed_chain_changes(zone.counters.completed_chain_change_count);
  config.set_requests(zone.counters.request_count);
  config.set_shed_requests(zone.counters.shed_request_count);
}

admin::VolumeInfo describe_volume_record(const ReplicaView& replica, const proto::VolumeSpec& spec,
                                         const proto::Volume& record) {
  admin::VolumeInfo info;
  info.set_name(spec.name());
  info.set_id(spec.id());
  info.set_tenant(spec.tenant());
  info.set_size_bytes(spec.size_bytes());
  if (const proto::VolumeRecord* committed = replica.committed.find_volume(spec.id())) {
    info.set_pending_size_bytes(committed->pending_size_bytes());
    for (const std::string& label : committed->labels().entries()) {
      const auto [key, value] = split_label(label);
      (*info.mutable_labels())[key] = value;
    }
  }
  info.set_deletion_protection(spec.has_deletion_protection());
  info.set_epoch(record.epoch());
  info.set_read_only(spec.is_read_only());
  info.set_iops_limit(spec.iops_limit());
  info.set_bandwidth_limit(spec.bandwidth_limit());
  info.set_burst_seconds(spec.burst_seconds());
  if (reads_parent(spec)) {
    info.set_parent(format_parent_name(replica.committed, nullptr, spec));
    info.set_flattening(spec.parent().is_flattening());
  }
  std::vector<std::string> losses = list_snapshot_losses(replica.committed, spec.id());
  if (has_unaccepted_possible_loss(record)) {
    losses.insert(losses.begin(), describe_possible_loss(record.possible_loss()));
  }
  if (record.has_data_loss()) {
    losses.insert(losses.begin(), describe_data_loss(record.data_loss()));
  }
  info.set_data_loss(fmt::format("{}", fmt::join(losses, "; ")));
  for (const proto::Member& member : record.members()) {
    admin::ChainMemberInfo& entry = *info.add_chain();
    entry.set_server(format_node_id(NodeId{member.server()}));
    entry.set_state(member.is_full() ? "full" : "partial");
    entry.set_temporary(member.is_temporary());
  }
  for (const proto::NvmeExport& entry : spec.export_table().exports()) {
    *info.add_nvme_exports() = describe_nvme_export(spec, entry);
  }
  for (const proto::RetainedReplica& retained : record.retained()) {
    info.add_retained(format_node_id(NodeId{retained.server()}));
  }
  for (const NodeId gateway : replica.gateways.get_attached_gateways(info.id())) {
    info.add_attached_gateways(format_node_id(gateway));
  }
  return info;
}

admin::VolumeInfo describe_live_volume(const ZoneView& zone, const proto::VolumeSpec& spec,
                                       const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  admin::VolumeInfo info = describe_volume_record(zone, spec, record);
  info.clear_attached_gateways();
  for (const NodeId gateway : list_attached_gateways(zone.chains, volume)) {
    info.add_attached_gateways(format_node_id(gateway));
  }
  if (volume.owner_gateway != NodeId::kNone) {
    *info.mutable_owner() = describe_owner(zone.chains, volume);
  }
  if (reads_parent(spec)) {
    info.set_parent(format_parent_name(zone.committed, &zone.catalog.get_snapshots(), spec));
  }
  const VolumeState* ancestor = find_limiting_ancestor(zone, volume);
  info.set_health(std::string(get_chain_health(zone, ancestor != nullptr ? *ancestor : volume)));
  info.set_copy_count(count_copies(zone, volume));
  const proto::SnapshotSummary& snapshots = zone.catalog.get_snapshots().get_summary(volume.id);
  info.set_snapshot_count(snapshots.snapshot_count());
  info.set_snapshot_bytes(snapshots.snapshot_bytes());
  info.set_io_problem(std::string(find_io_problem(zone, volume)));
  add_damaged_ranges(zone, volume, info);
  for (int index = 0; index < record.members_size(); ++index) {
    const ServerState& server = zone.get_server(NodeId{record.members(index).server()});
    admin::ChainMemberInfo& entry = *info.mutable_chain(index);
    entry.set_rack(server.record.rack());
    entry.set_reachable(is_commandable(server));
    entry.set_condition(
        std::string(get_replica_condition(server, record.members(index).disk_id())));
    if (const auto times = zone.scheduler.find_rejoin_times(volume.id, server.id)) {
      const auto to_unix_time = [&](TimePoint time) {
        return zone.options.get_unix_time() - to_seconds(zone.get_time() - time);
      };
      entry.set_rejoin_time(to_unix_time(times->rejoin_time));
      entry.set_catch_up_time(times->catch_up_time.transform(to_unix_time).value_or(0));
    }
    if (const ReplicaState* replica = find_replica(volume, server.id)) {
      entry.set_used_bytes(replica->used_bytes);
      entry.set_missing_bytes(replica->missing_bytes);
      info.set_used_bytes(std::max(info.used_bytes(), replica->used_bytes));
    }
  }
  return info;
}

// Returns null if the volume's deletion is being committed.
const VolumeState* find_live_volume(const ZoneView& zone, VolumeId id) {
  const VolumeState* volume = zone.find_volume(id);
  return volume != nullptr && !volume->record.volume().is_deleted() ? volume : nullptr;
}

admin::VolumeInfo report_volume(const ZoneView& zone, VolumeId id) {
  const VolumeState* volume = find_live_volume(zone, id);
  return volume != nullptr
             ? describe_live_volume(zone, zone.committed.find_volume(id)->volume().spec(), *volume)
             : describe_committed_volume(zone, id);
}

void explain_limiting_ancestor(const ZoneView& zone, const VolumeState& volume,
                               admin::VolumeExplanation& explanation) {
  const VolumeState* ancestor = find_limiting_ancestor(zone, volume);
  if (ancestor == nullptr) {
    return;
  }
  admin::VolumeExplanation inherited;
  explain_volume_state(zone, *ancestor, inherited);
  explanation.set_reason(
      fmt::format("it inherits blocks from volume {}, which is {}: {}. Of its own chain: {}",
                  ancestor->record.volume().spec().name(), get_chain_health(zone, *ancestor),
                  inherited.reason(), explanation.reason()));
  explanation.set_action(inherited.action());
  explanation.set_command(inherited.command());
  explanation.set_warning(inherited.warning());
  for (admin::Problem& cause : *explanation.mutable_causes()) {
    if (cause.kind() == "guest_stall" && get_chain_health(zone, *ancestor) == "unavailable") {
      cause.clear_action();  // It would blame the gateway.
    }
  }
}

}  // namespace

void count_server_record(const proto::ServerRecord& record, admin::ClusterStatus& status) {
  admin::ClusterStatus::Servers& counts = *status.mutable_servers();
  counts.set_total(counts.total() + 1);
  counts.set_draining(counts.draining() + (record.mode() == proto::ServerRecord::DRAINING ? 1 : 0));
  counts.set_maintenance(counts.maintenance() +
                         (record.mode() == proto::ServerRecord::MAINTENANCE ? 1 : 0));
  status.mutable_space()->set_capacity_bytes(status.space().capacity_bytes() +
                                             record.capacity_bytes());
}

void describe_recovery_settings(const RecoverySettings& settings,
                                const proto::ClusterRecord& cluster,
                                admin::ClusterStatus::Recovery& recovery) {
  recovery.set_copied_bytes(cluster.copied_bytes());
  recovery.set_new_copies_started(cluster.new_copies_started());
  recovery.set_paused(settings.is_paused);
  for (const std::string& key : list_disabled_guards(settings)) {
    recovery.add_disabled_guards(fmt::format("{}={}", key, *get_recovery_setting(settings, key)));
  }
  recovery.set_zone_bandwidth(settings.zone_bandwidth);
  recovery.set_rack_bandwidth(settings.rack_bandwidth);
  recovery.set_server_bandwidth(settings.server_bandwidth);
}

std::size_t count_copies(const ZoneView& zone, const VolumeState& volume) {
  return std::ranges::count_if(volume.record.volume().members(), [&](const proto::Member& member) {
    return member.is_full() &&
           get_member_state(zone.chains, volume, member) >= MemberState::kInactive;
  });
}

admin::VolumeInfo describe_committed_volume(const ReplicaView& replica, VolumeId id) {
  const proto::Volume& record = replica.committed.find_volume(id)->volume();
  admin::VolumeInfo info = describe_volume_record(replica, record.spec(), record);
  info.set_health(kUnknownState);
  return info;
}

admin::VolumeInfo describe_volume(const ZoneView& zone, const VolumeState& volume) {
  return describe_live_volume(zone, volume.record.volume().spec(), volume);
}

admin::ServerInfo describe_server_record(const proto::ServerRecord& record) {
  admin::ServerInfo info;
  info.set_id(format_node_id(NodeId{record.id()}));
  info.set_address(record.address());
  info.set_row(record.row());
  info.set_rack(record.rack());
  info.set_host(record.host());
  info.set_device(record.device());
  info.set_version(record.version());
  info.set_mode(absl::AsciiStrToLower(proto::ServerRecord::Mode_Name(record.mode())));
  info.set_capacity_bytes(record.capacity_bytes());
  return info;
}

admin::ServerInfo describe_server(const ZoneView& zone, const proto::ServerRecord& record,
                                  const ServerState& server) {
  const proto::Heartbeat& heartbeat = server.heartbeat;
  admin::ServerInfo info = describe_server_record(record);
  info.set_state(std::string(get_server_state(server)));
  info.set_skipped(is_skipped(server));
  info.set_used_bytes(heartbeat.space().used_bytes());
  info.set_reserved_bytes(heartbeat.space().reserved_bytes());
  info.set_replica_count(count_replicas(zone, server));
  info.set_sent_recovery_bytes(heartbeat.sent_recovery_bytes());
  info.set_received_recovery_bytes(heartbeat.received_recovery_bytes());
  info.set_clock_ns(heartbeat.clock_ns());
  info.set_repaired_block_count(heartbeat.repaired_block_count());
  info.set_inactive_chain_count(zone.chains.get_inventory(server.id).inactive_chain_count);
  if (!is_reachable(server)) {
    info.set_unreachable_seconds(to_seconds(zone.get_time() - server.liveness_time));
  }
  return info;
}

AdminResult show_volume(const ZoneView& zone, const admin::VolumeName& request) {
  CATENA_ASSIGN_OR_RETURN(
      const VolumeId id,
      find_known_volume_id(zone.committed, zone.committed.get_volume_names(), request.name()));
  admin::Response response;
  *response.mutable_volume() = report_volume(zone, id);
  return response;
}

AdminResult explain_volume(const ZoneView& zone, const admin::VolumeName& request) {
  CATENA_ASSIGN_OR_RETURN(
      const VolumeId id,
      find_known_volume_id(zone.committed, zone.committed.get_volume_names(), request.name()));
  admin::Response response;
  admin::VolumeExplanation& explanation = *response.mutable_explanation();
  *explanation.mutable_volume() = report_volume(zone, id);
  if (const VolumeState* volume = find_live_volume(zone, id)) {
    explain_volume_state(zone, *volume, explanation);
    explain_limiting_ancestor(zone, *volume, explanation);
  } else {
    explanation.set_reason("the volume's deletion is being committed");
  }
  return response;
}

admin::Response list_volume_page(const MetadataState& committed,
                                 const admin::ListVolumesRequest& request,
                                 const std::function<bool(VolumeId)>& is_selected,
                                 const std::function<admin::VolumeInfo(VolumeId)>& describe_entry) {
  const std::uint64_t limit =
      request.limit() == 0 ? kMaxPageSize : std::min(request.limit(), kMaxPageSize);
  admin::Response response;
  admin::VolumeList& list = *response.mutable_volume_list();
  // With the tenant's own names, `next_after_name` is never that of another tenant.
  const auto tenant = committed.get_tenant_usages().find(request.tenant());
  if (!request.tenant().empty() && tenant == committed.get_tenant_usages().end()) {
    return response;
  }
  const VolumeNames& names =
      request.tenant().empty() ? committed.get_volume_names() : tenant->second.volume_names;
  const auto has_search_text = [&request](std::string_view text) {
    return request.search().empty() ||
           !std::ranges::search(text, request.search(), {}, absl::ascii_tolower,
                                absl::ascii_tolower)
                .empty();
  };
  auto named = names.upper_bound(request.after_name());
  for (std::size_t scanned_count = 0; named != names.end(); ++named, ++scanned_count) {
    if (scanned_count == kMaxScannedPerPage || std::cmp_equal(list.volumes_size(), limit)) {
      list.set_next_after_name(std::prev(named)->first);
      break;
    }
    const proto::VolumeRecord& record = *committed.find_volume(named->second);
    if ((has_search_text(named->first) || has_search_text(record.volume().spec().tenant())) &&
        has_label(record.labels().entries(), request.label()) && is_selected(named->second) &&
        (!record.volume().spec().is_hidden() || request.unhealthy_only() ||
         request.search().contains('+'))) {
      *list.add_volumes() = describe_entry(named->second);
    }
  }
  return response;
}

admin::Response list_volumes(const ZoneView& zone, const admin::ListVolumesRequest& request) {
  return list_volume_page(
      zone.committed, request,
      [&](VolumeId id) {
        return !request.unhealthy_only() || !zone.scheduler.is_healthy(id) ||
               !find_io_problem(zone, zone.get_volume(id)).empty() ||
               find_limiting_ancestor(zone, zone.get_volume(id)) != nullptr;
      },
      [&](VolumeId id) { return report_volume(zone, id); });
}

admin::Response list_servers(const ZoneView& zone) {
  admin::Response response;
  admin::ServerList& list = *response.mutable_server_list();
  for (const auto& [id, server] : zone.health.get_servers()) {
    if (const proto::ServerRecord* record = find_reported_record(zone, server)) {
      *list.add_servers() = describe_server(zone, *record, server);
    }
  }
  return response;
}

admin::Response get_status(const ZoneView& zone, const admin::StatusRequest& request) {
  admin::Response response;
  admin::ClusterStatus& status = *response.mutable_status();
  status.set_time(zone.options.get_unix_time());
  const RecoveryStatus recovery = zone.scheduler.get_status();
  add_volume_totals(zone, recovery, *status.mutable_volumes());
  add_survivable_losses(recovery.spread, *status.mutable_survives());
  add_server_totals(zone, status);
  add_recovery(zone, recovery, status);
  add_config(zone, *status.mutable_config());
  add_versions(zone, status);
  mark_unknown_health(zone, status);
  add_problems(zone, status);
  add_ancestor_health(zone, status);
  *status.mutable_guests() = zone.guests.zone.describe();
  const std::deque<admin::ActivitySample>& history = zone.guests.history;
  const auto sample_count = static_cast<std::ptrdiff_t>(
      std::min<std::uint64_t>(history.size(), request.history_seconds()));
  status.mutable_history()->Add(history.end() - sample_count, history.end());
  if (request.include_servers()) {
    status.mutable_server_list()->Swap(list_servers(zone).mutable_server_list()->mutable_servers());
  }
  return response;
}

}  // namespace catena::config
