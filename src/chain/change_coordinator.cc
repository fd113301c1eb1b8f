#include "chain/change_coordinator.h"

#include <algorithm>

#include "base/probe.h"
#include "wire/codec.h"
#include "wire/volume_record.h"

namespace catena {
namespace {

using Request = proto::ChangeRequest;

constexpr Duration kResendInterval = 250ms;
// A joining server that is this many intervals slower than every old member is rejected. Requests
// to an old member continue after that, once in this many intervals.
constexpr int kMaxTimeoutCount = 8;

}  // namespace

ChangeCoordinator::ChangeCoordinator(ChainContext& context, const ReplicaLog& log,
                                     proto::DelegatedChange change, NodeId writer,
                                     LocalHandler local_handler)
    : context_(context),
      log_(log),
      change_(std::move(change)),
      writer_(writer),
      local_handler_(std::move(local_handler)),
      timer_(context.loop) {
  for (proto::DelegatedChange::Participant& identity : *change_.mutable_participants()) {
    const proto::Member& member = identity.member();
    context_.transport.set_address(NodeId{member.server()}, member.address());
    const bool is_old_member = std::ranges::count(log.get_activation().members(), member.server(),
                                                  &proto::Member::server) != 0;
    participants_.push_back({.identity = std::move(identity),
                             .is_old_member = is_old_member,
                             .is_new_member = participants_.size() < change_.member_count()});
  }
  change_.clear_participants();
}

void ChangeCoordinator::handle_reply(NodeId sender, const proto::ChangeReply& reply) {
  const auto participant = std::ranges::find(participants_, sender, &Participant::get_server);
  if (is_finished() || reply.epoch() != change_.epoch() || reply.step() != step_ ||
      participant == participants_.end() || !participant->is_awaited) {
    return;
  }
  const bool is_done = reply.result() == proto::ChangeReply::DONE;
  if (is_done || (step_ == Request::ACTIVATE && !participant->is_old_member)) {
    participant->is_awaited = false;
    participant->is_full = reply.is_full();
    // A joining replica is ahead of the members only if it is divergent.
    if (step_ == Request::SEAL && participant->is_old_member) {
      base_index_ = std::max(base_index_, reply.commit_index());
    }
    timeout_count_ = 0;
    if (std::ranges::none_of(participants_, &Participant::is_awaited)) {
      finish_step();
    }
  } else if (!participant->is_old_member) {
    handle_join_failure(sender, reply.result() == proto::ChangeReply::OUT_OF_SPACE);
  } else if (reply.result() == proto::ChangeReply::SUPERSEDED) {
    count_probe("chain.delegated_change_superseded");
    timer_.cancel();
  }
}

void ChangeCoordinator::reject_joining_servers() {
  if (is_finished() || step_ > Request::PREPARE) {
    return;
  }
  if (step_ == Request::PROBE) {
    timer_.cancel();
  } else if (std::erase_if(participants_, std::not_fn(&Participant::is_old_member)) != 0) {
    count_probe("chain.delegated_change_reverted");
    for (Participant& participant : participants_) {
      participant.is_new_member = true;
    }
    change_.set_epoch(change_.epoch() + 1);
    base_index_ = 0;
    start_step(Request::SEAL);
  }
}

bool ChangeCoordinator::takes_part(const Participant& participant) const {
  return step_ <= Request::SEAL || participant.is_new_member != (step_ == Request::RECORD);
}

proto::ChangeRequest ChangeCoordinator::make_request(const Participant& participant) const {
  Request request;
  request.set_volume_id(change_.volume_id());
  request.set_epoch(change_.epoch());
  request.set_step(step_);
  request.set_incarnation(participant.identity.incarnation());
  if (step_ == Request::PROBE && !participant.is_old_member) {
    for (const Participant& peer : participants_) {
      if (peer.is_new_member && &peer != &participant) {
        *request.add_peers() = peer.identity.member();
      }
    }
  } else if (step_ == Request::SEAL && participant.identity.has_retained()) {
    *request.mutable_retained() = participant.identity.retained();
  } else if (step_ == Request::PREPARE) {
    proto::Prepare& prepare = *request.mutable_prepare();
    prepare.set_volume_id(change_.volume_id());
    prepare.set_epoch(change_.epoch());
    prepare.set_previous_epoch(change_.previous_epoch());
    prepare.set_base_index(base_index_);
    prepare.set_last_index(log_.get_last_index());
    *prepare.mutable_rollbacks() = log_.get_activation().rollbacks();
    prepare.set_may_discard(log_.is_full());
    prepare.set_source(std::to_underlying(context_.self));
    prepare.set_source_address(
        std::ranges::find(participants_, context_.self, &Participant::get_server)
            ->identity.member()
            .address());
  } else if (step_ >= Request::RECORD) {
    *request.mutable_decision() = decision_;
  }
  if (step_ == Request::ACTIVATE) {
    *request.mutable_activation() = activation_;
  }
  return request;
}

void ChangeCoordinator::start_step(Step step) {
  step_ = step;
  timeout_count_ = 0;
  for (Participant& participant : participants_) {
    participant.is_awaited = takes_part(participant);
  }
  if (std::ranges::none_of(participants_, &Participant::is_awaited)) {
    finish_step();
    return;
  }
  timer_.start(kResendInterval, [this] { handle_timeout(); });
  send_requests();
}

void ChangeCoordinator::finish_step() {
  if (step_ == Request::ACTIVATE) {
    count_probe("chain.delegated_change_finished");
    timer_.cancel();
    return;
  }
  if (step_ == Request::PREPARE) {
    decision_.set_previous_epoch(change_.previous_epoch());
    decision_.set_epoch(change_.epoch());
    decision_.set_base_index(base_index_);
    for (const Participant& participant : participants_) {
      if (participant.is_new_member) {
        add_decided_member(decision_, participant.identity.member(), participant.is_full);
      }
    }
  } else if (step_ == Request::RECORD) {
    activation_ = log_.get_activation();
    if (activation_.epoch() != decision_.epoch()) {
      *activation_.mutable_retained() = change_.retained();
      apply_decision(activation_, decision_);
    }
    if (writer_ != NodeId::kNone) {
      send_protobuf(context_.transport, writer_, Lane::kData, MessageType::kChainUpdate,
                    activation_);
    }
  }
  start_step(static_cast<Step>(step_ + 1));
}

void ChangeCoordinator::send_requests() {
  for (const Participant& participant : participants_) {
    if (!participant.is_awaited) {
      continue;
    }
    if (participant.get_server() == context_.self) {
      local_handler_(make_request(participant));
    } else {
      send_protobuf(context_.transport, participant.get_server(), Lane::kData,
                    MessageType::kChangeRequest, make_request(participant));
    }
  }
}

void ChangeCoordinator::handle_timeout() {
  timer_.start(kResendInterval, [this] { handle_timeout(); });
  const bool awaits_old_member =
      std::ranges::any_of(participants_, [](const Participant& participant) {
        return participant.is_awaited && participant.is_old_member;
      });
  if (++timeout_count_ >= kMaxTimeoutCount && step_ <= Request::PREPARE && !awaits_old_member) {
    handle_join_failure(std::ranges::find_if(participants_, &Participant::is_awaited)->get_server(),
                        false);
  } else if (timeout_count_ >= kMaxTimeoutCount && step_ == Request::PROBE) {
    timer_.cancel();
  } else if (timeout_count_ < kMaxTimeoutCount || timeout_count_ % kMaxTimeoutCount == 0) {
    send_requests();
  }
}

void ChangeCoordinator::handle_join_failure(NodeId server, bool is_out_of_space) {
  proto::JoinFailure& failure = *context_.host.get_reports().add_join_failures();
  failure.set_volume_id(change_.volume_id());
  failure.set_previous_epoch(change_.previous_epoch());
  failure.set_server(std::to_underlying(server));
  failure.set_is_out_of_space(is_out_of_space);
  failure.set_is_unreachable(timeout_count_ >= kMaxTimeoutCount);
  reject_joining_servers();
}

}  // namespace catena
