#include "chain/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/arithmetic.h"
#include "base/probe.h"
#include "chain/backfill.h"
#include "chain/damage.h"
#include "chain/scrub.h"
#include "wire/codec.h"
#include "wire/stamp.h"

namespace catena {
namespace {

constexpr Duration kCommandMemory = 120s;
constexpr Duration kRefusalMemory = 1s;
constexpr Duration kMinReportedStall = 100ms;
constexpr Duration kConnectionPollInterval = 10ms;
constexpr std::size_t kMaxSnapshotGatewayCount = 32;
constexpr int kMaxConnectionPollCount = 25;  // The head then repeats its probe.

std::optional<ChainPosition> find_position(const proto::Volume& volume, NodeId self) {
  ChainPosition position{.volume = volume.spec().id(), .epoch = volume.epoch()};
  for (const proto::Member& member : volume.members()) {
    position.members.push_back(NodeId{member.server()});
  }
  const auto entry = std::ranges::find(position.members, self);
  if (entry == position.members.end() || position.members.size() < 2) {
    return std::nullopt;
  }
  position.index = entry - position.members.begin();
  return position;
}

bool is_salvaged_server(const proto::Volume& volume, NodeId server) {
  return std::ranges::any_of(volume.rollbacks(), [&](const proto::Rollback& rollback) {
    return rollback.epoch() == volume.epoch() && NodeId{rollback.salvaged_server()} == server;
  });
}

bool has_error(const Status& status, ErrorCode code) {
  return !status && status.error().code == code;
}

}  // namespace

Replica::Replica(ChainContext& context, VolumeId volume, std::optional<ReplicaLog> log)
    : context_(context),
      volume_(volume),
      last_command_time_(context.loop.get_time()),
      probe_timer_(context.loop) {
  if (log) {
    create_log(std::move(*log));
  }
}

void Replica::apply_seal(const proto::Seal& seal) {
  const Epoch epoch = seal.epoch();
  const proto::RetainedReplica& retained = seal.retained();
  if (epoch <= std::max({sealed_epoch_, get_prepared_epoch(), deleted_epoch_})) {
    return;
  }
  if (seal.is_closure() && member_) {
    seal_lifetime_.reset();
    member_->close();
  } else {
    stop_service();
  }
  sealed_epoch_ = epoch;
  if (change_runner_ && change_runner_->get_epoch() != epoch) {
    change_runner_.reset();
  }
  if (log_ && retained.dropped_from_epoch() != 0 &&
      get_prepared_epoch() >= retained.dropped_from_epoch()) {
    log_->commit_through(get_retained_index(retained));
  }
}

void Replica::handle_seal(const proto::Seal& seal) {
  if (seal.has_standby_change() && seal.epoch() > sealed_epoch_ &&
      find_snapshot_member(seal.standby_change().previous_epoch()) != nullptr) {
    change_runner_ = make_change_runner(seal.standby_change());
    change_runner_->start_standby();
  }
  apply_seal(seal);
  *context_.host.get_reports().add_seals() = make_seal_report(seal.epoch());
}

proto::SealReport Replica::make_seal_report(Epoch epoch) {
  const TimePoint now = context_.loop.get_time();
  proto::SealReport report;
  report.set_epoch(epoch);
  *report.mutable_status() = make_status();
  report.set_first_prepared_epoch(first_prepared_epoch_);
  if (log_) {
    *report.mutable_unverified_records() = log_->list_unverified_records();
  }
  leases_.fill_report(report, now);
  report.set_inherited_lease_ns(
      std::max(0ns, context_.start_time + context_.lease_duration - now).count());
  return report;
}

void Replica::handle_prepare(const proto::Prepare& prepare) {
  apply_prepare(prepare, false, [this, epoch = prepare.epoch()](const Status& status) {
    report_prepare(epoch, status);
  });
}

void Replica::apply_prepare(const proto::Prepare& command, bool is_log_announced,
                            LogFetcher::Completion completion) {
  const proto::Prepare& prepare = fetched_prepare_ && fetched_prepare_->epoch() == command.epoch()
                                      ? *fetched_prepare_
                                      : command;
  const Epoch epoch = prepare.epoch();
  if (epoch == 0 || epoch != sealed_epoch_ || get_prepared_epoch() == epoch) {
    completion({});
    return;
  }
  if (log_fetcher_) {
    return;
  }
  if (log_ && NodeId{prepare.source()} != context_.self &&
      (log_->get_previous_epoch() > prepare.previous_epoch() ||
       is_divergent(log_->get_position(), prepare.rollbacks()) ||
       (prepare.may_discard() && prepare.previous_epoch() > log_->get_prepared_epoch() &&
        log_->has_discarded_source(prepare.rollbacks())))) {
    if (!prepare.may_discard()) {
      count_probe("chain.divergent_replica_kept");
      completion({});
      return;
    }
    count_probe("chain.divergent_replica_discarded");
    spdlog::warn("volume={} is emptied: its log through index={} holds discarded writes", volume_,
                 log_->get_commit_index());
    remove_log();
  }
  if (!log_ && !context_.store.can_add_replica()) {
    completion(make_error(ErrorCode::kNoSpace, "no space for another replica"));
    return;
  }
  if (!log_) {
    create_log(ReplicaLog(context_.store, volume_));
  }
  for (const proto::Member& limit : prepare.space_limits()) {
    if (NodeId{limit.server()} == context_.self) {
      context_.ledger.get_account(volume_).set_missing_blocks(
          limit.is_temporary() ? RecoveryAccount::kUnlimited
                               : count_blocks(limit.allocation_bytes()));
    }
  }
  // Records from before the last active epoch may differ from the ones that it wrote.
  if (log_->get_prepared_epoch() < prepare.previous_epoch()) {
    log_->discard_uncommitted();
  }
  log_->discard_unverified_records(prepare, NodeId{prepare.source()} == context_.self);
  if (log_->get_commit_index() > prepare.base_index() ||
      log_->get_last_index() > prepare.last_index() ||
      prepare.base_index() > prepare.last_index()) {
    count_probe("chain.prepare_refused");
    completion({});
    return;
  }
  log_->discard_damaged_records();
  log_->commit_through(std::min<LogIndex>(log_->get_last_index(), prepare.base_index()));
  if (log_->get_last_index() < prepare.base_index() &&
      log_->get_gaps().get_intervals().size() >= context_.limits.max_gap_count) {
    count_probe("chain.gap_limit_reached");
    completion(make_error(ErrorCode::kNoSpace, "no space for another gap"));
    return;
  }
  if (log_->get_last_index() == prepare.last_index()) {
    complete_prepare(epoch, prepare.previous_epoch());
    completion({});
    return;
  }
  if (!fetched_prepare_) {
    fetched_prepare_ = std::make_unique<proto::Prepare>(prepare);
  }
  log_fetcher_ = std::make_unique<LogFetcher>(
      context_, *log_, prepare, is_log_announced,
      [this, epoch, previous_epoch = prepare.previous_epoch(), may_discard = prepare.may_discard(),
       completion = std::move(completion)](const Status& status) mutable {
        log_fetcher_.reset();
        if (may_discard && has_error(status, ErrorCode::kCorruption)) {
          count_probe("chain.replica_before_forgotten_revert_discarded");
          spdlog::warn("volume={} is emptied: {}", volume_, status.error().message);
          remove_log();
          apply_prepare(*fetched_prepare_, false, std::move(completion));
          return;
        }
        if (status) {
          complete_prepare(epoch, previous_epoch);
        }
        completion(status);
      });
}

void Replica::handle_activation(const proto::Volume& volume) {
  // A closed member stays closed, but the epoch that its standby runner starts needs this spec.
  if (!is_active() && find_snapshot_member(volume.epoch()) != nullptr &&
      volume.revision() > log_->get_activation().revision()) {
    log_->set_activation(volume, nullptr);
  }
  if (change_runner_ && change_runner_->is_standby() &&
      change_runner_->get_epoch() == volume.epoch()) {
    change_runner_->forward_activation(volume);
    if (change_runner_->is_finished()) {
      change_runner_.reset();
    }
  }
  apply_activation(volume, nullptr);
}

void Replica::apply_activation(const proto::Volume& volume, const proto::ChainDecision* decision) {
  auto position = find_position(volume, context_.self);
  if (!position || !log_ || volume.epoch() != sealed_epoch_ ||
      volume.epoch() != log_->get_prepared_epoch()) {
    context_.host.report_status(volume_);
    return;
  }
  const proto::Volume& stored = log_->get_activation();
  const bool is_first = stored.epoch() != volume.epoch();
  if (is_first) {
    if (volume.spec().has_parent()) {
      log_->attach_parent();
    }
    // Every member has stored these records, so every later epoch will contain them.
    log_->commit_through(log_->get_last_index());
    if (is_salvaged_server(volume, context_.self)) {
      log_->advance_cursor({log_->get_gaps(), kMaxVolumeBlockCount}, 0);
    }
  }
  if (is_first ||
      (volume.revision() > stored.revision() && volume.members_size() == stored.members_size())) {
    log_->set_activation(volume, decision);
  }
  for (const proto::Member& member : volume.members()) {
    context_.transport.set_address(NodeId{member.server()}, member.address());
  }
  context_.store.sync(seal_lifetime_.guard(
      [this, position = std::move(*position), is_delegated = decision != nullptr]() mutable {
        if (member_) {
          member_->handle_volume_update();
        } else {
          member_ = std::make_unique<ChainMember>(context_, std::move(position), *log_, *repairer_);
          refusal_times_.reset();
          held_requests_.run_handlers();
        }
        if (is_delegated) {
          context_.host.report_background_status(volume_);
        } else {
          context_.host.report_status(volume_);
        }
      }));
}

void Replica::handle_delegated_change(const proto::DelegatedChange& change) {
  const bool is_running = change_runner_ && !change_runner_->is_finished() &&
                          change_runner_->get_previous_epoch() == change.previous_epoch();
  const ChainMember* member = find_member(change.previous_epoch());
  if (is_running && change.is_cancelled()) {
    change_runner_->reject_joining_servers();
  } else if (is_running || change.is_cancelled() || member == nullptr ||
             !member->get_position().is_head()) {
    context_.host.report_status(volume_);
  } else {
    change_runner_ = make_change_runner(change);
    change_runner_->start();
  }
}

void Replica::start_exclusion_change(const proto::DelegatedChange& change, Epoch reversion_epoch,
                                     NodeId gateway) {
  change_runner_ = make_change_runner(change);
  change_runner_->add_gateway(gateway);
  change_runner_->start_exclusion(reversion_epoch);
}

bool Replica::join_exclusion_change(NodeId gateway) {
  if (!change_runner_ || !change_runner_->is_exclusion() || change_runner_->is_finished()) {
    return false;
  }
  change_runner_->add_gateway(gateway);
  return true;
}

void Replica::stop_exclusion_change() {
  if (change_runner_ && change_runner_->is_exclusion()) {
    change_runner_->abandon_exclusion();
    change_runner_.reset();
  }
}

void Replica::handle_lease_revocation_reply(const LeaseRevocation& revocation) {
  if (change_runner_) {
    change_runner_->handle_lease_revocation_reply(revocation);
  }
}

std::unique_ptr<ChangeRunner> Replica::make_change_runner(const proto::DelegatedChange& change) {
  return std::make_unique<ChangeRunner>(context_, *log_, change, member_->get_last_writer(),
                                        [this](const proto::ChangeRequest& request) {
                                          handle_change_request(context_.self, request);
                                        });
}

void Replica::handle_change_request(NodeId sender, const proto::ChangeRequest& request) {
  ++context_.change_step_count;
  auto send_reply = [this, sender, epoch = request.epoch(), step = request.step()](
                        const Status& status) { send_change_reply(sender, epoch, step, status); };
  // Of an exclusion's steps, the leader needs only the activation, or the status at the closure.
  const bool is_reported = request.base_epoch() == 0;
  switch (request.step()) {
    case proto::ChangeRequest::PROBE:
      answer_probe(sender, request, kMaxConnectionPollCount);
      return;
    case proto::ChangeRequest::SEAL:
      apply_seal(request.seal());
      break;
    case proto::ChangeRequest::PREPARE:
      apply_prepare(request.prepare(), request.is_log_announced(), [=, this](const Status& status) {
        if (is_reported) {
          context_.host.report_background_status(volume_);
        }
        send_reply(status);
      });
      return;
    case proto::ChangeRequest::RECORD:
      if (log_ && request.epoch() == sealed_epoch_) {
        log_->set_decision(request.decision());
        if (is_reported) {
          context_.host.report_background_status(volume_);
        }
      }
      break;
    case proto::ChangeRequest::ACTIVATE:
      apply_activation(request.activation(),
                       request.has_decision() ? &request.decision() : nullptr);
      break;
    default:
      break;
  }
  send_reply({});
}

void Replica::handle_change_reply(NodeId sender, const proto::ChangeReply& reply) {
  if (change_runner_) {
    change_runner_->handle_reply(sender, reply);
    if (change_runner_->is_finished()) {
      change_runner_.reset();
    }
  }
}

void Replica::handle_delete_order(const proto::DeleteOrder& order) {
  if (order.epoch() >= sealed_epoch_ && order.record_epoch() >= get_prepared_epoch()) {
    stop_service();
    change_runner_.reset();
    remove_log();
    deleted_epoch_ = std::max<Epoch>(deleted_epoch_, order.epoch());
    sealed_epoch_ = 0;
  } else {
    count_probe("chain.delete_order_void");
  }
  *context_.host.get_reports().add_completed_delete_orders() = order;
}

void Replica::handle_grant(const proto::Grant& grant) {
  std::unique_ptr<GrantedTask>& task = grant.kind() == proto::Grant::REPAIR ? repair_task_ : task_;
  if (task && task->get_grant_id() == grant.id()) {
    task->renew(grant);
    report_grant(grant.id(), task->get_state(), task->get_copied_bytes());
    return;
  }
  if (!log_ || grant.bytes_per_second() == 0) {
    report_grant(grant.id(), proto::GrantReport::FAILED, 0);
    return;
  }
  end_task(task);
  Callback on_end = [this, &task] {
    report_grant(task->get_grant_id(), task->get_state(), task->get_copied_bytes());
  };
  if (grant.kind() == proto::Grant::BACKFILL) {
    task = std::make_unique<Backfill>(context_, *log_, grant, std::move(on_end));
  } else {
    task = std::make_unique<Scrub>(context_, *log_, grant, std::move(on_end));
  }
  task->start();
}

void Replica::end_task(std::unique_ptr<GrantedTask>& task) {
  if (task) {
    task->end(proto::GrantReport::FAILED);
    task.reset();
  }
}

void Replica::handle_log_request(NodeId sender, const LogRequest& request) {
  if (log_ && request.epoch == sealed_epoch_ && log_->get_activation().epoch() < request.epoch) {
    serve_log_request(context_.transport, sender, request, *log_);
  }
}

void Replica::handle_log_reply(NodeId sender, const LogReply& reply, Buffer body) {
  if (log_fetcher_ && reply.epoch == sealed_epoch_) {
    log_fetcher_->handle_reply(sender, reply, std::move(body));
  }
}

void Replica::handle_lease_request(NodeId sender, Lease lease) {
  const ChainMember* member = find_snapshot_member(lease.epoch);
  if (member == nullptr) {
    // The reader may be activated first, and would repeat its request only in a later tick.
    try_hold_request(lease.epoch,
                     {MessageType::kLeaseRequest, std::to_underlying(sender), lease.client_id}, 0,
                     [this, sender, lease] { handle_lease_request(sender, lease); });
    return;
  }
  if (!member->get_position().has_member(sender)) {
    return;
  }
  lease.duration_ns = context_.lease_duration.count();
  leases_.add_lease(sender, lease, context_.loop.get_time());
  context_.transport.send(sender, Lane::kControl, MessageType::kLeaseGrant,
                          get_object_bytes(lease));
}

LogIndex Replica::get_retained_index(const proto::RetainedReplica& retained) const {
  return std::min<LogIndex>(log_->get_last_index(), retained.base_index());
}

void Replica::commit_retained_records(const proto::RetainedReplica& retained) {
  // It may have prepared a successor of that epoch, which was abandoned.
  if (!log_ || log_fetcher_ || get_prepared_epoch() < retained.dropped_from_epoch() ||
      log_->get_previous_epoch() > retained.dropped_from_epoch()) {
    return;
  }
  if (const LogIndex index = get_retained_index(retained); index > log_->get_commit_index()) {
    count_probe("chain.retained_records_committed");
    stop_service();
    log_->commit_through(index);
  }
}

void Replica::handle_damage(LogIndex version, const IntervalSet& blocks) {
  if (log_) {
    record_damage(context_, *log_, version, blocks);
  }
}

void Replica::handle_connection_closed(NodeId peer, Lane lane) {
  if (member_) {
    member_->handle_connection_closed(peer, lane);
  }
}

bool Replica::try_hold_request(Epoch epoch, const HeldRequests::Key& key,
                               std::uint64_t payload_bytes, Callback handler) {
  if (member_ || !log_ || epoch != sealed_epoch_ || epoch != get_prepared_epoch()) {
    return false;
  }
  context_.host.start_ticks(volume_);
  return held_requests_.try_add(key, payload_bytes, context_.loop.get_time(), std::move(handler));
}

void Replica::lower_freshness(proto::Freshness verdict) {
  if (log_ && is_less_fresh(verdict, log_->get_freshness()) &&
      (first_prepared_epoch_ == 0 || log_->get_activation().epoch() < first_prepared_epoch_)) {
    log_->set_freshness(verdict);
    context_.host.report_status(volume_);
  }
}

proto::ReplicaStatus Replica::make_status() {
  proto::ReplicaStatus status;
  status.set_volume_id(volume_);
  status.set_sequence(++context_.status_sequence);
  status.set_sealed_epoch(sealed_epoch_);
  if (is_active()) {
    status.set_active_epoch(member_->get_position().epoch);
  } else if (member_) {
    status.set_closed_epoch(member_->get_position().epoch);
  }
  if (log_) {
    status.set_prepared_epoch(std::max<Epoch>(log_->get_prepared_epoch(), 1));
    status.set_previous_epoch(log_->get_previous_epoch());
    status.set_activated_epoch(log_->get_activation().epoch());
    status.set_commit_index(log_->get_commit_index());
    status.set_last_index(log_->get_last_index());
    status.set_dropped_last_index(log_->get_dropped_last_index());
    status.set_freshness(log_->get_freshness());
    *status.mutable_gaps() = encode_intervals(log_->get_gaps());
    reported_used_blocks_ = context_.store.get_used_blocks(volume_);
    status.set_used_bytes(reported_used_blocks_ * kBlockSize);
    status.set_missing_bytes(log_->get_missing_bytes());
    reported_damaged_blocks_ = log_->get_damaged_blocks();
    if (!reported_damaged_blocks_.empty()) {
      *status.mutable_damage()->mutable_blocks() = encode_intervals(reported_damaged_blocks_);
      for (const LayerUsage& layer : context_.store.get_layer_usage(volume_)) {
        status.mutable_damage()->set_repair_bytes(status.damage().repair_bytes() +
                                                  (layer.repair_blocks * kBlockSize));
      }
      for (const auto& [server, has_read_error] : log_->get_repair_sources()) {
        if (has_read_error) {
          status.mutable_damage()->add_unreadable_servers(std::to_underlying(server));
        }
        status.mutable_damage()->add_asked_servers(std::to_underlying(server));
      }
    }
    reported_table_index_ = log_->get_layout().index;
    if (reported_table_index_ != 0) {
      *status.mutable_snapshots() = summarize_snapshots(context_.store, *log_);
    }
    if (live_blocks_.commit_index != 0) {
      status.set_snapshot_only_bytes(
          std::min(status.snapshots().snapshot_bytes(),
                   subtract_saturating(reported_used_blocks_, live_blocks_.count) * kBlockSize));
    }
    for (const auto& [gateway, time] : snapshot_lookups_) {
      status.add_snapshot_gateways(std::to_underlying(gateway));
      status.add_snapshot_lookup_ages_ns((context_.loop.get_time() - time).count());
    }
    status.set_record_revision(log_->get_activation().revision());
    log_->get_owner_table().fill_status(status);
    if (const proto::ChainDecision* decision = log_->find_decision()) {
      *status.mutable_decision() = *decision;
    }
  }
  return status;
}

bool Replica::has_unreported_usage() const {
  return context_.store.get_used_blocks(volume_) != reported_used_blocks_ ||
         (log_ && (log_->get_damaged_blocks() != reported_damaged_blocks_ ||
                   log_->get_layout().index != reported_table_index_));
}

bool Replica::needs_live_block_count() const {
  return log_ && log_->is_full() && !log_->get_layout().snapshot_indexes.empty() &&
         log_->get_commit_index() != live_blocks_.commit_index;
}

void Replica::set_live_blocks(const LiveBlocks& blocks) {
  if (const LiveBlocks previous = std::exchange(live_blocks_, blocks);
      previous.commit_index == 0 || previous.count != blocks.count) {
    context_.host.report_background_status(volume_);
  }
}

bool Replica::is_obsolete(TimePoint now) const {
  return !log_ && now - last_command_time_ > kCommandMemory;
}

void Replica::record_snapshot_lookup(NodeId gateway) {
  auto entry = std::ranges::find(snapshot_lookups_, strip_shard(gateway),
                                 &std::pair<NodeId, TimePoint>::first);
  if (entry != snapshot_lookups_.end()) {
    entry->second = context_.loop.get_time();
  } else if (snapshot_lookups_.size() > kMaxSnapshotGatewayCount) {
    snapshot_lookups_.back().second = context_.loop.get_time();
  } else {
    snapshot_lookups_.emplace_back(
        snapshot_lookups_.size() < kMaxSnapshotGatewayCount ? strip_shard(gateway) : NodeId::kNone,
        context_.loop.get_time());
  }
}

void Replica::record_refusal() {
  const TimePoint now = context_.loop.get_time();
  refusal_times_ = {refusal_times_ ? refusal_times_->first : now, now};
  context_.host.start_ticks(volume_);
}

bool Replica::handle_tick(TimePoint now) {
  if (refusal_times_ && now - refusal_times_->second > kRefusalMemory) {
    refusal_times_.reset();
  }
  return (member_ && member_->handle_tick(now)) || held_requests_.handle_tick(now) ||
         refusal_times_;
}

std::optional<proto::StalledVolume> Replica::find_stall(TimePoint now) const {
  const Duration duration = std::max(member_ ? member_->get_stall_duration(now) : 0ns,
                                     refusal_times_ ? now - refusal_times_->first : 0ns);
  if (!log_ || duration < kMinReportedStall) {
    return std::nullopt;
  }
  proto::StalledVolume stall;
  stall.set_volume_id(volume_);
  stall.set_epoch(log_->get_activation().epoch());
  stall.set_stalled_ns(duration.count());
  if (member_ && member_->is_out_of_space(now)) {
    stall.set_is_out_of_space(true);
    stall.set_write_bytes(member_->get_refused_blocks() * kBlockSize);
  }
  stall.set_uncommitted_bytes(log_->get_uncommitted_blocks() * kBlockSize);
  for (const proto::Member& member : log_->get_activation().members()) {
    const Duration delay = context_.host.get_peer_monitor().get_link_delay(NodeId{member.server()});
    stall.set_link_delay_ns(std::max<std::uint64_t>(stall.link_delay_ns(), delay.count()));
  }
  return stall;
}

void Replica::create_log(ReplicaLog log) {
  log_ = std::move(log);
  repairer_.emplace(context_, *log_);
}

void Replica::remove_log() {
  end_task(task_);
  end_task(repair_task_);
  repairer_.reset();
  if (log_) {
    log_.reset();
    context_.ledger.remove_account(volume_);
    context_.store.remove_replica(volume_);
  }
  first_prepared_epoch_ = 0;
  live_blocks_ = {};
}

void Replica::stop_service() {
  last_command_time_ = context_.loop.get_time();
  seal_lifetime_.reset();
  member_.reset();
  held_requests_.clear();
  snapshot_lookups_.clear();
  log_fetcher_.reset();
  fetched_prepare_.reset();
}

void Replica::complete_prepare(Epoch epoch, Epoch previous_epoch) {
  log_->set_prepared_epoch(epoch, previous_epoch);
  if (first_prepared_epoch_ == 0) {
    first_prepared_epoch_ = epoch;
  }
}

// After a partition, a connection may take seconds to return, for which the new chain would stall.
void Replica::answer_probe(NodeId head, proto::ChangeRequest probe, int remaining_poll_count) {
  bool is_connected = true;
  for (const proto::Member& peer : probe.peers()) {
    context_.transport.set_address(NodeId{peer.server()}, peer.address());
    is_connected &= context_.transport.connect(NodeId{peer.server()}, Lane::kData);
  }
  if (is_connected) {
    probe_timer_.cancel();
    if (probe.has_seal()) {
      apply_seal(probe.seal());
    }
    send_change_reply(head, probe.epoch(), probe.step(), {});
  } else if (remaining_poll_count > 0) {
    probe_timer_.start(kConnectionPollInterval, [=, this, probe = std::move(probe)]() mutable {
      answer_probe(head, std::move(probe), remaining_poll_count - 1);
    });
  }
}

void Replica::send_change_reply(NodeId head, Epoch epoch, proto::ChangeRequest::Step step,
                                const Status& status) {
  proto::ChangeReply reply;
  reply.set_volume_id(volume_);
  reply.set_epoch(epoch);
  reply.set_step(step);
  if (step != proto::ChangeRequest::PROBE && epoch != sealed_epoch_) {
    reply.set_result(proto::ChangeReply::SUPERSEDED);
  } else if (step == proto::ChangeRequest::PREPARE && epoch != get_prepared_epoch()) {
    reply.set_result(has_error(status, ErrorCode::kNoSpace) ? proto::ChangeReply::OUT_OF_SPACE
                                                            : proto::ChangeReply::FAILED);
  } else if (step <= proto::ChangeRequest::SEAL && epoch == sealed_epoch_) {
    *reply.mutable_seal() = make_seal_report(epoch);
  } else if (log_) {
    reply.set_is_full(log_->is_full());
  }
  context_.store.sync(seal_lifetime_.guard([this, head, reply = std::move(reply)] {
    if (head == context_.self) {
      handle_change_reply(head, reply);
    } else {
      send_protobuf(context_.transport, head, Lane::kData, MessageType::kChangeReply, reply);
    }
  }));
}

void Replica::report_prepare(Epoch epoch, const Status& status) {
  proto::PrepareReport& report = *context_.host.get_reports().add_prepares();
  report.set_epoch(epoch);
  *report.mutable_status() = make_status();
  report.set_is_source_unreachable(has_error(status, ErrorCode::kTimeout));
  report.set_is_out_of_space(has_error(status, ErrorCode::kNoSpace));
}

void Replica::report_grant(std::uint64_t grant_id, GrantedTask::State state,
                           std::uint64_t copied_bytes) {
  proto::GrantReport& report = *context_.host.get_reports().add_grants();
  report.set_id(grant_id);
  report.set_state(state);
  *report.mutable_status() = make_status();
  report.set_copied_bytes(copied_bytes);
}

}  // namespace catena
