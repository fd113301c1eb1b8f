#include "config/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "config/api/server_skip.h"
#include "config/catalog/missed_servers.h"
#include "config/rebuild/deleted_ids.h"
#include "config/rebuild/missed_specs.h"

namespace catena::config {
namespace {

// A leader that has found no rollback in this time refuses a rebuild.
constexpr Duration kRollbackDetectionTime = 3s;
constexpr Duration kMaxScheduleDelay = 250ms;
constexpr Duration kAnnouncementInterval = 1s;
constexpr Duration kSkipCheckInterval = 1s;

}  // namespace

Leader::Leader(const ReplicaContext& context, Host& host)
    : host_(host),
      transport_(context.transport),
      components_(context,
                  [this](Result<MetadataBatch> batch) { handle_commit(std::move(batch)); }),
      start_revision_(context.committed.get_cluster().revision()),
      admin_(context.loop, context.counters, components_.admin_context),
      tick_time_(catalog_.start_time),
      tick_task_(context.loop, kScheduleInterval, [this] { handle_tick(); }),
      announcement_task_(context.loop, kAnnouncementInterval,
                         [this] { components_.commands.announce_revision(); }),
      skip_task_(context.loop, kSkipCheckInterval,
                 [this] { skip_overdue_servers(components_.admin_context); }),
      stamp_task_(context.loop, StampTable::kTickInterval, [this] {
        components_.stamps.start_tick(zone_.get_time());
        commit_stamps();
      }) {
  spdlog::info("{} is the leader with term={} revision={} volume_count={}", context.options.self,
               catalog_.term, start_revision_, catalog_.get_volume_names().size());
  if (context.committed.get_cluster().is_rolled_back()) {
    enter_rolled_back_phase();
  } else if (is_store_empty(context.committed.get_cluster())) {
    spdlog::info("{}", kEmptyStoreMessage);
  }
}

void Leader::handle_peer_status(const proto::PeerStatus& status) {
  handle_gateway_stalls(status.stalled_volumes());
  for (int index = 0;
       index < std::min(status.relayed_servers_size(), status.relayed_clocks_ns_size()); ++index) {
    components_.health.handle_relayed_heartbeat(NodeId{status.relayed_servers(index)},
                                                Duration(status.relayed_clocks_ns(index)));
  }
  highest_peer_revision_ = std::max(highest_peer_revision_, status.highest_revision());
  // A bootstrap waits for no server, so the term may start before a peer reports.
  if (status.highest_revision() > catalog_.get_cluster().revision()) {
    enter_rolled_back_phase();
  }
  if (catalog_.get_phase() == LeaderPhase::kActive && !status.has_seen_commit()) {
    catalog_.write_cluster();  // The replica answers no gateway until it sees a commit.
  }
  if (catalog_.get_phase() != LeaderPhase::kVerifying) {
    return;
  }
  if (status.highest_revision() > start_revision_) {
    enter_rolled_back_phase();
  } else if (status.has_seen_commit()) {
    start_term();
  }
}

// A majority is not required, or a restart with half of the servers down would serve no read.
bool Leader::is_store_unchecked() const {
  const auto is_witness = [](const ServerState& server) {
    return server.is_registered && !server.heartbeat.is_disk_failed();
  };
  return catalog_.get_phase() == LeaderPhase::kRolledBack ||
         (catalog_.get_phase() == LeaderPhase::kVerifying &&
          std::ranges::none_of(zone_.health.get_servers() | std::views::values, is_witness));
}

proto::HeartbeatReply Leader::handle_heartbeat(NodeId sender, proto::Heartbeat heartbeat) {
  proto::HeartbeatReply reply;
  reply.set_is_leader(true);
  reply.set_term(catalog_.term);
  reply.set_heartbeat_clock_ns(heartbeat.clock_ns());
  reply.set_is_backlogged(zone_.chains.queue.is_backlogged());
  reply.set_zone_format(to_number(zone_.committed.get_format()));
  handle_format_report(sender, to_format(heartbeat.max_format()));
  if (is_outdated(sender)) {
    reply.set_needs_registration(true);  // Only the reply to that can carry an error.
    return reply;
  }
  zone_.committed.get_revocation_log().copy_after(heartbeat.revocation_revision(),
                                                  *reply.mutable_revocations());
  catalog_.add_server(sender);
  const ServerState& server = zone_.get_server(sender);
  if (components_.stamps.handle_echo(sender, heartbeat.stamp())) {
    commit_stamps();
  }
  // The stamps of an unchecked store may be outdated.
  if (catalog_.get_phase() == LeaderPhase::kActive) {
    *reply.mutable_stamp_offer() =
        components_.stamps.make_offer(sender, zone_.get_time(), catalog_.is_format_3_enabled());
  }
  // A delayed heartbeat of a dead process may have been taken for a restart. That server then falls
  // silent, and its live process is heard again.
  if (heartbeat.incarnation() == server.previous_incarnation && !is_unreachable(server)) {
    return reply;
  }
  if (heartbeat.hop_latency_ns() != 0) {
    components_.chains.handle_latency_sample(sender, Duration(heartbeat.hop_latency_ns()));
  }
  reply.set_ungranted_bandwidth(zone_.scheduler.get_ungranted_bandwidth());
  reply.set_is_space_expected(zone_.scheduler.is_space_expected(server.id));
  components_.apply_heartbeat(sender, std::move(heartbeat));
  *reply.mutable_health_policy() = zone_.health.make_policy(sender);
  reply.set_needs_registration(needs_registration(server));
  reply.set_may_stop(server.heartbeat.is_stopping() &&
                     (catalog_.get_phase() != LeaderPhase::kActive ||
                      !has_pending_handover(zone_.chains, server)));
  return reply;
}

proto::RegistrationReply Leader::handle_registration(NodeId sender,
                                                     const proto::Registration& registration) {
  proto::RegistrationReply reply;
  if (is_outdated(sender)) {
    reply.set_error(fmt::format("the zone has format={}, which {} does not support; upgrade it",
                                to_number(catalog_.get_format()), sender));
    return reply;
  }
  catalog_.add_server(sender);
  const ServerState& server = zone_.get_server(sender);
  if (registration.incarnation() != server.heartbeat.incarnation()) {
    return reply;
  }
  if (server.record.mode() == proto::ServerRecord::REMOVED) {
    reply.set_error(
        fmt::format("{0} has been removed; `catena server add {0}` readmits it", sender));
    return reply;
  }
  if (proves_rollback(server, registration)) {
    enter_rolled_back_phase();
  }
  if (rebuild_) {
    rebuild_->handle_registration(sender, registration);
  }
  // Once it is registered, it gets the rebuilt records, which replace its activations.
  if (server.record.is_missed_by_rebuild() && registration.disk_id() != 0 &&
      catalog_.get_phase() != LeaderPhase::kRolledBack) {
    if (!registration.is_for_rebuild()) {
      send_activation_request(transport_, server);
      return reply;
    }
    for (const VolumeId id : judge_missed_deletions(catalog_, sender, registration)) {
      count_probe("config.missed_deletion_applied");
      components_.chains.delete_volume(id);
    }
    track_missed_deletions(catalog_, registration.deleted_id_share());
    merge_missed_specs(catalog_, registration);
  }
  if (needs_registration(server)) {
    components_.apply_registration(sender, registration);
  }
  return reply;
}

std::size_t Leader::handle_reports(NodeId sender, const proto::ServerReports& reports) {
  const ServerState* server = zone_.health.find_server(sender);
  if (server == nullptr || !server->is_registered ||
      reports.incarnation() != server->heartbeat.incarnation()) {
    return 0;
  }
  if (!reports.grants().empty() && is_scheduling()) {
    components_.chains.schedule_reassignment();
  }
  components_.snapshots.handle_statuses(reports.statuses());
  return components_.chains.handle_reports(*server, reports);
}

void Leader::handle_connection_closed(NodeId server) {
  if (zone_.health.find_server(server) != nullptr) {
    components_.health.handle_connection_closed(server);
  }
}

void Leader::handle_admin_request(const admin::Request& request, AdminCallback callback) {
  const bool is_bootstrap = request.has_bootstrap() && catalog_.get_phase() == LeaderPhase::kEmpty;
  if (!is_bootstrap && !request.has_rebuild()) {
    admin_.handle_request(request, std::move(callback));
  } else if (std::optional<AdminResult> result = admin_.get_request_log().find_result(request);
             result && request.has_rebuild() && catalog_.get_phase() == LeaderPhase::kActive) {
    callback(*std::move(result));
  } else if (rebuild_) {
    callback(make_error(ErrorCode::kUnavailable, "a rebuild is already in progress"));
  } else if (is_bootstrap) {
    start_term();
    catalog_.change_cluster(
        [](proto::ClusterRecord& cluster) { cluster.set_is_bootstrapped(true); });
    admin::Response response;
    response.mutable_bootstrapped()->set_was_empty(true);
    admin_.run_operation(make_finished_operation(response), std::move(callback));
  } else if (catalog_.get_phase() == LeaderPhase::kStarting ||
             (catalog_.get_phase() != LeaderPhase::kRolledBack &&
              zone_.get_time() - catalog_.start_time < kRollbackDetectionTime)) {
    callback(make_error(ErrorCode::kUnavailable, "{} is still checking the config store",
                        zone_.options.self));
  } else {
    start_rebuild(request, std::move(callback));
  }
}

void Leader::start_rebuild(const admin::Request& request, AdminCallback callback) {
  const bool is_forced = request.rebuild().force();
  if (catalog_.get_phase() == LeaderPhase::kVerifying && !is_forced) {
    callback(make_error(ErrorCode::kFailedPrecondition,
                        "a majority of the servers has not reported; start them or use --force"));
    return;
  }
  if (catalog_.get_phase() == LeaderPhase::kActive &&
      list_servers_awaiting_rebuild(catalog_).empty()) {
    callback(make_error(ErrorCode::kFailedPrecondition,
                        "the config store at revision={} is current and needs no rebuild",
                        zone_.committed.get_cluster().revision()));
    return;
  }
  // An active or empty store stays so until the rebuild can no longer be refused.
  if (catalog_.get_phase() == LeaderPhase::kVerifying) {
    enter_rolled_back_phase();
  }
  rebuild_ = std::make_unique<Rebuild>(catalog_, zone_.health, transport_, is_forced,
                                       highest_peer_revision_);
  admin_.run_operation([this] { return rebuild_->collect_reports(); },
                       [this, request, callback = std::move(callback)](AdminResult result) mutable {
                         if (result) {
                           commit_rebuild(request, std::move(callback));
                         } else {
                           rebuild_.reset();
                           callback(std::move(result));
                         }
                       });
}

void Leader::commit_rebuild(const admin::Request& request, AdminCallback callback) {
  enter_rolled_back_phase();
  rebuild_->write_state();
  const auto get_result = [this, request] {
    std::optional<AdminResult> result = rebuild_->get_result();
    if (result) {
      admin_.get_request_log().record_result(request, *result);
    }
    return result;
  };
  admin_.run_operation(get_result,
                       [this, callback = std::move(callback)](AdminResult result) mutable {
                         if (result) {
                           host_.request_resignation();
                         }
                         callback(std::move(result));
                       });
}

void Leader::handle_commit(Result<MetadataBatch> batch) {
  if (!batch) {
    count_probe("config.commit_failed");
    spdlog::warn("resigning after a failed commit: {}", batch.error().message);
    host_.request_resignation();
    return;
  }
  components_.chains.handle_commit(host_.apply_commit(*batch));
  if (catalog_.get_phase() == LeaderPhase::kStarting) {
    catalog_.confirm_term();
    components_.chains.start();
  }
  // Only the servers can reveal that a restored store has forgotten a revocation.
  if (const proto::ClusterRecord& cluster = zone_.committed.get_cluster();
      cluster.credentials_revision() == cluster.revision()) {
    components_.commands.announce_revision();
  }
  components_.commands.announce_removed_gateways();
}

void Leader::handle_tick() {
  const TimePoint now = zone_.get_time();
  const Duration lateness = now - std::exchange(tick_time_, now) - kScheduleInterval;
  components_.health.check_servers(std::max(lateness, transport_.measure_receive_delay()),
                                   host_.get_backlog_delay());
  if (zone_.chains.needs_new_term) {
    host_.request_resignation();
  }
  if (catalog_.get_phase() == LeaderPhase::kVerifying) {
    verify_by_majority();
  }
  open_format_gate();
  has_heard_all_servers_ =
      has_heard_all_servers_ ||
      std::ranges::none_of(zone_.health.get_servers(), [&](const auto& entry) {
        return is_unknown(entry.second) && entry.second.failure_time == kDistantPast;
      });
  // A change of a working chain would stall its I/O until the store commits again.
  // Planning waits for a backlog of stalls, but never so long that grants expire.
  if (is_scheduling() && !catalog_.is_commit_stalled() &&
      (!zone_.chains.queue.is_backlogged() || now - schedule_time_ >= kMaxScheduleDelay)) {
    schedule_time_ = now;
    components_.chains.run_scheduler();
  }
}

bool Leader::needs_registration(const ServerState& server) const {
  return !server.is_registered || zone_.chains.get_inventory(server.id).is_stale;
}

bool Leader::is_scheduling() const {
  return catalog_.get_phase() == LeaderPhase::kActive && has_heard_all_servers_;
}

void Leader::open_format_gate() {
  if (catalog_.get_phase() == LeaderPhase::kActive && catalog_.get_format() < kMaxFormat &&
      zone_.format_gate.list_awaited_nodes(zone_.get_time()).empty()) {
    count_probe("config.format_gate_opened");
    spdlog::info("every node supports format={}, which the zone now uses", to_number(kMaxFormat));
    catalog_.raise_format(kMaxFormat);
    catalog_.write_cluster();
  }
}

// The refusal starts before the format is committed, so that no older server joins meanwhile.
bool Leader::is_outdated(NodeId server) const {
  return zone_.format_gate.is_below(server, catalog_.get_format());
}

void Leader::commit_stamps() {
  if (catalog_.get_phase() == LeaderPhase::kActive && components_.stamps.has_changes()) {
    catalog_.write_stamps(components_.stamps.take_record());
  }
}

void Leader::start_term() {
  if (start_revision_ == 0) {
    catalog_.raise_format(zone_.options.max_format);  // A new zone.
  }
  catalog_.start_term();
}

// A server without its disk remembers no revision, so half of the others are needed too. A drained
// server may have been switched off for good.
void Leader::verify_by_majority() {
  std::size_t intact_count = 0;
  std::size_t diskless_count = 0;
  std::size_t missing_count = 0;
  for (const auto& [id, record] : zone_.committed.get_servers()) {
    const ServerState& server = zone_.get_server(id);
    if (record.mode() == proto::ServerRecord::REMOVED || record.disk_id() == 0) {
      continue;
    }
    if (server.is_registered) {
      ++(is_disk_lost(server, record.disk_id()) ? diskless_count : intact_count);
    } else if (record.mode() != proto::ServerRecord::DRAINING ||
               !zone_.chains.get_inventory(id).volumes.empty()) {
      ++missing_count;
    }
  }
  const std::size_t registered_count = intact_count + diskless_count;
  if (registered_count + missing_count == 0 ||
      (registered_count > missing_count && intact_count >= missing_count)) {
    start_term();
  }
}

// A later leader explains the same evidence, but then committing the flag fails.
bool Leader::proves_rollback(const ServerState& server,
                             const proto::Registration& registration) const {
  const proto::ClusterRecord& cluster = catalog_.get_cluster();
  const std::uint64_t sent_revision = components_.commands.get_sent_revision(server.id);
  if (registration.highest_term() > catalog_.term - (sent_revision == 0 ? 1 : 0) ||
      registration.highest_revision() > std::max(sent_revision, start_revision_)) {
    return true;
  }
  return std::ranges::any_of(registration.replicas(), [&](const proto::ReplicaStatus& status) {
    return status.volume_id() > cluster.last_volume_id();
  });
}

void Leader::enter_rolled_back_phase() {
  if (catalog_.get_phase() == LeaderPhase::kRolledBack) {
    return;
  }
  count_probe("config.rollback_detected");
  spdlog::error(
      "the config store at revision={} is behind the cluster; nothing changes until "
      "`catena config rebuild`",
      start_revision_);
  components_.chains.stop();
  catalog_.mark_rolled_back();
  admin_.abort_requests();
}

}  // namespace catena::config
