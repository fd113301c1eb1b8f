#include "chain/chain_member.h"

#include <algorithm>
#include <bit>

#include "base/probe.h"
#include "wire/codec.h"
#include "wire/write_codec.h"

namespace catena {
namespace {

// Ticks start when a wait has lasted this long.
constexpr Duration kTickDelay = 50ms;
constexpr std::uint64_t kMaxRetryTickInterval = 8;
constexpr Duration kIdleCreditTimeout = 1s;
// Longer than the interval at which a waiting gateway resends through each member.
constexpr Duration kForwardingWindow = 5s;
// A write is not relayed behind more than this, because its gateway resends it.
constexpr std::size_t kMaxRelayQueueBytes = 4 * kMiB;

}  // namespace

bool StallDetector::observe_wait(bool is_waiting, std::uint64_t progress, TimePoint now) {
  if (is_waiting && progress == progress_ && tick_count_ != 0) {
    return true;
  }
  progress_ = progress;
  start_time_ = now;
  retry_time_ = now;
  tick_count_ = is_waiting ? 1 : 0;
  return false;
}

bool StallDetector::update(bool is_waiting, std::uint64_t progress, TimePoint now,
                           Duration min_retry_interval) {
  if (!observe_wait(is_waiting, progress, now)) {
    return false;
  }
  ++tick_count_;
  const bool is_due =
      (std::has_single_bit(tick_count_) || tick_count_ % kMaxRetryTickInterval == 0) &&
      now - retry_time_ >= min_retry_interval;
  retry_time_ = is_due ? now : retry_time_;
  return is_due;
}

ChainMember::ChainMember(ChainContext& context, ChainPosition position, ReplicaLog& log,
                         BlockRepairer& repairer)
    : context_(context),
      position_(std::move(position)),
      log_(log),
      replicator_(context, position_, log,
                  [this] {
                    if (sequencer_) {
                      sequencer_->admit_requests();
                    }
                    schedule_ticks();
                  }),
      reader_(context, position_, log, replicator_, repairer, [this] { schedule_ticks(); }) {
  // Every member has just prepared this epoch, although it may have been down until then.
  for (const NodeId member : position_.members) {
    context_.transport.reset_connection_backoff(member);
  }
  if (position_.is_head()) {
    ownership_ = std::make_unique<OwnershipHandler>(context, position_, log, replicator_);
    snapshots_ = std::make_unique<SnapshotHandler>(context, log, replicator_, *ownership_);
    sequencer_ =
        std::make_unique<Sequencer>(context, log, replicator_, repairer, *ownership_, *snapshots_);
    handle_volume_update();
  }
}

void ChainMember::close() {
  replicator_.stop();
  sequencer_.reset();
  snapshots_.reset();
  ownership_.reset();
}

void ChainMember::handle_write(NodeId sender, WriteRequest request, Buffer payload) {
  if (!sequencer_) {
    if (start_relay(sender)) {
      send_write_request(context_.transport, position_.members.front(), request, payload);
    }
    return;
  }
  if (!position_.has_member(request.reply_server)) {
    request.reply_server = context_.self;
  }
  last_writer_ = request.gateway;
  if (!is_map_full()) {
    sequencer_->handle_request(sender, request, std::move(payload));
  }
  schedule_ticks();
}

void ChainMember::handle_ownership_request(NodeId sender, OwnershipHandler::Request request) {
  const NodeId head = position_.members.front();
  if (ownership_) {
    if (!is_map_full()) {
      ownership_->handle_request(sender, std::move(request));
    }
    schedule_ticks();
  } else if (!start_relay(sender)) {
    return;
  } else if (const auto* session_request = std::get_if<SessionRequest>(&request)) {
    send_session_request(context_.transport, head, *session_request);
  } else {
    send_protobuf(context_.transport, head, Lane::kData, MessageType::kOwnershipRequest,
                  std::get<proto::OwnershipRequest>(request));
  }
}

void ChainMember::handle_owner_answer(const proto::OwnerQuery& answer) {
  if (ownership_) {
    ownership_->handle_owner_answer(answer);
  } else {
    send_protobuf(context_.transport, position_.members.front(), Lane::kData,
                  MessageType::kOwnerQueryReply, answer);
  }
}

void ChainMember::handle_read(NodeId gateway, const ReadRequest& request,
                              std::optional<ReadView> view) {
  reader_.handle_request(gateway, request, view, /*needs_leases=*/true);
}

void ChainMember::handle_chain_read(NodeId sender, const ChainRead& read,
                                    std::optional<ReadView> view) {
  if (sender != (position_.is_head() ? read.gateway : position_.get_predecessor())) {
    return;
  }
  if (position_.is_tail()) {
    count_probe("chain.read_passed_every_member");
    reader_.handle_request(read.gateway, read.request, view, /*needs_leases=*/false);
    return;
  }
  const NodeId successor = position_.get_successor();
  read_forwarder_.forward_read(successor, read, view);
}

void ChainMember::handle_snapshot_request(NodeId sender, proto::SnapshotRequest request) {
  if (snapshots_ && context_.is_format_3_enabled()) {
    snapshots_->handle_request(sender, std::move(request));
    sequencer_->admit_requests();
    schedule_ticks();
  }
}

void ChainMember::handle_progress(NodeId sender, const Progress& progress,
                                  std::optional<Record> record) {
  if (sender == position_.get_predecessor()) {
    unanswered_relay_time_.reset();
    if (progress.needs_reply == 1 && !position_.is_tail()) {
      unanswered_probe_time_ = context_.loop.get_time();
    }
    if (!is_map_full()) {
      replicator_.handle_progress(progress, std::move(record));
    }
    schedule_ticks();
  }
}

void ChainMember::handle_commit(NodeId sender, const Commit& commit) {
  if (sender == position_.get_successor()) {
    unanswered_probe_time_.reset();
    replicator_.handle_commit(commit);
  }
}

void ChainMember::handle_lease_grant(NodeId sender, const Lease& lease) {
  if (position_.has_member(sender)) {
    reader_.handle_lease_grant(sender, lease);
    schedule_ticks();
  }
}

void ChainMember::handle_volume_update() {
  if (sequencer_ && has_waiting_writes()) {
    sequencer_->admit_requests();
    schedule_ticks();
  }
}

void ChainMember::handle_connection_closed(NodeId peer, Lane lane) {
  if (peer == position_.get_successor()) {
    read_forwarder_.resend_recent_reads(peer);
  }
  if (lane == Lane::kData && peer == position_.get_successor() &&
      (is_ticking_ || tick_timer_.is_running() || !replicator_.has_credit(0))) {
    count_probe("chain.probe_after_close");
    replicator_.probe_chain();
  } else if (lane == Lane::kControl && position_.has_member(peer)) {
    reader_.repeat_lease_requests();
  }
}

bool ChainMember::handle_tick(TimePoint now) {
  if (snapshots_) {
    snapshots_->handle_tick(now);
  }
  const bool has_wait = is_waiting(now);
  if (write_stall_.update(has_wait, log_.get_commit_index(), now, context_.min_retry_interval) &&
      get_write_stall_duration(now) > 0ns) {
    replicator_.probe_chain();
  }
  // Chains that each hold part of the credit that they need would otherwise wait for each other.
  if (idle_credit_.update(has_idle_credit(has_wait), log_.get_commit_index(), now,
                          context_.min_retry_interval) &&
      idle_credit_.get_stall_duration(now) >= kIdleCreditTimeout) {
    replicator_.release_credit();
    sequencer_->handle_credit_timeout();
    idle_credit_ = {};
  }
  if (lease_stall_.update(reader_.is_waiting_for_lease(), reader_.get_progress(), now,
                          context_.min_retry_interval)) {
    reader_.repeat_lease_requests();
  }
  if (sequencer_ && context_.request_memory.must_release(get_write_stall_duration(now))) {
    sequencer_->refuse_queued_requests();
  }
  if (context_.request_memory.must_release(lease_stall_.get_stall_duration(now))) {
    reader_.refuse_fetched_reads();
  }
  is_ticking_ = get_tick_deadline() <= now;
  schedule_ticks();
  return is_ticking_;
}

Duration ChainMember::get_stall_duration(TimePoint now) const {
  return std::max(get_write_stall_duration(now), lease_stall_.get_stall_duration(now));
}

// Other volumes return idle credit within kIdleCreditTimeout, which is cheaper than a chain change.
bool ChainMember::is_out_of_space(TimePoint now) const {
  return is_short_of_space() && (is_map_full() || !replicator_.may_fit_refused_write_later() ||
                                 get_write_stall_duration(now) >= 2 * kIdleCreditTimeout);
}

bool ChainMember::has_waiting_writes() const {
  if (!log_.get_records().empty() || is_short_of_space()) {
    return true;
  }
  return sequencer_ && (sequencer_->has_queued_requests() || ownership_->has_queued_requests() ||
                        snapshots_->has_queued_request());
}

bool ChainMember::is_waiting(TimePoint now) const {
  const auto is_recent = [now](const std::optional<TimePoint>& time) {
    return time && now - *time < kForwardingWindow;
  };
  return has_waiting_writes() || is_recent(unanswered_relay_time_) ||
         is_recent(unanswered_probe_time_);
}

// On a saturated link, a request that is withdrawn before its answer would never be granted.
bool ChainMember::has_idle_credit(bool is_waiting) const {
  return sequencer_ && replicator_.has_requested_credit() && log_.get_records().empty() &&
         (!is_waiting || !replicator_.is_credit_request_pending() || has_unreachable_member());
}

bool ChainMember::has_unreachable_member() const {
  return std::ranges::any_of(position_.members, [this](NodeId member) {
    return context_.host.get_peer_monitor().is_unreachable(member);
  });
}

// Returns the time that a commit may spend in the CommitQueues of the later members.
Duration ChainMember::get_allowed_commit_delay() const {
  const bool is_delayable =
      !log_.get_records().empty() && replicator_.is_commit_delayable() && !is_short_of_space();
  return is_delayable ? kMaxCommitDelay : 0ns;
}

Duration ChainMember::get_write_stall_duration(TimePoint now) const {
  return std::max(0ns, write_stall_.get_stall_duration(now) - get_allowed_commit_delay());
}

bool ChainMember::start_relay(NodeId sender) {
  if (get_role(sender) != Role::kGateway) {
    return false;
  }
  count_probe("chain.write_relayed");
  unanswered_relay_time_ = context_.loop.get_time();
  schedule_ticks();
  return context_.transport.get_queued_bytes(position_.members.front(), Lane::kData) <=
         kMaxRelayQueueBytes;
}

TimePoint ChainMember::get_tick_deadline() const {
  return std::min({write_stall_.get_deadline(kTickDelay + get_allowed_commit_delay()),
                   lease_stall_.get_deadline(kTickDelay),
                   idle_credit_.get_deadline(kTickDelay + kIdleCreditTimeout)});
}

void ChainMember::schedule_ticks() {
  if (is_ticking_) {
    return;
  }
  const TimePoint now = context_.loop.get_time();
  const bool has_wait = is_waiting(now);
  write_stall_.observe_wait(has_wait, log_.get_commit_index(), now);
  idle_credit_.observe_wait(has_idle_credit(has_wait), log_.get_commit_index(), now);
  lease_stall_.observe_wait(reader_.is_waiting_for_lease(), reader_.get_progress(), now);
  // A delayed commit that is now awaited gets as much time as any other.
  const TimePoint deadline =
      std::max(get_tick_deadline(), std::min(tick_deadline_, now + kTickDelay));
  if (std::exchange(tick_deadline_, deadline) == deadline) {
    return;
  }
  if (deadline == TimePoint::max()) {
    tick_timer_.cancel();
    return;
  }
  tick_timer_.start(deadline - now, [this] {
    count_probe("chain.wait_overdue");
    tick_deadline_ = TimePoint::max();
    is_ticking_ = true;
    context_.host.start_ticks(position_.volume);
  });
}

}  // namespace catena
