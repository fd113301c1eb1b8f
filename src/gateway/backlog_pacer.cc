#include "gateway/backlog_pacer.h"

#include <algorithm>
#include <cmath>

#include "base/block.h"

namespace catena {
namespace {

// Multiples of the usual rate, for all volumes together. Between them, rate times latency is
// constant, as with a fixed number of requests in flight.
constexpr double kMinRateFactor = 1.25;
constexpr double kMaxRateFactor = 3;
// Rates are in blocks per second, of which each request has at least one.
constexpr double kMinRate = 200;
constexpr Duration kBurstDuration = 10ms;
// Bounds how long one volume's large backlog delays the turns of the others.
constexpr Duration kMaxDebtDuration = 50ms;

constexpr Duration kPeriod = 100ms;
constexpr double kUsualWeight = 1.0 / 40;  // Of one period.
constexpr double kRecentWeight = 1.0 / 8;  // Of one request.

double get_cost(std::uint64_t byte_count) {
  return static_cast<double>(std::max<std::uint64_t>(count_blocks(byte_count), 1));
}

}  // namespace

BacklogPacer::BacklogPacer(EventLoop& loop)
    : loop_(loop),
      period_start_(loop.get_time()),
      bucket_(kMinRate, kMinRate * to_seconds(kBurstDuration), period_start_),
      timer_(loop) {}

void BacklogPacer::record_request(std::uint64_t byte_count, bool is_paced, TimePoint now) {
  const double cost = get_cost(byte_count);
  period_cost_ += cost;
  period_unpaced_cost_ += is_paced ? 0 : cost;
  if (now < period_start_ + kPeriod) {
    return;
  }
  const double seconds = to_seconds(now - std::exchange(period_start_, now));
  // A long stall of all volumes is one period, and leaves the usual values as they were.
  usual_rate_ = std::lerp(usual_rate_, std::exchange(period_cost_, 0) / seconds, kUsualWeight);
  usual_seconds_ = std::lerp(usual_seconds_, recent_seconds_, kUsualWeight);
  unpaced_rate_ = std::exchange(period_unpaced_cost_, 0) / seconds;
}

void BacklogPacer::record_latency(Duration latency) {
  recent_seconds_ += kRecentWeight * (to_seconds(latency) - recent_seconds_);
}

void BacklogPacer::request_turn(Callback turn) {
  turns_.push_back(std::move(turn));
  schedule_turns();
}

void BacklogPacer::record_message(std::uint64_t byte_count, TimePoint now) {
  if (bucket_.get_delay(1, now) < kMaxDebtDuration) {
    bucket_.consume(std::min(get_cost(byte_count), get_rate() * to_seconds(kMaxDebtDuration)), now);
  }
}

double BacklogPacer::get_rate() const {
  const double latency_ratio =
      recent_seconds_ > usual_seconds_ ? usual_seconds_ / recent_seconds_ : 1;
  const double factor = std::max(kMaxRateFactor * latency_ratio, kMinRateFactor);
  return std::max((factor * usual_rate_) - std::min(unpaced_rate_, usual_rate_), kMinRate);
}

void BacklogPacer::schedule_turns() {
  if (!turns_.empty() && !timer_.is_running()) {
    const TimePoint now = loop_.get_time();
    const double rate = get_rate();
    bucket_.set_rate(rate, rate * to_seconds(kBurstDuration), now);
    timer_.start(bucket_.get_delay(1, now), [this] { run_turns(); });
  }
}

void BacklogPacer::run_turns() {
  while (!turns_.empty() && bucket_.get_tokens(loop_.get_time()) >= 1) {
    Callback turn = std::move(turns_.front());
    turns_.pop_front();
    turn();
  }
  schedule_turns();
}

}  // namespace catena
