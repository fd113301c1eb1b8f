// The part of Connection that orders the writes of one client's connections. The client may abandon
// a write on one without any sign, and then write the same range on another.
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "nbd/connection.h"

namespace catena::nbd {
namespace {

// The kernel reports what a socket holds, but not what a proxy before it does.
constexpr std::uint64_t kMaxProxyBacklogBytes = 16 * kMiB;
// After backpressure, a proxy needs a round trip to refill an empty socket.
constexpr Duration kRefillDelay = 200ms;
constexpr Duration kHeldReplyCheckInterval = 1ms;
// Two connections that both stopped reading at this count would wait for each other.
constexpr std::size_t kMaxHeldReplyCount = 2048;
constexpr Duration kPredecessorCheckInterval = 10ms;
// Writes that reach two paused connections within this time may start in either order.
constexpr Duration kArrivalInterval = 10ms;

std::uint64_t take_arrival_number() {
  static thread_local std::uint64_t last_number = 0;
  return ++last_number;
}

Interval get_range(const Request& request) {
  return {request.offset.get(), request.offset.get() + request.length.get()};
}

}  // namespace

bool Connection::is_sibling(const Connection& other) const {
  return &other != this && other.backlog_ != nullptr &&
         is_same_client(state_.identity, other.state_.identity);
}

void Connection::mark_backlog(Connection& successor) {
  if (!successor.is_sibling(*this)) {
    return;
  }
  backlog_->record_arrivals(take_arrival_number());
  if (may_write_) {
    backlog_end_ = transferred_bytes_ + kMaxProxyBacklogBytes;
    has_marked_backlog();
  }
}

bool Connection::has_marked_backlog() {
  const bool has_unread_input =
      is_paused_ || loop_.get_time() < resume_time_ + kRefillDelay || poll_socket(POLLIN);
  if (!has_unread_input || stream_.is_send_blocked()) {
    backlog_end_ = 0;
  }
  return transferred_bytes_ < backlog_end_;
}

bool Connection::check_write_order(const Request& request) {
  if (backlog_->is_overtaken(get_range(request))) {
    if (handler_.has_log_budget()) {
      spdlog::warn(
          "closing a connection to volume {}: while its client did not read its replies, "
          "another connection of that client overtook its writes",
          volume_.name());
    }
    close_stream();
    return false;
  }
  return true;
}

bool Connection::check_predecessors() {
  may_write_ = true;
  is_write_ordered_ = is_write_ordered_ || check_earlier_writes();
  if (!is_write_ordered_) {
    count_probe("nbd.wait_for_earlier_write");
    backlog_->mark_waiting_request();
    wait_for_predecessors(kPredecessorCheckInterval);
  }
  return is_write_ordered_;
}

void Connection::wait_for_predecessors(Duration delay) {
  predecessor_timer_.start(delay, [this] {
    resume_if_possible();
    handle_input();  // The stream reports nothing if pending_request_ was its last input.
  });
}

void Connection::wake_waiting_siblings() {
  for (const auto& other : handler_.get_connections(volume_.id())) {
    if (other->predecessor_timer_.is_running() && is_sibling(*other)) {
      other->wait_for_predecessors(0ns);
    }
  }
}

bool Connection::check_proxy_backlogs() {
  if (!has_passed_proxy_backlogs_) {
    const auto& connections = handler_.get_connections(volume_.id());
    has_passed_proxy_backlogs_ = std::ranges::none_of(
        connections.begin(),
        std::ranges::find(connections, this, &std::unique_ptr<Connection>::get),
        [this](const auto& earlier) {
          return is_sibling(*earlier) && earlier->has_marked_backlog();
        });
  }
  return has_passed_proxy_backlogs_;
}

// One that has not started may wait for this connection.
bool Connection::has_competing_backlog(const Connection& other) const {
  return is_sibling(other) && other.has_started_ && other.backlog_->may_have_requests();
}

bool Connection::was_sending_write(std::uint64_t position) const {
  return pending_request_ && pending_request_->command.get() == Command::kWrite &&
         !split_request_ && discarded_byte_count_ == 0 &&
         backlog_->is_payload_beyond(pending_request_->length.get(), position);
}

bool Connection::check_earlier_writes() {
  const auto& connections = handler_.get_connections(volume_.id());
  if (std::ranges::none_of(connections,
                           [this](const auto& other) { return has_competing_backlog(*other); })) {
    return true;
  }
  if (!backlog_->find_arrival_number()) {
    record_arrivals();
  }
  const std::uint64_t number = backlog_->find_arrival_number().value();
  IntervalSet ranges;
  ranges.add(get_range(pending_request_.value()));
  return std::ranges::all_of(connections, [&](const auto& other) {
    if (!has_competing_backlog(*other)) {
      return true;
    }
    std::uint64_t end = other->backlog_->find_end_before(number);
    return other->was_sending_write(end) || other->backlog_->check_position(end, ranges);
  });
}

// This connection has just read its new bytes, so those of its siblings are older.
void Connection::record_arrivals() {
  for (const auto& other : handler_.get_connections(volume_.id())) {
    if (is_sibling(*other) && other->backlog_->may_have_requests()) {
      other->backlog_->record_arrivals(take_arrival_number());
    }
  }
  backlog_->record_arrivals(take_arrival_number());
}

void Connection::start_arrival_timer() {
  if (!is_paused_ || backlog_ == nullptr || arrival_timer_.is_running() ||
      std::ranges::none_of(handler_.get_connections(volume_.id()),
                           [this](const auto& other) { return is_sibling(*other); })) {
    return;
  }
  arrival_timer_.start(kArrivalInterval, [this] {
    if (backlog_ != nullptr) {
      record_arrivals();
      start_arrival_timer();
    }
  });
}

void Connection::release_write_replies() {
  if (has_incomplete_reply()) {
    return;
  }
  if (held_replies_.size() >= kMaxHeldReplyCount) {
    send_held_replies(held_replies_.size());
  }
  while (!held_replies_.empty() && !reply_timer_.is_running()) {
    if (barrier_reply_count_ == 0) {
      barrier_reply_count_ = held_replies_.size();
      for (const auto& other : handler_.get_connections(volume_.id())) {
        if (has_competing_backlog(*other)) {
          reply_barrier_.add_backlog(other->backlog_);
        }
      }
      if (!reply_barrier_.is_empty()) {
        for (const Request& request : held_replies_) {
          reply_barrier_.add_range(get_range(request));
        }
      }
    }
    if (reply_barrier_.check_passed() && check_proxy_backlogs()) {
      send_held_replies(barrier_reply_count_);
    } else {
      count_probe("nbd.write_reply_held");
      reply_timer_.start(kHeldReplyCheckInterval, [this] { release_write_replies(); });
    }
  }
}

void Connection::send_held_replies(std::size_t reply_count) {
  const auto end = held_replies_.begin() + static_cast<std::ptrdiff_t>(reply_count);
  std::for_each(held_replies_.begin(), end,
                [this](const Request& request) { writer_.send_success(request, {}); });
  held_replies_.erase(held_replies_.begin(), end);
  barrier_reply_count_ = 0;
  reply_barrier_ = {};
}

}  // namespace catena::nbd
