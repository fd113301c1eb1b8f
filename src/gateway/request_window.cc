#include "gateway/request_window.h"

#include <algorithm>

#include "base/block.h"
#include "base/probe.h"

namespace catena {
namespace {

// The timeout follows the observed latency, so that overload causes no resends.
constexpr Duration kMinTimeout = 300ms;
constexpr Duration kMaxTimeout = 3s;
constexpr Duration kMaxTransferTimeout = 20s;
constexpr int kTimeoutLatencyFactor = 3;
constexpr int kLatencySmoothingFactor = 8;
// The timeout also grows with the number of stalled volumes, which bounds the probe rate (I8).
constexpr int kMaxProbesPerSecond = 100;

// A shorter stall leaves a backlog that is not worth pacing.
constexpr Duration kMinPacedStall = 150ms;
constexpr Duration kMaxPacingDuration = 10s;
constexpr Duration kMaxTurnDelay = 1s;

constexpr Duration kRouteLifetime = 5s;
// A server refuses briefly in every chain change, which is no reason to leave the preferred route.
constexpr int kRefusalRoundsPerRoute = 3;

// Large writes and resends stop at a shorter transport queue than new small messages, which
// therefore never wait behind much data.
constexpr std::size_t kShortQueueBytes = 512 * kKiB;
constexpr std::size_t kLongQueueBytes = 4 * kMiB;

}  // namespace

RequestWindow::RequestWindow(GatewayContext& context, const proto::Volume& volume, Handler& handler,
                             int hop_count)
    : context_(context),
      volume_(volume),
      handler_(handler),
      credit_(context.sharing, hop_count, context.loop.get_time()),
      recovery_time_(TimePoint::min()),
      next_probe_time_(TimePoint::min()),
      probe_backoff_(kMinTimeout, 1s),
      refusal_backoff_(10ms, 500ms),
      refusal_timer_(context.loop),
      queue_backoff_(250us, 50ms),
      queue_timer_(context.loop),
      turn_timer_(context.loop) {}

TimePoint RequestWindow::get_oldest_start_time() const {
  if (is_empty() || is_suspended_) {
    return TimePoint::max();
  }
  const Entry& oldest = entries_.begin()->second;
  return turn_timer_.is_running() && is_new_to_chain(oldest) ? TimePoint::max() : oldest.start_time;
}

bool RequestWindow::is_new_to_chain(const Entry& entry) const {
  return entry.send_count == 0 || entry.epoch != volume_.epoch();
}

bool RequestWindow::has_byte_capacity(const GuestRequest& request) const {
  return credit_.has_capacity(request.transfer_size, request.arrival_time);
}

void RequestWindow::update_share_wait(const GuestRequest* next_request) {
  const bool is_waiting = next_request != nullptr && !has_byte_capacity(*next_request);
  if (is_waiting != credit_.is_waiting()) {
    credit_.set_waiting(is_waiting, context_.loop.get_time());
  }
}

Duration RequestWindow::take_share_wait(TimePoint now) {
  const Duration share_wait = credit_.take_wait_time(now);
  // A stall, in which no answer opens the window, is no wait for a share.
  return get_oldest_start_time() <= now - kMaxTurnDelay ? 0ns : share_wait;
}

void RequestWindow::add_entry(std::uint64_t number, std::optional<Fragment> fragment,
                              TimePoint now) {
  if (fragment) {
    credit_.add_message(fragment->get_transfer_size(), now);
  }
  transmit_entry(*entries_.emplace_hint(entries_.end(), number, Entry{std::move(fragment), now}),
                 now);
}

bool RequestWindow::is_reachable(const Route& route) {
  return !context_.monitor.is_unreachable(route.server) &&
         !context_.monitor.is_unreachable(route.reply_server);
}

std::optional<RequestWindow::Route> RequestWindow::select_route(const Entry& entry, TimePoint now) {
  if (route_index_ != 0 && now >= route_expiry_time_) {
    route_index_ = 0;
  }
  std::optional<Route> fallback;
  const int route_count = volume_.members().empty() ? 0 : get_route_count();
  for (int step = 0; step < route_count; ++step) {
    const std::optional<Route> route = get_route(entry, (route_index_ + step) % route_count);
    if (route && is_reachable(*route)) {
      return route;
    }
    fallback = fallback ? fallback : route;
  }
  return fallback;
}

void RequestWindow::rotate_route(TimePoint now) {
  route_index_ = (route_index_ + 1) % std::max(get_route_count(), 1);
  route_expiry_time_ = now + kRouteLifetime;
}

void RequestWindow::transmit_entry(EntryMap::value_type& item, TimePoint now) {
  auto& [number, entry] = item;
  context_.backlogs.release_charge(entry.charge);
  if (is_suspended_ || number > get_max_sendable_number()) {
    entry.state = State::kQueued;
    has_unsendable_entries_ = true;
    return;
  }
  const bool is_paced = now < backlog_end_time_;
  if (is_paced && !(turn_cost_ ? *turn_cost_ < Credit::kMin : context_.backlogs.is_open())) {
    entry.state = State::kQueued;
    request_turn(now);
    return;
  }
  const std::optional<Route> route = select_route(entry, now);
  if (!route) {
    entry.excluded_members = 0;  // The only members that were not excluded have become partial.
    refuse_entry(entry, 0ns);
    return;
  }
  const bool is_small = !entry.fragment || is_small_transfer(entry.fragment->payload.data.size());
  if (context_.transport.get_queued_bytes(route->server, Lane::kData) >
      (is_small && entry.send_count == 0 ? kLongQueueBytes : kShortQueueBytes)) {
    entry.state = State::kQueued;
    if (!queue_timer_.is_running()) {
      queue_timer_.start(queue_backoff_.take_delay(context_.loop.get_random()),
                         [this] { transmit_all(State::kQueued); });
    }
    return;
  }
  queue_backoff_.reset();
  if (is_paced || turn_cost_) {
    entry.start_time = is_new_to_chain(entry) ? now : entry.start_time;
  }
  if (is_paced) {
    entry.charge =
        context_.backlogs.add_message(entry.fragment ? entry.fragment->get_transfer_size() : 0);
    turn_cost_ = turn_cost_.transform([&](std::uint64_t cost) { return cost + entry.charge.cost; });
  }
  context_.statistics.resent_message_count += entry.send_count == 0 ? 0 : 1;
  ++entry.send_count;
  entry.state = State::kSent;
  entry.send_time = now;
  entry.route = *route;
  entry.is_on_preferred_route = route_index_ == 0;
  entry.epoch = volume_.epoch();
  send_entry(number, entry);
}

void RequestWindow::transmit_all(State state) {
  const TimePoint now = context_.loop.get_time();
  if (state == State::kRefused) {
    has_refused_entries_ = false;
  }
  for (auto& item : entries_) {
    if (item.second.state == state) {
      transmit_entry(item, now);
    }
  }
}

// The guest holds further requests, and sends them as the first ones finish. They are paced
// until the window is empty, or for twice as long as the stall took. Any that remain then go at
// once.
void RequestWindow::start_backlog(TimePoint stall_start_time) {
  const TimePoint now = context_.loop.get_time();
  if (stall_start_time <= now - kMinPacedStall) {
    backlog_end_time_ = std::max(backlog_end_time_,
                                 now + std::min(2 * (now - stall_start_time), kMaxPacingDuration));
  }
}

void RequestWindow::request_turn(TimePoint now) {
  if (!turn_timer_.is_running()) {
    count_probe("gateway.backlog_paced");
    turn_timer_.start(std::min(backlog_end_time_ - now, kMaxTurnDelay), [this] { send_backlog(); });
    context_.backlogs.request_turn(turn_lifetime_.guard([this] { send_backlog(); }));
  }
}

void RequestWindow::send_backlog() {
  turn_timer_.cancel();
  turn_lifetime_.reset();
  turn_cost_ = 0;
  transmit_all(State::kQueued);
  turn_cost_.reset();
}

void RequestWindow::suspend() {
  is_suspended_ = true;
  for (auto& [number, entry] : entries_) {
    entry.state = State::kQueued;
  }
}

void RequestWindow::resume_sending() {
  is_suspended_ = false;
  for (auto& [number, entry] : entries_) {
    entry.start_time = context_.loop.get_time();
  }
  transmit_all(State::kQueued);
}

void RequestWindow::handle_new_epoch() {
  start_backlog(get_oldest_start_time());
  route_index_ = 0;
  probe_backoff_.reset();
  next_probe_time_ = TimePoint::min();
  has_refused_entries_ = false;
  is_interrupted_ = false;
  refusal_round_count_ = 0;
  refusal_backoff_.reset();
  refusal_timer_.cancel();
  for (auto& [number, entry] : entries_) {
    set_refused(entry, false);
    entry.excluded_members = 0;
    entry.state = State::kQueued;
  }
  transmit_all(State::kQueued);
}

void RequestWindow::handle_connection_closed(NodeId server) {
  const TimePoint now = context_.loop.get_time();
  is_interrupted_ = !is_empty();
  for (auto& item : entries_) {
    const Entry& entry = item.second;
    if (entry.state == State::kSent &&
        (entry.route.server == server || entry.route.reply_server == server)) {
      count_probe("gateway.resend_after_close");
      transmit_entry(item, now);
    }
  }
}

Duration RequestWindow::get_min_probe_interval() const {
  return from_seconds(static_cast<double>(context_.statistics.stalled_volume_count) /
                      kMaxProbesPerSecond);
}

// A copy of a message that waits for a saturated link would only lengthen the queue.
bool RequestWindow::may_be_queued(const Entry& entry, TimePoint now) {
  if (!entry.fragment || is_small_transfer(entry.fragment->get_transfer_size())) {
    return false;
  }
  const Duration backoff =
      std::min(kTimeoutLatencyFactor * (entry.send_time - entry.start_time), kMaxTimeout);
  const Duration timeout =
      std::clamp(kTimeoutLatencyFactor * context_.monitor.get_transfer_latency(), backoff,
                 kMaxTransferTimeout);
  return now - entry.send_time < timeout && is_reachable(entry.route);
}

// A relayed write crosses one more link, which may be the saturated one.
bool RequestWindow::should_keep_route(const Entry& probe) {
  return route_index_ == 0 && is_reachable(probe.route) &&
         std::ranges::any_of(entries_, [](const auto& item) {
           const std::optional<Fragment>& fragment = item.second.fragment;
           return fragment && !is_small_transfer(fragment->payload.data.size());
         });
}

void RequestWindow::check_timeouts(TimePoint now) {
  const Duration timeout =
      std::max(std::clamp(kTimeoutLatencyFactor * smoothed_latency_, kMinTimeout, kMaxTimeout),
               get_min_probe_interval());
  EntryMap::value_type* probe = nullptr;
  for (auto& item : entries_) {
    const Entry& entry = item.second;
    if (entry.state != State::kSent || now - entry.send_time < timeout ||
        may_be_queued(entry, now)) {
      continue;
    }
    if (entry.send_time < recovery_time_) {
      count_probe("gateway.resend_after_probe");
      transmit_entry(item, now);
    } else if (probe == nullptr || entry.send_time < probe->second.send_time) {
      probe = &item;
    }
  }
  if (probe != nullptr && now >= next_probe_time_) {
    count_probe("gateway.probe_after_timeout");
    next_probe_time_ = now + std::max(probe_backoff_.take_delay(context_.loop.get_random()),
                                      get_min_probe_interval());
    if (!should_keep_route(probe->second)) {
      rotate_route(now);
    }
    transmit_entry(*probe, now);
  }
}

void RequestWindow::set_refused(Entry& entry, bool was_refused) {
  if (std::exchange(entry.was_refused, was_refused) != was_refused && entry.fragment) {
    credit_.set_refused(entry.fragment->get_transfer_size(), was_refused, context_.loop.get_time());
  }
}

void RequestWindow::refuse_entry(Entry& entry, Duration retry_after) {
  set_refused(entry, true);
  entry.state = State::kRefused;
  has_refused_entries_ = true;
  is_interrupted_ = true;
  if (!refusal_timer_.is_running()) {
    ++refusal_round_count_;
    // A first refusal may end within milliseconds. A later one ends with a new epoch.
    const Duration delay = std::max(refusal_backoff_.take_delay(context_.loop.get_random()),
                                    refusal_round_count_ > 1 ? get_min_probe_interval() : 0ns);
    refusal_timer_.start(std::max(delay, std::min(retry_after, kMaxTimeout)), [this] {
      retry_refused_entries();
      handler_.dispatch_requests();
    });
  }
}

void RequestWindow::renumber_entry(EntryMap::iterator position, std::uint64_t number) {
  auto node = entries_.extract(position);
  node.key() = number;
  refuse_entry(entries_.insert(std::move(node)).position->second, 0ns);
  if (std::exchange(has_unsendable_entries_, false)) {
    transmit_all(State::kQueued);
  }
}

void RequestWindow::retry_refused_entries() {
  if (refusal_round_count_ == 0) {
    transmit_all(State::kRefused);
    return;
  }
  const TimePoint now = context_.loop.get_time();
  if (refusal_round_count_ >= kRefusalRoundsPerRoute) {
    rotate_route(now);
  }
  const auto probe = std::ranges::find(entries_, State::kRefused,
                                       [](const auto& item) { return item.second.state; });
  if (probe != entries_.end()) {
    transmit_entry(*probe, now);
  }
}

void RequestWindow::record_answer(const Entry& entry, IoStatus status) {
  const TimePoint now = context_.loop.get_time();
  const Duration latency = std::min(now - entry.start_time, kMaxTimeout);
  context_.monitor.record_answer(volume_, latency);
  smoothed_latency_ += (latency - smoothed_latency_) / kLatencySmoothingFactor;
  if (entry.send_count > 1) {
    recovery_time_ = std::max(recovery_time_, entry.send_time);
    probe_backoff_.reset();
    start_backlog(entry.start_time);
  } else if (entry.is_on_preferred_route) {
    // The route was only slow, and the others are longer.
    route_index_ = 0;
  }
  if (entry.fragment && status == IoStatus::kOk) {
    const std::uint64_t byte_count = entry.fragment->get_transfer_size();
    context_.backlogs.record_answer(byte_count, entry.charge, now - entry.send_time, now);
    credit_.record_answer(byte_count, entry.send_time, now);
    if (!is_small_transfer(byte_count)) {
      context_.monitor.record_transfer(now - entry.send_time);
    }
  }
  is_interrupted_ = false;
  refusal_round_count_ = 0;
  refusal_backoff_.reset();
}

void RequestWindow::finish_entry(EntryMap::iterator position, IoStatus status) {
  auto node = entries_.extract(position);
  Entry& entry = node.mapped();
  set_refused(entry, false);
  if (!is_suspended_) {
    record_answer(entry, status);
  }
  context_.backlogs.release_charge(entry.charge);
  if (is_empty()) {
    backlog_end_time_ = TimePoint::min();
  }
  if (has_refused_entries_ && !refusal_timer_.is_running()) {
    transmit_all(State::kRefused);
  }
  if (std::exchange(has_unsendable_entries_, false)) {
    transmit_all(State::kQueued);
  }
  if (entry.fragment) {
    credit_.remove_message(entry.fragment->get_transfer_size(), context_.loop.get_time());
    handler_.finish_fragment(*entry.fragment, status);
  }
}

Fragment RequestWindow::extract_fragment(EntryMap::iterator position) {
  set_refused(position->second, false);
  Fragment fragment = std::exchange(position->second.fragment, std::nullopt).value();
  credit_.remove_message(fragment.get_transfer_size(), context_.loop.get_time());
  finish_entry(position, IoStatus::kOk);
  return fragment;
}

void RequestWindow::fail_all(IoStatus status) {
  has_refused_entries_ = false;
  has_unsendable_entries_ = false;
  while (!is_empty()) {
    finish_entry(entries_.begin(), status);
  }
}

}  // namespace catena
