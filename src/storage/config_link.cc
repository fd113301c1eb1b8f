#include "storage/config_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "health/report_timing.h"
#include "wire/codec.h"

namespace catena {
namespace {

constexpr int kHeartbeatsPerTimeout = 4;
// Heartbeats also carry stall reports and free space, which a long failure timeout must not delay.
constexpr Duration kMaxHeartbeatInterval = 250ms;
constexpr Duration kEarlyHeartbeatInterval = 1s;
// After this many intervals of silence from the leader, heartbeats go to every config replica.
constexpr double kLeaderTimeoutIntervals = 2.4;
constexpr Duration kMaxRetryAfter = 30s;

Duration to_retry_delay(std::uint64_t nanoseconds) {
  return Duration(std::min<std::uint64_t>(nanoseconds, kMaxRetryAfter.count()));
}

}  // namespace

ConfigLink::ConfigLink(EventLoop& loop, Transport& transport, const StorageOptions& options,
                       Listener& listener)
    : loop_(loop),
      transport_(transport),
      options_(options),
      listener_(listener),
      incarnation_(loop.get_random() | 1U),
      heartbeat_interval_(
          std::min(options.failure_timeout / kHeartbeatsPerTimeout, kMaxHeartbeatInterval)),
      heartbeat_timer_(loop),
      registration_timer_(loop) {
  schedule_heartbeat(0ns);
}

void ConfigLink::handle_heartbeat_reply(NodeId sender, const proto::HeartbeatReply& reply) {
  if (is_isolated()) {
    isolation_end_time_ = loop_.get_time();
  }
  reply_time_ = loop_.get_time();
  if (!reply.is_leader()) {
    if (sender == leader_ && has_leader()) {
      leader_deadline_ = TimePoint::min();
      send_heartbeat();
    }
    return;
  }
  observe_leader(sender, reply.term());
  if (sender != leader_) {
    return;
  }
  // Polls and commands do not show that the leader hears this server.
  renew_leader_deadline();
  const TimePoint send_time{Duration(reply.heartbeat_clock_ns())};
  response_delay_ = std::max(response_delay_, loop_.get_time() - send_time);
  is_leader_backlogged_ = reply.is_backlogged();
  // The leader sends its commands on this connection, and never opens it.
  transport_.connect(leader_, Lane::kBulk);
  if (!reply.needs_registration()) {
    registration_timer_.cancel();
    registration_backoff_.reset();
  } else if (!registration_timer_.is_running() && loop_.get_time() >= next_registration_time_) {
    schedule_registration(to_retry_delay(reply.retry_after_ns()));
  }
  if (reply.may_stop()) {
    listener_.handle_stop_permission();
  }
}

void ConfigLink::handle_registration_reply(const proto::RegistrationReply& reply) {
  if (!reply.error().empty()) {
    spdlog::error("registration refused: {}", reply.error());
  } else if (reply.retry_after_ns() != 0) {
    schedule_registration(to_retry_delay(reply.retry_after_ns()));
  }
}

void ConfigLink::handle_connection_closed(NodeId peer, Lane lane) {
  if (peer == leader_ && lane == Lane::kControl && has_leader()) {
    // The leader takes a closed connection for a failure until it hears from this server again.
    leader_deadline_ = TimePoint::min();
    send_heartbeat();
  }
}

void ConfigLink::observe_leader(NodeId sender, std::uint64_t term) {
  if (sender != leader_ && has_leader() && term <= leader_term_) {
    return;
  }
  if (sender != leader_ || term != leader_term_) {
    spdlog::info("config leader is {} in term {}", sender, term);
    next_registration_time_ = TimePoint::min();
    registration_backoff_.reset();
    leader_ = sender;
    leader_term_ = term;
    renew_leader_deadline();
  }
}

void ConfigLink::renew_leader_deadline() {
  leader_deadline_ =
      loop_.get_time() + from_seconds(kLeaderTimeoutIntervals * to_seconds(heartbeat_interval_));
}

void ConfigLink::send_heartbeat() {
  const proto::Heartbeat heartbeat = make_heartbeat();
  const bool is_broadcast = !has_leader();
  for (const NodeId node : options_.config_nodes) {
    // A heartbeat that queues behind an earlier one would arrive outdated.
    if ((is_broadcast || node == leader_) &&
        transport_.get_queued_bytes(node, Lane::kControl) < 64 * kKiB) {
      send_protobuf(transport_, node, Lane::kControl, MessageType::kHeartbeat, heartbeat);
    }
  }
}

void ConfigLink::send_early_heartbeat() {
  if (const TimePoint now = loop_.get_time(); now >= next_early_heartbeat_time_) {
    next_early_heartbeat_time_ = now + kEarlyHeartbeatInterval;
    send_heartbeat();
  }
}

void ConfigLink::send_to_leader(MessageType type, const google::protobuf::MessageLite& message,
                                Lane lane) {
  if (leader_ != NodeId::kNone) {
    send_protobuf(transport_, leader_, lane, type, message);
  }
}

bool ConfigLink::has_leader() const { return loop_.get_time() < leader_deadline_; }

bool ConfigLink::is_isolated() const {
  return loop_.get_time() - reply_time_ > 2 * kHeartbeatsPerTimeout * heartbeat_interval_;
}

void ConfigLink::schedule_heartbeat(Duration delay) {
  heartbeat_timer_.start(delay, [this, due_time = loop_.get_time() + delay] {
    response_delay_ = std::max(response_delay_, loop_.get_time() - due_time);
    send_heartbeat();
    schedule_heartbeat(heartbeat_interval_);
  });
}

void ConfigLink::schedule_registration(Duration delay) {
  registration_timer_.start(delay, [this] {
    next_registration_time_ =
        loop_.get_time() + registration_backoff_.take_delay(loop_.get_random());
    listener_.register_server();
  });
}

proto::Heartbeat ConfigLink::make_heartbeat() {
  proto::Heartbeat heartbeat;
  heartbeat.set_incarnation(incarnation_);
  heartbeat.set_clock_ns(loop_.get_time().time_since_epoch().count());
  heartbeat.set_response_delay_ns(std::exchange(response_delay_, 0ns).count());
  listener_.fill_heartbeat(heartbeat);
  // A stall that only a follower hears of makes the leader yield. But after a partition the
  // connection to the leader may merely be the last to recover.
  if (is_isolated() || loop_.get_time() < isolation_end_time_ + kMaxConnectionBackoff) {
    heartbeat.clear_stalled_volume_count();
  }
  return heartbeat;
}

}  // namespace catena
