#include "chain/change_runner.h"

#include <algorithm>

#include "base/probe.h"
#include "chain/log_transfer.h"
#include "wire/codec.h"
#include "wire/exclusion.h"
#include "wire/volume_record.h"

namespace catena {
namespace {

using Request = proto::ChangeRequest;

constexpr Duration kResendInterval = 250ms;
// A joining server that is this many intervals slower than every old member is rejected. Requests
// continue after that, once in this many intervals.
constexpr int kMaxTimeoutCount = 8;
// The delay before a standby runner starts, and between its requests.
constexpr Duration kStandbyInterval = 1s;

}  // namespace

ChangeRunner::ChangeRunner(ChainContext& context, ReplicaLog& log, proto::DelegatedChange change,
                           NodeId writer, LocalHandler local_handler)
    : context_(context),
      log_(log),
      local_handler_(std::move(local_handler)),
      record_(log.get_activation()),
      coordinator_(record_, change.epoch()),
      timer_(context.loop) {
  add_gateway(writer);
  record_.mutable_retained()->Swap(change.mutable_retained());
  const auto participants = std::span(change.participants().data(), change.participants_size());
  for (const auto* participant : participants.first(change.member_count())) {
    coordinator_.add_member(participant->member(), participant->incarnation());
  }
  coordinator_.add_leaving_members();
  coordinator_.set_size_bytes(change.size_bytes());
  for (const auto* participant : participants) {
    const NodeId server{participant->member().server()};
    context_.transport.set_address(server, participant->member().address());
    coordinator_.find_participant(server)->incarnation = participant->incarnation();
  }
}

void ChangeRunner::start_standby() {
  is_standby_ = true;
  start_timer();
}

void ChangeRunner::start_exclusion(Epoch reversion_epoch) {
  is_exclusion_ = true;
  reversion_epoch_ = reversion_epoch;
  start_step(Request::SEAL);
}

void ChangeRunner::add_gateway(NodeId gateway) {
  if (gateway != NodeId::kNone) {
    gateways_.insert(gateway);
  }
}

void ChangeRunner::handle_lease_revocation_reply(const LeaseRevocation& revocation) {
  erase_revoked_leases(coordinator_.get_participants(), revocation);
  if (is_exclusion_ && !is_finished() && step_ == Request::PREPARE && awaited_servers_.empty()) {
    finish_step();
  }
}

void ChangeRunner::handle_reply(NodeId sender, const proto::ChangeReply& reply) {
  if (reply.incarnation() != 0 && reply.epoch() == get_epoch()) {
    handle_excluded_member_reply(sender, reply.incarnation());
    return;
  }
  if (is_finished() || reply.epoch() != get_epoch() || reply.step() != step_ ||
      !awaited_servers_.contains(sender)) {
    return;
  }
  Participant& participant = *coordinator_.find_participant(sender);
  // A server of version 0.2.1 ignores the seal in a probe.
  const bool is_seal_report =
      step_ == Request::SEAL ||
      (step_ == Request::PROBE && !participant.was_member && reply.has_seal());
  const bool is_done =
      reply.result() == proto::ChangeReply::DONE &&
      (!is_seal_report ||
       coordinator_.handle_seal_report(participant, reply.seal(), context_.loop.get_time()));
  if (is_done || (step_ == Request::ACTIVATE && !participant.was_member)) {
    if (step_ == Request::PREPARE) {
      ChangeCoordinator::handle_prepared(participant, reply.is_full());
    }
    awaited_servers_.erase(sender);
    timeout_count_ = 0;
    if (participant.was_member) {
      old_member_delay_ = std::max(old_member_delay_, context_.loop.get_time() - step_start_time_);
    }
    if (awaited_servers_.empty()) {
      finish_step();
    } else if (is_exclusion_ && step_ == Request::SEAL && !is_own_seal_deferred()) {
      send_requests();
    }
  } else if (is_exclusion_) {
    count_probe("chain.exclusion_change_refused");
    may_revert_exclusion() ? send_exclusion_refusals() : abandon_exclusion();
  } else if (!participant.was_member && !is_standby_) {
    handle_join_failure(sender, reply.result() == proto::ChangeReply::OUT_OF_SPACE);
  } else if (reply.result() == proto::ChangeReply::SUPERSEDED) {
    count_probe("chain.delegated_change_superseded");
    timer_.cancel();
  }
}

void ChangeRunner::forward_activation(const proto::Volume& activation) {
  is_forwarding_ = true;
  step_ = Request::ACTIVATE;
  awaited_servers_.clear();
  for (const Participant& member : coordinator_.get_members()) {
    if (!member.was_member) {
      awaited_servers_.insert(member.server);
    }
  }
  if (awaited_servers_.empty()) {
    timer_.cancel();
  } else {
    activation_ = activation;
  }
}

void ChangeRunner::reject_joining_servers() {
  if (is_finished() || is_standby_ || is_exclusion_ || step_ > Request::PREPARE) {
    return;
  }
  if (step_ == Request::PROBE) {
    timer_.cancel();
  } else if (!std::ranges::all_of(coordinator_.get_participants(), &Participant::was_member)) {
    count_probe("chain.delegated_change_reverted");
    revert_to_old_members(get_epoch() + 1);
  }
}

void ChangeRunner::revert_to_old_members(Epoch epoch) {
  ChangeCoordinator reversion(record_, epoch);
  for (const Participant& participant : coordinator_.get_participants()) {
    if (participant.was_member) {
      reversion.add_member(participant.member, participant.incarnation);
    }
  }
  coordinator_ = std::move(reversion);
  start_step(Request::SEAL);
}

bool ChangeRunner::may_revert_exclusion() const {
  const Participant& last_member = coordinator_.get_members().back();
  return is_exclusion_ && !is_finished() && reversion_epoch_ != 0 && step_ == Request::PREPARE &&
         !last_member.was_member && awaited_servers_.contains(last_member.server);
}

// All must answer the same round, because the temporary member is of no use afterwards.
void ChangeRunner::probe_excluded_members() {
  Request probe;
  probe.set_volume_id(log_.get_volume());
  probe.set_epoch(get_epoch());
  probe.set_base_epoch(get_previous_epoch());
  for (Participant& participant : coordinator_.get_participants()) {
    if (!coordinator_.is_member(participant)) {
      participant.incarnation = 0;
      send_protobuf(context_.transport, participant.server, Lane::kData,
                    MessageType::kChangeRequest, probe);
    }
  }
}

void ChangeRunner::handle_excluded_member_reply(NodeId sender, std::uint64_t incarnation) {
  Participant* participant = coordinator_.find_participant(sender);
  if (participant == nullptr || !may_revert_exclusion()) {
    return;
  }
  participant->incarnation = incarnation;
  if (std::ranges::all_of(coordinator_.get_participants(), [this](const Participant& other) {
        return coordinator_.is_member(other) || other.incarnation != 0;
      })) {
    count_probe("chain.exclusion_change_reverted");
    is_exclusion_ = false;
    revert_to_old_members(reversion_epoch_);
  }
}

void ChangeRunner::abandon_exclusion() {
  timer_.cancel();
  send_exclusion_refusals();
}

void ChangeRunner::send_exclusion_refusals() {
  const ExclusionRequest request{log_.get_volume(), get_previous_epoch(), get_epoch()};
  for (const NodeId gateway : gateways_) {
    context_.transport.send(gateway, Lane::kData, MessageType::kExclusionRefusal,
                            get_object_bytes(request));
  }
}

bool ChangeRunner::takes_part(const Participant& participant) const {
  if (is_exclusion_) {
    return coordinator_.is_member(participant);
  }
  if (step_ <= Request::SEAL) {
    return step_ == Request::PROBE ? participant.server != context_.self : !participant.report;
  }
  return coordinator_.is_member(participant) != (step_ == Request::RECORD);
}

// A LogReply does not name its base index, and a standby runner's may differ from the leader's.
bool ChangeRunner::should_send_log(const Participant& participant) const {
  return step_ == Request::PREPARE && !is_standby_ && timeout_count_ == 0 &&
         !participant.was_member && coordinator_.get_log()->source == context_.self &&
         get_usable_index(participant.report->status(), get_previous_epoch()) <
             coordinator_.get_log()->last_index;
}

proto::ChangeRequest ChangeRunner::make_request(const Participant& participant) const {
  Request request;
  request.set_volume_id(log_.get_volume());
  request.set_epoch(get_epoch());
  request.set_step(step_);
  request.set_incarnation(participant.incarnation);
  request.set_base_epoch(is_exclusion_ ? get_previous_epoch() : Epoch{0});
  if (step_ == Request::PROBE && !participant.was_member) {
    for (const Participant& peer : coordinator_.get_members()) {
      if (&peer != &participant) {
        *request.add_peers() = peer.member;
      }
    }
    *request.mutable_seal() = coordinator_.make_seal(participant);
  } else if (step_ == Request::SEAL) {
    *request.mutable_seal() = coordinator_.make_seal(participant);
  } else if (step_ == Request::PREPARE) {
    *request.mutable_prepare() = coordinator_.make_prepare();
    request.set_is_log_announced(should_send_log(participant));
  } else if (step_ >= Request::RECORD && !is_forwarding_) {
    *request.mutable_decision() = make_decision();
  }
  if (step_ == Request::ACTIVATE) {
    *request.mutable_activation() = activation_;
  }
  return request;
}

// Once this member is activated, the reports may include writes of the new epoch. The earlier
// process of a restarted member may hold leases, for which only the leader waits.
bool ChangeRunner::can_replace_leader() const {
  return log_.get_activation().epoch() == get_previous_epoch() &&
         std::ranges::all_of(coordinator_.get_participants(), [this](const Participant& other) {
           const Epoch epoch = other.report.value().first_prepared_epoch();
           return !other.was_member || (epoch != 0 && epoch <= get_previous_epoch());
         });
}

bool ChangeRunner::has_full_member() const {
  return std::ranges::any_of(coordinator_.get_members(), [](const Participant& member) {
    return member.was_member && member.report.value().status().gaps().empty();
  });
}

proto::ChainDecision ChangeRunner::make_decision() const {
  proto::ChainDecision decision = coordinator_.make_decision();
  decision.set_is_exclusion(is_exclusion_);
  return decision;
}

void ChangeRunner::revoke_leases() {
  for (const auto& [gateway, revocation] : coordinator_.list_lease_revocations()) {
    context_.transport.send(gateway, Lane::kData, MessageType::kLeaseRevocation,
                            get_object_bytes(revocation));
  }
}

bool ChangeRunner::wait_for_leases() {
  const TimePoint now = context_.loop.get_time();
  const TimePoint expiry = get_lease_expiry(coordinator_.get_participants(), get_previous_epoch());
  if (now < expiry) {
    count_probe("chain.exclusion_lease_wait");
    timer_.start(expiry - now, [this] { finish_step(); });
  }
  return now < expiry;
}

bool ChangeRunner::is_own_seal_deferred() const {
  return is_exclusion_ && step_ == Request::SEAL && awaited_servers_.size() > 1;
}

void ChangeRunner::start_timer() {
  timer_.start(is_standby_ ? kStandbyInterval : kResendInterval, [this] { handle_timeout(); });
}

void ChangeRunner::start_step(Step step) {
  step_ = step;
  step_start_time_ = context_.loop.get_time();
  timeout_count_ = 0;
  awaited_servers_.clear();
  for (const Participant& participant : coordinator_.get_participants()) {
    if (takes_part(participant)) {
      awaited_servers_.insert(participant.server);
    }
  }
  if (awaited_servers_.empty()) {
    finish_step();
    return;
  }
  start_timer();
  send_requests();
}

void ChangeRunner::finish_step() {
  if (step_ == Request::ACTIVATE) {
    if (is_exclusion_) {
      count_probe("chain.exclusion_change_finished");
    } else {
      count_probe(is_standby_ ? "chain.standby_change_finished"
                              : "chain.delegated_change_finished");
    }
    timer_.cancel();
    return;
  }
  if (step_ == Request::SEAL && is_standby_ && !can_replace_leader()) {
    timer_.cancel();
    return;
  }
  if (step_ == Request::SEAL && is_exclusion_ && !has_full_member()) {
    abandon_exclusion();
    return;
  }
  if (step_ == Request::PREPARE && is_exclusion_ && wait_for_leases()) {
    return;
  }
  if (step_ == Request::SEAL) {
    CATENA_CHECK(coordinator_.reconcile(), "the head of volume={} is no witness",
                 log_.get_volume());
    if (is_exclusion_) {
      revoke_leases();
    }
  } else if (step_ == Request::RECORD) {
    activation_ = log_.get_activation();
    if (activation_.epoch() != get_epoch()) {
      *activation_.mutable_retained() = record_.retained();
      apply_decision(activation_, coordinator_.make_decision());
    }
    for (const NodeId gateway : gateways_) {
      send_protobuf(context_.transport, gateway, Lane::kData, MessageType::kChainUpdate,
                    activation_);
    }
  }
  start_step(static_cast<Step>(step_ + 1));
}

void ChangeRunner::send_requests() {
  for (const Participant& participant : coordinator_.get_participants()) {
    if (!awaited_servers_.contains(participant.server) ||
        (participant.server == context_.self && is_own_seal_deferred())) {
      continue;
    }
    if (participant.server == context_.self) {
      local_handler_(make_request(participant));
    } else {
      send_protobuf(context_.transport, participant.server, Lane::kData,
                    MessageType::kChangeRequest, make_request(participant));
    }
    if (should_send_log(participant)) {
      const Reconciliation& source_log = *coordinator_.get_log();
      serve_log_request(context_.transport, participant.server,
                        {.volume = log_.get_volume(),
                         .epoch = get_epoch(),
                         .base_index = source_log.base_index,
                         .first_index = source_log.base_index + 1,
                         .last_index = source_log.last_index},
                        log_);
    }
  }
}

void ChangeRunner::handle_timeout() {
  if (is_standby_ && step_ == Request::PROBE) {
    start_step(Request::SEAL);
    return;
  }
  start_timer();
  if (is_standby_) {
    send_requests();
    return;
  }
  const bool awaits_old_member = std::ranges::any_of(awaited_servers_, [this](NodeId server) {
    return coordinator_.find_participant(server)->was_member;
  });
  // The slow server may be this one, also in a step that no other old member takes part in.
  const bool is_overdue =
      ++timeout_count_ >= kMaxTimeoutCount + (old_member_delay_ / kResendInterval);
  if (is_overdue && step_ <= Request::PREPARE && !awaits_old_member && !is_exclusion_) {
    handle_join_failure(*awaited_servers_.begin(), false);
  } else if (is_overdue && step_ == Request::PROBE) {
    timer_.cancel();
  } else if (timeout_count_ < kMaxTimeoutCount || timeout_count_ % kMaxTimeoutCount == 0) {
    if (timeout_count_ >= kMaxTimeoutCount && may_revert_exclusion()) {
      probe_excluded_members();
    }
    send_requests();
  }
}

void ChangeRunner::handle_join_failure(NodeId server, bool is_out_of_space) {
  proto::JoinFailure& failure = *context_.host.get_reports().add_join_failures();
  failure.set_volume_id(log_.get_volume());
  failure.set_previous_epoch(get_previous_epoch());
  failure.set_server(std::to_underlying(server));
  failure.set_is_out_of_space(is_out_of_space);
  failure.set_is_unreachable(timeout_count_ >= kMaxTimeoutCount);
  reject_joining_servers();
}

}  // namespace catena
