#include "admin/cluster_metrics.h"

#include <map>
#include <string>
#include <utility>

namespace catena {
namespace {

using ClusterStatus = admin::ClusterStatus;

void write_volume_metrics(const ClusterStatus::Volumes& volumes, MetricsWriter& writer) {
  for (const auto& [health, count] : {std::pair{"healthy", volumes.healthy()},
                                      {"degraded", volumes.degraded()},
                                      {"unavailable", volumes.unavailable()},
                                      {"creating", volumes.creating()}}) {
    writer.add_gauge("volumes", "Volumes by health.", count, {{"health", health}});
  }
  for (int index = 0; index < volumes.by_copy_count_size(); ++index) {
    writer.add_gauge("volumes_by_copies", "Volumes by reachable full copies; 3 includes more.",
                     volumes.by_copy_count(index), {{"copies", std::to_string(index)}});
  }
  writer.add_gauge("volumes_with_damaged_copies", "Volumes with blocks that a member cannot read.",
                   volumes.with_damaged_copies());
  writer.add_gauge("volumes_with_lost_blocks", "Volumes with blocks that no member can read.",
                   volumes.with_lost_blocks());
  writer.add_gauge("temporary_members", "Chain members that hold only new writes.",
                   volumes.temporary_members());
  writer.add_gauge("retained_replicas", "Replicas that were dropped from a chain and are kept.",
                   volumes.retained_replicas());
  writer.add_gauge("pending_deletions", "Delete orders that are not confirmed.",
                   volumes.pending_deletions());
  writer.add_gauge("volumes_underspread", "Volumes in fewer failure domains than the zone has.",
                   volumes.underspread());
  writer.add_gauge("volumes_on_one_host", "Volumes with all their reachable copies on one host.",
                   volumes.on_one_host());
}

void write_survival_metrics(const ClusterStatus::Survives& survives, MetricsWriter& writer) {
  for (const auto& [level, count] : {std::pair{"row", survives.rows()},
                                     {"rack", survives.racks()},
                                     {"host", survives.hosts()},
                                     {"server", survives.servers()}}) {
    writer.add_gauge("survivable_losses", "Failure domains whose loss leaves every volume a copy.",
                     count, {{"level", level}});
  }
}

void write_server_metrics(const ClusterStatus& status, MetricsWriter& writer) {
  for (const auto& [state, count] : {std::pair{"up", status.servers().up()},
                                     {"unreachable", status.servers().unreachable()},
                                     {"disk_failed", status.servers().disk_failed()},
                                     {"draining", status.servers().draining()},
                                     {"maintenance", status.servers().maintenance()}}) {
    writer.add_gauge("servers", "Storage servers by state. The states overlap.", count,
                     {{"state", state}});
  }
  for (const admin::ServerInfo& server : status.server_list()) {
    if (server.mode() == "removed") {
      continue;
    }
    const MetricLabels labels{{"server", server.id()}, {"rack", server.rack()}};
    MetricLabels state_labels = labels;
    state_labels.insert(state_labels.end(), {{"state", server.state()}, {"mode", server.mode()}});
    writer.add_gauge("server_state", "Names the state and mode of a server.", 1, state_labels);
    writer.add_gauge("server_capacity_bytes", "Capacity of a server.", server.capacity_bytes(),
                     labels);
    writer.add_gauge("server_used_bytes", "Live data on a server.", server.used_bytes(), labels);
    writer.add_counter("server_repaired_blocks_total", "Damaged blocks that a server repaired.",
                       server.repaired_block_count(), labels);
  }
}

void write_space_metrics(const ClusterStatus::Space& space, MetricsWriter& writer) {
  writer.add_gauge("space_capacity_bytes", "Capacity of the zone.", space.capacity_bytes());
  writer.add_gauge("space_used_bytes", "Live data on all replicas.", space.used_bytes());
  writer.add_gauge("space_free_bytes", "Free space of the reachable servers.", space.free_bytes());
  writer.add_gauge("space_reserved_bytes", "Space reserved for copies.", space.reserved_bytes());
  writer.add_gauge("space_lowest_free_ratio", "Free share of the fullest reachable server.",
                   space.lowest_free_fraction());
}

void write_recovery_metrics(const ClusterStatus::Recovery& recovery, MetricsWriter& writer) {
  writer.add_counter("recovery_copied_bytes_total", "Backfill payload.", recovery.copied_bytes());
  writer.add_counter("recovery_new_copies_total", "Full copies that were started.",
                     recovery.new_copies_started());
  writer.add_gauge("recovery_remaining_bytes", "Data to be copied.", recovery.remaining_bytes());
  writer.add_gauge("recovery_grants", "Running copies.", recovery.active_grants());
  writer.add_gauge("recovery_granted_bytes_per_second", "Bandwidth of the running copies.",
                   recovery.granted_bandwidth());
  writer.add_gauge("recovery_budget_bytes_per_second", "The zone's recovery budget.",
                   recovery.zone_bandwidth());
  writer.add_gauge("recovery_paused", "1 if recovery is paused.", recovery.paused() ? 1 : 0);
  writer.add_gauge("recovery_correlated_fault", "1 during a correlated fault.",
                   recovery.correlated_fault() ? 1 : 0);
  writer.add_gauge("recovery_blocked_volumes", "Volumes whose next copy fits on no server.",
                   recovery.volumes_blocked_on_space());
  writer.add_gauge("recovery_needed_capacity_bytes", "Capacity that the blocked volumes need.",
                   recovery.needed_capacity_bytes());
  for (const std::string& setting : recovery.disabled_guards()) {
    writer.add_gauge("recovery_guard_disabled", "Names a setting that switches a guard off.", 1,
                     {{"setting", setting}});
  }
  if (recovery.has_heal_deadline() || recovery.has_withdrawn_heal_deadline()) {
    writer.add_gauge("recovery_heal_deadline_timestamp_seconds",
                     "The heal deadline, also while it is withdrawn.",
                     std::max(recovery.heal_deadline(), recovery.withdrawn_heal_deadline()));
  }
}

void write_leader_metrics(const ClusterStatus::Config& config, MetricsWriter& writer) {
  writer.add_gauge("config_term", "Rises with each leadership.", config.term());
  writer.add_gauge("config_revision", "Rises with each commit.", config.revision());
  writer.add_gauge("config_rolled_back", "1 if the metadata store was lost or rolled back.",
                   config.rolled_back() ? 1 : 0);
  writer.add_gauge("chain_changes", "Unfinished chain changes.", config.running_chain_changes(),
                   {{"state", "running"}});
  writer.add_gauge("chain_changes", "Unfinished chain changes.", config.queued_chain_changes(),
                   {{"state", "queued"}});
  writer.add_counter("chain_changes_completed_total", "Completed chain changes.",
                     config.completed_chain_changes());
  writer.add_counter("config_requests_total", "Requests to the replica.", config.requests());
  writer.add_counter("config_shed_requests_total", "Requests answered with a retry-after.",
                     config.shed_requests());
  for (const ClusterStatus::Replica& replica : config.replicas()) {
    const MetricLabels labels{{"replica", replica.id()}};
    writer.add_gauge("config_replica_up", "1 if the config replica answers.",
                     replica.reachable() ? 1 : 0, labels);
    writer.add_gauge("etcd_member_healthy",
                     "1 if the replica's etcd member votes and has no alarm.",
                     replica.etcd_state() == "voter" ? 1 : 0, labels);
  }
}

void write_problem_metrics(const ClusterStatus& status, MetricsWriter& writer) {
  std::map<std::string, int> counts{{"certificate_expiry", 0}, {"guest_latency", 0}};
  for (const admin::Problem& problem : status.problems()) {
    ++counts[problem.kind()];
  }
  for (const auto& [kind, count] : counts) {
    writer.add_gauge("problems", "The problems that status lists.", count, {{"kind", kind}});
  }
  writer.add_gauge("status_level", "Names the level of the status's headline.", 1,
                   {{"level", status.summary().level()}});
}

}  // namespace

void write_cluster_metrics(const ClusterStatus& status, MetricsWriter& writer) {
  write_volume_metrics(status.volumes(), writer);
  write_problem_metrics(status, writer);
  write_survival_metrics(status.survives(), writer);
  write_server_metrics(status, writer);
  write_space_metrics(status.space(), writer);
  write_recovery_metrics(status.recovery(), writer);
  write_leader_metrics(status.config(), writer);
}

}  // namespace catena
